package block

import (
	"encoding/binary"
	"encoding/hex"
	"math/bits"
	"slices"
)

// A Mark identifies the event in a row, or the request that the row came in. A writer looks for marks to learn whether
// an event is saved already. Rows need not have one.
//
// Marks are stored as one more string column, after all fields. ReadHeader leaves that column out of the Header's own,
// so no reader of fields can meet it. Only Merge, Erase and the functions in this file see it.
type Mark [16]byte

// markName is the name of that column. It is not UTF-8, so no field has it, and it sorts after every field.
const markName = "\xff"

func isMarkName(name []byte) bool { return string(name) == markName }

// AddMark gives a row its mark. Each call must be for a later row than the last.
func (b *Builder) AddMark(row int, m Mark) {
	if b.marks == nil {
		b.marks = &Field{spare: &b.spare}
	}
	// The rows of a request share one mark, which need not be spelled and hashed for each.
	if f := b.marks; len(f.textRows) > 0 && m == b.lastMark && !f.direct {
		f.textRows, f.codes = append(f.textRows, uint32(row)), append(f.codes, f.codes[len(f.codes)-1])
		return
	}
	b.lastMark = m
	b.marks.AddText(uint32(row), hex.AppendEncode(b.spelledMark[:0], m[:]))
}

// OfMarks encodes a block whose rows have those marks, no fields and the time zero.
func OfMarks(marks []Mark) ([]byte, error) {
	var b Builder
	b.Grow(len(marks))
	for row, m := range marks {
		b.EndRow(0)
		b.AddMark(row, m)
	}
	return b.Encode(Fast)
}

// hideMarks takes the last column of a header of versionWithMarks out of its fields.
func (h *Header) hideMarks(c *cursor) {
	last := len(h.places) - 1
	if e := h.entry(last); !isMarkName(e.name) || e.kind != String || e.shapeCode != (idShape{bytes: len(Mark{})}).code() {
		c.fail("impossible marks")
		return
	}
	h.places, h.tags, h.hasMarks = h.places[:last], h.tags[:last], true
}

// storedPlaces is places, followed by that of the marks if there are any.
func (h *Header) storedPlaces() []place {
	if h.hasMarks {
		return h.places[:len(h.places)+1]
	}
	return h.places
}

// withMarks returns a header in which the marks, if there are any, are the last column.
func (h *Header) withMarks() *Header {
	all := *h
	all.places, all.hasMarks = h.storedPlaces(), false
	return &all
}

// MarkedRows counts the rows that have a mark.
func (h *Header) MarkedRows() int {
	if !h.hasMarks {
		return 0
	}
	return h.withMarks().entry(len(h.places)).count
}

// EachMark calls visit for each of some rows that has a mark, in their order. The rows are all, or came from Between or Union.
func (h *Header) EachMark(rows Span, get Get, visit func(row int, m Mark)) error {
	if !h.hasMarks {
		return nil
	}
	c, err := h.readMarks(rows, get)
	if err != nil {
		return err
	}
	for row := range c.Rows {
		i, marked := c.Index(row)
		if !marked {
			continue
		}
		if !c.Direct {
			i = int(c.Codes.At(i))
		}
		visit(rows.From+row, Mark(c.Dict.stored(i)))
	}
	return nil
}

func (h *Header) readMarks(rows Span, get Get) (*Column, error) {
	all := h.withMarks()
	runs := all.PageRuns(len(h.places), rows)
	var decoded [2]*Column // the rows, and perhaps their dictionary
	for i, run := range runs {
		data, err := get(run.Offset, run.Length)
		if err != nil {
			return nil, err
		}
		decoded[i], err = all.DecodePageRun(run, data)
		if err != nil {
			return nil, err
		}
	}
	first := runs[0].Rows.From
	return decoded[0].Slice(Span{rows.From - first, rows.To - first}, decoded[1]), nil
}

// A MarkFilter tells which marks a block can't have. It takes 6 or 7 bytes for each distinct mark, and lets about one in a
// billion others pass. A Bloom filter alone is far smaller, but would let some event of almost every batch pass.
type MarkFilter struct {
	// A mark's first bits pick a bucket. That has a word of Bloom filter, which turns most
	// marks away with one read, and behind it the tags[starts[bucket]:starts[bucket+1]].
	shift  uint8
	words  []uint64
	starts []uint32
	tags   []uint32
}

// marksPerBucket is the most that a MarkFilter's buckets hold on average.
const marksPerBucket = 8

func (m *Mark) bucket(shift uint8) uint32 { return binary.LittleEndian.Uint32(m[:]) >> shift }
func (m *Mark) tag() uint32               { return binary.LittleEndian.Uint32(m[4:]) }
func (m *Mark) bits() uint64              { return 1<<(m[8]&63) | 1<<(m[9]&63) | 1<<(m[10]&63) | 1<<(m[11]&63) }

// FilterMarks reads all of the block's marks.
func (h *Header) FilterMarks(get Get) (*MarkFilter, error) {
	var marks Strings
	count := 0
	if h.hasMarks {
		c, err := h.readMarks(h.All(), get)
		if err != nil {
			return nil, err
		}
		marks, count = c.Dict, c.Dict.Len()
	}
	width := bits.Len(uint(count / marksPerBucket))
	f := &MarkFilter{shift: uint8(32 - width), words: make([]uint64, 1<<width), starts: make([]uint32, 1<<width+1), tags: make([]uint32, count)}
	for i := range count {
		m := (*Mark)(marks.stored(i))
		f.starts[m.bucket(f.shift)]++
		f.words[m.bucket(f.shift)] |= m.bits()
	}
	for i := 1; i < len(f.starts); i++ {
		f.starts[i] += f.starts[i-1]
	}
	for i := range count { // Filling each bucket from its end leaves starts at its beginning.
		m := (*Mark)(marks.stored(i))
		at := &f.starts[m.bucket(f.shift)]
		*at--
		f.tags[*at] = m.tag()
	}
	return f, nil
}

// MayHave is false if no row has the mark.
func (f *MarkFilter) MayHave(m *Mark) bool {
	bucket, bits := m.bucket(f.shift), m.bits()
	return f.words[bucket]&bits == bits && slices.Contains(f.tags[f.starts[bucket]:f.starts[bucket+1]], m.tag())
}

// Size is the memory that the filter holds, in bytes.
func (f *MarkFilter) Size() int { return 8*len(f.words) + 4*(len(f.starts)+len(f.tags)) }
