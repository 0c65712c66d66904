package event

import (
	"bytes"
	"slices"
	"unicode/utf8"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/event/ipc"
)

// plainColumns adds, one after another, those of a batch's columns whose values have no bearing on the
// others'. That keeps a field's table in the cache. It returns the other columns, and the number of rows before
// the first fault among these. withFaulty also has the column of that fault, in its place.
func (w *arrowWalk) plainColumns(batch *ipc.Array) (others, withFaulty []*ipc.Array, sound int) {
	if mostValues(batch.Column) > MaxEventFields {
		return batch.Children, nil, batch.Len
	}
	given := make(map[string]int, len(batch.Children))
	for _, c := range batch.Children {
		given[string(c.Name[:min(len(c.Name), block.MaxNameBytes)])]++
	}
	first, sound := w.row, batch.Len
	var faulty *ipc.Array
	place := 0
	for _, c := range batch.Children {
		if !isPlain(c) || given[string(c.Name)] > 1 || !w.visit(sound) {
			others = append(others, c)
			continue
		}
		if added := w.column(c, sound); added < sound {
			sound, faulty, place = added, c, len(others)
		}
		w.row, w.values, w.reason = first, 0, ""
	}
	return others, slices.Concat(others[:place], []*ipc.Array{faulty}, others[place:]), sound
}

// mostValues is how many a row of the column can have.
func mostValues(a *ipc.Column) (n int) {
	switch a.Type {
	case ipc.Map:
		return MaxEventFields + 1
	case ipc.Struct:
		for _, c := range a.Children {
			n += mostValues(c)
		}
		return n
	}
	return 1
}

// isPlain reports whether a column is a field that gives no time, and whose name no nested value can have.
func isPlain(c *ipc.Array) bool {
	return c.Type != ipc.Struct && c.Type != ipc.Map && len(c.Name) <= block.MaxNameBytes &&
		timeSourceOf(c.Name) == fromArrival && bytes.IndexByte(c.Name, '.') < 0 && utf8.Valid(c.Name)
}

// column adds up to so many values of a plain column, and returns how many came before a fault. It moves w.row.
func (w *arrowWalk) column(c *ipc.Array, rows int) (i int) {
	defer func() {
		if r := recover(); r != nil && !ipc.Malformed(r) {
			panic(r)
		}
	}()
	var f *block.Field
	for id := w.child(0, c.Name); id != 0 && i < rows; i, w.row = i+1, w.row+1 {
		a, at := c.Resolve(i)
		if a == nil {
			continue
		}
		if f == nil {
			f = w.fieldFor(id)
		}
		if f == nil || w.Hold(valueBytes) != nil || !w.add(f, a, at, 1) {
			break
		}
	}
	return i
}
