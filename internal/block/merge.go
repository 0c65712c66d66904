package block

import (
	"errors"
	"math/bits"
	"slices"
	"sort"
	"strings"
	"sync"
)

// MergeInput is a block to merge.
type MergeInput struct {
	Block *Block
	// Drop has bit row%64 of word row/64 set for each row to leave out. It may
	// be short, or nil.
	Drop []uint64
}

func (in MergeInput) kept() int {
	kept := in.Block.Rows
	for w, word := range in.Drop {
		if rows := in.Block.Rows - 64*w; rows < 64 {
			word &= 1<<max(rows, 0) - 1
		}
		kept -= bits.OnesCount64(word)
	}
	return kept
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
const MergeBytesPerRow = 84

// NewMerge orders the rows. It reads only the time columns.
func NewMerge(inputs []MergeInput) (*Merge, error) {
	total, kept := 0, 0
	for _, in := range inputs {
		total, kept = total+in.Block.Rows, kept+in.kept()
	}
	if total > MaxRows {
		return nil, tooLarge("more than %d rows", MaxRows)
	}
	m := &Merge{inputs: inputs, times: make([]int64, 0, kept)}
	s := sorters.Get().(*sorter)
	defer s.release()
	s.origins = resize(s.origins, kept)[:0]
	places := make([]uint32, total)
	first := 0
	for _, in := range inputs {
		s.arena.reset()
		c, err := in.Block.column(TimeColumn, &s.arena)
		if err != nil {
			return nil, err
		}
		times, origins := m.times, s.origins
		if len(in.Drop) == 0 {
			times = times[:len(times)+c.Rows]
			c.Codes.widen(times[len(m.times):], c.Base, c.Step)
			for row := range c.Rows {
				origins = append(origins, uint32(first+row))
			}
		} else {
			for row := range c.Rows {
				if w := row >> 6; w >= len(in.Drop) || in.Drop[w]>>(row&63)&1 == 0 {
					times, origins = append(times, c.Int(row)), append(origins, uint32(first+row))
				}
			}
		}
		m.times, s.origins = times, origins
		m.places = append(m.places, places[first:first+c.Rows])
		first += c.Rows
	}
	m.times = s.sort(m.times)
	if len(m.times) < total {
		fill(places, uint32(len(m.times)))
	}
	for place, origin := range s.origins {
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
	for _, f := range fieldsOf(m.inputs) {
		if err := w.writeField([]byte(f.name), f.sources); err != nil {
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

// sorter is the scratch space of NewMerge.
type sorter struct {
	arena                 arena
	spareTimes            []int64
	origins, spareOrigins []uint32
}

var sorters = sync.Pool{New: func() any { return new(sorter) }}

func (s *sorter) release() {
	if 8*max(cap(s.spareTimes), cap(s.origins)) <= maxPooledBytes {
		sorters.Put(s)
	}
}

// sort is a stable radix sort that carries origins along. It may keep the slice
// that it is given, and return its spare.
func (s *sorter) sort(times []int64) []int64 {
	if ascends(times) {
		return times
	}
	const digitBits, digitMask = 11, 1<<11 - 1
	scale := timeScale(times)
	divide(times, times, scale)
	lo, hi := slices.Min(times), slices.Max(times)
	origins, nextTimes, nextOrigins := s.origins, resize(s.spareTimes, len(times)), resize(s.spareOrigins, len(times))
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
	s.origins, s.spareTimes, s.spareOrigins = origins, nextTimes, nextOrigins
	return times
}

// source is a column of an input.
type source struct{ input, column int32 }

type mergedField struct {
	name    string
	sources []source
}

// fieldsOf groups the inputs' columns, and sorts the groups by name.
func fieldsOf(inputs []MergeInput) []mergedField {
	var fields []mergedField
	index := map[string]int{}
	for i, in := range inputs {
		for column := TimeColumn + 1; column < in.Block.NumColumns(); column++ {
			name := in.Block.name(column)
			at, ok := index[name]
			if !ok {
				at, index[name] = len(fields), len(fields)
				fields = append(fields, mergedField{name: name})
			}
			fields[at].sources = append(fields[at].sources, source{int32(i), int32(column)})
		}
	}
	slices.SortFunc(fields, func(a, b mergedField) int { return strings.Compare(a.name, b.name) })
	return fields
}

func fill[T any](s []T, v T) {
	for i := range s {
		s[i] = v
	}
}
