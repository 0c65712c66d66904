package ingest

import (
	"maps"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/fault"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// rateBurst is how far ahead of its limit a tenant may be and still be served.
const rateBurst = time.Second

// rates enforces events per second. A batch is paid for afterwards, so one that
// is larger than the limit is not refused for ever.
type rates struct {
	mu       sync.Mutex
	accounts map[shard.TenantID]account
}

type account struct {
	// paidAt is when the events accepted so far will have been earned, at limit.
	paidAt time.Time
	limit  int64
}

// take charges for events, unless the tenant is already too far ahead.
func (r *rates) take(t Tenant, events int, now time.Time) error {
	if t.EventsPerSecond <= 0 {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	var ahead time.Duration
	// A new limit starts afresh, so that raising one takes effect at once.
	if a := r.accounts[t.ID]; a.limit == t.EventsPerSecond {
		ahead = max(a.paidAt.Sub(now), 0)
	}
	if ahead > rateBurst {
		return fault.New(fault.OverLimit, "the tenant is over its limit of %d events a second", t.EventsPerSecond).After(ahead - rateBurst)
	}
	if r.accounts == nil {
		r.accounts = map[shard.TenantID]account{}
	}
	cost := time.Duration(events) * time.Second / time.Duration(t.EventsPerSecond)
	r.accounts[t.ID] = account{now.Add(ahead + cost), t.EventsPerSecond}
	return nil
}

func (r *rates) sweep(now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.accounts, func(_ shard.TenantID, a account) bool { return a.paidAt.Before(now) })
}
