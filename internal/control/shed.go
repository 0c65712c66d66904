package control

import (
	"context"
	"crypto/rand"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/idempotency"
)

// notesPerMinute bounds the refusals of one tenant's calls that a node records, since every node applies each record.
const notesPerMinute = 120

// noteCounts are by tenant, in the present minute.
type noteCounts struct {
	mu     sync.Mutex
	since  time.Time
	counts map[string]int
}

func (n *noteCounts) admit(tenant string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if time.Since(n.since) >= time.Minute {
		n.since, n.counts = time.Now(), map[string]int{}
	}
	n.counts[tenant]++
	return n.counts[tenant] <= notesPerMinute
}

// ShedGroupCall returns the answer to a call on a group that is over a rate. Its sender may give up on that refusal, so it is given
// only once no earlier try can be applied any more. It is nil if one under the same key has a verdict: make the call, to get that.
func (a *Admin) ShedGroupCall(ctx context.Context, by Grant, name string, refusal error) error {
	const wait = 2 * idempotency.RepeatAfter // An earlier try may have waited for half of that, which has moved its date.
	if err := checkName("group", name); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, appendTimeout+wait)
	defer cancel()
	date, err := a.view.Clock.Date(ctx, clock.MaxLife)
	switch {
	case err != nil:
		return err
	case date.Earliest == 0:
		return refusal
	case !a.notes.admit(by.Name):
		return apierr.New(apierr.Unavailable, "rates have refused too many of the tenant's calls in the last minute: send fewer, or ask the admin to raise the limits")
	}
	if err := clock.Postpone(ctx, &date, wait); err != nil {
		return err
	}
	note := record{Version: formatVersion, Request: rand.Text(), Op: opDropGroup, Tenant: by.Name, Group: name, Call: call{Date: date, Unchanged: true}}
	note.After, err = a.view.log.Committed(ctx, logtypes.Control)
	if err != nil {
		return unreachable(err)
	}
	v, err := a.appendRecord(ctx, note)
	if err != nil {
		return err
	}
	if v.Code != "" {
		return apierr.New(v.Code, "%s", v.Message)
	}
	return a.view.unlessRemembered(ctx, note.keyOf(clock.ArrivalOf(ctx).Key), refusal)
}
