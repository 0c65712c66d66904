package block

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/lanternwatch/shardlog/internal/base/intern"
)

// mergeWriter writes a merge's outputs side by side, one field at a time, so
// that only one field is ever decoded. The values of each type are scattered to
// where they belong among that field's, and encoded in one slice for each output.
type mergeWriter struct {
	*Merge
	*encoder
	ends    []int
	outputs []output

	// largest is the output that borrows the encoder's pooled body.
	largest int

	arena     arena
	parts     []part
	described []entry
	// marked has a bit for each place that has a value, and ranks counts those before each word.
	marked []uint64
	ranks  []uint32
	// held lists those places. It is a part of listed, or of every, which simply counts.
	held, listed, every []uint32
	targets, scratch    []uint32

	values  []int64
	scales  []uint8
	picks   []uint32
	recode  []uint32
	pool    intern.Table
	entries intern.List
	spelled []byte
}

// part is a decoded input column.
type part struct {
	*Column
	input int
	scale uint8
	// targets is where each value goes: its place's index in held, or if its row is
	// dropped, one past the last.
	targets []uint32
}

var mergeWriters = sync.Pool{New: func() any { return new(mergeWriter) }}

func newMergeWriter(m *Merge, ends []int, effort Effort) *mergeWriter {
	w := mergeWriters.Get().(*mergeWriter)
	w.Merge, w.encoder, w.ends = m, newEncoder(effort), ends
	w.outputs = make([]output, len(ends))
	w.marked = resize(w.marked, len(m.times)/64+1)
	start, pooled, inputBytes, inputRows := 0, w.body, 0, 0
	for _, in := range m.inputs {
		inputBytes, inputRows = inputBytes+len(in.Block.data), inputRows+in.Block.Rows
	}
	for i, end := range ends {
		w.outputs[i].rows, start = end-start, end
		if i == 0 || w.outputs[i].rows > w.outputs[w.largest].rows {
			w.largest = i
		}
	}
	w.outputs[w.largest].body, start = pooled, 0
	for i, end := range ends {
		w.output = w.outputs[i]
		expected := inputBytes * w.rows / inputRows
		w.body = slices.Grow(w.body, expected+expected/8)
		w.putTimes(m.times[start:end])
		w.outputs[i], start = w.output, end
	}
	return w
}

func (w *mergeWriter) release() {
	w.output = output{body: w.outputs[w.largest].body}
	w.encoder.release()
	clear(w.parts[:cap(w.parts)])
	clear(w.described[:cap(w.described)])
	w.Merge, w.encoder, w.outputs = nil, nil, nil
	if 8*cap(w.values)+4*cap(w.picks)+w.pool.Size()+w.entries.Size()+8*len(w.arena.words) <= 4*maxPooledBytes {
		mergeWriters.Put(w)
	}
}

func (w *mergeWriter) finish() ([]*Block, error) {
	blocks := make([]*Block, len(w.outputs))
	for i := range w.outputs {
		data, err := w.outputs[i].finish()
		if err != nil {
			return nil, err
		}
		blocks[i], err = Open(data)
		if err != nil {
			return nil, err
		}
	}
	return blocks, nil
}

func (w *mergeWriter) writeField(name []byte, sources []source) error {
	var kinds [numKinds]bool
	w.described = resize(w.described, len(sources))
	entries := w.described
	textBytes := 0
	for i, s := range sources {
		entries[i] = w.inputs[s.input].Block.entry(int(s.column))
		kinds[entries[i].kind] = true
		textBytes += entries[i].textBytes
	}
	if textBytes > 2*MaxTextBytes {
		return tooLarge("field %q has more than %d bytes of text", name, 2*MaxTextBytes)
	}
	for _, group := range [...][2]Kind{{Bool, Bool}, {Int, Float}, {String, String}} {
		if !kinds[group[0]] && !kinds[group[1]] {
			continue
		}
		w.parts = w.parts[:0]
		w.arena.reset()
		for i, s := range sources {
			if kind := entries[i].kind; kind == group[0] || kind == group[1] {
				c, err := w.inputs[s.input].Block.column(int(s.column), &w.arena)
				if err != nil {
					return err
				}
				w.parts = append(w.parts, part{Column: c, input: int(s.input), scale: entries[i].scale})
			}
		}
		w.arrange()
		if group[0] == String {
			w.writeTexts(name)
		} else {
			w.writeNumbers(name, group[0])
		}
	}
	for i := range w.outputs {
		if err := w.outputs[i].err; err != nil {
			return err
		}
	}
	return nil
}

// dense reports whether every input has one part, with a value in every row.
func (w *mergeWriter) dense() bool {
	for i, p := range w.parts {
		if p.input != i || p.Present != nil {
			return false
		}
	}
	return len(w.parts) == len(w.inputs)
}

