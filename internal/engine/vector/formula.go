package vector

import (
	"math"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A formula is + - * and / over fields and constants, and can be worked out a
// column at a time in float64, with NaN for NULL. While every number on the way
// is below exactBelow in size, that gives just what Eval gives, and Eval raises
// no warning. A chunk in which one is not is left to Eval.
const (
	exactBelow      = 1 << 53
	maxFormulaDepth = 8
)

// IsFormula reports whether e is arithmetic that Scanner.Formula can try.
func IsFormula(e *sql.Expr) bool { return len(e.Args) > 0 && isTerm(e, 0) }

func isTerm(e *sql.Expr, depth int) bool {
	switch e.Op {
	case sql.OpSlot:
		return !e.IsTime()
	case sql.OpConst:
		return e.Value.IsNumber()
	case sql.OpAdd, sql.OpSub, sql.OpMul, sql.OpDiv:
		return depth < maxFormulaDepth && isTerm(e.Args[0], depth+1) && isTerm(e.Args[1], depth+1)
	}
	return false
}

// AsFloat returns v as a formula has it, if it can.
func AsFloat(v value.Value) (float64, bool) {
	if v.IsNull() {
		return math.NaN(), true
	}
	return v.Float(), v.IsNumber() && math.Abs(v.Float()) < exactBelow
}

// ScratchFloats returns room for a number for each of n rows.
func (s *Scanner) ScratchFloats(level, n int) []float64 {
	for level >= len(s.terms) {
		s.terms = append(s.terms, new([ChunkRows]float64))
	}
	return s.terms[level][:n]
}

// Formula works out a formula for the rows, if it can.
func (s *Scanner) Formula(e *sql.Expr, rows Selection) (Located, bool) {
	if !s.Load(e.Slots) {
		return Located{}, false
	}
	for _, slot := range e.Slots {
		if slices.ContainsFunc(s.Fields[slot].Parts(), func(c *block.Column) bool { return TypeOfColumn[c.Kind] != value.TypeNumber }) {
			return Located{}, false
		}
	}
	floats, ok := s.term(e, rows, 0)
	if !ok {
		return Located{}, false
	}
	return s.AsColumn(rows, floats), true
}

// AsColumn makes a Float column of one number for each row, leaving out NaNs.
// It is good until the next call.
func (s *Scanner) AsColumn(rows Selection, floats []float64) Located {
	kept, n := s.Buffer(), 0
	for i, x := range floats {
		floats[n], kept[n%ChunkRows] = x+0, rows[i] // Adding zero turns -0 into 0.
		n += OneIf(!math.IsNaN(x))
	}
	s.computed = block.Column{Kind: block.Float, Count: n, Floats: floats[:n]}
	return Located{&s.computed, kept[:n], AllRows[:n], 0}
}

func (s *Scanner) term(e *sql.Expr, rows Selection, level int) (out []float64, ok bool) {
	out = s.ScratchFloats(level, len(rows))
	switch e.Op {
	case sql.OpConst:
		x, ok := AsFloat(e.Value)
		fill(out, x)
		return out, ok
	case sql.OpSlot:
		s.spread(out, e.Slot, rows)
	default:
		if _, ok := s.term(e.Args[0], rows, level); !ok {
			return nil, false
		}
		right, ok := s.term(e.Args[1], rows, level+1)
		if !ok {
			return nil, false
		}
		combine(e.Op, out, right)
	}
	for _, x := range out {
		if math.Abs(x) >= exactBelow {
			return nil, false
		}
	}
	return out, true
}

func fill[T any](out []T, x T) {
	out[0] = x
	for n := 1; n < len(out); n *= 2 {
		copy(out[n:], out[:n])
	}
}

// spread sets out to each row's number in a field, or NaN.
func (s *Scanner) spread(out []float64, slot int, rows Selection) {
	parts := s.Fields[slot].Parts()
	if len(parts) == 1 && parts[0].Present == nil {
		copy(out, s.FloatsOf(s.Locate(parts[0], rows)))
		return
	}
	fill(out, math.NaN())
	placeOf := &s.ClassOf
	for i, r := range rows {
		placeOf[r%ChunkRows] = uint32(i)
	}
	for _, c := range parts {
		l := s.Locate(c, rows)
		for i, x := range s.FloatsOf(l) {
			out[placeOf[l.Rows[i]%ChunkRows]] = x
		}
	}
}

func combine(op sql.Op, left, right []float64) {
	left = left[:len(right)]
	switch op {
	case sql.OpAdd:
		for i, x := range right {
			left[i] += x
		}
	case sql.OpSub:
		for i, x := range right {
			left[i] -= x
		}
	case sql.OpMul:
		for i, x := range right {
			left[i] *= x
		}
	default:
		for i, x := range right {
			if x == 0 {
				x = math.NaN()
			}
			left[i] /= x
		}
	}
}

// formulaComparison is the fast predicate for a formula against a number.
type formulaComparison struct {
	evaluated
	lo, hi  float64
	outside bool
}

func (c *formulaComparison) Keep(s *Scanner, rows Selection) Selection {
	if l, ok := s.Formula(c.expr.Args[0], rows); ok {
		return s.KeepFloats(l, c.lo, c.hi, c.outside)
	}
	return c.evaluated.Keep(s, rows)
}
