package query

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
)

// A held snapshot keeps every tenant's garbage in its shard from being collected, so it
// must not outlast its statement by much. Releasing it is not enough for that. A coordinator
// learns who holds snapshots from replies, and has none from a scan that was cancelled, failed
// or lost to a hedge. The release may be lost too, and the coordinator may die.
//
// So a hold is a lease, which the coordinator renews on every node while the statement
// runs. One that lapses too soon is as if its node had failed: see leaf.Hold.

const (
	// maxReleases bounds the messages under way that end holds, and releaseTimeout how long each is.
	maxReleases    = 1024
	releaseTimeout = 2 * time.Second
	// renewalsPerLease leaves room for several renewals in a row to be lost.
	renewalsPerLease = 8
	// maxRenewalCalls bounds the nodes that are sent renewals at once.
	maxRenewalCalls = 256
)

// openHolds has the holds of the statements that this node is coordinating.
type openHolds struct {
	mu   sync.Mutex
	byID map[[16]byte]openHold
}

type openHold struct {
	opened time.Time
	// members are those of that time. One that has begun to drain since may still have the hold.
	members *[]Member
}

// openHold returns a new hold, which is renewed until releaseHolds is called with it.
//
// A statement that must end within one lease needs no renewal, and gets none. Renewals go to every
// node, so in a large fleet that has become slow they would be most of the work, and keep it slow.
func (n *Node) openHold(ctx context.Context, datasets ...string) leaf.Hold {
	hold := leaf.NewHold(datasets...)
	if deadline, limited := ctx.Deadline(); limited && time.Until(deadline) <= n.leaf.HoldLease() {
		return hold
	}
	n.openHolds.mu.Lock()
	defer n.openHolds.mu.Unlock()
	if n.openHolds.byID == nil {
		n.openHolds.byID = map[[16]byte]openHold{}
	}
	n.openHolds.byID[hold.ID] = openHold{opened: time.Now(), members: n.members.Load()}
	return hold
}

// keepHolds renews the open holds until ctx ends. A statement that is over within a period costs no message.
func (n *Node) keepHolds(ctx context.Context) {
	period := n.leaf.HoldLease() / renewalsPerLease
	for beat.Sleep(ctx, period) {
		limited, cancel := context.WithTimeout(ctx, period)
		n.renewHolds(limited, time.Now().Add(-period))
		cancel()
	}
}

// renewHolds sends every node one message, with the holds that were opened before a time.
func (n *Node) renewHolds(ctx context.Context, openedBefore time.Time) {
	var message []byte
	ids, memberships := map[[16]byte]bool{}, map[*[]Member]bool{n.members.Load(): true}
	n.openHolds.mu.Lock()
	for id, hold := range n.openHolds.byID {
		if hold.opened.Before(openedBefore) {
			message = append(message, id[:]...)
			ids[id], memberships[hold.members] = true, true
		}
	}
	n.openHolds.mu.Unlock()
	if len(ids) == 0 {
		return
	}
	n.leaf.Renew(ids)

	addresses := map[string]bool{}
	for members := range memberships {
		for _, m := range *members {
			if m.Name != n.name {
				addresses[m.Addr] = true
			}
		}
	}
	var calls errgroup.Group
	calls.SetLimit(maxRenewalCalls)
	for addr := range addresses {
		calls.Go(func() error {
			_, err := n.pool.Call(ctx, addr, methodRenew, message)
			return err
		})
	}
	_ = calls.Wait() // The next period tries again.
}

func (n *Node) handleRenew(_ context.Context, body []byte) ([]byte, error) {
	ids := map[[16]byte]bool{}
	for ; len(body) >= 16; body = body[16:] {
		ids[[16]byte(body)] = true
	}
	n.leaf.Renew(ids)
	return nil, nil
}

func holdersOf(read []leaf.Reading) (holders []*place.Node) {
	for _, r := range read {
		if r.Holder != nil {
			holders = append(holders, r.Holder)
		}
	}
	return holders
}

// releaseHolds ends a hold's renewals, and tells the nodes that are known to have it.
func (n *Node) releaseHolds(tenant TenantID, hold leaf.Hold, holders []*place.Node) {
	n.openHolds.mu.Lock()
	delete(n.openHolds.byID, hold.ID)
	n.openHolds.mu.Unlock()
	n.leaf.Release(tenant, hold.ID)
	told := map[string]bool{n.name: true}
	for _, holder := range holders {
		if !told[holder.Name] {
			told[holder.Name] = true
			message := append(wire.AppendUvarint(nil, tenant), hold.ID[:]...)
			n.releasing.start(func(ctx context.Context) { _, _ = n.pool.Call(ctx, holder.Addr, methodRelease, message) })
		}
	}
}

func (n *Node) handleRelease(_ context.Context, body []byte) ([]byte, error) {
	r := wire.NewReader(body)
	var id [16]byte
	tenant := TenantID(r.Uvarint())
	copy(id[:], r.Raw(len(id)))
	if err := r.Done(); err != nil {
		return nil, err
	}
	n.leaf.Release(tenant, id)
	return nil, nil
}
