package ingest

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit/limit"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// A batch is admitted and received here. save.go finds its shard and its group, build.go parses the
// group into a block, and store.go has the writer store that and append its record.

// Ingest saves a batch, whole or not at all.
func (n *Node) Ingest(ctx context.Context, t Tenant, r Request) (Receipt, error) {
	start := time.Now()
	receipt, err := n.ingest(ctx, t, &r)
	end := time.Now()
	if err != nil {
		err = n.wordFailure(ctx, t, &r, err)
	} else if !receipt.Duplicate {
		n.surges.noteSaved(t.ID, receipt.Events, end)
	}
	if !errors.Is(err, ErrNoSamples) || r.Tally.Rejected+r.Tally.Histograms > 0 { // A request with only metadata is no batch.
		n.metrics.answered(receipt, err, end.Sub(start))
	}
	return receipt, err
}

func (n *Node) ingest(ctx context.Context, t Tenant, r *Request) (Receipt, error) {
	id, err := identify(t, r.Dataset, r.Key)
	if err != nil {
		return Receipt{}, err
	}
	if err := n.admit(ctx, t, id, r); err != nil {
		return Receipt{}, err
	}
	defer n.overload.leave(t.ID)
	held := n.memory.Reserve(t.ID)
	defer held.Release()
	held.Beside(r.ConversionBytes)
	b := newBatch(ctx, t, id, r, held)
	b.version = cmp.Or(r.version, n.datasets.ClusterVersion())
	defer b.sent.free()
	err = n.receive(ctx, b, r)
	if err == clock.ErrLate && r.Key != "" && r.Offsets == nil && !r.Replaces && r.lost == nil {
		return n.answerLate(ctx, b, r.Key)
	} else if err != nil {
		return Receipt{}, err
	}
	if r.Format.IsSamples() {
		return n.saveSamples(ctx, b, r.Text)
	}
	receipt, err := n.saveWithinWindow(ctx, b)
	if err == nil {
		n.advise(ctx, b, r.Key)
	}
	return receipt, err
}

// admit decides on a request before its body is read. If it returns nil, the caller must leave n.overload.
// A refusal for the node's load comes first, and asks no log.
func (n *Node) admit(ctx context.Context, t Tenant, id shard.DatasetID, r *Request) (err error) {
	if !n.overload.enter(t.ID) {
		return ErrTooMany
	}
	defer func() {
		if err != nil {
			n.overload.leave(t.ID)
		}
	}()
	if r.Format.IsSamples() {
		if err := n.admitSamples(ctx, id); err != nil {
			return err
		}
	}
	if err := n.checkRates(t); err != nil && !r.Prepaid {
		if !n.repeatsInDebt(ctx, id, r, err) {
			return err
		}
		r.Prepaid = true
		r.Waiver.Grant(err)
	}
	if !n.surges.admits(t.ID, time.Now()) {
		return errSurge
	}
	return nil
}

// receive reads a batch's body, and dates it. The whole body comes before a
// processor, so that a slow sender holds nothing but the bytes that it has sent.
func (n *Node) receive(ctx context.Context, b *batch, r *Request) (err error) {
	opened := time.Now()
	if err := readBody(&b.sent, r); err != nil {
		return err
	}
	receiving := clock.Age(opened)
	b.textBytes = cmp.Or(len(r.Text), estimateText(b.sent.data, b.encoding))
	b.Date, err = n.datasets.Date(ctx)
	if err != nil {
		return err
	}
	b.arrival = int64(b.Date.Latest)
	if b.arrival == 0 {
		b.arrival = int64(logtypes.TimeOf(n.cfg.Now()))
	}
	return b.takeKey(r, receiving)
}

// saveWithinWindow saves a batch, unless its tenant's congestion window is full.
func (n *Node) saveWithinWindow(ctx context.Context, b *batch) (Receipt, error) {
	ticket, admitted := n.congestion.Enter(ctx, b.tenant.ID, 1)
	if !admitted {
		return Receipt{}, errCongested
	}
	outcome := limit.Failed
	defer func() { ticket.Leave(outcome) }()
	receipt, err := n.answer(ctx, b)
	if err == nil {
		outcome = limit.Served
	} else if time.Since(b.received) >= n.cfg.SaveTimeout {
		outcome = limit.TimedOut
	}
	return receipt, err
}

// wordFailure returns what the sender is told.
func (n *Node) wordFailure(ctx context.Context, t Tenant, r *Request, err error) error {
	if err == ErrTooMany || err == errGathererBusy {
		err = apierr.From(err).After(n.overload.turnAway(t.ID, time.Now()))
	} else if isShed(err) {
		err = apierr.From(err).After(n.overload.shed(t.ID, time.Now()))
	}
	if apierr.Is(err, apierr.OverLimit) {
		n.adviseRefused(ctx, t, r)
	}
	if r.Replaces && (apierr.Is(err, apierr.OverLimit) || apierr.Is(err, apierr.QuotaExceeded)) {
		err = n.shedReplacement(ctx, shard.DatasetID{Tenant: t.ID, Name: r.Dataset}, err)
	}
	return classify(err)
}
