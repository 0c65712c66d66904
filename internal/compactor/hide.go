package compactor

import (
	"context"
	"errors"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// conditionBytes bounds the deletes that are kept parsed.
const conditionBytes = 32 << 20

// vectorTimeout is how long a deletion vector is waited for.
const vectorTimeout = 5 * time.Second

// removalPoll is how often a search sees whether its block is still live. It may have minutes to go.
const removalPoll = time.Second

// errRemoved ends a job, whose other blocks are then planned again.
var errRemoved = errors.New("the block was removed while it was searched")

// needsReplanning reports whether a job has stopped without failing.
func needsReplanning(err error) bool { return errors.Is(err, errCostly) || errors.Is(err, errRemoved) }

// searchAhead finds the hidden rows of a slow job's first blocks before it takes any
// memory, and returns those blocks. The rest are left to another job.
func (t *task) searchAhead(ctx context.Context, blocks []*shard.Block) ([]*shard.Block, error) {
	began := time.Now()
	for i, b := range blocks {
		if i > 1 && time.Since(began) > slowTurn {
			return blocks[:i], nil
		}
		_, err := t.hidesRows(ctx, b)
		if err != nil && !writer.IsLoss(err) { // the merge sets such a block aside
			return nil, err
		}
	}
	return blocks, nil
}

// hidden returns the rows of b that the snapshot's deletes and expiry hide.
func (t *task) hidden(ctx context.Context, b *shard.Block, header *block.Header, columns engine.Columns) (rows engine.RowSet, err error) {
	rows, known := t.hiddenRows[b.ID]
	if known || !t.snap.ExpiredIn(b) && len(t.snap.DeletesFor(b)) == 0 {
		return rows, nil
	}
	rows, err = t.hide(ctx, b, header, columns, t.snap.DeletesFor(b), nil)
	if err == nil {
		t.hiddenRows[b.ID] = rows
	}
	return rows, err
}

// hide returns the rows of b that the snapshot's expiry and some deletes hide. each is as in replay.Hider.Hide.
func (t *task) hide(ctx context.Context, b *shard.Block, header *block.Header, columns engine.Columns, deletes []shard.Predicate, each func(*shard.Predicate, []uint32)) (engine.RowSet, error) {
	return t.hideBy(ctx, b, header, columns, t.snap.ExpiredIn(b), deletes, each)
}

// hideBy is hide, but leaves the expiry out unless withExpiry is set.
func (t *task) hideBy(ctx context.Context, b *shard.Block, header *block.Header, columns engine.Columns, withExpiry bool, deletes []shard.Predicate,
	each func(*shard.Predicate, []uint32)) (rows engine.RowSet, err error) {
	hider := t.hider(ctx, b)
	err = t.metered(ctx, b, header, func(ctx context.Context) (err error) {
		in := t.columnsOf(header, columns)
		if withExpiry {
			in.Hidden, err = engine.Hide(ctx, in, &sql.Condition{Range: sql.Range{Max: int64(t.snap.Expiry.Before) - 1}})
		}
		if err == nil {
			rows, err = hider.Hide(ctx, in, deletes, each)
		}
		return err
	})
	return rows, err
}

// hider starts from b's deletion vector. One that can't be read only means more to search.
func (t *task) hider(ctx context.Context, b *shard.Block) *replay.Hider {
	ctx, cancel := context.WithTimeout(ctx, vectorTimeout)
	defer cancel()
	vector, _ := replay.ReadVector(ctx, t.cfg.Blobs, t.shard, b)
	return &replay.Hider{Block: b, Vector: vector, Criterion: t.criterion}
}

// columnsOf decodes no more of a block's text than the compactor has room for.
func (t *task) columnsOf(header *block.Header, from engine.Columns) engine.Block {
	capacity := t.cfg.MemoryBytes
	return replay.DecodeOnce(header, from, func(textBytes int64) error {
		capacity -= textBytes
		if capacity < 0 {
			return errTooLarge
		}
		return nil
	})
}

// metered runs a search of b on a processor, or in the slow queue. Outside that queue it
// ends with errCostly once the job has searched for longer than its rows should take.
// In either it ends with errRemoved once b is gone.
func (t *task) metered(ctx context.Context, b *shard.Block, header *block.Header, work func(context.Context) error) (err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for beat.Sleep(ctx, removalPoll) {
			if now, _ := t.current(); now.Block(b.ID) == nil {
				cancel(errRemoved)
			}
		}
	}()
	exceeded := func() error {
		t.markSlow(t.dataset)
		if t.slow {
			return nil
		}
		return errCostly
	}
	search := func(ctx context.Context) error {
		if !t.slow && len(t.snap.DeletesFor(b)) > 0 && t.isSlow(t.dataset.Tenant) {
			return errCostly // another job has found that out meanwhile
		}
		began := threadTime()
		err := work(ctx)
		t.searchLeft -= threadTime() - began
		return err
	}
	t.searchLeft += costlyPerRow * time.Duration(b.Rows)
	limited := func() error { return withCPULimit(ctx, t.searchLeft, exceeded, search) }
	if t.slow {
		withNiceness(t.cfg.Yield, backgroundNiceness, func() { err = catchPanic(limited) })
	} else {
		err = t.compute(ctx, header.TextBytes, limited)
	}
	if err != nil && context.Cause(ctx) == errRemoved {
		return errRemoved
	}
	return err
}

func (t *task) criterion(d shard.Predicate) (*engine.Criterion, error) {
	return t.criteria.Of(t.dataset.Tenant, d)
}
