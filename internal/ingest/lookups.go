package ingest

import (
	"hash/maphash"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/lazymap"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Even in a short debt, the tenant's other senders can take each refill until a repeat's key is forgotten.
// So keys are looked up then too, but sparingly: a flood that a rate refuses must not become the log's.

// lookupsPerPeriod is about how many a node makes for one tenant's short debts in each LongDebt.
const lookupsPerPeriod = 1024

var lookupSeed = maphash.MakeSeed()

// lookups has those of the present period.
type lookups struct {
	mu     sync.Mutex
	since  time.Time
	counts map[shard.TenantID]int
	keys   map[uint64]bool
}

// MayLookUp reports whether a request that a rate has refused may ask the log so many times whether it is a repeat.
// In a short debt, each key may once a period. id needs no name if the key is itself a hash of the request.
func (n *Node) MayLookUp(id shard.DatasetID, key string, times int, refusal error) bool {
	if apierr.From(refusal).RetryAfter > LongDebt {
		return true
	}
	type request struct {
		id  shard.DatasetID
		key string
	}
	l, hash := &n.lookups, maphash.Comparable(lookupSeed, request{id, key})
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.since) >= LongDebt {
		l.since, l.counts, l.keys = time.Now(), nil, nil
	}
	if l.keys[hash] || l.counts[id.Tenant] >= lookupsPerPeriod {
		return false
	}
	lazymap.Put(&l.keys, hash, true)
	lazymap.Put(&l.counts, id.Tenant, l.counts[id.Tenant]+times)
	return true
}
