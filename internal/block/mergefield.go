package block

import (
	"cmp"
	"math"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/intern"
	"github.com/lanternwatch/shardlog/internal/base/pool"
)

// mergeWriter writes a merge's outputs side by side, one field at a time, so that only one
// field is ever decoded. The inputs' values of each type are laid end to end, in 32 bits if they
// fit. Each output picks its own from there, and encodes them.
type mergeWriter struct {
	*Merge
	*encoder
	ends    []int
	outputs []output

	names       intern.Table
	fields      []mergedField
	arena       arena
	decoder     decoder
	described   []entry
	columns     []Column
	parts       []part
	arrangement arrangement

	listed, every, scratch []uint32
	// These have the parts' values end to end, and then one output's.
	codes, picks      []uint32
	allValues, values []int64
	allScales, scales []uint8
	recode            []uint32
	pool              intern.Table
	entries, spelled  intern.List
	// prose has the entries of all the parts that are not packed.
	prose []byte
	// touched is of no use but to have bytes fetched from memory.
	touched byte
}

// part is a decoded input column.
type part struct {
	*Column
	input int
	scale uint8
	// first counts the values of the parts before it.
	first int
}

var mergeWriters pool.Of[mergeWriter]

func newMergeWriter(m *Merge, shapes []shape, effort Effort) *mergeWriter {
	w := mergeWriters.Get()
	w.Merge, w.encoder, w.ends = m, newEncoder(effort), w.ends[:0]
	w.outputs, w.arrangement.key = make([]output, len(shapes)), w.arrangement.key[:0]
	end, largest, inputBytes, inputRows := 0, 0, 0, 0
	for _, in := range m.inputs {
		inputBytes, inputRows = inputBytes+len(in.Block.data), inputRows+in.Block.Rows
	}
	for i, s := range shapes {
		end += s.rows
		w.outputs[i].shape, w.ends = s, append(w.ends, end)
		if w.outputs[i].rows > w.outputs[largest].rows {
			largest = i
		}
	}
	w.outputs[largest].body = w.own.body
	for i := range w.outputs {
		expected := inputBytes * w.outputs[i].rows / inputRows
		w.outputs[i].body = slices.Grow(w.outputs[i].body, expected+expected/8)
	}
	w.output = &w.outputs[0]
	return w
}

func (w *mergeWriter) release() {
	for _, o := range w.outputs {
		if cap(o.body) > cap(w.own.body) {
			w.own.body = o.body
		}
	}
	w.encoder.release()
	clear(w.columns[:cap(w.columns)])
	clear(w.described[:cap(w.described)])
	w.Merge, w.encoder, w.outputs, w.arrangement.order = nil, nil, nil, nil
	if 16*cap(w.allValues)+8*cap(w.values)+8*cap(w.codes)+4*cap(w.picks)+cap(w.prose)+w.pool.Size()+w.entries.Size()+8*len(w.arena.words) <= 4*maxPooledBytes {
		mergeWriters.Put(w)
	}
}

