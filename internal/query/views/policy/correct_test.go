package policy

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

func TestOnlyTheDeletesSinceASliceCountAgainstIt(t *testing.T) {
	const deletes, blocks = 300, 64
	for name, c := range map[string]struct {
		made, searched logtypes.Position
		// Every block has lost rows, but only touched of them to the last deletes.
		rows    uint32
		touched int
		want    bool
	}{
		"a burst":                   {0, deletes, 1000, blocks, true},
		"a burst, not yet searched": {0, 10, 1, 0, true},
		"a burst of rare users":     {0, deletes, 20, blocks, false},
		"six more":                  {deletes - 6, deletes, 1000, blocks, false},
		"the last not yet searched": {deletes - 6, deletes - 1, 1000, blocks, false},
		"six more, in buckets":      {deletes - 6, deletes, 5000, 6, false},
		"six more, of busy users":   {deletes - 6, deletes, 5000, blocks, true},
	} {
		var in shard.Dataset
		for i := range logtypes.Position(deletes) {
			in.Deletes = append(in.Deletes, shard.Predicate{Position: i + 1})
		}
		slice := &shard.Slice{Position: c.made}
		for i := range blocks {
			b := &shard.Block{ID: shard.BlockID(i + 1), Vector: &shard.Vector{Through: c.searched, Rows: c.rows, Latest: 1}}
			if i < c.touched {
				b.Vector.Latest = c.searched
			}
			in.Blocks, slice.Blocks = append(in.Blocks, b), append(slice.Blocks, b.ID)
		}
		if got := isRiddled(slice, &in); got != c.want {
			t.Errorf("%s: got %t", name, got)
		}
	}
}
