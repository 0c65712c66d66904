package block

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"
)

// arrangement says where a field's values go. Fields that come together, such as those of
// one kind of event, are in the same rows, and so share one.
type arrangement struct {
	// id differs from that of the merge's earlier ones, and is not zero.
	id int
	// order has, for each value that is kept, its number among all the parts' values.
	order []uint32
	// rows has the rows of those values in each output.
	rows [][]uint32

	// key spells out the rows of the inputs for which it was made.
	key, nextKey []byte
	// marked has a bit for each place that has a value, and ranks counts those before each word.
	marked                       []uint64
	ranks, targets, held, ranked []uint32
}

// arrange brings the arrangement up to date with the parts, which have so many values.
func (w *mergeWriter) arrange(values int) {
	a := &w.arrangement
	key := a.nextKey[:0]
	dense := len(w.parts) == len(w.inputs)
	for i, p := range w.parts {
		dense = dense && p.input == i && p.Present == nil
		// The count also decides the form and length of what follows.
		key = binary.LittleEndian.AppendUint64(key, uint64(p.input)<<32|uint64(p.Count))
		if p.Present != nil {
			key = append(append(key, bytesOf(p.Present.Bits)...), bytesOf(p.Present.List)...)
		}
	}
	a.key, a.nextKey = key, a.key
	if bytes.Equal(a.key, a.nextKey) {
		return
	}
	a.id++
	a.rows, a.order = a.rows[:0], w.origins
	var held []uint32
	if !dense {
		held = w.rankValues(values)
	}
	start := 0
	for _, end := range w.ends {
		if dense {
			a.rows = append(a.rows, w.counting(end-start))
		} else {
			n, _ := slices.BinarySearch(held, uint32(end))
			addTo(held[:n], uint32(-start))
			a.rows, held = append(a.rows, held[:n]), held[n:]
		}
		start = end
	}
}

func bytesOf[T Uint](s []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(s))), len(s)*int(unsafe.Sizeof(s[0])))
}

// rankValues sets order for a field that some rows lack, and returns the places of those that have it.
func (w *mergeWriter) rankValues(values int) (held []uint32) {
	a, total := &w.arrangement, len(w.origins)
	a.targets = resize(a.targets, values)
	for _, p := range w.parts {
		targets, places := a.targets[p.first:][:p.Count], w.places[p.input]
		switch {
		case p.Present == nil:
			copy(targets, places)
		case p.Present.Bits == nil:
			pick(targets, places, p.Present.List)
		default:
			w.scratch = listBits(w.scratch, p.Present.Bits, p.Count)
			pick(targets, places, w.scratch)
		}
	}
	a.marked, a.ranks = resize(a.marked, total/64+1), resize(a.ranks, total/64+1)
	mark(a.marked, a.targets)
	a.marked[total>>6] &^= 1 << (total & 63)
	kept := countBefore(a.ranks, a.marked)
	a.held, a.ranked = resize(a.held, kept+1), resize(a.ranked, kept+1)
	rank(a.held, a.ranked, a.targets, a.marked, a.ranks)
	a.order = a.ranked[:kept]
	return a.held[:kept]
}

//go:noinline
func mark(marked []uint64, places []uint32) {
	clear(marked)
	for _, place := range places {
		marked[place>>6] |= 1 << (place & 63)
	}
}

//go:noinline
func countBefore(ranks []uint32, marked []uint64) (n int) {
	for i, word := range marked[:len(ranks)] {
		ranks[i] = uint32(n)
		n += bits.OnesCount64(word)
	}
	return n
}

// rank lists each of places, and its index there, after as many others as there are marks before it.
//
//go:noinline
func rank(held, order, places []uint32, marked []uint64, ranks []uint32) {
	order, ranks = order[:len(held)], ranks[:len(marked)]
	for i, place := range places {
		at := uint32(bits.OnesCount64(marked[place>>6]&(1<<(place&63)-1))) + ranks[place>>6]
		held[at], order[at] = place, uint32(i)
	}
}

// counting returns the numbers below n, which are read-only.
func (w *mergeWriter) counting(n int) []uint32 {
	for len(w.every) < n {
		w.every = append(w.every, uint32(len(w.every)))
	}
	return w.every[:n]
}

// eachOutput calls write for each output that has some of the values that are kept: those
// that order names, in the given rows.
func (w *mergeWriter) eachOutput(write func(order, rows []uint32)) {
	order := w.arrangement.order
	for i, rows := range w.arrangement.rows {
		if len(rows) > 0 {
			w.output, w.rowsID = &w.outputs[i], w.arrangement.id
			write(order[:len(rows)], rows)
			order = order[len(rows):]
		}
	}
}
