package vector

import (
	"cmp"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// find returns the column and the place in it of a loaded slot's value in row
// r, or nil if it has none.
func (s *Scanner) find(slot int, r uint16) (*block.Column, int) {
	for _, c := range s.Fields[slot].Parts() {
		if i, ok := c.Index(s.Base + int(r)); ok {
			return c, i
		}
	}
	return nil, 0
}

// Eval computes e, whose slots must be loaded, for row r. Time need not be if e is
// the same all through the span. A string may share a column's memory.
func (s *Scanner) Eval(e *sql.Expr, r uint16) value.Value {
	if e.Op == sql.OpSlot {
		return ValueAt(s.find(e.Slot, r))
	}
	// One evaluation over long strings can be slow, so a chunk is too long to wait.
	if s.Err == nil {
		s.Err = s.Ctx.Err()
	}
	if s.Err != nil {
		return value.Null
	}
	for _, slot := range e.Slots {
		switch f := &s.Fields[slot]; {
		case f.derived != nil:
			s.row[slot] = f.derived.valueAt(s, s.Base+int(r))
		case f.loaded:
			s.row[slot] = ValueAt(s.find(slot, r))
		default:
			s.row[slot] = value.Time(s.Span.Min)
		}
	}
	v := s.Meter.Eval(e, s.row, &s.Warnings)
	s.Err = cmp.Or(s.Err, s.Meter.Err())
	s.NoteBuilt(len(v.Str()))
	return v
}

// NoteBuilt brings the budget up to date now and then while long strings are
// produced. A whole chunk of them could be gigabytes.
func (s *Scanner) NoteBuilt(bytes int) {
	if bytes > ShortStringBytes && s.Account != nil && s.Err == nil {
		s.Err = s.Account.NoteBuilt(bytes, cap(s.Keys.Data))
	}
}

func isNumbered(c *block.Column) bool { return c.Dict.Numberer() != nil }

// WarmStrings is for rows whose strings are about to be read. A Numberer's lie all over its memory.
func (s *Scanner) WarmStrings(c *block.Column, rows Selection) {
	if !isNumbered(c) {
		return
	}
	taken := s.Taken
	codes := s.NarrowCodes(s.Locate(c, rows))
	c.Dict.Numberer().Warm(s.codes[:copy(s.codes[:], codes)])
	s.Taken = taken
}

// ValueAt returns value i of c, or NULL if c is nil.
func ValueAt(c *block.Column, i int) value.Value {
	switch {
	case c == nil:
		return value.Null
	case c.Kind == block.String:
		return value.String(c.Text(i))
	case c.Floats != nil:
		return value.Float(c.Floats[i])
	}
	return ValueOfCode(c, c.Codes.At(i))
}

// ValueOfCode returns what a code stands for in any column but one of strings.
// It never falls as the code rises.
func ValueOfCode(c *block.Column, code uint64) value.Value {
	switch c.Kind {
	case block.Time:
		return value.Time(c.Base + int64(code)*c.Step)
	case block.Bool:
		return value.Bool(code == 1)
	case block.Int:
		return value.Int(c.Base + int64(code))
	}
	return value.Float(float64(c.Base+int64(code)) / c.Divisor)
}

// AppendValue encodes what e comes to for row r.
func (s *Scanner) AppendValue(dst []byte, e *sql.Expr, r uint16) []byte {
	if e.Op != sql.OpSlot {
		return value.AppendBinary(dst, s.Eval(e, r))
	}
	c, i := s.find(e.Slot, r)
	return s.AppendValueAt(dst, c, i)
}

// AppendValueAt encodes value i of c, or NULL if c is nil.
func (s *Scanner) AppendValueAt(dst []byte, c *block.Column, i int) []byte {
	if c == nil || c.Kind != block.String {
		return value.AppendBinary(dst, ValueAt(c, i))
	}
	if !c.Direct {
		i = int(c.Codes.At(i))
	}
	// This is AppendBinary for a short string, without making the string.
	start := len(dst)
	dst = c.Dict.Append(append(dst, byte(value.KindString), 0), i)
	if n := len(dst) - start - 2; n < 0x80 {
		dst[start+1] = byte(n)
		return dst
	}
	return value.AppendBinary(dst[:start], value.String(c.Dict.At(i)))
}

// KeyBatch is scratch space for the keys of some rows.
type KeyBatch struct {
	Data []byte
	ends [BatchKeys]int
	keys [BatchKeys][]byte
	IDs  [BatchKeys]uint32
}

// EncodeKeys encodes what the expressions come to for as many of the first rows
// as make a batch. The keys are good until the next call.
func (s *Scanner) EncodeKeys(exprs []*sql.Expr, rows Selection) [][]byte {
	b := &s.Keys
	data, n := b.Data[:0], 0
	rows = rows[:min(len(rows), BatchKeys)]
	var integers [maxFormulaDepth][]int64
	for i, e := range exprs[:min(len(exprs), len(integers))] {
		integers[i] = s.integers(e, rows, i)
	}
	for ; n < len(rows) && len(data) < BatchBytes; n++ {
		for i, e := range exprs {
			if i < len(integers) && integers[i] != nil {
				data = value.AppendBinary(data, value.Int(integers[i][n]))
				continue
			}
			before := len(data)
			data = s.AppendValue(data, e, rows[n])
			if len(data)-before > ShortStringBytes {
				b.Data = data
				s.NoteBuilt(len(data) - before)
				if s.Err != nil {
					data = value.AppendBinary(data[:before], value.Null) // The scan has failed, so any key will do.
				}
			}
		}
		b.ends[n] = len(data)
	}
	return b.cut(data, n)
}

// ShortStringBytes is the length up to which a chunk of strings can wait for its charge.
const ShortStringBytes = 512

// StringAccount is charged for the long strings that expressions build.
type StringAccount interface {
	// NoteBuilt takes a string's size and that of the caller's scratch space. An error stops the scan.
	NoteBuilt(bytes, scratch int) error
}

// BatchKeys and BatchBytes bound how many keys are encoded, and then looked up, together.
const (
	BatchKeys  = 256
	BatchBytes = 1 << 20
)

// EncodeEntries encodes some entries of a column's strings, at most BatchKeys, as keys. It leaves the long ones out, and
// overwrites entries with the places of the others. It returns those, and their keys, which are good until the next call.
func (b *KeyBatch) EncodeEntries(strings *block.Strings, entries []uint32) (places []uint32, keys [][]byte) {
	const oneByteLength = 0x80
	data, places := b.Data[:0], entries[:0]
	for i, entry := range entries {
		if !strings.Packed() && len(strings.At(int(entry))) >= oneByteLength {
			continue
		}
		start := len(data)
		data = strings.Append(append(data, byte(value.KindString), 0), int(entry))
		length := len(data) - start - 2
		if length >= oneByteLength {
			data = data[:start]
			continue
		}
		data[start+1], b.ends[len(places)] = byte(length), len(data)
		places = append(places, uint32(i))
	}
	return places, b.cut(data, len(places))
}

// cut makes data, which holds n keys, the batch's own and returns them.
func (b *KeyBatch) cut(data []byte, n int) [][]byte {
	start := 0
	for i, end := range b.ends[:n] {
		b.keys[i], start = data[start:end], end
	}
	b.Data = data
	return b.keys[:n]
}
