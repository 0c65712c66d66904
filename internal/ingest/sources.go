package ingest

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// A sender may have several batches of a source in flight. They arrive in any order, and at any nodes, and the
// shard takes them only in order. So a batch waits for those before it, which this node sees in its sequencer,
// or else by asking the shard. Every refusal for a batch's offsets comes from such a question.

const (
	// A batch waits for its predecessors until its source has stood still for reorderWindow, and for maxReorderWait at most.
	reorderWindow, maxReorderWait = time.Second, 5 * time.Second
	// Meanwhile it asks the shard at intervals that grow from firstTurnPoll to lastTurnPoll.
	firstTurnPoll, lastTurnPoll = 2 * time.Millisecond, 50 * time.Millisecond
)

// order is how a source's batch stands to the others of that source.
type order struct {
	// opened is its Date.Earliest, less the time that its body took to come.
	opened logtypes.Time
	// turn is its own, once it has one, and after that of its predecessor at this node, if any.
	turn, after *turn
	// early is set while it goes on without a turn, to wait for one when its block is stored.
	early bool
}

// These are the outcomes of awaitTurn that are no answer to the sender.
var (
	errEarly = errors.New("the batch's predecessors have yet to come")
	errMoved = errors.New("the source has moved to another shard")
)

// hasNoEvents is for a source's batch, which may only move the offset.
func (b *batch) hasNoEvents() bool {
	if b.Source == nil || b.own != nil || b.encoding != Identity {
		return false
	}
	body := bytes.TrimSpace(b.sent.data)
	return len(body) == 0 || string(body) == "[]"
}

// joinInTurn is batcher.join for a source's batch.
func (n *Node) joinInTurn(ctx context.Context, to logtypes.Shard, b *batch, alone bool) (*group, int) {
	b.Source.Opened = b.order.opened
	// A small batch waits before it joins, so that it shares a block and keeps no other waiting for its predecessors.
	// A large one's predecessors are likely at other nodes. It goes alone, so that it is parsed and stored meanwhile.
	large := b.own != nil || len(b.sent.data) > maxForwardBytes && !b.hasNoEvents()
	err := n.awaitTurn(ctx, to, b, !large)
	b.order.early = err == errEarly
	switch {
	case b.order.early:
		return n.batcher.join(to, b, true)
	case err == errMoved:
		return &group{}, 0
	case err != nil:
		return &group{err: err}, 0
	case b.hasNoEvents():
		saved, err := n.advance(ctx, to, b)
		return &group{saved: saved, err: err}, 0
	}
	return n.batcher.join(to, b, alone)
}

// entered is called under the batcher's lock. So no batch gets into an earlier group than
// its predecessor, and no two groups can wait for each other.
func (n *Node) entered(b *batch) {
	if b.Source != nil && !b.order.early {
		n.sequencer.begin(b)
	}
}

