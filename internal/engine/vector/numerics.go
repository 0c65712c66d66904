package vector

import (
	"math"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/numeric"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// HasNumerics reports whether any part of e may be a numeric.
func HasNumerics(e *sql.Expr) bool {
	return e.Op != sql.OpConst && e.Declared.MayBeNumeric() || e.Value.IsNumeric() || slices.ContainsFunc(e.Args, HasNumerics)
}

// SplitDoubles divides the rows into some for which no operator of a formula computes in numeric, since their fields have fractions, and the rest.
func (s *Scanner) SplitDoubles(e *sql.Expr, rows Selection) (doubles, rest Selection) {
	if !s.loadNumbers(e.Slots) {
		return nil, rows
	}
	if _, hasNumerics := s.typeWithFractions(e); hasNumerics {
		return nil, rows
	}
	doubles = rows
	kept := s.Buffer()
	for _, slot := range e.Slots {
		if !s.hasFloats(slot) || len(doubles) == 0 {
			continue
		}
		floats, n := s.ScratchFloats(0, len(doubles)), 0
		s.spread(floats, slot, doubles)
		for i, x := range floats {
			kept[n%ChunkRows] = doubles[i]
			n += OneIf(x != math.Trunc(x))
		}
		doubles = kept[:n]
	}
	return doubles, s.Without(rows, doubles)
}

func (s *Scanner) hasFloats(slot int) bool {
	return slices.ContainsFunc(s.Fields[slot].Parts(), func(c *block.Column) bool { return c.Kind == block.Float })
}

// typeWithFractions tells how a formula is computed if every field that hasFloats has a fraction.
func (s *Scanner) typeWithFractions(e *sql.Expr) (isDouble, hasNumerics bool) {
	switch e.Op {
	case sql.OpConst:
		return e.Value.IsDouble(), false
	case sql.OpSlot:
		return s.hasFloats(e.Slot), false
	}
	leftIsDouble, inLeft := s.typeWithFractions(e.Args[0])
	rightIsDouble, inRight := s.typeWithFractions(e.Args[1])
	isDouble = leftIsDouble || rightIsDouble || e.Declared.Kind == sql.Float
	return isDouble, inLeft || inRight || !isDouble && e.Declared.MayBeNumeric()
}

// Numerics works out a formula over columns of integers in numeric, and calls visit for each row that has all of its
// fields. It returns the rows that it leaves to Eval: those from the first that divides by zero or needs more than 128 bits.
func (s *Scanner) Numerics(e *sql.Expr, rows Selection, visit func(rows Selection, results []numeric.Decimal)) (rest Selection) {
	if !s.Load(e.Slots) || !s.isOverIntegers(e) {
		return rows
	}
	for _, slot := range e.Slots {
		if len(rows) > 0 {
			rows = s.Locate(s.Fields[slot].Parts()[0], rows).Rows
		}
	}
	var results [numericRows]numeric.Decimal
	for taken := s.Taken; len(rows) > 0; s.Taken = taken {
		some := rows[:min(len(rows), numericRows)]
		if !s.numerics(e, some, results[:len(some)]) {
			break
		}
		visit(some, results[:len(some)])
		rows = rows[len(some):]
	}
	return rows
}

// numericRows is how many are worked out at a time, which keeps each operand's on the stack.
const numericRows = 128

func (s *Scanner) isOverIntegers(e *sql.Expr) bool {
	switch e.Op {
	case sql.OpConst:
		return !e.Value.IsDouble()
	case sql.OpSlot:
		parts := s.Fields[e.Slot].Parts()
		return len(parts) == 1 && parts[0].Kind == block.Int
	}
	return e.Declared.Kind != sql.Float && s.isOverIntegers(e.Args[0]) && s.isOverIntegers(e.Args[1])
}

func (s *Scanner) numerics(e *sql.Expr, rows Selection, out []numeric.Decimal) bool {
	switch e.Op {
	case sql.OpConst:
		fill(out, e.Value.Decimal())
		return true
	case sql.OpSlot:
		for i, n := range s.IntsOf(s.Locate(s.Fields[e.Slot].Parts()[0], rows)) {
			out[i] = numeric.New(n, 0)
		}
		return true
	}
	var right [numericRows]numeric.Decimal
	if !s.numerics(e.Args[0], rows, out) || !s.numerics(e.Args[1], rows, right[:len(out)]) {
		return false
	}
	for i := range out {
		if e.Op == sql.OpDiv && right[i].Sign() == 0 {
			return false
		}
		out[i] = e.Numeric(out[i], right[i])
		if _, _, isShort := out[i].Words(); !isShort || !out[i].InRange() {
			return false
		}
	}
	return true
}
