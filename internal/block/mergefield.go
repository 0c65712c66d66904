package block

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/lanternwatch/shardlog/internal/intern"
)

// mergeWriter writes a merge's outputs side by side, one field at a time, so
// that only one field is ever decoded. The values of each type are scattered to
// their rows' places, closed up, and encoded in one slice for each output.
type mergeWriter struct {
	*Merge
	*encoder
	ends    []int
	outputs []output

	parts []part
	// marked has a bit for each place that was given a value, the spare one too.
	marked []uint64
	// held lists those places, without the spare one, once values are closed up.
	held    []uint32
	scratch []uint32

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
}

var mergeWriters = sync.Pool{New: func() any { return new(mergeWriter) }}

func newMergeWriter(m *Merge, ends []int, effort Effort) *mergeWriter {
	w := mergeWriters.Get().(*mergeWriter)
	w.Merge, w.encoder, w.ends = m, newEncoder(effort), ends
	w.outputs = make([]output, len(ends))
	w.marked = resize(w.marked, len(m.times)/64+1)
	start := 0
	for i, end := range ends {
		w.output = output{rows: end - start}
		w.putTimes(m.times[start:end])
		w.outputs[i], start = w.output, end
	}
	return w
}

func (w *mergeWriter) release() {
	w.output = output{}
	w.encoder.release()
	clear(w.parts[:cap(w.parts)])
	w.Merge, w.encoder, w.outputs = nil, nil, nil
	if 8*cap(w.values)+4*cap(w.picks)+w.pool.Size()+w.entries.Size() <= 2*maxPooledBytes {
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
		w.outputs[i] = output{}
		if blocks[i], err = Open(data); err != nil {
			return nil, err
		}
	}
	return blocks, nil
}

