package engine

import (
	"math"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine/agg"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// This file numbers the values of a Tabulator's keys.

// Detail is how much of a field's values a ClassKey tells apart. Each tells all that the lower ones do.
type Detail uint8

const (
	// Presence tells only whether there is a value. A class's row has true for any.
	Presence Detail = iota
	// Ranges tells numbers apart only by how they compare with the key's Cuts. A class's row has a number that compares as they do.
	Ranges
	// Values tells all apart.
	Values
)

// A ClassKey is a field in which the events of a class agree.
type ClassKey struct {
	Field  string
	Detail Detail
	// Cuts ascend. There are some just if the detail is Ranges.
	Cuts []float64
}

// Equal reports whether two keys are the same.
func (k ClassKey) Equal(other ClassKey) bool {
	return k.Field == other.Field && k.Detail == other.Detail && slices.Equal(k.Cuts, other.Cuts)
}

// between returns a number that lies above so many cuts and below the others, given that there is one.
func (k ClassKey) between(below int) value.Value {
	if below == 0 {
		return value.Float(min(math.Ceil(k.Cuts[0])-1, math.Nextafter(k.Cuts[0], math.Inf(-1)))) // A whole number, where that differs.
	}
	low := k.Cuts[below-1]
	if whole := math.Floor(low) + 1; whole > low && (below == len(k.Cuts) || whole < k.Cuts[below]) {
		return value.Float(whole)
	}
	return value.Float(math.Nextafter(low, math.Inf(1)))
}

// A key may have so many values, of so many bytes in all.
const maxKeyValues, maxKeyBytes = 1 << 18, 16 << 20

// keyCoder numbers the values of a key, or the cells of time if width is set, or else the combinations of a group if it has one.
type keyCoder struct {
	ClassKey
	width int64
	group *keyGroup
	slot  *sql.Expr
	memo  vector.Memo

	values []value.Value
	known  map[value.Value]uint32
	bytes  int
	// ranges has, by how many cuts lie below, one more than the code of such numbers, or zero.
	ranges []uint32

	// codes are those of the rows of the chunk. A scan borrows them.
	codes *vector.PerRow
}

// len counts the codes so far.
func (c *keyCoder) len() int {
	if c.group != nil {
		return len(c.group.combinations)
	}
	return len(c.values)
}

// size is the coder's memory in bytes.
func (c *keyCoder) size() int {
	const perValue = 96
	if c.group != nil {
		return c.group.size()
	}
	return perValue*len(c.values) + c.bytes
}

func (c *keyCoder) overflows() bool {
	return len(c.values) > maxKeyValues || c.bytes > maxKeyBytes || c.group != nil && c.group.overflows()
}

func (c *keyCoder) codeOf(v value.Value) uint32 {
	code, known := c.known[v]
	if !known && !c.overflows() {
		code, v = uint32(len(c.values)), agg.Detach(v)
		c.values, c.known[v], c.bytes = append(c.values, v), code, c.bytes+v.Size()
	}
	return code
}

// number sets the rows' codes, and reports whether the scan may go on.
func (c *keyCoder) number(s *vector.Scanner, rows vector.Selection) bool {
	borrowPerRow(&c.codes)
	if c.width != 0 {
		return c.numberCells(s, rows)
	}
	if c.group != nil {
		return c.group.number(s, rows, c.codes)
	}
	if !s.Load(c.slot.Slots) {
		return false
	}
	for _, column := range s.Fields[c.slot.Slot].Parts() {
		isNumbers := column.Kind == block.Int || column.Kind == block.Float
		if c.Detail == Values || c.Detail == Ranges && !isNumbers || len(rows) == 0 {
			continue
		}
		l := s.Locate(column, rows)
		switch {
		case len(l.Rows) == 0:
		case c.Detail == Ranges:
			c.numberRanges(s, l)
		default:
			c.setAll(l.Rows, value.Bool(true))
		}
		if len(l.Rows) == len(rows) {
			return true
		}
		rows = s.Without(rows, l.Rows)
	}
	if c.Detail == Presence {
		c.setAll(rows, value.Null)
		return true
	}
	return c.memo.Classify(s, rows, c.codes, func(fresh vector.Selection) {
		for _, r := range fresh {
			c.codes[r] = c.codeOf(s.Eval(c.slot, r))
		}
	})
}

// release follows a block.
func (c *keyCoder) release() {
	returnPerRow(&c.codes)
	if c.group != nil {
		for _, m := range c.group.members {
			m.release()
		}
	}
}

func (c *keyCoder) setAll(rows vector.Selection, v value.Value) {
	code := c.codeOf(v)
	for _, r := range rows {
		c.codes[r%vector.ChunkRows] = code
	}
}

// numberRanges keeps a number whose float is a cut as it is, since it may still differ from the constant that the cut came of.
func (c *keyCoder) numberRanges(s *vector.Scanner, l vector.Located) {
	for i, x := range s.FloatsOf(l) {
		below, upTo := 0, 0
		for _, cut := range c.Cuts {
			below, upTo = below+vector.OneIf(cut < x), upTo+vector.OneIf(cut <= x)
		}
		code := &c.codes[l.Rows[i]%vector.ChunkRows]
		if below != upTo {
			*code = c.codeOf(vector.ValueAt(l.Column, l.First+int(l.At[i])))
			continue
		}
		if c.ranges[below] == 0 {
			c.ranges[below] = 1 + c.codeOf(c.between(below))
		}
		*code = c.ranges[below] - 1
	}
}

func (c *keyCoder) numberCells(s *vector.Scanner, rows vector.Selection) bool {
	grid := sql.Grid{Width: c.width}
	if vector.BucketsIn(grid, s.Span) == 1 {
		c.setAll(rows, value.Time(grid.Floor(s.Span.Min)))
		return true
	}
	times := s.Column(vector.TimeColumn)
	if times == nil {
		return false
	}
	cell, code := sql.NoTime, uint32(0)
	for i, t := range s.IntsOf(s.Locate(times, rows)) {
		if !cell.Contains(t) {
			start := grid.Floor(t)
			cell, code = sql.Range{Min: start, Max: start + c.width - 1}, c.codeOf(value.Time(start))
		}
		c.codes[rows[i]%vector.ChunkRows] = code
	}
	return true
}
