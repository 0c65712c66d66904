package compactor

import (
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// erasedMarks returns the distinct marks of the rows that a merge drops for a delete: see shard.Compaction.Erased.
func (t *task) erasedMarks(listed []*shard.Block, inputs []block.MergeInput) (marks []block.Mark, _ error) {
	seen := map[block.Mark]bool{}
	for i, in := range inputs {
		if len(in.Drop) == 0 || in.Block.MarkedRows() == 0 || len(t.snap.DeletesFor(listed[i])) == 0 {
			continue
		}
		times, err := in.Block.Column(block.TimeColumn)
		if err != nil {
			return nil, err
		}
		hasExpired := t.snap.ExpiredIn(listed[i])
		err = in.Block.EachMark(in.Block.All(), in.Block.Get, func(row int, mark block.Mark) {
			isDropped := row/64 < len(in.Drop) && in.Drop[row/64]>>(row%64)&1 == 1
			if !isDropped || hasExpired && times.Int(row) < int64(t.snap.Expiry.Before) {
				return
			}
			if len(marks) < shard.MaxErasedMarks && !seen[mark] {
				marks, seen[mark] = append(marks, mark), true
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return marks, nil
}