func (w *mergeWriter) writeField(name []byte, sources []source) error {
	var kinds [numKinds]bool
	entries := make([]entry, len(sources))
	textBytes := 0
	for i, s := range sources {
		entries[i] = w.inputs[s.input].Block.entry(s.column)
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
		for i, s := range sources {
			if kind := entries[i].kind; kind == group[0] || kind == group[1] {
				c, err := w.inputs[s.input].Block.Column(s.column)
				if err != nil {
					return err
				}
				w.parts = append(w.parts, part{c, s.input, entries[i].scale})
			}
		}
		clear(w.marked)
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

// placesOf returns the place of each of a part's values, valid until the next
// call, and marks them unless the field is dense.
func (w *mergeWriter) placesOf(p part, dense bool) []uint32 {
	places := w.places[p.input]
	if p.Present != nil {
		w.scratch = p.Present.AppendRows(w.scratch[:0], 0, p.Rows)
		for i, row := range w.scratch {
			w.scratch[i] = places[row]
		}
		places = w.scratch
	}
	if !dense {
		marked := w.marked
		for _, place := range places {
			marked[place>>6] |= 1 << (place & 63)
		}
	}
	return places
}

// listHeld fills held from marked.
func (w *mergeWriter) listHeld(dense bool) {
	total := len(w.times)
	held := resize(w.held, total)
	n := 0
	if dense {
		for ; n < total; n++ {
			held[n] = uint32(n)
		}
	}
	w.marked[total>>6] &^= 1 << (total & 63)
	for i, word := range w.marked {
		for ; word != 0; word &= word - 1 {
			held[n] = uint32(i<<6 + bits.TrailingZeros64(word))
			n++
		}
	}
	w.held = held[:n]
}

// closeUp moves the values at the held places to the front.
func closeUp[T any](values []T, held []uint32) {
	if len(held) == len(values)-1 {
		return
	}
	for i, place := range held {
		values[i] = values[place]
	}
}

// eachOutput calls write for each output that has some of the held values:
// those numbered [from, to), in the given rows.
func (w *mergeWriter) eachOutput(write func(from, to int, rows []uint32)) {
	from, start := 0, 0
	for i, end := range w.ends {
		n, _ := slices.BinarySearch(w.held[from:], uint32(end))
		if rows := w.held[from : from+n]; n > 0 {
			if start > 0 {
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
	w.values, w.scales = resize(w.values, len(w.times)+1), resize(w.scales, len(w.times)+1)
	values, scales, dense := w.values, w.scales, w.dense()
	mixed := slices.ContainsFunc(w.parts, func(p part) bool { return p.scale != w.parts[0].scale })
	for _, p := range w.parts {
		places := w.placesOf(p, dense)
		scatterSums(values, places, p.Codes.U8, p.Base)
		scatterSums(values, places, p.Codes.U16, p.Base)
		scatterSums(values, places, p.Codes.U32, p.Base)
		scatterSums(values, places, p.Codes.U64, p.Base)
		for i, f := range p.Floats {
			values[places[i]] = floatKey(f)
		}
		if mixed {
			for _, place := range places {
				scales[place] = p.scale
			}
		}
	}
	w.listHeld(dense)
	closeUp(values, w.held)
	if mixed {
		closeUp(scales, w.held)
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

func scatterSums[T Uint](dst []int64, places []uint32, codes []T, base int64) {
	for i, code := range codes {
		dst[places[i]] = base + int64(code)
	}
}

func scatterCodes[T Uint](dst, places []uint32, codes []T, recode []uint32) {
	for i, code := range codes {
		dst[places[i]] = recode[code]
	}
}

// writeTexts gathers the inputs' entries in pool, and has each row pick one.
func (w *mergeWriter) writeTexts(name []byte) {
	shape := w.parts[0].Dict.shape
	if slices.ContainsFunc(w.parts, func(p part) bool { return p.Dict.shape != shape }) {
		shape = idShape{}
	}
	unique, dense := w.nearlyUnique(shape), w.dense()
	w.picks = resize(w.picks, len(w.times)+1)
	w.pool.Reset()
	for _, p := range w.parts {
		w.recode = resize(w.recode, p.Dict.Len())
		for i := range w.recode {
			if s := w.entryOf(p, i, shape); unique {
				w.recode[i] = w.pool.Add(s)
			} else {
				w.recode[i] = w.pool.Intern(s)
			}
		}
		places := w.placesOf(p, dense)
		scatterCodes(w.picks, places, p.Codes.U8, w.recode)
		scatterCodes(w.picks, places, p.Codes.U16, w.recode)
		scatterCodes(w.picks, places, p.Codes.U32, w.recode)
		if p.Direct {
			for i, place := range places {
				w.picks[place] = w.recode[i]
			}
		}
	}
	w.listHeld(dense)
	closeUp(w.picks, w.held)
	w.recode = resize(w.recode, w.pool.Len())
	clear(w.recode)
	w.eachOutput(func(from, to int, rows []uint32) {
		picks := w.picks[from:to]
		w.entries.Reset()
		if unique {
			for _, pick := range picks {
				w.entries.Add(w.pool.At(pick))
			}
		} else {
			w.renumber(picks)
		}
		w.putTexts(name, rows, picks, &w.entries, shape)
	})
}

// entryOf returns a part's entry i: packed if there is a shape, else spelled out.
func (w *mergeWriter) entryOf(p part, i int, shape idShape) []byte {
	if p.Dict.Packed() && shape.bytes == 0 {
		w.spelled = p.Dict.Append(w.spelled[:0], i)
		return w.spelled
	}
	return p.Dict.stored(i)
}

// renumber copies the entries that one output uses, in order of first use, and
// turns picks into codes for them. Common strings so get low codes, which is
// what makes the high planes small. recode is zero before and after.
func (w *mergeWriter) renumber(picks []uint32) {
	recode, used := w.recode, w.scratch[:0]
	for i, pick := range picks {
		if recode[pick] == 0 {
			recode[pick] = w.entries.Add(w.pool.At(pick)) + 1
			used = append(used, pick)
		}
		picks[i] = recode[pick] - 1
	}
	for _, pick := range used {
		recode[pick] = 0
	}
	w.scratch = used
}

// nearlyUnique reports whether looking for repeats would be wasted work.
func (w *mergeWriter) nearlyUnique(shape idShape) bool {
	const sample = 8192
	values, entries := 0, 0
	for _, p := range w.parts {
		values, entries = values+p.Count, entries+p.Dict.Len()
	}
	if values < sample || entries < values-values/32 {
		return false
	}
	// A few repeats of one huge string must not be written out many times.
	for _, p := range w.parts {
		if p.Direct || p.Dict.Packed() {
			continue
		}
		spelled := 0
		for i := range p.Count {
			spelled += len(p.Text(i))
		}
		if spelled > len(p.Dict.data)+len(p.Dict.data)/4 {
			return false
		}
	}
	w.pool.Reset()
	seen, stride := 0, max(entries/sample, 1)
	for _, p := range w.parts {
		for i := 0; i < p.Dict.Len(); i += stride {
			w.pool.Intern(w.entryOf(p, i, shape))
			seen++
		}
	}
	return w.pool.Len() >= seen-seen/256
}
