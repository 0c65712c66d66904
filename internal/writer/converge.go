package writer

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Converge finishes any change of settings or width, or drop, whoever began it.
func (c *Client) Converge(ctx context.Context, id shard.DatasetID) (shard.Metadata, error) {
	return c.convergeThrough(ctx, id, math.MaxUint64)
}

// convergeThrough is Converge, but stops once every shard has a version of the settings.
func (c *Client) convergeThrough(ctx context.Context, id shard.DatasetID, version uint64) (shard.Metadata, error) {
	for {
		s, err := c.Metadata(ctx, id)
		switch {
		case err != nil || s.Converged >= version:
			return s, err
		case s.Converging():
			err = c.spread(ctx, id, s, c.Layout.ReadSet(id, s.Span))
			if err == nil {
				err = c.Step(ctx, c.Layout.Home(id), &shard.Converge{Dataset: id, Version: s.Settings.Version})
			}
		case s.Settings.Dropping:
			err = c.finishDrop(ctx, id, s)
		default:
			return s, nil
		}
		if err != nil && !errors.Is(err, ErrOvertaken) {
			return s, err
		}
	}
}

// spread gives shards of the read set the settings and the route, and
// moves the keys. Each giver's keys move as soon as it is fenced.
func (c *Client) spread(ctx context.Context, id shard.DatasetID, s shard.Metadata, shards []logtypes.Shard) error {
	adopt := shard.Adopt{Dataset: id, Settings: s.Settings, Route: s.Route}
	takers, takes := c.moves(id, s.Route)
	if s.Route.Changing() {
		defer c.MakeWay(id, len(shards))()
	}
	return ForEach(shards, func(_ int, to logtypes.Shard) error {
		switch {
		case len(takers[to]) > 0:
			return c.handOver(ctx, adopt, to, takers[to])
		case takes[to]: // An Open carries the settings too.
			return nil
		}
		return c.tell(ctx, to, &adopt)
	})
}

// tell gives a shard the settings and the route, unless it is the home, which has them already.
func (c *Client) tell(ctx context.Context, to logtypes.Shard, adopt *shard.Adopt) error {
	if to == c.Layout.Home(adopt.Dataset) {
		return nil
	}
	return c.Step(ctx, to, adopt)
}

// both runs two steps at once, and returns when both have ended.
func both(first, second func() error) error {
	done := make(chan error)
	go func() { done <- second() }()
	err := first()
	return cmp.Or(err, <-done)
}

// moves returns the shards that each giver's keys go to, and all the takers.
func (c *Client) moves(id shard.DatasetID, r shard.Route) (takers map[logtypes.Shard][]logtypes.Shard, takes map[logtypes.Shard]bool) {
	takers, takes = map[logtypes.Shard][]logtypes.Shard{}, map[logtypes.Shard]bool{}
	for p := range uint32(max(r.From, r.To)) {
		giver, taker := c.Layout.Partition(id, p%uint32(r.From)), c.Layout.Partition(id, p%uint32(r.To))
		if giver != taker {
			takers[giver], takes[taker] = append(takers[giver], taker), true
		}
	}
	for giver, list := range takers {
		slices.Sort(list)
		takers[giver] = slices.Compact(list)
	}
	return takers, takes
}