// arrange sets held, and the parts' targets. A rare field's values so stay close
// together, where at their rows' places each would have a cache line to itself.
func (w *mergeWriter) arrange() {
	total, values := len(w.times), 0
	if w.dense() {
		for i := range w.parts {
			w.parts[i].targets = w.places[i]
		}
		w.held = w.counting(total)
		return
	}
	for _, p := range w.parts {
		values += p.Count
	}
	w.targets = resize(w.targets, values)
	clear(w.marked)
	free := w.targets
	for i := range w.parts {
		p := &w.parts[i]
		p.targets, free = free[:p.Count], free[p.Count:]
		var rows []uint32
		switch {
		case p.Present == nil:
			rows = w.counting(p.Count)
		case p.Present.Bits == nil:
			rows = p.Present.List
		default:
			w.scratch = listBits(w.scratch, p.Present.Bits, p.Count)
			rows = w.scratch
		}
		mark(w.marked, p.targets, rows, w.places[p.input])
	}
	w.marked[total>>6] &^= 1 << (total & 63)
	w.ranks = resize(w.ranks, len(w.marked))
	marked, ranks, held := w.marked, w.ranks, 0
	for i, word := range marked {
		ranks[i] = uint32(held)
		held += bits.OnesCount64(word)
	}
	w.listed = resize(w.listed, held+1)
	rank(w.listed, w.targets, marked, ranks)
	w.held = w.listed[:held]
}

// mark sets targets to the places of rows, and their bits in marked.
func mark(marked []uint64, targets, rows, places []uint32) {
	for i, row := range rows[:len(targets)] {
		place := places[row]
		targets[i] = place
		marked[place>>6] |= 1 << (place & 63)
	}
}

// rank turns each place in targets into the number of marks before it, and lists it there.
func rank(list, targets []uint32, marked []uint64, ranks []uint32) {
	for i, place := range targets {
		at := ranks[place>>6] + uint32(bits.OnesCount64(marked[place>>6]&(1<<(place&63)-1)))
		targets[i], list[at] = at, place
	}
}

// counting returns the numbers below n, which are read-only.
func (w *mergeWriter) counting(n int) []uint32 {
	for len(w.every) < n {
		w.every = append(w.every, uint32(len(w.every)))
	}
	return w.every[:n]
}

// listBits reuses dst for the numbers of the set bits, of which there are at most
// n. It writes four at a time, wanted or not, since a loop that stopped at a
// word's last bit would be mispredicted for every word.
func listBits(dst []uint32, words []uint64, n int) []uint32 {
	dst, n = resize(dst, n+4), 0
	for i, word := range words {
		first, end := uint32(i<<6), n+bits.OnesCount64(word)
		for {
			out := (*[4]uint32)(dst[n : n+4])
			out[0], word = first+uint32(bits.TrailingZeros64(word)), word&(word-1)
			out[1], word = first+uint32(bits.TrailingZeros64(word)), word&(word-1)
			out[2], word = first+uint32(bits.TrailingZeros64(word)), word&(word-1)
			out[3], word = first+uint32(bits.TrailingZeros64(word)), word&(word-1)
			n += 4
			if word == 0 {
				break
			}
		}
		n = end
	}
	return dst[:n]
}

// eachOutput calls write for each output that has some of the held values:
// those numbered [from, to), in the given rows.
func (w *mergeWriter) eachOutput(write func(from, to int, rows []uint32)) {
	from, start := 0, 0
	for i, end := range w.ends {
		n, _ := slices.BinarySearch(w.held[from:], uint32(end))
		if rows := w.held[from : from+n]; n > 0 {
			if len(w.held) == len(w.times) && len(w.every) >= n {
				rows = w.every[:n]
			} else if start > 0 {
				for j := range rows {
					rows[j] -= uint32(start)
				}
			}
			w.output = w.outputs[i]
			write(from, from+n, rows)
			w.outputs[i] = w.output
		}
		from, start = from+n, end
	}
}

func (w *mergeWriter) writeNumbers(name []byte, kind Kind) {
	w.values, w.scales = resize(w.values, len(w.held)+1), resize(w.scales, len(w.held)+1)
	values, scales := w.values, w.scales
	mixed := slices.ContainsFunc(w.parts, func(p part) bool { return p.scale != w.parts[0].scale })
	for _, p := range w.parts {
		scatterSums(values, p.targets, p.Codes.U8, p.Base)
		scatterSums(values, p.targets, p.Codes.U16, p.Base)
		scatterSums(values, p.targets, p.Codes.U32, p.Base)
		scatterSums(values, p.targets, p.Codes.U64, p.Base)
		for i, f := range p.Floats {
			values[p.targets[i]] = floatKey(f)
		}
		if mixed {
			for _, target := range p.targets {
				scales[target] = p.scale
			}
		}
	}
	scale := w.parts[0].scale
	if scale != 0 {
		kind = Float
	}
	w.eachOutput(func(from, to int, rows []uint32) {
		if mixed {
			w.putNumbers(name, &numbers{rows, values[from:to], scales[from:to]})
		} else {
			w.putInts(name, kind, rows, values[from:to], scale)
		}
	})
}

func scatterSums[T Uint](dst []int64, targets []uint32, codes []T, base int64) {
	for i, code := range codes {
		dst[targets[i]] = base + int64(code)
	}
}
