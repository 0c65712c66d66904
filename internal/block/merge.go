package block

import (
	"errors"
	"math"
	"unsafe"

	"github.com/lanternwatch/shardlog/internal/base/intern"
	"github.com/lanternwatch/shardlog/internal/base/pool"
)

// MergeInput is a block to merge.
type MergeInput struct {
	Block *Block
	// Drop has bit row%64 of word row/64 set for each row to leave out. It may
	// be short, or nil.
	Drop []uint64
}

// Merge puts the rows of several blocks in time order, or as its Layout says. Rows that tie
// keep the order of the inputs. Nothing of a dropped row is carried over.
//
// Beyond its inputs and outputs it takes up to MergeBytesPerRow for each input
// row, and a few times the text of the largest field.
type Merge struct {
	// Layout may be set before Write.
	Layout Layout

	inputs []MergeInput
	total  int // of the inputs' rows
	// origins has the number, among all the inputs' rows, of each row that is kept.
	origins []uint32
	// places[i][row] is the index in origins of that row of input i. For a dropped
	// row it is len(origins), a spare place that spares the loops a branch.
	places  [][]uint32
	times   []int64
	scratch *mergeScratch
}

// FieldsFit reports whether some blocks together have at most MaxFields.
func FieldsFit(inputs []*Header) bool {
	columns := 0
	for _, h := range inputs {
		columns += h.NumColumns()
	}
	var names intern.Table
	for _, h := range inputs {
		if names.Len()+columns <= MaxFields || names.Len() > MaxFields {
			break
		}
		for _, at := range h.places[TimeColumn+1:] {
			c := cursor{data: h.raw, at: int(at.entry)}
			names.Intern(c.name())
		}
		columns -= h.NumColumns()
	}
	return names.Len() <= MaxFields
}

// MergeBytesPerRow is the scratch space of a Merge.
const MergeBytesPerRow = 96

// mergeScratch is the memory of a Merge itself.
type mergeScratch struct {
	sorter
	arena                         arena
	spare                         []uint64
	unsorted, sorted              timed
	classes, ids, numbers, recode []uint32
}

var mergeScratches pool.Of[mergeScratch]

// NewMerge orders the rows. It reads only the time columns.
func NewMerge(inputs []MergeInput) (*Merge, error) {
	total, scale, first := 0, uint8(maxTimeScale), int64(math.MaxInt64)
	for _, in := range inputs {
		if in.Block.Series > 0 {
			return nil, errSamples
		}
		total, scale, first = total+in.Block.Rows, min(scale, in.Block.entry(TimeColumn).scale), min(first, in.Block.MinTime)
	}
	if total > MaxRows {
		return nil, tooLarge("more than %d rows", MaxRows)
	}
	r, unit := mergeScratches.Get(), intPowers[scale]
	if err := r.readTimes(inputs, total, first, unit); err != nil {
		return nil, err
	}
	r.sorted.resize(len(r.unsorted.times))
	r.sort(r.sorted, r.unsorted)

	m := &Merge{inputs: inputs, total: total, origins: r.sorted.origins, places: make([][]uint32, len(inputs)), scratch: r}
	m.times = unsafe.Slice((*int64)(unsafe.Pointer(unsafe.SliceData(r.sorted.times))), len(r.sorted.times))
	widen(m.times, r.sorted.times, first, unit)
	return m, nil
}

// findPlaces is called once origins is in its last order.
func (m *Merge) findPlaces() {
	places := m.scratch.unsorted.origins[:m.total]
	if len(m.origins) < m.total {
		fill(places, uint32(len(m.origins)))
	}
	for place, origin := range m.origins {
		places[origin] = uint32(place)
	}
	for i, in := range m.inputs {
		m.places[i], places = places[:in.Block.Rows], places[in.Block.Rows:]
	}
}

// readTimes sets unsorted to the rows that are kept, with their times in units since first.
func (r *mergeScratch) readTimes(inputs []MergeInput, total int, first, unit int64) error {
	r.unsorted.resize(total)
	kept, origin := 0, 0
	for _, in := range inputs {
		r.arena.reset()
		c, err := in.Block.column(TimeColumn, &r.arena)
		if err != nil {
			return err
		}
		times, origins := r.unsorted.times[kept:][:c.Rows], r.unsorted.origins[kept:][:c.Rows]
		widenCodes(times, &c.Codes, uint64(c.Base-first)/uint64(unit), uint64(c.Step/unit))
		for row := range origins {
			origins[row] = uint32(origin + row)
		}
		n := c.Rows
		if len(in.Drop) > 0 {
			n = 0
			for row := range times {
				if w := row >> 6; w >= len(in.Drop) || in.Drop[w]>>(row&63)&1 == 0 {
					times[n], origins[n] = times[row], origins[row]
					n++
				}
			}
		}
		kept, origin = kept+n, origin+c.Rows
	}
	r.unsorted = r.unsorted.slice(0, uint32(kept))
	return nil
}

// Release lets another merge have this one's memory. Neither it nor its Times may be used again.
func (m *Merge) Release() {
	if 8*cap(m.scratch.unsorted.times) <= maxPooledBytes {
		mergeScratches.Put(m.scratch)
	}
	*m = Merge{}
}

// Times returns the time of each row that is kept, ascending. It is read-only, and good until Write.
func (m *Merge) Times() []int64 { return m.times }

// Write returns the blocks in time order, or none if no row is kept. Each of
// cuts is a time that no block straddles: rows below it and rows at or above it
// go apart. A stretch of more than maxRows is divided evenly.
//
// It may be called again only if the Layout is zero. After ErrTooLarge, merge fewer inputs or lower maxRows.
func (m *Merge) Write(cuts []int64, maxRows int, effort Effort) ([]*Block, error) {
	if maxRows <= 0 {
		return nil, errors.New("a merge needs room for at least one row in a block")
	}
	if len(m.times) == 0 {
		return nil, nil
	}
	shapes, err := m.arrange(cuts, maxRows)
	if err != nil {
		return nil, err
	}
	w := newMergeWriter(m, shapes, effort)
	defer w.release()
	w.writeTimes()
	for _, f := range w.listFields() {
		if err := w.writeField(f); err != nil {
			return nil, err
		}
	}
	return w.finish()
}

func fill[T any](s []T, v T) {
	for i := range s {
		s[i] = v
	}
}
