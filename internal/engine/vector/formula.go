package vector

import (
	"math"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A formula is + - * and / over fields and constants, and can be worked out a column at a time in
// float64, with NaN for NULL. While every number on the way is below exactBelow in size, Eval raises
// no warning, and for integers and double precisions gives the same. A chunk in which one is not is left to Eval.
// For numerics the float64 is only near, which is enough for most comparisons. numerics.go has the rest.
const (
	exactBelow      = 1 << 53
	maxFormulaDepth = 8
	// roundingError bounds what one operation in float64 differs by from the same in numeric, relative
	// to its result. It is over twice the truth, which leaves room for the error of computing the bounds.
	roundingError = 0x1p-50
	// underflow is added to that, since errors are relative only well above zero.
	underflow = 1e-200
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

// Formula works out a formula for the rows, if it can. If it HasNumerics, they must have come from SplitDoubles.
func (s *Scanner) Formula(e *sql.Expr, rows Selection) (Located, bool) {
	l, _, ok := s.Estimate(e, rows)
	return l, ok
}

// Estimate is Formula for any rows. It also returns the most that any result may be off from Eval's.
func (s *Scanner) Estimate(e *sql.Expr, rows Selection) (l Located, slack float64, ok bool) {
	if !s.loadNumbers(e.Slots) {
		return Located{}, 0, false
	}
	t, ok := s.term(e, rows, 0)
	if !ok {
		return Located{}, 0, false
	}
	return s.AsColumn(rows, t.floats), t.slack + underflow, true
}

// loadNumbers loads the slots, and reports whether they hold only numbers in this block.
func (s *Scanner) loadNumbers(slots []int) bool {
	isOther := func(c *block.Column) bool { return TypeOfColumn[c.Kind] != value.TypeNumber }
	return s.Load(slots) && !slices.ContainsFunc(slots, func(slot int) bool { return slices.ContainsFunc(s.Fields[slot].Parts(), isOther) })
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

// term is a part of a formula, worked out for some rows.
type term struct {
	floats []float64
	// most and least are the extremes of their sizes, zero aside. None is off by more than slack.
	most, least, slack float64
}

// term fails if a number is exactBelow or more in size.
func (s *Scanner) term(e *sql.Expr, rows Selection, level int) (t term, ok bool) {
	t = term{floats: s.ScratchFloats(level, len(rows)), least: math.Inf(1)}
	var left, right term
	switch e.Op {
	case sql.OpConst:
		x, ok := AsFloat(e.Value)
		fill(t.floats, x)
		return term{t.floats, math.Abs(x), math.Abs(x), math.Abs(x) * roundingError}, ok
	case sql.OpSlot:
		s.spread(t.floats, e.Slot, rows)
	default:
		left, ok = s.term(e.Args[0], rows, level)
		if !ok {
			return term{}, false
		}
		right, ok = s.term(e.Args[1], rows, level+1)
		if !ok || e.Op == sql.OpDiv && HasNumerics(e.Args[1]) && slices.Contains(right.floats, 0) { // As a numeric, it may not be zero.
			return term{}, false
		}
		combine(e.Op, t.floats, right.floats)
	}
	most, least := t.most, t.least
	for _, x := range t.floats {
		size := math.Abs(x)
		if size > most {
			most = size
		}
		if size < least && size != 0 {
			least = size
		}
	}
	t.most, t.least, t.slack = most, least, most*roundingError
	switch {
	case e.Op == sql.OpMul:
		t.slack += left.slack*(right.most+right.slack) + right.slack*left.most
	case e.Op != sql.OpDiv:
		t.slack += left.slack + right.slack
	case right.least > 2*right.slack:
		t.slack += (left.slack + right.slack*most) / (right.least - right.slack)
	default:
		t.slack = math.Inf(1)
	}
	return t, most < exactBelow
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
	// isRounded says that either side may be a numeric.
	isRounded bool
}

func (c *formulaComparison) Keep(s *Scanner, rows Selection) Selection {
	l, slack, ok := s.Estimate(c.expr.Args[0], rows)
	if !ok || c.isRounded && anyNear(l.Column.Floats, c.expr.Args[1].Value.Float(), slack) {
		return c.evaluated.Keep(s, rows) // Only Eval can tell whether rounding has decided.
	}
	return s.KeepFloats(l, c.lo, c.hi, c.outside)
}

func anyNear(floats []float64, to, slack float64) bool {
	reach := 2 * (slack + math.Abs(to)*roundingError)
	return math.IsNaN(reach) || slices.ContainsFunc(floats, func(x float64) bool { return math.Abs(x-to) <= reach })
}
