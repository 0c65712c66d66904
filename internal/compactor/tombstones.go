package compactor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// deletedTraces returns those of the rows that a merge drops for the deletes of the last key window: see shard/tombstones.go.
func (t *task) deletedTraces(ctx context.Context, listed []*shard.Block, inputs []block.MergeInput) (*block.Traces, error) {
	if !slices.ContainsFunc(listed, func(b *shard.Block) bool { return t.snap.LeavesTraces(b) && len(t.snap.DeletesFor(b)) > 0 }) {
		return nil, nil
	}
	var window time.Duration
	if !t.worker.Reader.Peek(t.shard, func(c *shard.Catalog) { window = c.KeyWindow }) {
		return nil, errors.New("the shard is not being replayed")
	}
	horizon, err := t.client.Horizon(ctx, t.dataset, t.shard, window)
	if err != nil {
		return nil, err
	}
	traces := new(block.Traces)
	for i, in := range inputs {
		deletes := t.snap.DeletesFor(listed[i])
		firstRecent := slices.IndexFunc(deletes, func(d shard.Predicate) bool { return d.Time >= horizon })
		if !t.snap.LeavesTraces(listed[i]) || len(in.Drop) == 0 || firstRecent < 0 {
			continue
		}
		deleted := engine.RowSet(in.Drop)
		longGone, err := t.hideBy(ctx, listed[i], in.Block.Header, in.Block, false, deletes[:firstRecent], nil)
		if err == nil && t.snap.ExpiredIn(listed[i]) { // A deleted row keeps its mark though it has expired since.
			deleted, err = t.hideBy(ctx, listed[i], in.Block.Header, in.Block, false, deletes, nil)
		}
		if err != nil {
			return nil, err
		}
		err = traces.Add(in.Block, func(row int) bool { return hasRow(deleted, row) && !hasRow(longGone, row) })
		if err != nil {
			return nil, err
		}
	}
	return traces, nil
}

// checkMarks fails unless a merge has kept the mark of each row that it has kept. An event whose mark is lost would count twice.
func checkMarks(inputs []block.MergeInput, outputs []*block.Block) error {
	missing := 0
	for _, in := range inputs {
		marked, dropped := in.Block.MarkedRows(), engine.RowSet(in.Drop).Count()
		missing += marked
		if marked == in.Block.Rows {
			missing -= dropped
		} else if dropped > 0 {
			err := in.Block.EachMark(in.Block.All(), in.Block.Get, func(row int, _ block.Mark) {
				if hasRow(in.Drop, row) {
					missing--
				}
			})
			if err != nil {
				return err
			}
		}
	}
	for _, b := range outputs {
		missing -= b.MarkedRows()
	}
	if missing != 0 {
		return fmt.Errorf("the merge is off by %d marks", missing)
	}
	return nil
}

func hasRow(rows engine.RowSet, row int) bool {
	return row/64 < len(rows) && rows[row/64]>>(row%64)&1 == 1
}
