package shelf

import (
	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Heir is the one block that a compaction wrote in place of its inputs. It has
// their rows, less those that were hidden at its stamp.
type Heir struct {
	*shard.Block
	// Stamp is the block's as it was written.
	Stamp  order.Position
	Inputs int
}

// Inherit returns one member for just the rows of several, each of which is of one
// of the heir's inputs, or reports that there is none. Of a sole input any range will do.
func (h Heir) Inherit(members ...Member) (Member, bool) {
	ids, shown := make(map[shard.BlockID]bool, len(members)), uint64(0)
	for _, m := range members {
		if m.Through > h.Stamp || !m.Whole && h.Inputs > 1 {
			return Member{}, false
		}
		ids[m.ID], shown = true, shown+uint64(m.Rows-m.Hidden)
	}
	// The heir lacks all that was hidden from the members, so if the numbers agree it lacks nothing else.
	if len(members) != h.Inputs || len(ids) != h.Inputs || shown != uint64(h.Rows) {
		return Member{}, false
	}
	if m := members[0]; !m.Whole {
		return Member{ID: h.ID, Within: m.Within, Rows: h.Rows}, true
	}
	return Member{ID: h.ID, Within: Times(h.Block), Whole: true, Rows: h.Rows}, true
}