// handOver fences a giver, and copies its sources and then its receipts to their takers, a page at a time.
// Batches wait meanwhile, so the steps that need no order go together.
//
// Any number of nodes may be at it, each for a limited time. If all began at the first page, and
// all sent every page, none might ever reach the last. So the first taker is told of each page, a
// node goes on from the last that it was told of, and only the one that got there first works.
func (c *Client) handOver(ctx context.Context, adopt shard.Adopt, giver logtypes.Shard, takers []logtypes.Shard) error {
	turn := handoverTurn{ask: shard.AskProgress{Dataset: adopt.Dataset, Change: adopt.Route.Change, Giver: giver}, taker: takers[0], timeout: helpAfter}
	var told logtypes.Position
	fence := func() error { return c.tell(ctx, giver, &adopt) }
	sources := func() error { return c.handOverSources(ctx, adopt, giver, takers) }
	done := func() error { return nil }
	for cursor := uint64(0); ; fence, sources = done, done {
		if err := both(fence, func() error { return turn.await(ctx, c.Log, told) }); err != nil {
			return err
		}
		cursor = max(cursor, turn.seen.Cursor)
		q := shard.AskHandover{Dataset: adopt.Dataset, Change: adopt.Route.Change, Cursor: cursor}
		err := both(sources, func() error {
			_, err := shard.Ask(ctx, c.Log, giver, &q)
			return err
		})
		if err != nil {
			return err
		}
		if !q.Fenced {
			return ErrOvertaken
		}
		receipts, last := map[logtypes.Shard][]shard.Receipt{}, q.Next == 0
		for _, r := range q.Receipts {
			taker := c.Layout.Owner(adopt.Dataset, r.Key, adopt.Route.To)
			receipts[taker] = append(receipts[taker], r)
		}
		err = ForEach(takers, func(i int, taker logtypes.Shard) error {
			needed, err := c.lacking(ctx, adopt.Dataset, taker, receipts[taker], q.ServingSince)
			if err != nil || !last && len(needed) == 0 && i > 0 {
				return err
			}
			result, err := c.Append(ctx, taker, &shard.Open{
				Adopt: adopt, Giver: giver, Receipts: needed, Horizon: q.Horizon, Reached: q.Reached, Keyless: q.Keyless,
				Forgotten: q.Forgotten, Last: last, Cursor: cursor,
			})
			if err == nil && result.Outcome != shard.Applied {
				err = ErrOvertaken
			}
			if i == 0 {
				told = result.Position
			}
			return err
		})
		if err != nil || last {
			return err
		}
		cursor = q.Next
	}
}

// handoverTurn decides when this node works on a handover of several pages. Safety does not rest on it.
type handoverTurn struct {
	ask     shard.AskProgress
	taker   logtypes.Shard
	seen    shard.HandoverProgress
	timeout time.Duration
}

// await returns at once unless another node has moved the handover on. It then waits
// until that one has finished or stalled. own is the position of this node's last Open, if any.
func (t *handoverTurn) await(ctx context.Context, log shard.Inspector, own logtypes.Position) error {
	const poll, maxTimeout = 200 * time.Millisecond, 8 * time.Second
	for stalledAt := time.Now(); ; {
		q := t.ask
		if _, err := shard.Ask(ctx, log, t.taker, &q); err != nil {
			return err
		}
		moved := q.Progress != t.seen
		t.seen = q.Progress
		switch {
		case q.Progress.At == own || !q.Awaited:
			return nil
		case moved:
			stalledAt = time.Now().Add(t.timeout + rand.N(t.timeout))
		case !time.Now().Before(stalledAt):
			t.timeout = min(2*t.timeout, maxTimeout) // a page may just take that long
			return nil
		}
		if !beat.Sleep(ctx, poll) {
			return ctx.Err()
		}
	}
}

// lacking returns the receipts that a taker does not have. Without this, each change
// of width back and forth would write every key to the logs, and keep it, once more.
func (c *Client) lacking(ctx context.Context, id shard.DatasetID, taker logtypes.Shard, receipts []shard.Receipt, servingSince logtypes.Time) ([]shard.Receipt, error) {
	const worthAsking = 16
	if len(receipts) < worthAsking {
		return receipts, nil
	}
	q := shard.AskLacking{Dataset: id, Receipts: receipts, ServingSince: servingSince}
	_, err := shard.Ask(ctx, c.Log, taker, &q)
	if err != nil {
		return nil, err
	}
	needed := make([]shard.Receipt, len(q.Lacking))
	for i, at := range q.Lacking {
		needed[i] = receipts[at]
	}
	return needed, nil
}

// FinishIfHungUp follows a call that may have begun a change, and whose caller may have gone. Batches whose keys are
// moving would otherwise wait for a second or more, since they can't tell a change that was left from one that is slow.
func (c *Client) FinishIfHungUp(ctx context.Context, id shard.DatasetID) {
	const inFlight, limit = 100 * time.Millisecond, 5 * time.Second
	if !errors.Is(ctx.Err(), context.Canceled) {
		return
	}
	k := c.knowledge(id)
	if !k.finishing.CompareAndSwap(false, true) {
		return
	}
	defer k.finishing.Store(false)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), limit)
	defer cancel()
	beat.Sleep(ctx, inFlight)  // the call's last record may still be on its way
	_, _ = c.Converge(ctx, id) // or else batches and retention workers do
}
