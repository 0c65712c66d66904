package query

import (
	"context"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/place"
)

// A node's gate sees only the queries that it coordinates. In a large fleet that is one or two at a
// time, so no gate ever closes. Yet the queries of all coordinators meet on the nodes that have their
// shards, and a wide one costs every node a request. Once that is more than those can serve, all time out.
//
// So in a large fleet a coordinator that is short of processors asks for a turn before it reads a shard.
// One node keeps each tenant's turns. It grants them all until one of those queries has timed out, and
// then limits them as a gate would. Wide queries are limited apart, so that they don't shut out narrow ones.
//
// Turns only shed load, and no answer depends on them. A query goes ahead if their keeper can't be asked.

const (
	// A fleet is large if it has over manyNodes nodes, and a read is wide if it has more shards than that.
	manyNodes = 48
	// turnLasts ends a turn that is not given back, so that neither a long scan nor a dead coordinator shuts others out.
	turnLasts = 5 * time.Second
	// A timeout halves the turns, at most once in halveEvery, down to one wide and leastNarrow narrow ones.
	// One is added for each addEvery, and the limit goes after limitLasts with no timeout and no refusal.
	halveEvery  = time.Second
	leastNarrow = 3
	addEvery    = 2 * time.Second
	limitLasts  = 20 * time.Second
)

var errNoTurn = apierr.New(apierr.OverLimit,
	"the query nodes are short of processors and this tenant's queries have timed out, so fewer run at once: try again shortly")

// turnOp is what a message to the keeper says.
type turnOp uint8

const (
	takeTurn turnOp = iota
	endTurn
	endTurnTimedOut
)

// turnClass is the queries that share a limit.
type turnClass struct {
	tenant TenantID
	wide   bool
}

// turnKeeper has the turns that this node is asked for.
type turnKeeper struct {
	mu      sync.Mutex
	classes map[turnClass]*turnLine
	swept   time.Time
}

type turnLine struct {
	// taken has when each turn was granted, by its id.
	taken map[uint64]time.Time
	// limit was set at halved, and is in force until limitedUntil.
	limit                int
	halved, limitedUntil time.Time
}

func (l *turnLine) expire(now time.Time) {
	maps.DeleteFunc(l.taken, func(_ uint64, at time.Time) bool { return now.Sub(at) >= turnLasts })
}

// apply reports false if it refuses a turn.
func (k *turnKeeper) apply(op turnOp, class turnClass, id uint64, now time.Time) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	l := k.lineOf(class, now)
	l.expire(now)
	if op == takeTurn {
		if now.Before(l.limitedUntil) && len(l.taken) >= l.limit+int(now.Sub(l.halved)/addEvery) {
			l.limitedUntil = now.Add(limitLasts)
			return false
		}
		l.taken[id] = now
		return true
	}
	if op == endTurnTimedOut && now.Sub(l.halved) >= halveEvery {
		least := leastNarrow
		if class.wide {
			least = 1
		}
		l.limit, l.halved, l.limitedUntil = max(len(l.taken)/2, least), now, now.Add(limitLasts)
	}
	delete(l.taken, id)
	return true
}

// lineOf also forgets idle lines now and then. k.mu is held.
func (k *turnKeeper) lineOf(class turnClass, now time.Time) *turnLine {
	if now.Sub(k.swept) >= limitLasts {
		k.swept = now
		maps.DeleteFunc(k.classes, func(_ turnClass, l *turnLine) bool {
			l.expire(now)
			return len(l.taken) == 0 && !now.Before(l.limitedUntil)
		})
	}
	if k.classes == nil {
		k.classes = map[turnClass]*turnLine{}
	}
	if k.classes[class] == nil {
		k.classes[class] = &turnLine{taken: map[uint64]time.Time{}}
	}
	return k.classes[class]
}

func (n *Node) handleTurn(_ context.Context, body []byte) ([]byte, error) {
	r := wire.NewReader(body)
	op, class, id := turnOp(r.Uvarint()), turnClass{TenantID(r.Uvarint()), r.Bool()}, r.Uint64()
	if err := r.Done(); err != nil {
		return nil, err
	}
	return wire.AppendBool(nil, n.turns.apply(op, class, id, time.Now())), nil
}

// callTurns are those of one client's call. All of its reads share them, so it asks for each at most once.
type callTurns struct{ narrow, wide turn }

type turn struct {
	class turnClass

	once   sync.Once
	err    error
	id     uint64      // zero unless there may be a turn to give back
	keeper *place.Node // nil for this node
}

type turnsKey struct{}

// withTurns returns a context under which reads need a turn. The caller must call end.
func (n *Node) withTurns(ctx context.Context, tenant TenantID) (_ context.Context, end func(timedOut bool)) {
	if len(*n.members.Load()) <= manyNodes {
		return ctx, func(bool) {}
	}
	turns := &callTurns{narrow: turn{class: turnClass{tenant, false}}, wide: turn{class: turnClass{tenant, true}}}
	return context.WithValue(ctx, turnsKey{}, turns), func(timedOut bool) {
		wasWide := n.giveBack(&turns.wide, timedOut)
		n.giveBack(&turns.narrow, timedOut && !wasWide)
	}
}

// withoutTurns exempts a call.
func withoutTurns(ctx context.Context) context.Context {
	return context.WithValue(ctx, turnsKey{}, nil)
}

// claimTurn returns errNoTurn if a read of that many shards must not begin.
func (n *Node) claimTurn(ctx context.Context, shards int) error {
	turns, needed := ctx.Value(turnsKey{}).(*callTurns)
	if !needed {
		return nil
	}
	t := &turns.narrow
	if shards > manyNodes {
		t = &turns.wide
	}
	t.once.Do(func() {
		if !n.cpu.Contended() {
			return
		}
		t.id, t.keeper = rand.Uint64()|1, n.peers.Choose(uint64(t.class.tenant), 1)[0]
		if t.keeper != nil {
			var stop context.CancelFunc
			ctx, stop = n.peers.Watch(ctx, t.keeper)
			defer stop()
		}
		if !n.tellKeeper(ctx, t, takeTurn) {
			t.id, t.err = 0, errNoTurn
		}
	})
	return t.err
}

// giveBack ends a turn, and reports whether it had been taken.
func (n *Node) giveBack(t *turn, timedOut bool) bool {
	t.once.Do(func() {}) // This waits for a claim that is under way, and prevents a later one.
	if t.id == 0 {
		return false
	}
	op := endTurn
	if timedOut {
		op = endTurnTimedOut
	}
	n.releasing.start(func(ctx context.Context) { n.tellKeeper(ctx, t, op) })
	return true
}

// tellKeeper reports false only if the keeper has refused.
func (n *Node) tellKeeper(ctx context.Context, t *turn, op turnOp) bool {
	if t.keeper == nil {
		return n.turns.apply(op, t.class, t.id, time.Now())
	}
	message := wire.AppendUvarint(wire.AppendUvarint(nil, op), t.class.tenant)
	message = wire.AppendUint64(wire.AppendBool(message, t.class.wide), t.id)
	body, err := n.pool.Call(ctx, t.keeper.Addr, methodTurn, message)
	r := wire.NewReader(body)
	granted := r.Bool()
	return granted || err != nil || r.Done() != nil
}
