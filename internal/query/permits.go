package query

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit/limit"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/place"
)

// A node's gate sees only the queries that it coordinates. In a large fleet that is one or two at a
// time, so no gate ever closes. Yet the queries of all coordinators meet on the nodes that have their
// shards, and a wide one costs every node a request. Once that is more than those can serve, all time out.
//
// So in a large fleet a coordinator that is short of processors asks for a permit before it reads a shard.
// One node keeps each tenant's permits. It grants them all until one of those queries has timed out, and
// then limits them as each node does its own. Wide queries are limited apart, so that they don't shut out narrow ones.
//
// Permits only shed load, and no answer depends on them. A query goes ahead if their keeper can't be asked.

const (
	// A fleet is large if it has over manyNodes nodes, and a read is wide if it has more shards than that.
	manyNodes = 48
	// permitLasts ends a permit that is not given back, so that neither a long scan nor a dead coordinator shuts others out.
	permitLasts = 5 * time.Second
)

var errNoPermit = apierr.New(apierr.OverLimit,
	"the query nodes are short of processors and this tenant's queries have timed out, so fewer run at once: try again shortly")

// permitOp is what a message to the keeper says: takePermit, or else the limit.Outcome that ends one.
type permitOp uint8

const takePermit permitOp = 255

// permitClass is the queries that share a limit.
type permitClass struct {
	tenant TenantID
	wide   bool
}

// permitKeeper has the permits that this node is asked for.
type permitKeeper struct {
	limiter limit.Limiter[permitClass]

	mu    sync.Mutex
	taken map[uint64]takenPermit // by id
	swept time.Time
}

type takenPermit struct {
	limit.Ticket
	at time.Time
}

// apply reports false if it refuses a permit.
func (k *permitKeeper) apply(op permitOp, class permitClass, id uint64) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	now := time.Now()
	k.expire(now)
	least := leastQueries
	if class.wide {
		least = 1
	}
	if op == takePermit {
		ticket, granted := k.limiter.Enter(context.Background(), class, least)
		if granted {
			k.taken[id] = takenPermit{ticket, now}
		}
		return granted
	}
	if t, held := k.taken[id]; held {
		delete(k.taken, id)
		t.Leave(limit.Outcome(op))
	} else if limit.Outcome(op) == limit.Starved {
		k.limiter.NoteStarved(class, least, permitLasts)
	}
	return true
}

// expire needs k.mu.
func (k *permitKeeper) expire(now time.Time) {
	if now.Sub(k.swept) < permitLasts/50 {
		return
	}
	k.swept = now
	if k.taken == nil {
		k.taken = map[uint64]takenPermit{}
	}
	for id, t := range k.taken {
		if now.Sub(t.at) >= permitLasts {
			delete(k.taken, id)
			t.Leave(limit.Failed)
		}
	}
}

func (n *Node) handlePermit(_ context.Context, body []byte) ([]byte, error) {
	r := wire.NewReader(body)
	op, class, id := permitOp(r.Uvarint()), permitClass{TenantID(r.Uvarint()), r.Bool()}, r.Uint64()
	if err := r.Done(); err != nil {
		return nil, err
	}
	return wire.AppendBool(nil, n.permits.apply(op, class, id)), nil
}

// callPermits are those of one client's call. All of its reads share them, so it asks for each at most once.
type callPermits struct{ narrow, wide permit }

type permit struct {
	class permitClass

	once   sync.Once
	err    error
	id     uint64      // zero unless there may be a permit to give back
	keeper *place.Node // nil for this node
}

type permitsKey struct{}

// withPermits returns a context under which reads need a permit. The caller must call end.
func (n *Node) withPermits(ctx context.Context, tenant TenantID) (_ context.Context, end func(limit.Outcome)) {
	if len(*n.members.Load()) <= manyNodes {
		return ctx, func(limit.Outcome) {}
	}
	permits := &callPermits{narrow: permit{class: permitClass{tenant, false}}, wide: permit{class: permitClass{tenant, true}}}
	return context.WithValue(ctx, permitsKey{}, permits), func(outcome limit.Outcome) {
		if n.giveBack(&permits.wide, outcome) {
			outcome = limit.Failed
		}
		n.giveBack(&permits.narrow, outcome)
	}
}

// takePermit returns errNoPermit if a read of that many shards must not begin.
func (n *Node) takePermit(ctx context.Context, shards int) error {
	permits, needed := ctx.Value(permitsKey{}).(*callPermits)
	if !needed {
		return nil
	}
	t := &permits.narrow
	if shards > manyNodes {
		t = &permits.wide
	}
	t.once.Do(func() {
		if !n.cpu.Contended() {
			return
		}
		t.id, t.keeper = rand.Uint64()|1, n.peers.Choose(t.class.tenant.Seed(), 1)[0]
		if t.keeper != nil {
			var stop context.CancelFunc
			ctx, stop = n.peers.Watch(ctx, t.keeper)
			defer stop()
		}
		if !n.tellKeeper(ctx, t, takePermit) {
			t.id, t.err = 0, errNoPermit
		}
	})
	return t.err
}

// giveBack ends a permit, and reports whether it had been taken.
func (n *Node) giveBack(t *permit, outcome limit.Outcome) bool {
	t.once.Do(func() {}) // This waits for a permit that is being taken, and prevents a later one.
	if t.id == 0 {
		return false
	}
	n.releasing.start(func(ctx context.Context) { n.tellKeeper(ctx, t, permitOp(outcome)) })
	return true
}

// tellKeeper reports false only if the keeper has refused.
func (n *Node) tellKeeper(ctx context.Context, t *permit, op permitOp) bool {
	if t.keeper == nil {
		return n.permits.apply(op, t.class, t.id)
	}
	message := wire.AppendUvarint(wire.AppendUvarint(nil, op), t.class.tenant)
	message = wire.AppendUint64(wire.AppendBool(message, t.class.wide), t.id)
	body, err := n.pool.Call(ctx, t.keeper.Addr, methodPermit, message)
	r := wire.NewReader(body)
	granted := r.Bool()
	return granted || err != nil || r.Done() != nil
}
