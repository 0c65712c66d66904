package agg

import (
	"cmp"
	"math"

	"github.com/lanternwatch/shardlog/internal/base/numeric"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/engine/dict"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/exact"
	"github.com/lanternwatch/shardlog/internal/sketch"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A class is some events that agree in a few fields, and is scanned as one row. This file gives an
// aggregate what it would have got from the events themselves.

// States is one aggregate's state in each of some classes. It is immutable.
type States struct {
	// decoded has counts, extremes and sums of small whole numbers. Other sums would take five times the memory,
	// and a filter mostly wants few of them. So they stay encoded, as sketches do, and class i's ends at ends[i+1].
	decoded Aggregator
	encoded []byte
	ends    []uint32
}

// StoredAs returns the function whose States an aggregate can be added up from, if there is one.
func StoredAs(call *sql.Agg) (f sql.AggFunc, ok bool) {
	f = cmp.Or(call.Of, call.Func)
	switch f {
	case sql.AggAvg:
		return sql.AggSum, true
	case sql.AggCount, sql.AggSum, sql.AggMin, sql.AggMax, sql.AggApproxPercentile, sql.AggApproxCountDistinct:
		return f, true
	}
	return f, false
}

// TakesClasses reports whether AddClasses needs no States for an aggregate whose argument is the same all through a class.
func TakesClasses(call *sql.Agg) bool {
	f, stored := StoredAs(call)
	return stored || f == sql.AggCountRows || f == sql.AggCountDistinct
}

// AppendStates encodes some groups of a Counted plan's aggregator for ReadStates. It reports false for extremes that are not all numbers or times.
func AppendStates(dst []byte, a Aggregator, groups []uint32) (_ []byte, ok bool) {
	if e, isExtreme := stateOf(a).(*extreme); isExtreme {
		for g, best := range e.best {
			if e.mixed[g] || !best.IsNull() && !best.IsNumber() && best.Kind() != value.KindTime {
				return dst, false
			}
		}
	}
	return a.Append(dst, Encoding{Counted: true, Only: groups}), true
}

// ReadStates reads those of so many classes, and may keep data. The call must be like the one that they were made for.
func ReadStates(call *sql.Agg, data []byte, classes int) (*States, error) {
	in := &Input{Reader: *wire.NewReader(data), Counted: true}
	s := new(States)
	const wholeSumBytes = 8
	var skip func(*wire.Reader)
	switch {
	case call.Func == sql.AggApproxPercentile:
		skip = sketch.SkipHistogram
	case call.Func == sql.AggApproxCountDistinct:
		skip = func(r *wire.Reader) { sketch.SkipDistinct(r, true) }
	case call.Func == sql.AggSum && call.Arg.Op == sql.OpSlot && len(data) > wholeSumBytes*classes:
		skip = exact.SkipSum
	}
	switch {
	case classes > len(data) || len(data) > math.MaxUint32:
		in.Fail()
	case skip != nil:
		s.encoded, s.ends = data, make([]uint32, classes+1)
		for i := range classes {
			skip(&in.Reader)
			s.ends[i+1] = uint32(len(data) - in.Len())
		}
	default:
		all := make([]uint32, classes)
		for i := range all {
			all[i] = uint32(i)
		}
		s.decoded = newUnweighted(&Env{Plan: &sql.Plan{Counted: true}}, call)
		s.decoded.Grow(classes)
		s.decoded.Merge(in, all)
	}
	if in.Done() != nil {
		return nil, dict.ErrMalformed
	}
	return s, nil
}

// Size is the memory that s holds, in bytes.
func (s *States) Size() int {
	if s.decoded != nil {
		return s.decoded.Size()
	}
	return cap(s.encoded) + 4*len(s.ends)
}

// A ClassAdder is an aggregator that takes each row for a class.
type ClassAdder struct {
	Aggregator
	// Events counts those of each row of the block.
	Events []uint64
	// States is nil if the aggregate's argument is to be evaluated on the row.
	States *States
}

// Add implements Aggregator.
func (c ClassAdder) Add(s *vector.Scanner, rows vector.Selection, groupOf *vector.PerRow) {
	events := c.Events[s.Base:]
	switch a := c.Aggregator.(type) {
	case partialState:
		ClassAdder{a.Aggregator, c.Events, c.States}.Add(s, rows, groupOf)
	case *weighted:
		a.byDigit(s, rows, func(state Aggregator, chosen vector.Selection) (total uint64) {
			ClassAdder{state, c.Events, c.States}.Add(s, chosen, groupOf)
			for _, r := range chosen {
				total += events[r]
			}
			return total
		})
	case *RowCounter:
		groups := s.GroupsOf(groupOf, rows)
		for i, r := range rows {
			a.Counts[vector.GroupAt(groups, i)] += events[r]
		}
	default:
		if c.States != nil {
			c.addStates(s, rows, groupOf)
		} else {
			c.addRepeated(s, rows, groupOf)
		}
	}
}

var allInOne vector.PerRow

// AddClassStates adds to each row's group the state that other has for the row's number in the block.
func AddClassStates(a, other Aggregator, s *vector.Scanner, rows vector.Selection, groupOf *vector.PerRow) {
	classes := s.Present[:len(rows)]
	for i, r := range rows {
		classes[i] = uint32(s.Base + int(r))
	}
	groups := s.GroupsOf(groupOf, rows)
	if groups == nil {
		groups = allInOne[:len(rows)]
	}
	AddStates(a, other, groups, classes)
}

func (c ClassAdder) addStates(s *vector.Scanner, rows vector.Selection, groupOf *vector.PerRow) {
	if c.States.decoded != nil {
		AddClassStates(c.Aggregator, c.States.decoded, s, rows, groupOf)
		return
	}
	groups, ends := s.GroupsOf(groupOf, rows), c.States.ends[s.Base:]
	in, group := &Input{Counted: true}, []uint32{0}
	sum, isSum := stateOf(c.Aggregator).(*summer)
	for i, r := range rows {
		in.Reader, group[0] = *wire.NewReader(c.States.encoded[ends[r]:ends[r+1]]), vector.GroupAt(groups, i)
		if isSum {
			sum.sums.Merge(group[0], &in.Reader)
		} else {
			c.Merge(in, group)
		}
		if in.Done() != nil {
			s.Err = dict.ErrMalformed
			return
		}
	}
}

// addRepeated adds each row in the ordinary way, which raises its warnings, and then counts it for the class's other events.
func (c ClassAdder) addRepeated(s *vector.Scanner, rows vector.Selection, groupOf *vector.PerRow) {
	f, isFed := c.Aggregator.(*feeder)
	if isFed && !s.Load(f.agg.Arg.Slots) {
		return
	}
	if !isFed {
		c.Aggregator.Add(s, rows, groupOf) // It leaves each row's ref or token in ClassOf.
	}
	groups := s.GroupsOf(groupOf, rows)
	for i := 0; i < len(rows) && s.Err == nil; i++ {
		r, g := rows[i], vector.GroupAt(groups, i)
		others := c.Events[s.Base+int(r)] - 1
		times := uint32(min(others, math.MaxUint32))
		switch a := c.Aggregator.(type) {
		case *feeder:
			v := a.agg.Input(s.Eval(a.agg.Arg, r))
			a.give(s, g, v)
			if others > 0 && !v.IsNull() {
				repeat(a.collector, g, v, others)
			}
		case *distinct:
			if ref := s.ClassOf[r]; others > 0 && ref != dict.NoRef && a.counts.whole {
				a.counts.Add(pairOf(g, ref), times)
			}
		case *approxDistinct:
			if token := sketch.Token(s.ClassOf[r]); others > 0 && token != 0 {
				a.bytes += a.sketches[g].AddTimes(token, times)
			}
		}
	}
}

// repeat is addValue so many times.
func repeat(c collector, g uint32, v value.Value, times uint64) {
	switch c := c.(type) {
	case *counter:
		c.Counts[g] += times
	case *extreme:
		c.addRows(g, v, times)
	case *approxPercentile:
		if v.IsNumber() {
			c.histograms.AddTimes(g, v.Float(), times)
		}
	case *summer:
		c.addTimes(g, v, times)
	default:
		panic("engine: the aggregate can't take classes")
	}
}

func (a *summer) addTimes(g uint32, v value.Value, times uint64) {
	switch {
	case v == value.Int(v.Int()):
		a.sums.AddIntTimes(g, v.Int(), times)
	case v.IsLongInteger() || v.IsDouble():
		// Doubling is exact, where a product would be rounded.
		var power summer
		power.Grow(1)
		power.addValue(0, v)
		for to, first := []uint32{g}, allInOne[:1]; times > 0; times >>= 1 {
			if times%2 == 1 {
				a.sums.AddSums(to, &power.sums, first)
			}
			if times > 1 {
				power.sums.AddSums(first, &power.sums, first)
			}
		}
	case v.IsNumber():
		a.decimals.add(g, v.Decimal().Mul(numeric.New(int64(times), 0)), times)
	}
}
