package ingest

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

const (
	// maxGroupTries bounds how often a group is built again without some of its batches.
	maxGroupTries = 3
	// slowestSave is the bytes a second that a large block is allowed on top of
	// Config.SaveTimeout.
	slowestSave = 2 << 20
)

var (
	errBlobsBusy = apierr.New(apierr.OverLimit, "the blob service is overloaded: send the batch again shortly")
	errBlobsFull = apierr.New(apierr.Unavailable, "the cluster's disks are full: send the batch again later under its key, or drop data or shorten retention to make room")
)

// saveGroup runs on behalf of several senders, so none of them can cancel it. If some batches are repeats, or one
// is set aside, it tries again without those. So the position, or the error, is that of the other batches.
func (n *Node) saveGroup(to logtypes.Shard, g *group) (writer.Saved, error) {
	var conflicts []shard.Conflict
	for rest, tries := g, 1; ; tries++ {
		saved, err := n.saveBlock(to, rest)
		if saved.Position != 0 {
			return writer.Saved{Position: saved.Position, Conflicts: conflicts}, err
		}
		left := slices.DeleteFunc(slices.Clone(rest.batches), func(b *batch) bool { return b.setAside })
		for _, c := range saved.Conflicts {
			b := rest.batches[c.Batch]
			c.Batch = uint32(slices.Index(g.batches, b))
			conflicts, left = append(conflicts, c), slices.DeleteFunc(left, func(other *batch) bool { return other == b })
		}
		hasSource := slices.ContainsFunc(g.batches, func(b *batch) bool { return b.Source != nil }) // which must find its turn again
		if len(left) == len(rest.batches) || len(left) == 0 || hasSource || tries == maxGroupTries {
			return writer.Saved{Conflicts: conflicts}, err
		}
		rest = &group{batches: left, stepAside: g.stepAside}
	}
}

func (n *Node) saveBlock(to logtypes.Shard, g *group) (writer.Saved, error) {
	id := g.batches[0].dataset
	b, err := n.build(context.Background(), g.batches)
	if g.wasReady {
		n.overload.noteBuilt(time.Since(g.due))
	}
	defer g.leaveConvoy()
	ctx := context.Background()
	if g.hold == untilTick {
		ctx = log.InBurst(ctx)
	}
	if err != nil && len(g.batches) > 1 && err != errNoProcessor {
		return writer.Saved{}, nil // They go again: see saveGroup.
	} else if err != nil {
		return writer.Saved{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, n.saveTimeout(b))
	defer cancel()
	block := *b
	block.HasRoom = !slices.ContainsFunc(g.batches, func(b *batch) bool { return !b.hasRoom })
	block.IsRetry = g.batches[0].isRetry
	block.BeforePut = g.beforePut
	block.BeforeAppend = func(ctx context.Context) error { return n.awaitPredecessors(ctx, to, g) }
	end := n.stalls.Begin(id)
	saved, err := n.datasets.Save(ctx, id, to, block)
	end(saved.Position != 0)
	if writer.IsRefusal(err) || apierr.Is(err, apierr.OffsetMismatch) {
		if len(g.batches) > 1 {
			err = nil // each goes again alone, since some may fit
		}
		return saved, err
	}
	if err == errNoProcessor {
		return saved, err
	} else if err != nil {
		return saved, n.explainUnsaved(id, to, err)
	}
	if saved.Position != 0 {
		n.noteSaved(id, to, b)
		if g.ticks > 0 && len(g.batches) > 1 {
			n.metrics.ticked.Add(float64(len(g.batches)))
		}
	}
	return saved, nil
}

// beforePut drops a group whose senders have all hung up. Any other joins its convoy only
// now, since a block that brings new fields has had to ask the log, and the convoy waits for that too.
func (g *group) beforePut(ctx context.Context) (context.Context, error) {
	if areAbandoned(g.batches) {
		return ctx, errNoProcessor
	}
	return blob.LeaveBy(ctx, g.leaveConvoy()), nil
}

// leaveConvoy returns how long the group's block may wait for the others. That is zero after the first call.
func (g *group) leaveConvoy() (leaveBy time.Time) {
	if g.convoy != nil {
		leaveBy, g.convoy = g.convoy.leaveBy(time.Now()), nil
	}
	return leaveBy
}

func (n *Node) saveTimeout(b *writer.Block) time.Duration {
	return n.cfg.SaveTimeout + time.Duration(len(b.Bytes)/slowestSave)*time.Second
}

func (n *Node) noteSaved(id shard.DatasetID, to logtypes.Shard, b *writer.Block) {
	n.backlog.noteWritten(id.Tenant, to)
	n.metrics.blocks.Inc()
	n.metrics.blockBytes.Add(float64(len(b.Bytes)))
}

// explainUnsaved words a failure that is not the sender's fault.
func (n *Node) explainUnsaved(id shard.DatasetID, to logtypes.Shard, err error) error {
	if errors.Is(err, blob.ErrBusy) { // so no record of it was sent
		return errBlobsBusy
	}
	n.metrics.warnings.Do(func() { n.logger.Warn("cannot save a block", "dataset", id, "shard", to, "error", err) })
	if errors.Is(err, blob.ErrFull) {
		return errBlobsFull
	}
	return apierr.New(apierr.Unavailable, "the batch may or may not be saved, so send it again under its key: %w", err)
}
