package block

import (
	"container/heap"
	"errors"
	"math/bits"
	"slices"
	"sort"
)

// MergeInput is a block to merge.
type MergeInput struct {
	Block *Block
	// Drop has bit row%64 of word row/64 set for each row to leave out. It may
	// be short, or nil.
	Drop []uint64
}

// Merge puts the rows of several blocks in time order. Rows with equal times
// keep the order of the inputs. Nothing of a dropped row is carried over.
//
// Beyond its inputs and outputs it takes up to MergeBytesPerRow for each input
// row, and a few times the text of the largest field.
type Merge struct {
	inputs []MergeInput
	// places[i][row] is the index in times of that row of input i. For a dropped
	// row it is len(times), a spare place that spares the loops a branch.
	places [][]uint32
	times  []int64
}

// MergeBytesPerRow is the scratch space of a Merge.
const MergeBytesPerRow = 80

// NewMerge orders the rows. It reads only the time columns.
func NewMerge(inputs []MergeInput) (*Merge, error) {
	total := 0
	for _, in := range inputs {
		total += in.Block.Rows
	}
	if total > MaxRows {
		return nil, tooLarge("more than %d rows", MaxRows)
	}
	m := &Merge{inputs: inputs, times: make([]int64, 0, total)}
	origins := make([]uint32, 0, total)
	places := make([]uint32, total)
	var times []int64
	var a arena
	first := 0
	for _, in := range inputs {
		a.reset()
		c, err := in.Block.column(TimeColumn, &a)
		if err != nil {
			return nil, err
		}
		times = resize(times, c.Rows)
		c.Codes.widen(times, c.Base, c.Step)
		for row, t := range times {
			if w := row >> 6; w >= len(in.Drop) || in.Drop[w]>>(row&63)&1 == 0 {
				m.times, origins = append(m.times, t), append(origins, uint32(first+row))
			}
		}
		m.places = append(m.places, places[first:first+c.Rows])
		first += c.Rows
	}
	m.times, origins = sortByTime(m.times, origins)
	fill(places, uint32(len(m.times)))
	for place, origin := range origins {
		places[origin] = uint32(place)
	}
	return m, nil
}

// Times returns the time of each row that is kept, ascending. It is read-only.
func (m *Merge) Times() []int64 { return m.times }

// Write returns the blocks in time order, or none if no row is kept. Each of
// cuts is a time that no block straddles: rows below it and rows at or above it
// go apart. A stretch of more than maxRows is divided evenly.
//
// After ErrTooLarge, merge fewer inputs or lower maxRows.
func (m *Merge) Write(cuts []int64, maxRows int, effort Effort) ([]*Block, error) {
	if maxRows <= 0 {
		return nil, errors.New("a merge needs room for at least one row in a block")
	}
	if len(m.times) == 0 {
		return nil, nil
	}
	w := newMergeWriter(m, m.ends(cuts, maxRows), effort)
	defer w.release()
	var sources []source
	for walk := newFieldWalk(m.inputs); walk.Len() > 0; {
		var name string
		name, sources = walk.next(sources[:0])
		if err := w.writeField([]byte(name), sources); err != nil {
			return nil, err
		}
	}
	return w.finish()
}

// ends returns where in times each output ends.
func (m *Merge) ends(cuts []int64, maxRows int) []int {
	stretches := []int{len(m.times)}
	for _, cut := range cuts {
		stretches = append(stretches, sort.Search(len(m.times), func(i int) bool { return m.times[i] >= cut }))
	}
	slices.Sort(stretches)
	var ends []int
	start := 0
	for _, end := range stretches {
		if end == start {
			continue
		}
		parts := (end-start-1)/maxRows + 1
		for part := 1; part <= parts; part++ {
			ends = append(ends, start+(end-start)*part/parts)
		}
		start = end
	}
	return ends
}

// sortByTime is a stable radix sort that carries origins along.
func sortByTime(times []int64, origins []uint32) ([]int64, []uint32) {
	if ascends(times) {
		return times, origins
	}
	const digitBits, digitMask = 11, 1<<11 - 1
	scale := timeScale(times)
	divide(times, times, scale)
	lo, hi := slices.Min(times), slices.Max(times)
	nextTimes, nextOrigins := make([]int64, len(times)), make([]uint32, len(times))
	for shift := 0; shift < bits.Len64(uint64(hi-lo)); shift += digitBits {
		var starts [1 << digitBits]uint32
		for _, t := range times {
			starts[uint64(t-lo)>>(shift&63)&digitMask]++
		}
		var sum uint32
		for digit, n := range starts {
			starts[digit], sum = sum, sum+n
		}
		for i, t := range times {
			at := &starts[uint64(t-lo)>>(shift&63)&digitMask]
			nextTimes[*at], nextOrigins[*at] = t, origins[i]
			*at++
		}
		times, nextTimes, origins, nextOrigins = nextTimes, times, nextOrigins, origins
	}
	for i := range times {
		times[i] *= intPowers[scale]
	}
	return times, origins
}

// source is a column of an input.
type source struct {
	input, column int
	name          string
}

// fieldWalk visits the inputs' columns in order of name. It is a heap of each
// input's next column.
type fieldWalk struct {
	inputs []MergeInput
	heads  []source
}

func newFieldWalk(inputs []MergeInput) *fieldWalk {
	w := &fieldWalk{inputs: inputs}
	for i, in := range inputs {
		if in.Block.NumColumns() > 1 {
			w.heads = append(w.heads, source{i, 1, in.Block.name(1)})
		}
	}
	heap.Init(w)
	return w
}

// next appends all the columns of the next field to dst.
func (w *fieldWalk) next(dst []source) (string, []source) {
	name := w.heads[0].name
	for len(w.heads) > 0 && w.heads[0].name == name {
		head := &w.heads[0]
		dst = append(dst, *head)
		b := w.inputs[head.input].Block
		if head.column++; head.column == b.NumColumns() {
			heap.Pop(w)
			continue
		}
		head.name = b.name(head.column)
		heap.Fix(w, 0)
	}
	return name, dst
}

func (w *fieldWalk) Len() int      { return len(w.heads) }
func (w *fieldWalk) Swap(i, j int) { w.heads[i], w.heads[j] = w.heads[j], w.heads[i] }
func (w *fieldWalk) Push(x any)    { w.heads = append(w.heads, x.(source)) }

func (w *fieldWalk) Pop() any {
	w.heads = w.heads[:len(w.heads)-1]
	return nil
}

func (w *fieldWalk) Less(i, j int) bool {
	a, b := &w.heads[i], &w.heads[j]
	if a.name != b.name {
		return a.name < b.name
	}
	return a.input < b.input
}

func fill[T any](s []T, v T) {
	for i := range s {
		s[i] = v
	}
}

// widen sets dst[i] to base + code i * step.
func (u *Uints) widen(dst []int64, base, step int64) {
	widen(dst, u.U8, base, step)
	widen(dst, u.U16, base, step)
	widen(dst, u.U32, base, step)
	widen(dst, u.U64, base, step)
}

func widen[T Uint](dst []int64, codes []T, base, step int64) {
	for i, code := range codes {
		dst[i] = base + int64(code)*step
	}
}
