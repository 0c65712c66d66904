package series

import (
	"cmp"
	"slices"

	"github.com/lanternwatch/shardlog/internal/block"
)

// A Cell is a range of keys and of times in milliseconds, both inclusive. A sample and all its repeats lie in the same cells.
type Cell struct {
	Keys            block.KeyRange
	Least, Greatest int64
}

func (c Cell) overlaps(other Cell) bool {
	return c.Keys.Overlaps(other.Keys) && c.Least <= other.Greatest && other.Least <= c.Greatest
}

// An Extent is what the log tells of a block of samples.
type Extent struct {
	// Number is the caller's.
	Number int
	Cell
	// Bytes is the memory that it takes to search the block.
	Bytes int64
	// IsFresh says that the block may repeat itself.
	IsFresh bool
}

// Divide calls search for cells that do not overlap, and that together cover all places where some blocks may have repeats.
// It gives each the blocks that reach into it, in the order of their times. They take at most maxBytes, if any division can achieve that.
func Divide(blocks []Extent, maxBytes int64, search func(Cell, []Extent) error) error {
	slices.SortFunc(blocks, func(a, b Extent) int { return cmp.Compare(a.Least, b.Least) })
	return divide(Cell{block.AllKeys, 0, block.MaxMillis}, blocks, maxBytes, search)
}

func divide(c Cell, all []Extent, maxBytes int64, search func(Cell, []Extent) error) error {
	blocks := slices.DeleteFunc(slices.Clone(all), func(b Extent) bool { return !b.overlaps(c) })
	if len(blocks) == 0 || len(blocks) == 1 && !blocks[0].IsFresh {
		return nil
	}
	bytesIn := func(c Cell) (bytes int64) {
		for _, b := range blocks {
			if b.overlaps(c) {
				bytes += b.Bytes
			}
		}
		return bytes
	}
	bytes := bytesIn(c)
	if bytes <= maxBytes {
		return search(c, blocks)
	}
	// A cut pays if it leaves less on either side, and few blocks on both.
	var best [2]Cell
	bestCost := bytes * 11 / 4
	for _, halves := range cuts(c, blocks) {
		lower, upper := bytesIn(halves[0]), bytesIn(halves[1])
		if cost := lower + upper + max(lower, upper); cost < bestCost && max(lower, upper) < bytes {
			best, bestCost = halves, cost
		}
	}
	if best == [2]Cell{} {
		return search(c, blocks)
	}
	if err := divide(best[0], blocks, maxBytes, search); err != nil {
		return err
	}
	return divide(best[1], blocks, maxBytes, search)
}

// cuts returns some ways to halve a cell: before the first times, and before the first keys, of some of its blocks.
func cuts(c Cell, blocks []Extent) (ways [][2]Cell) {
	const tries = 8
	byKey := slices.SortedFunc(slices.Values(blocks), func(a, b Extent) int { return cmp.Compare(a.Keys.From, b.Keys.From) })
	for try := 1; try < tries; try++ {
		i := try * len(blocks) / tries
		if at := blocks[i].Least; at > c.Least {
			ways = append(ways, [2]Cell{{c.Keys, c.Least, at - 1}, {c.Keys, at, c.Greatest}})
		}
		if at := byKey[i].Keys.From; at > c.Keys.From {
			lower, upper := block.KeyRange{From: c.Keys.From, To: at - 1}, block.KeyRange{From: at, To: c.Keys.To}
			ways = append(ways, [2]Cell{{lower, c.Least, c.Greatest}, {upper, c.Least, c.Greatest}})
		}
	}
	return ways
}
