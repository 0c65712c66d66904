package agg

import (
	"math"

	"github.com/lanternwatch/shardlog/internal/base/numeric"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/sql"
)

const (
	// maxRememberedBytes bounds the values that a feeder's memo stands for.
	maxRememberedBytes = 1 << 18
	// A value larger than maxRememberedValue is not kept. Its class is
	// notRemembered, and each of its rows is evaluated again.
	maxRememberedValue = 256
	notRemembered      = vector.Awaited - 2
)

// feeder gives a collector the values of an aggregate's argument.
type feeder struct {
	collector
	agg                    *sql.Agg
	isFormula, hasNumerics bool
	// scaled is the collector, if that may take the argument's operands.
	scaled scaledCollector

	memo vector.Memo
	// values is what the argument came to, by the memo's classes. floats is the
	// same as a formula would have it, which is good unless notFloats is set.
	values     []value.Value
	valueBytes int
	floats     []float64
	notFloats  bool
}

func newFeeder(c collector, agg *sql.Agg) *feeder {
	f := &feeder{collector: c, agg: agg, isFormula: vector.IsFormula(agg.Arg), hasNumerics: vector.HasNumerics(agg.Arg)}
	if agg.Arg.Op != sql.OpSlot {
		f.memo = vector.NewMemo(agg.Arg)
	}
	if isScaled(agg.Arg) {
		f.scaled, _ = c.(scaledCollector)
	}
	return f
}

// Size has the remembered values too, since a plan may have a thousand feeders.
func (f *feeder) Size() int { return f.collector.Size() + f.valueBytes + 8*len(f.floats) }

func (f *feeder) Reset() {
	f.collector.Reset()
	f.Bind()
}

func (f *feeder) Bind() {
	f.memo.Forget()
	f.dropValues()
}

func (f *feeder) dropValues() {
	clear(f.values)
	f.values, f.valueBytes, f.floats, f.notFloats = f.values[:0], 0, f.floats[:0], false
}

func (f *feeder) Add(s *vector.Scanner, rows vector.Selection, groupOf *vector.PerRow) {
	arg := f.agg.Arg
	if !s.Load(arg.Slots) {
		return
	}
	if arg.Op == sql.OpSlot {
		for _, c := range s.Fields[arg.Slot].Parts() {
			f.giveColumn(s, s.Locate(c, rows), groupOf)
		}
		return
	}
	if f.scaled != nil {
		l, ok := operandsOf(s, arg, rows)
		if ok && (len(l.Rows) == 0 || f.scaled.addOperands(s, l, s.GroupsOf(groupOf, l.Rows))) {
			return
		}
	}
	switch {
	case f.giveOnce(s, rows, groupOf):
	case f.isFormula && f.hasNumerics:
		f.giveByType(s, rows, groupOf)
	case f.isFormula:
		f.giveFormula(s, rows, groupOf)
	default:
		f.giveEvaluated(s, rows, groupOf)
	}
}

// A repeatCollector may take a number for many rows at once, or else reports that it has not.
type repeatCollector interface {
	addRepeated(g uint32, v value.Value, rows uint64) bool
}

// giveOnce is for rows of one group that all come to the same number. It reports whether they do.
func (f *feeder) giveOnce(s *vector.Scanner, rows vector.Selection, groupOf *vector.PerRow) bool {
	c, ok := f.collector.(repeatCollector)
	if !ok || !s.AreConstant(f.agg.Arg.Slots) {
		return false
	}
	g, sole := s.SoleGroup(s.GroupsOf(groupOf, rows))
	if !sole {
		return false
	}
	v := f.agg.Input(s.Eval(f.agg.Arg, rows[0]))
	return v.IsNumber() && c.addRepeated(g, v, uint64(len(rows)))
}

// giveByType is for a formula that is a numeric for some rows, and may be a double precision for others.
func (f *feeder) giveByType(s *vector.Scanner, rows vector.Selection, groupOf *vector.PerRow) {
	doubles, rest := s.SplitDoubles(f.agg.Arg, rows)
	if len(doubles) > 0 {
		f.giveFormula(s, doubles, groupOf)
	}
	if sum, isSum := f.collector.(*summer); isSum && len(rest) > 0 && f.agg.Arg.Declared.MayBeNumeric() {
		rest = s.Numerics(f.agg.Arg, rest, func(rows vector.Selection, terms []numeric.Decimal) {
			groups := s.GroupsOf(groupOf, rows)
			for i, term := range terms {
				sum.decimals.add(vector.GroupAt(groups, i), term, 1)
			}
		})
	}
	if best, isExtreme := f.collector.(*extreme); isExtreme && len(rest) > 0 {
		rest = best.contenders(s, f.agg.Arg, rest, groupOf)
	}
	if len(rest) > 0 {
		f.giveEvaluated(s, rest, groupOf)
	}
}