// awaitTurn returns nil once b is its source's next, or follows a batch that has a turn. Unless it is patient, it
// returns errEarly instead of waiting for predecessors to come. It may also return errMoved.
func (n *Node) awaitTurn(ctx context.Context, to logtypes.Shard, b *batch, patient bool) error {
	// A batch that has had its turn is back because its record was void. Its successors
	// wait for it, so it must wait for nothing but its own predecessor.
	isBack := b.order.turn != nil
	if err := awaitEnd(ctx, b.order.after); err != nil {
		return err
	}
	var seen uint64
	giveUp := b.received.Add(reorderWindow)
	for poll := firstTurnPoll; ; poll = min(poll+poll/2, lastTurnPoll) {
		last, changed := n.sequencer.last(b)
		switch {
		case isBack || last == nil:
		case last.next == b.Source.From:
			b.order.after = last
			return nil
		case last.next > b.Source.From: // A repeat would only void a block that others share.
			if err := awaitEnd(ctx, last); err != nil {
				return err
			}
		}
		q, err := n.datasets.AskSource(ctx, b.dataset, to, b.Key)
		switch {
		case err != nil:
			return err
		case !q.Accepts:
			return errMoved
		case q.Source == nil:
			return n.start(ctx, q, b)
		case shard.MayPredate(b.try(), q.Ended):
			return sourceGone("the source may have been forgotten, or dropped with its dataset, while the batch was on its way, and has begun again: read its offsets")
		case b.Source.Extend(q.Source):
			return nil
		case q.Source.Last().Next >= b.Source.From || isBack:
			return mismatch(q.Source, b.Source)
		case !patient:
			return errEarly
		}
		if next := q.Source.Last().Next; seen != 0 && next != seen {
			giveUp, poll = time.Now().Add(reorderWindow), firstTurnPoll
		}
		seen = q.Source.Last().Next
		if time.Now().After(giveUp) || time.Since(b.received) > maxReorderWait {
			return mismatch(q.Source, b.Source)
		}
		select {
		case <-changed:
		case <-time.After(poll):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func awaitEnd(ctx context.Context, t *turn) error {
	if t == nil {
		return nil
	}
	select {
	case <-t.done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// try returns the date of a source's batch, from when its request began to arrive.
func (b *batch) try() idempotency.Date {
	try := b.Date
	try.Earliest = b.order.opened
	return try
}

func (n *Node) start(ctx context.Context, lacking *shard.AskSource, b *batch) error {
	allowed, err := n.datasets.AllowStart(ctx, lacking, b.Source, b.try())
	if allowed || err != nil {
		return err
	}
	return sourceGone("the source does not exist, and this batch can't start it. It may have been forgotten, or dropped with its dataset, while the batch was on its way")
}

// sourceGone gives no offsets. Those of a later source could make the sender take its batch for saved.
func sourceGone(message string) error {
	refusal := apierr.New(apierr.OffsetMismatch, "%s", message)
	refusal.Offsets = new(apierr.Offsets)
	return refusal
}

func mismatch(s *shard.Source, o *shard.Offsets) error {
	next := s.Last().Next
	refusal := apierr.New(apierr.OffsetMismatch, "the batch begins at offset %d, and the source's next is %d: go on from there", o.From, next)
	if o.From == next {
		refusal = apierr.New(apierr.OffsetMismatch, "the source's metadata is not the one that the batch follows, so another sender has written to it")
	}
	refusal.Offsets = &apierr.Offsets{First: s.First, Next: next}
	return refusal
}

// awaitPredecessors comes between storing a group's block and appending its record.
func (n *Node) awaitPredecessors(ctx context.Context, to logtypes.Shard, g *group) error {
	for i, b := range g.batches {
		if b.Source == nil {
			continue
		}
		if b.order.early {
			g.stepAside()
			switch err := n.awaitTurn(ctx, to, b, true); {
			case err == errMoved:
				return nil // the record will be told so too, and the batch routed again
			case err != nil:
				return err
			}
			b.order.early = false
			n.sequencer.begin(b)
		}
		if !b.order.after.isOver() && !holdsTurn(g.batches[:i], b.order.after) {
			g.stepAside()
			if err := awaitEnd(ctx, b.order.after); err != nil {
				return err
			}
		}
	}
	return nil
}

func holdsTurn(batches []*batch, t *turn) bool {
	for _, b := range batches {
		if b.order.turn == t {
			return true
		}
	}
	return false
}

// advance saves a batch that has no events.
func (n *Node) advance(ctx context.Context, to logtypes.Shard, b *batch) (writer.Saved, error) {
	if !b.charged {
		if err := n.chargeRates(b); err != nil {
			return writer.Saved{}, err
		}
		b.charged = true
	}
	n.sequencer.begin(b)
	if err := awaitEnd(ctx, b.order.after); err != nil {
		return writer.Saved{}, err
	}
	return n.datasets.Advance(ctx, b.dataset, to, b.Batch)
}

// ForgetSource forgets a source's offsets. Its events stay.
func (n *Node) ForgetSource(ctx context.Context, t Tenant, dataset, source string) error {
	id, err := identify(t, dataset, "")
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, manageTimeout)
	defer cancel()
	if err := n.takeDatasetChange(ctx, t, id); err != nil {
		return classify(n.datasets.ShedForget(ctx, id, shard.SourceKey(source), err))
	}
	return classify(n.datasets.ForgetSource(ctx, id, shard.SourceKey(source)))
}
