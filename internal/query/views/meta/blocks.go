// Package meta is what the policy and the other parts of views tell each other. It describes blocks, slices, panes and
// kept rows by their times and sizes, and defines the policy's orders. It holds no row and no result.
package meta

import (
	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A Block is a stored block's rows in a range of times.
type Block struct {
	// Snapshot is the index of the block's shard among the snapshots that it was found in.
	Snapshot int
	Block    *shard.Block
	Times    sql.Range
}

// RowsIn estimates how many of the block's rows lie in a range that overlaps Times. It takes them all to lie in Times.
func (b *Block) RowsIn(r sql.Range) int64 {
	return int64(float64(b.Block.Rows) * (grid.Seconds(b.Times.Intersect(r)) / grid.Seconds(b.Times)))
}

// Overlapping returns the blocks that have times in a range.
func Overlapping(blocks []Block, r sql.Range) (found []Block) {
	for i := range blocks {
		if grid.Overlap(blocks[i].Times, r) {
			found = append(found, blocks[i])
		}
	}
	return found
}