func (f *feeder) giveFormula(s *vector.Scanner, rows vector.Selection, groupOf *vector.PerRow) {
	l, ok := s.Formula(f.agg.Arg, rows)
	if !ok {
		f.giveEvaluated(s, rows, groupOf)
		return
	}
	if f.agg.Arg.Declared.Kind == sql.NumericOrFloat {
		// In a column a whole number is an integer, and these are double precisions.
		floats, groups := l.Column.Floats, s.GroupsOf(groupOf, l.Rows)
		for i, x := range floats {
			if x == math.Trunc(x) {
				f.give(s, vector.GroupAt(groups, i), f.agg.Input(value.Double(x)))
				floats[i] = math.NaN()
			}
		}
		l = s.AsColumn(l.Rows, floats)
	}
	f.giveColumn(s, l, groupOf)
}

func (f *feeder) give(s *vector.Scanner, g uint32, v value.Value) {
	if !v.IsNull() && !f.addValue(g, v) {
		s.Warnings |= f.agg.WrongType(v)
	} else if v.Kind() == value.KindString {
		s.Warnings |= f.agg.RankWarning(v)
	}
}

func (f *feeder) giveColumn(s *vector.Scanner, l vector.Located, groupOf *vector.PerRow) {
	groups := s.GroupsOf(groupOf, l.Rows)
	if len(l.Rows) == 0 || f.addColumn(s, l, groups) {
		return
	}
	s.WarmStrings(l.Column, l.Rows)
	// A block holds a long string once, however many rows have it, but each group may keep a copy.
	for i := 0; i < len(l.At) && s.Err == nil; i++ {
		v := vector.ValueAt(l.Column, l.First+int(l.At[i]))
		f.give(s, vector.GroupAt(groups, i), v)
		s.NoteBuilt(len(v.Str()))
	}
}

func (f *feeder) giveEvaluated(s *vector.Scanner, rows vector.Selection, groupOf *vector.PerRow) {
	if f.valueBytes > maxRememberedBytes {
		f.memo.Table = nil // Few rows are alike, so remembering does not pay.
		f.dropValues()
	}
	remembers := !f.memo.Ready || f.memo.Table != nil
	if remembers && !f.memo.Classify(s, rows, &s.ClassOf, func(fresh vector.Selection) { f.remember(s, fresh) }) {
		return
	}
	if remembers && !f.notFloats {
		floats := s.ScratchFloats(0, len(rows))
		for i, r := range rows {
			floats[i] = f.floats[s.ClassOf[r%vector.ChunkRows]]
		}
		f.giveColumn(s, s.AsColumn(rows, floats), groupOf)
		return
	}
	groups := s.GroupsOf(groupOf, rows)
	if !remembers {
		i := 0
		s.EvalEach(f.agg.Arg, rows, func(_ uint16, v value.Value) {
			f.give(s, vector.GroupAt(groups, i), f.agg.Input(v))
			i++
		})
		return
	}
	for i, r := range rows {
		if class := s.ClassOf[r]; class != notRemembered {
			f.give(s, vector.GroupAt(groups, i), f.values[class])
		} else {
			f.give(s, vector.GroupAt(groups, i), f.agg.Input(s.Eval(f.agg.Arg, r)))
		}
	}
}

func (f *feeder) remember(s *vector.Scanner, rows vector.Selection) {
	s.EvalEach(f.agg.Arg, rows, func(r uint16, v value.Value) {
		v = f.agg.Input(v)
		x, ok := vector.AsFloat(v)
		f.notFloats = f.notFloats || !ok || v != value.Float(x)
		s.ClassOf[r] = notRemembered
		if v.Size() <= maxRememberedValue {
			s.ClassOf[r] = uint32(len(f.values))
			f.values, f.floats = append(f.values, v), append(f.floats, x)
			f.valueBytes += v.Size()
		}
	})
}
