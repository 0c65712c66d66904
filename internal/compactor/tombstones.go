package compactor

import (
	"context"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// deletedMarks returns the marks of the rows that a merge drops for the deletes of the last key window: see shard/tombstones.go.
func (t *task) deletedMarks(ctx context.Context, listed []*shard.Block, inputs []block.MergeInput) (marks []block.Mark, _ error) {
	var windowStart logtypes.Time
	t.worker.Reader.Peek(t.shard, func(c *shard.Catalog) { windowStart = t.snap.Time.Add(-c.KeyWindow) })
	for i, in := range inputs {
		deletes := t.snap.DeletesFor(listed[i])
		firstRecent := slices.IndexFunc(deletes, func(d shard.Predicate) bool { return d.Time >= windowStart })
		if !listed[i].HasIDs || len(in.Drop) == 0 || firstRecent < 0 {
			continue
		}
		longGone, err := t.hide(ctx, listed[i], in.Block.Header, in.Block, deletes[:firstRecent], nil)
		if err != nil {
			return nil, err
		}
		err = in.Block.EachMark(in.Block.All(), in.Block.Get, func(row int, mark block.Mark) {
			if hasRow(in.Drop, row) && !hasRow(longGone, row) {
				marks = append(marks, mark)
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return marks, nil
}

func hasRow(rows engine.RowSet, row int) bool {
	return row/64 < len(rows) && rows[row/64]>>(row%64)&1 == 1
}
