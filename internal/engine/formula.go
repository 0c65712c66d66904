package engine

import (
	"math"
	"slices"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/value"
)

// A formula is + - * and / over fields and constants, and can be worked out a
// column at a time in float64, with NaN for NULL. While every number on the way
// is below exactBelow in size, that gives just what Eval gives, and Eval raises
// no warning. A chunk in which one is not is left to Eval.
const (
	exactBelow      = 1 << 53
	maxFormulaDepth = 8
)

func isFormula(e *sql.Expr) bool { return len(e.Args) > 0 && isTerm(e, 0) }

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

// asFloat returns v as a formula has it, if it can.
func asFloat(v value.Value) (float64, bool) {
	if v.IsNull() {
		return math.NaN(), true
	}
	return v.Float(), v.IsNumber() && math.Abs(v.Float()) < exactBelow
}

// scratchFloats returns room for a number for each of n rows.
func (s *scanner) scratchFloats(level, n int) []float64 {
	for level >= len(s.terms) {
		s.terms = append(s.terms, new([chunkRows]float64))
	}
	return s.terms[level][:n]
}

// formula works out a formula for the rows, if it can.
func (s *scanner) formula(e *sql.Expr, rows selection) (located, bool) {
	if !s.load(e.Slots) {
		return located{}, false
	}
	for _, slot := range e.Slots {
		if slices.ContainsFunc(s.fields[slot].parts(), func(c *block.Column) bool { return typeOfColumn[c.Kind] != value.TypeNumber }) {
			return located{}, false
		}
	}
	floats, ok := s.term(e, rows, 0)
	if !ok {
		return located{}, false
	}
	return s.asColumn(rows, floats), true
}

// asColumn makes a Float column of one number for each row, leaving out NaNs.
// It is good until the next call.
func (s *scanner) asColumn(rows selection, floats []float64) located {
	kept, n := s.buffer(), 0
	for i, x := range floats {
		floats[n], kept[n%chunkRows] = x+0, rows[i] // Adding zero turns -0 into 0.
		n += oneIf(!math.IsNaN(x))
	}
	s.computed = block.Column{Kind: block.Float, Count: n, Floats: floats[:n]}
	return located{&s.computed, kept[:n], allRows[:n], 0}
}

func (s *scanner) term(e *sql.Expr, rows selection, level int) (out []float64, ok bool) {
	switch out = s.scratchFloats(level, len(rows)); e.Op {
	case sql.OpConst:
		x, ok := asFloat(e.Value)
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
func (s *scanner) spread(out []float64, slot int, rows selection) {
	parts := s.fields[slot].parts()
	if len(parts) == 1 && parts[0].Present == nil {
		copy(out, s.floatsOf(s.locate(parts[0], rows)))
		return
	}
	fill(out, math.NaN())
	placeOf := &s.classOf
	for i, r := range rows {
		placeOf[r%chunkRows] = uint32(i)
	}
	for _, c := range parts {
		l := s.locate(c, rows)
		for i, x := range s.floatsOf(l) {
			out[placeOf[l.rows[i]%chunkRows]] = x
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

func (c *formulaComparison) keep(s *scanner, rows selection) selection {
	if l, ok := s.formula(c.expr.Args[0], rows); ok {
		return s.keepFloats(l, c.lo, c.hi, c.outside)
	}
	return c.evaluated.keep(s, rows)
}
