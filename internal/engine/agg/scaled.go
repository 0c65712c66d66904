package agg

import (
	"math"

	"github.com/lanternwatch/shardlog/internal/base/numeric"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// Most arithmetic in an aggregate only changes a field's unit, as in bytes / 1024. For integers that is computed in
// numeric, which takes a hundred times as long as adding. So they are added up or ranked first, where that gives the same.

// maxOperand is far below where a quotient's sixteen digits could put two integers out of order.
const maxOperand = 1e12

// isScaled reports whether e is a field times or over a positive constant, in numeric if the field is an integer.
func isScaled(e *sql.Expr) bool {
	if e.Op != sql.OpMul && e.Op != sql.OpDiv || !e.Declared.MayBeNumeric() || e.Args[0].Op != sql.OpSlot || e.Args[0].IsTime() {
		return false
	}
	by := e.Args[1].Value
	return e.Args[1].Op == sql.OpConst && by.IsNumber() && !by.IsDouble() && by.Float() > 1e-18 && by.Float() < 1e18
}

// operandsOf locates a scaled argument's field, if it has only integers from 0 to maxOperand in this block.
func operandsOf(s *vector.Scanner, e *sql.Expr, rows vector.Selection) (l vector.Located, ok bool) {
	parts := s.Fields[e.Args[0].Slot].Parts()
	if len(parts) != 1 || parts[0].Kind != block.Int {
		return l, false
	}
	c := parts[0]
	return s.Locate(c, rows), c.Base >= 0 && c.Base <= maxOperand && c.MaxCode <= uint64(maxOperand-c.Base)
}

// A scaledCollector can take a scaled argument's operands in place of its values, or reports that it can't.
type scaledCollector interface {
	addOperands(s *vector.Scanner, l vector.Located, groups []uint32) bool
}

// operandSum is some operands of one group. The sum of their terms has the scale of one witness's term.
type operandSum struct{ total, count, witness int64 }

// addOperands takes them if no term is rounded.
func (a *summer) addOperands(s *vector.Scanner, l vector.Located, groups []uint32) bool {
	var sums [256]operandSum
	e, one := a.agg.Arg, numeric.New(1, 0)
	by := e.Args[1].Value.Decimal()
	unit, divisor := by, int64(0)
	if a.groups > len(sums) || len(l.Rows) < 4*a.groups {
		return false
	}
	if e.Op == sql.OpDiv {
		// A quotient's scale falls as its dividend rises, unless it is trimmed. It then falls as their common divisor does.
		greatest := l.Column.Base + int64(l.Column.MaxCode)
		if e.TrimsQuotient() {
			divisor, _ = by.Int64()
		}
		unit = one.Quo(by).Trim()
		if unit.Mul(by).Cmp(one) != 0 || numeric.New(max(greatest, divisor), 0).Quo(by).Scale() < unit.Scale() {
			return false
		}
	}
	for g := range a.groups {
		sums[g].witness = divisor
		if divisor == 0 {
			sums[g].witness = math.MaxInt64
		}
	}
	for i, n := range s.IntsOf(l) {
		sum := &sums[uint8(vector.GroupAt(groups, i))]
		sum.total, sum.count = sum.total+n, sum.count+1
		if divisor == 0 {
			sum.witness = min(sum.witness, n)
		}
		for divisor != 0 && sum.witness != 1 && n != 0 {
			sum.witness, n = n, sum.witness%n
		}
	}
	for g, sum := range sums[:a.groups] {
		if sum.count > 0 {
			scale := e.Numeric(numeric.New(sum.witness, 0), by).Scale()
			a.decimals.add(uint32(g), numeric.New(sum.total, 0).Mul(unit).Round(scale, numeric.Nearest), uint64(sum.count))
		}
	}
	return true
}

// scaledPercentile is an exact percentile of a scaled argument. It has the rows of some blocks as their operands.
type scaledPercentile struct {
	*percentile
	operands *percentile
}

func (a *scaledPercentile) Grow(n int) { a.percentile.Grow(n); a.operands.Grow(n) }
func (a *scaledPercentile) Reset()     { a.percentile.Reset(); a.operands.Reset() }
func (a *scaledPercentile) Size() int  { return a.percentile.Size() + a.operands.Size() }

func (a *scaledPercentile) addOperands(s *vector.Scanner, l vector.Located, groups []uint32) bool {
	return a.operands.addColumn(s, l, groups)
}

// Append prunes neither part, since each has only some of a group's values.
func (a *scaledPercentile) Append(dst []byte, how Encoding) []byte {
	how.Ask.Pruned = false
	return a.operands.Append(a.percentile.Append(dst, how), how)
}

func (a *scaledPercentile) Merge(in *Input, ids []uint32) {
	a.percentile.Merge(in, ids)
	a.operands.Merge(in, ids)
}

// SubtractFrom can't tell in which part a row is, since that depends on its block.
func (a *scaledPercentile) SubtractFrom(*Cut) bool { return false }

func (a *scaledPercentile) Result(g uint32, w *sql.Warnings) (value.Value, error) {
	n, row := a.operands.numbers.Count(g), make([]value.Value, len(a.env.Plan.Fields))
	scaled := func(operand int64) value.Value {
		row[a.agg.Arg.Args[0].Slot] = value.Int(operand)
		return a.agg.Input(a.agg.Arg.Eval(row, w))
	}
	if n == 0 {
		return a.percentile.Result(g, w)
	}
	operands := ascending{n, func(index uint64) value.Value { return scaled(a.operands.at(g, index).Int()) }}
	return a.rank(operands.with(a.allNumbers(g, a.computedNumbers(g), w))), a.env.Err
}
