package engine

import (
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/value"
)

// find returns the column and the place in it of a loaded slot's value in row
// r, or nil if it has none.
func (s *scanner) find(slot int, r uint16) (*block.Column, int) {
	for _, c := range s.fields[slot].parts() {
		if i, ok := c.Index(s.base + int(r)); ok {
			return c, i
		}
	}
	return nil, 0
}

// eval computes e, whose slots must be loaded, for row r. Time need not be if e is
// the same all through the span. A string may share a column's memory.
func (s *scanner) eval(e *sql.Expr, r uint16) value.Value {
	if e.Op == sql.OpSlot {
		return valueAt(s.find(e.Slot, r))
	}
	// One evaluation over long strings can be slow, so a chunk is too long to wait.
	if s.err == nil {
		s.err = s.ctx.Err()
	}
	if s.err != nil {
		return value.Null
	}
	for _, slot := range e.Slots {
		if s.fields[slot].loaded {
			s.row[slot] = valueAt(s.find(slot, r))
		} else {
			s.row[slot] = value.Time(s.span.Min)
		}
	}
	return e.Eval(s.row, &s.warnings)
}

// valueAt returns value i of c, or NULL if c is nil.
func valueAt(c *block.Column, i int) value.Value {
	switch {
	case c == nil:
		return value.Null
	case c.Kind == block.String:
		return value.String(c.Text(i))
	case c.Floats != nil:
		return value.Float(c.Floats[i])
	}
	return valueOfCode(c, c.Codes.At(i))
}

// valueOfCode returns what a code stands for in any column but one of strings.
// It never falls as the code rises.
func valueOfCode(c *block.Column, code uint64) value.Value {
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

// appendValue encodes what e comes to for row r.
func (s *scanner) appendValue(dst []byte, e *sql.Expr, r uint16) []byte {
	if e.Op != sql.OpSlot {
		return value.AppendBinary(dst, s.eval(e, r))
	}
	c, i := s.find(e.Slot, r)
	return s.appendValueAt(dst, c, i)
}

func (s *scanner) appendValueAt(dst []byte, c *block.Column, i int) []byte {
	if c == nil || c.Kind != block.String {
		return value.AppendBinary(dst, valueAt(c, i))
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

// keyBatch is scratch space for the keys of some rows.
type keyBatch struct {
	data []byte
	ends [batchKeys]int
	keys [batchKeys][]byte
	ids  [batchKeys]uint32
}

// encodeKeys encodes what the expressions come to for as many of the first rows
// as make a batch. The keys are good until the next call.
func (s *scanner) encodeKeys(exprs []*sql.Expr, rows selection) [][]byte {
	b := &s.keys
	data, n := b.data[:0], 0
	for ; n < min(len(rows), batchKeys) && len(data) < batchBytes; n++ {
		for _, e := range exprs {
			data = s.appendValue(data, e, rows[n])
		}
		b.ends[n] = len(data)
	}
	start := 0
	for i, end := range b.ends[:n] {
		b.keys[i], start = data[start:end], end
	}
	b.data = data
	return b.keys[:n]
}