func (w *mergeWriter) finish() ([]*Block, error) {
	blocks := make([]*Block, len(w.outputs))
	for i := range w.outputs {
		w.output = &w.outputs[i]
		data, err := w.encoder.finish()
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

func (w *mergeWriter) writeTimes() {
	start := 0
	for i, end := range w.ends {
		w.output = &w.outputs[i]
		w.putTimes(w.times[start:end])
		start = end
	}
}

// source is a column of an input.
type source struct {
	input int32
	place
}

type mergedField struct {
	name    []byte
	sources []source
	// likeness is equal for fields that have as many values as each other in every input.
	likeness uint64
}

// listFields groups the inputs' columns. Fields that may be in the same rows follow each other.
func (w *mergeWriter) listFields() []mergedField {
	w.names.Reset()
	fields := w.fields[:0]
	for i, in := range w.inputs {
		for _, at := range in.Block.storedPlaces()[TimeColumn+1:] {
			var e entry
			e.readStart(&cursor{data: in.Block.raw, at: int(at.entry)})
			n := int(w.names.Intern(e.name))
			if n == len(fields) {
				fields = slices.Grow(fields, 1)[:n+1]
				fields[n] = mergedField{name: w.names.At(uint32(n)), sources: fields[n].sources[:0]}
			}
			f := &fields[n]
			f.sources = append(f.sources, source{int32(i), at})
			f.likeness = (f.likeness ^ f.likeness>>32 + uint64(i)<<32 + uint64(e.count)) * 0x9e3779b97f4a7c15
		}
	}
	slices.SortFunc(fields, func(a, b mergedField) int { return cmp.Compare(a.likeness, b.likeness) })
	w.fields = fields
	return fields
}

// touch reads a little of each source. They are seldom in the processor's cache, and this way it waits for many at once.
func (w *mergeWriter) touch(sources []source) {
	var sum byte
	for _, s := range sources {
		b := w.inputs[s.input].Block
		last := uint32(len(b.data) - 1)
		sum += b.raw[s.entry] + b.data[min(s.offset, last)] + b.data[min(s.offset+64, last)] + b.data[min(s.offset+128, last)]
	}
	w.touched = sum
}

func (w *mergeWriter) writeField(f mergedField) error {
	w.touch(f.sources)
	var kinds [numKinds]bool
	w.described, w.columns = resize(w.described, len(f.sources)), resize(w.columns, len(f.sources))
	textBytes := 0
	for i, s := range f.sources {
		e := &w.described[i]
		e.read(&cursor{data: w.inputs[s.input].Block.raw, at: int(s.entry)})
		kinds[e.kind] = true
		textBytes += e.textBytes
	}
	if textBytes > 2*MaxTextBytes {
		return tooLarge("field %q has more than %d bytes of text", f.name, 2*MaxTextBytes)
	}
	for _, group := range [...][2]Kind{{Bool, Bool}, {Int, Float}, {String, String}} {
		if !kinds[group[0]] && !kinds[group[1]] {
			continue
		}
		if err := w.decodeParts(f.sources, group); err != nil {
			return err
		}
		w.arrange(len(w.codes))
		if group[0] == String {
			w.writeTexts(f.name)
		} else {
			w.writeNumbers(f.name, group[0])
		}
	}
	for i := range w.outputs {
		if err := w.outputs[i].err; err != nil {
			return err
		}
	}
	return nil
}

// decodeParts decodes the sources of some kinds. Those of their codes that fit 32 bits go to their places in w.codes.
func (w *mergeWriter) decodeParts(sources []source, kinds [2]Kind) error {
	values, textBytes := 0, 0
	for i := range sources {
		if e := &w.described[i]; e.kind == kinds[0] || e.kind == kinds[1] {
			values += e.count
			if e.shapeCode == 0 {
				textBytes += e.textBytes
			}
		}
	}
	w.parts, w.codes = w.parts[:0], resize(w.codes, values)
	w.arena.reset()
	w.prose = resize(w.prose, textBytes+spareText)
	w.arena.text, w.prose = w.prose, w.prose[:textBytes]
	first := 0
	for i, s := range sources {
		if e, b := &w.described[i], w.inputs[s.input].Block; e.kind == kinds[0] || e.kind == kinds[1] {
			w.arena.codes = w.codes[first:]
			if err := w.decoder.decode(&w.columns[i], b.Header, e, 0, e.pages(), b.data[s.offset:][:e.length], &w.arena); err != nil {
				return err
			}
			w.parts, first = append(w.parts, part{&w.columns[i], int(s.input), e.scale, first}), first+e.count
		}
	}
	return nil
}

func (w *mergeWriter) writeNumbers(name []byte, kind Kind) {
	scale, lo, hi, mixed := w.parts[0].scale, int64(math.MaxInt64), int64(math.MinInt64), false
	for _, p := range w.parts {
		lo, hi, mixed = min(lo, p.Base), max(hi, p.Base+int64(p.MaxCode)), mixed || p.scale != scale
	}
	if scale != 0 {
		kind = Float
	}
	if mixed || scale == rawScale || uint64(hi-lo) > math.MaxUint32 {
		w.writeWideNumbers(name, kind, mixed)
		return
	}
	for _, p := range w.parts {
		addTo(p.Codes.U32, uint32(p.Base-lo))
	}
	w.eachOutput(func(order, rows []uint32) { putNumeric(w.encoder, name, kind, rows, w.pickCodes(order), lo, scale) })
}

func (w *mergeWriter) pickCodes(order []uint32) []uint32 {
	w.picks = resize(w.picks, len(order))
	pick(w.picks, w.codes, order)
	return w.picks
}

func (w *mergeWriter) writeWideNumbers(name []byte, kind Kind, mixed bool) {
	w.allValues, w.allScales = resize(w.allValues, len(w.codes)), resize(w.allScales, len(w.codes))
	for _, p := range w.parts {
		p.widen(w.allValues[p.first:])
		if mixed {
			fill(w.allScales[p.first:][:p.Count], p.scale)
		}
	}
	w.eachOutput(func(order, rows []uint32) {
		w.values = resize(w.values, len(order))
		pick(w.values, w.allValues, order)
		if !mixed {
			w.putInts(name, kind, rows, w.values, w.parts[0].scale)
			return
		}
		w.scales = resize(w.scales, len(order))
		pick(w.scales, w.allScales, order)
		w.putNumbers(name, &numbers{rows, w.values, w.scales})
	})
}

// widen gives a column's numbers as an encoder takes them.
func (c *Column) widen(dst []int64) {
	c.Codes.widen(dst, c.Base, c.Step)
	for i, f := range c.Floats {
		dst[i] = floatKey(f)
	}
}
