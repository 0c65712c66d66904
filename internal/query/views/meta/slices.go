package meta

import (
	"cmp"
	"slices"

	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// TimesOf returns a slice's range of times.
func TimesOf(s *shard.Slice) sql.Range {
	return sql.Range{Min: int64(s.Times.From), Max: int64(s.Times.To) - 1}
}

// DeletesSince returns a dataset's deletes that came after a slice was made.
func DeletesSince(s *shard.Slice, in *shard.Dataset) []shard.Predicate {
	return in.DeletesFor(&shard.Block{Stamp: s.Position})
}

// Slices lists the slices that have one view's results: for each snapshot, the newest first. It is nil if there are none.
type Slices [][]*shard.Slice

// Equal reports whether both have the same slices.
func (a Slices) Equal(b Slices) bool { return slices.EqualFunc(a, b, slices.Equal) }

// Overlap reports whether any slice has times in a range.
func (a Slices) Overlap(r sql.Range) bool {
	return slices.ContainsFunc(a, func(list []*shard.Slice) bool {
		return slices.ContainsFunc(list, func(s *shard.Slice) bool { return grid.Overlap(TimesOf(s), r) })
	})
}

// Within returns the slices that have times in a range.
func (a Slices) Within(r sql.Range) (some Slices) {
	if !a.Overlap(r) {
		return nil
	}
	for _, list := range a {
		some = append(some, slices.DeleteFunc(slices.Clone(list), func(s *shard.Slice) bool { return !grid.Overlap(TimesOf(s), r) }))
	}
	return some
}

// After returns the part of a range that is later than every slice in it.
func (a Slices) After(r sql.Range) sql.Range {
	for _, s := range slices.Concat(a...) {
		if grid.Overlap(TimesOf(s), r) {
			r.Min = TimesOf(s).Max + 1
		}
	}
	return r
}

// A Tile is some whole buckets of a slice.
type Tile struct {
	Snapshot int
	Slice    *shard.Slice
	Times    sql.Range
}

// tilesOf returns tiles within a range that have no time in common, in order. Earlier slices are preferred.
func tilesOf(snapshot int, list []*shard.Slice, r sql.Range) (tiles []Tile) {
	free := []sql.Range{r}
	for _, s := range list {
		if !grid.Overlap(TimesOf(s), r) {
			continue
		}
		var left []sql.Range
		for _, f := range free {
			taken := wholeBuckets(s, f)
			if taken.Empty() {
				left = append(left, f)
				continue
			}
			tiles = append(tiles, Tile{snapshot, s, taken})
			if taken.Min > f.Min {
				left = append(left, sql.Range{Min: f.Min, Max: taken.Min - 1})
			}
			if taken.Max < f.Max {
				left = append(left, sql.Range{Min: taken.Max + 1, Max: f.Max})
			}
		}
		free = left
	}
	slices.SortFunc(tiles, func(a, b Tile) int { return cmp.Compare(a.Times.Min, b.Times.Min) })
	return tiles
}

// wholeBuckets returns the times of a slice's buckets that lie within a range.
func wholeBuckets(s *shard.Slice, r sql.Range) sql.Range {
	all, width := TimesOf(s), int64(s.Width)
	r = r.Intersect(all)
	if r.Empty() {
		return sql.NoTime
	}
	r.Min += (width - (r.Min-all.Min)%width) % width
	r.Max -= (r.Max + 1 - all.Min) % width
	return r
}

// A Recipe says where the rows of some blocks in a range of times come from.
//
// Invariant: each row is in exactly one of the tiles or of the parts. A row is in a tile if the
// tile's slice lists the row's block and the tile has the row's time.
type Recipe struct {
	Tiles []Tile
	// Parts are scanned.
	Parts []Block
	// SavedRows and ScannedRows estimate the rows in the tiles and in the parts.
	SavedRows, ScannedRows int64
}

// RecipeFor needs the blocks to include all that the slices list, if they have times in the range.
func RecipeFor(blocks []Block, from Slices, r sql.Range) *Recipe {
	recipe, bySnapshot := &Recipe{}, make([][]Tile, len(from))
	for i, list := range from {
		bySnapshot[i] = tilesOf(i, list, r)
		recipe.Tiles = append(recipe.Tiles, bySnapshot[i]...)
	}
	for i := range blocks {
		b := &blocks[i]
		addPart := func(within sql.Range) {
			if !within.Empty() {
				recipe.Parts = append(recipe.Parts, Block{b.Snapshot, b.Block, within})
				recipe.ScannedRows += b.RowsIn(within)
			}
		}
		rest := b.Times.Intersect(r)
		for n := 0; b.Snapshot < len(from) && n < len(bySnapshot[b.Snapshot]); n++ {
			if t := &bySnapshot[b.Snapshot][n]; grid.Overlap(t.Times, rest) && t.Slice.Lists(b.Block.ID) {
				addPart(sql.Range{Min: rest.Min, Max: t.Times.Min - 1})
				recipe.SavedRows += b.RowsIn(t.Times.Intersect(rest))
				rest.Min = t.Times.Max + 1
			}
		}
		addPart(rest)
	}
	return recipe
}

// SavedBytes estimates how much of the tiles' blobs the result with a key takes.
func (r *Recipe) SavedBytes(key uint64) (bytes int64) {
	for _, t := range r.Tiles {
		_, length := t.Slice.Locate(key)
		bytes += int64(float64(length) * grid.Seconds(t.Times) / grid.Seconds(TimesOf(t.Slice)))
	}
	return bytes
}
