package ingest

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/fault"
	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const (
	// maxRoutings bounds how often a batch follows its key to another shard.
	maxRoutings = 16
	// slowestSave is the bytes a second that a large block is allowed on top of
	// Config.SaveTimeout.
	slowestSave = 2 << 20
	// beat is how often the blocks that are in no hurry leave. It follows the wall
	// clock, so that all nodes' blocks share the wake-ups and fsyncs of blob and log
	// nodes, which cost far more than their bytes.
	beat = 50 * time.Millisecond
)

var errBlobsBusy = fault.New(fault.OverLimit, "the blob service is overloaded: send the batch again shortly")

// batch is a request that has arrived whole. It stays as it was sent until its
// block is built, since that is both its smallest form and the one from which
// several batches become one block without any copying.
type batch struct {
	shard.Batch
	tenant   Tenant
	dataset  shard.DatasetID
	format   event.Format
	encoding Encoding
	arrival  int64
	held     *holding
	sent     buffer
	// patience is how long it may wait in each queue.
	patience time.Duration
	// came is when it was whole, and left is closed when its sender hangs up.
	came time.Time
	left <-chan struct{}
	// textBytes estimates the decompressed body.
	textBytes int
	// forwarded is set once it has been passed between nodes, which happens only once.
	// guest is set at the node that it was passed to.
	forwarded, guest bool

	// rows and Content are known once it has been parsed, and charged is set once
	// the rows have counted against the tenant's rate.
	rows    int
	charged bool
	// own is a block of this batch alone. It replaces sent.
	own *dataset.Block
}

// abandoned does not believe a sender that left at once: it may only have closed its half of the connection.
func (b *batch) abandoned() bool {
	select {
	case <-b.left:
		return time.Since(b.came) > overloadedWait
	default:
		return false
	}
}

// Ingest saves a batch, whole or not at all.
func (n *Node) Ingest(ctx context.Context, t Tenant, r Request) (Receipt, error) {
	start := time.Now()
	receipt, err := n.ingest(ctx, t, r)
	if isShed(err) {
		err = fault.From(err).After(n.overload.shed(t.ID, time.Now()))
	}
	err = classify(err)
	n.metrics.answered(receipt, err, time.Since(start))
	return receipt, err
}

func (n *Node) ingest(ctx context.Context, t Tenant, r Request) (Receipt, error) {
	id, err := identify(t, r.Dataset, r.Key)
	if err != nil {
		return Receipt{}, err
	}
	if err := n.rates.take(t, 0, time.Now()); err != nil {
		return Receipt{}, err
	}
	if !n.overload.enter(t.ID) {
		return Receipt{}, errTooMany
	}
	defer n.overload.leave(t.ID)
	held := n.memory.open(t.ID)
	defer held.close()
	b := &batch{
		tenant: t, dataset: id, format: r.Format, encoding: r.Encoding, arrival: n.cfg.Now().UnixNano(),
		held: held, sent: buffer{held: held},
	}
	defer b.sent.free()
	// The whole body comes before a processor, so that a slow sender holds
	// nothing but the bytes that it has sent.
	if err := receive(&b.sent, r); err != nil {
		return Receipt{}, err
	}
	b.textBytes = estimateText(b.sent.data, b.encoding)
	if b.Keyed = r.Key != ""; b.Keyed {
		b.Key, b.KeyTime = shard.KeyOf(r.Key), keyTime(r.Key)
	} else {
		rand.Read(b.Key[:])
	}
	return n.admit(ctx, b)
}

// admit saves a batch that has just arrived whole.
func (n *Node) admit(ctx context.Context, b *batch) (Receipt, error) {
	b.patience, b.came, b.left = n.overload.patience(b.tenant.ID), time.Now(), ctx.Done()
	receipt, err := n.save(ctx, b)
	if err == nil && b.abandoned() {
		n.overload.shed(b.tenant.ID, time.Now()) // the work was for nothing
	}
	return receipt, err
}

// save goes again only after a verdict that nothing was saved.
func (n *Node) save(ctx context.Context, b *batch) (Receipt, error) {
	// Routing lists a new dataset, which a bad batch must not do.
	if b.textBytes >= fullBytes || !n.datasets.Knows(b.dataset) {
		if _, err := n.build(ctx, []*batch{b}); err != nil {
			return Receipt{}, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, n.cfg.SaveTimeout)
	defer cancel()
	for try := range maxRoutings {
		to, err := n.datasets.Route(ctx, b.dataset, b.Key)
		if err != nil {
			return Receipt{}, err
		}
		if addr, ok := n.gatherer(to, b); ok && try == 0 {
			return n.forward(ctx, addr, b)
		}
		// Going alone the second time, a batch cannot be held up by others' repeats
		// and mistakes again and again.
		g, place := n.joiner.join(to, b, try > 0 || b.own != nil)
		if g.err != nil {
			return Receipt{}, g.err
		}
		if g.saved.Position != 0 {
			return Receipt{Events: b.rows, Shard: to, Position: g.saved.Position}, nil
		}
		for _, c := range g.saved.Conflicts {
			if int(c.Batch) == place {
				return answerConflict(c, b)
			}
		}
	}
	return Receipt{}, fault.New(fault.Unavailable, "the dataset's partitions keep changing: send the batch again")
}

func answerConflict(c shard.Conflict, b *batch) (Receipt, error) {
	switch c.Clash {
	case shard.Duplicate:
		return Receipt{Events: b.rows, Shard: c.Shard, Position: c.Position, Duplicate: true}, nil
	case shard.Reused:
		return Receipt{}, fault.New(fault.KeyReused, "this key was used for a batch with other content")
	}
	return Receipt{}, fault.New(fault.KeyExpired, "this key's time is outside the key window, so a repeat could not be told from a new batch")
}

// saveGroup runs on behalf of several senders, so none of them can cancel it.
func (n *Node) saveGroup(to order.Shard, g *group) (dataset.Saved, error) {
	id := g.batches[0].dataset
	b, err := n.build(context.Background(), g.batches)
	if err != nil && len(g.batches) > 1 && err != errNoTurn {
		return dataset.Saved{}, nil // each goes again alone, and learns whose fault it was
	} else if err != nil {
		return dataset.Saved{}, err
	}
	timeout := n.cfg.SaveTimeout + time.Duration(len(b.Bytes)/slowestSave)*time.Second
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	if g.patient {
		ctx = blob.LeaveBy(ctx, time.Now().Truncate(beat).Add(beat))
	} else if g.convoy != nil {
		ctx = blob.LeaveBy(ctx, g.convoy.leaveBy(time.Now()))
	}
	saved, err := n.datasets.Save(ctx, id, to, *b)
	if errors.Is(err, blob.ErrBusy) { // so no record of it was sent
		return saved, errBlobsBusy
	} else if err != nil {
		n.metrics.warnings.Do(func() { n.logger.Warn("cannot save a block", "dataset", id, "shard", to, "error", err) })
		return saved, fault.New(fault.Unavailable, "the batch may or may not be saved, so send it again under its key: %w", err)
	}
	if saved.Position != 0 {
		n.backlog.written.Store(&to)
		n.metrics.blocks.Inc()
		n.metrics.blockBytes.Add(float64(len(b.Bytes)))
	}
	return saved, nil
}
