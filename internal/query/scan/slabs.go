package scan

import (
	"cmp"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A Slab says that a scan has about so many more rows to read if it reaches back to a time.
type Slab struct{ From, Rows int64 }

// SlabsOf divides a plan's rows, the newest first. Each slab is a small part of those before it, so they are few.
func SlabsOf(plan *sql.Plan, snapshots []Snapshot) (slabs []Slab) {
	const growth = 4
	var blocks []Slab
	for i := range snapshots {
		for b := range snapshots[i].BlocksBetween(plan.Range.Min, plan.Range.Max) {
			if within := snapshots[i].Visible(b, plan.Range); !within.Empty() {
				// A few events that are dated ahead stretch a block's times.
				blocks = append(blocks, Slab{min(within.Max, max(plan.Now, within.Min)), Part{Block: b, Within: within}.Rows()})
			}
		}
	}
	SortSlabs(blocks)
	var before int64
	for _, b := range blocks {
		if last := len(slabs) - 1; last >= 0 && (slabs[last].Rows+b.Rows)*growth <= before {
			slabs[last] = Slab{b.From, slabs[last].Rows + b.Rows}
		} else {
			slabs = append(slabs, b)
		}
		before += b.Rows
	}
	return slabs
}

// SortSlabs puts the newest first.
func SortSlabs(slabs []Slab) {
	slices.SortFunc(slabs, func(a, b Slab) int { return cmp.Compare(b.From, a.From) })
}

// AppendSlabs encodes some.
func AppendSlabs(dst []byte, slabs []Slab) []byte {
	dst = wire.AppendUvarint(dst, len(slabs))
	for _, s := range slabs {
		dst = wire.AppendVarint(wire.AppendVarint(dst, s.From), s.Rows)
	}
	return dst
}

// ReadSlabs reads what AppendSlabs wrote.
func ReadSlabs(r *wire.Reader) (slabs []Slab) {
	for range r.Count(2) {
		slabs = append(slabs, Slab{r.Varint(), r.Varint()})
	}
	return slabs
}
