package engine

import (
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/value"
)

const (
	// maxRememberedBytes bounds the values that a feeder's memo stands for.
	maxRememberedBytes = 1 << 18
	// A value larger than maxRememberedValue is not kept. Its class is
	// notRemembered, and each of its rows is evaluated again.
	maxRememberedValue = 256
	notRemembered      = awaited - 2
)

// feeder gives a collector the values of an aggregate's argument.
type feeder struct {
	collector
	agg       *sql.Agg
	isFormula bool

	memo memo
	// values is what the argument came to, by the memo's classes. floats is the
	// same as a formula would have it, which is good unless notFloats is set.
	values     []value.Value
	valueBytes int
	floats     []float64
	notFloats  bool
}

func newFeeder(c collector, agg *sql.Agg) *feeder {
	f := &feeder{collector: c, agg: agg, isFormula: isFormula(agg.Arg)}
	if agg.Arg.Op != sql.OpSlot {
		f.memo = newMemo(agg.Arg)
	}
	return f
}

func (f *feeder) bind() {
	f.memo.forget()
	f.dropValues()
}

func (f *feeder) dropValues() {
	clear(f.values)
	f.values, f.valueBytes, f.floats, f.notFloats = f.values[:0], 0, f.floats[:0], false
}

func (f *feeder) add(s *scanner, rows selection, groupOf *perRow) {
	arg := f.agg.Arg
	if !s.load(arg.Slots) {
		return
	}
	if arg.Op == sql.OpSlot {
		for _, c := range s.fields[arg.Slot].parts() {
			f.giveColumn(s, s.locate(c, rows), groupOf)
		}
		return
	}
	if f.isFormula {
		if l, ok := s.formula(arg, rows); ok {
			f.giveColumn(s, l, groupOf)
			return
		}
	}
	f.giveEvaluated(s, rows, groupOf)
}

func (f *feeder) give(s *scanner, g uint32, v value.Value) {
	if !v.IsNull() && !f.addValue(g, v) {
		s.warnings |= f.agg.Warn
	}
}

func (f *feeder) giveColumn(s *scanner, l located, groupOf *perRow) {
	groups := s.groupsOf(groupOf, l.rows)
	if len(l.rows) == 0 || f.addColumn(s, l, groups) {
		return
	}
	for i, at := range l.at {
		f.give(s, groupAt(groups, i), valueAt(l.column, l.first+int(at)))
	}
}

func (f *feeder) giveEvaluated(s *scanner, rows selection, groupOf *perRow) {
	if f.valueBytes > maxRememberedBytes {
		f.memo.table = nil // Few rows are alike, so remembering does not pay.
		f.dropValues()
	}
	remembers := !f.memo.ready || f.memo.table != nil
	if remembers && !f.memo.classify(s, rows, &s.classOf, func(fresh selection) { f.remember(s, fresh) }) {
		return
	}
	if remembers && !f.notFloats {
		floats := s.scratchFloats(0, len(rows))
		for i, r := range rows {
			floats[i] = f.floats[s.classOf[r%chunkRows]]
		}
		f.giveColumn(s, s.asColumn(rows, floats), groupOf)
		return
	}
	groups := s.groupsOf(groupOf, rows)
	for i, r := range rows {
		if class := s.classOf[r]; remembers && class != notRemembered {
			f.give(s, groupAt(groups, i), f.values[class])
		} else {
			f.give(s, groupAt(groups, i), s.eval(f.agg.Arg, r))
		}
	}
}

func (f *feeder) remember(s *scanner, rows selection) {
	for _, r := range rows {
		v := s.eval(f.agg.Arg, r)
		x, ok := asFloat(v)
		f.notFloats = f.notFloats || !ok
		if s.classOf[r] = notRemembered; v.Size() <= maxRememberedValue {
			s.classOf[r] = uint32(len(f.values))
			f.values, f.floats = append(f.values, v), append(f.floats, x)
			f.valueBytes += v.Size()
		}
	}
}
