package shelf

import (
	"iter"

	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// Cover splits the rows that a snapshot shows in a window between pieces and gaps.
// Each row is in exactly one of them.
type Cover struct {
	Pieces []*Piece
	// Stale lists pieces that were passed over for being Behind or Orphaned.
	Stale []*Piece

	dataset *shard.Dataset
	window  sql.Range
	// first has, for each block, the earliest range that a piece holds of it.
	// Links count from one, and first is nil until there is any.
	first []int32
	links []link
}

type link struct {
	held sql.Range
	next int32
}

// NewCover picks from a plan's pieces, in their order.
func NewCover(pieces []*Piece, plan sql.Fingerprint, d *shard.Dataset, window sql.Range) *Cover {
	c := &Cover{dataset: d, window: window}
	if len(pieces) == 0 {
		return c
	}
	c.first, c.links = make([]int32, len(d.Blocks)), make([]link, 1, len(d.Blocks)+1)
	var places []int
	free := func(at int, m *Member) bool {
		places = append(places, at)
		for l := c.first[at]; l != 0; l = c.links[l].next {
			if c.links[l].held.Overlaps(m.Within.Min, m.Within.Max) {
				return false
			}
		}
		return true
	}
	for _, p := range pieces {
		if places = places[:0]; p.Fingerprint != plan {
			continue
		}
		switch place(p, d, window, free) {
		case Current:
			c.Pieces = append(c.Pieces, p)
			for i, at := range places {
				c.hold(at, p.Members[i].Within)
			}
		case Behind, Orphaned:
			c.Stale = append(c.Stale, p)
		}
	}
	return c
}

func (c *Cover) hold(at int, held sql.Range) {
	c.links = append(c.links, link{held: held})
	to := &c.first[at]
	for *to != 0 && c.links[*to].held.Min < held.Min {
		to = &c.links[*to].next
	}
	added := int32(len(c.links) - 1)
	c.links[added].next, *to = *to, added
}

// Gap is a range of a block's times that no piece holds.
type Gap struct {
	Block  *shard.Block
	Within sql.Range
	// AtStart is set if it begins where the window's start, or retention, cuts the block.
	AtStart bool
}

// Whole reports whether the gap is all of its block.
func (g Gap) Whole() bool { return g.Within == Times(g.Block) }

// Rows guesses how many rows lie in the gap.
func (g Gap) Rows() int64 {
	return int64(float64(g.Block.Rows) * (width(g.Within) / width(Times(g.Block))))
}

func width(r sql.Range) float64 { return float64(r.Max) - float64(r.Min) + 1 }

// Gaps lists what the pieces leave, in the order of the blocks.
func (c *Cover) Gaps() iter.Seq[Gap] {
	return func(yield func(Gap) bool) {
		for at, b := range c.dataset.Blocks {
			left := WindowIn(c.dataset, b, c.window).Intersect(Times(b))
			if left.Empty() {
				continue
			}
			atStart, l := left.Min > int64(b.MinTime), int32(0)
			if c.first != nil {
				l = c.first[at]
			}
			for ; l != 0; l = c.links[l].next {
				held := c.links[l].held
				before := left.Intersect(sql.Range{Min: left.Min, Max: held.Min - 1})
				if !before.Empty() && !yield(Gap{b, before, atStart}) {
					return
				}
				left.Min, atStart = max(left.Min, held.Max+1), false
			}
			if !left.Empty() && !yield(Gap{b, left, atStart}) {
				return
			}
		}
	}
}

const maxSlices = 16

// Slices cuts a gap at the window's start where later windows will start: slack
// after this one, and then every step. Zeros mean that those are not known. The
// rows before the first slice, about sliceRows at most, are left for each query to scan.
func (g Gap) Slices(sliceRows, step, slack int64) (slices []Gap) {
	count := min(max(int64(g.Block.Rows)/sliceRows, 1), maxSlices)
	stride := int64(width(Times(g.Block))/float64(count)) + 1
	if step > 0 {
		stride = (stride/step + 1) * step
	} else {
		slack = stride / 2
	}
	if g.Within.Max-g.Within.Min < slack {
		return nil
	}
	rest := Gap{Block: g.Block, Within: sql.Range{Min: g.Within.Min + slack, Max: g.Within.Max}}
	if rest.Rows() < sliceRows/2 {
		return nil
	}
	for rest.Within.Max-rest.Within.Min >= stride {
		slice := rest
		slice.Within.Max, rest.Within.Min = rest.Within.Min+stride-1, rest.Within.Min+stride
		slices = append(slices, slice)
	}
	return append(slices, rest)
}
