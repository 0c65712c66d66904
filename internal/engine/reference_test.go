package engine

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"math/big"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/numeric"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/sketch"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/zeebo/xxh3"
)

// reference answers a plan in the plainest way: a row at a time, with lists,
// sorting and arbitrary precision, and no blocks.
type reference struct {
	plan     *sql.Plan
	warnings sql.Warnings
	overflow bool
}

// referenceRow is a group or an event.
type referenceRow struct {
	slots, order []value.Value
	args         [][]value.Value // by aggregate
	event        block.Row
	data         []byte
}

func valueOf(v any) value.Value {
	switch v := v.(type) {
	case bool:
		return value.Bool(v)
	case int:
		return value.Int(int64(v))
	case int64:
		return value.Int(v)
	case float64:
		return value.Float(v)
	case string:
		return value.String(v)
	}
	return value.Null
}

func slotsOf(fields []string, event block.Row) []value.Value {
	slots := make([]value.Value, len(fields))
	for i, name := range fields {
		slots[i] = valueOf(event.Fields[name])
		if name == sql.TimeField {
			slots[i] = value.Time(event.Time)
		}
	}
	return slots
}

// is reports whether e is want, trying terms in order until that is settled.
func (r *reference) is(e *sql.Expr, want bool, slots []value.Value) bool {
	switch {
	case e == nil:
		return true
	case e.Op == sql.OpNot:
		return r.is(e.Args[0], !want, slots)
	case e.Op == sql.OpAnd || e.Op == sql.OpOr:
		resolves := (e.Op == sql.OpOr) == want
		return resolves == slices.ContainsFunc(e.Args, func(term *sql.Expr) bool { return r.is(term, want, slots) == resolves })
	}
	return e.Eval(slots, &r.warnings) == value.Bool(want)
}

func (r *reference) passes(e *sql.Expr, slots []value.Value) bool {
	passes := r.is(e, true, slots)
	if e != nil && passes != e.Eval(slots, new(sql.Warnings)).Bool() {
		panic("taking terms in order changed the outcome of " + e.String())
	}
	return passes
}

func (r *reference) scan(events []block.Row) []*referenceRow {
	var rows []*referenceRow
	byKey := map[string]*referenceRow{}
	if r.plan.Grouped && len(r.plan.Keys) == 0 {
		rows = []*referenceRow{{args: make([][]value.Value, len(r.plan.Aggs))}}
		byKey[""] = rows[0]
	}
	for _, event := range events {
		slots := slotsOf(r.plan.Fields, event)
		if !r.plan.Range.Contains(event.Time) || !r.passes(r.plan.Filter, slots) {
			continue
		}
		row := &referenceRow{event: event, args: make([][]value.Value, len(r.plan.Aggs))}
		for _, key := range r.plan.Keys {
			row.slots = append(row.slots, key.Eval(slots, &r.warnings))
			row.data = value.AppendBinary(row.data, row.slots[len(row.slots)-1])
		}
		if known := byKey[string(row.data)]; known != nil && r.plan.Grouped {
			row = known
		} else {
			rows, byKey[string(row.data)] = append(rows, row), row
		}
		for i, agg := range r.plan.Aggs {
			if v := value.Int(1); r.passes(agg.Filter, slots) {
				if agg.Arg != nil {
					v = agg.Input(agg.Arg.Eval(slots, &r.warnings))
				}
				row.args[i] = append(row.args[i], v)
			}
		}
		if r.plan.Star {
			for _, name := range slices.Sorted(maps.Keys(event.Fields)) {
				row.data = value.AppendBinary(value.AppendBinary(row.data, value.String(name)), valueOf(event.Fields[name]))
			}
		}
	}
	return rows
}

func (r *reference) aggregate(agg *sql.Agg, values []value.Value) value.Value {
	values = slices.DeleteFunc(values, value.Value.IsNull)
	if agg.Arg != nil {
		slices.SortFunc(values, agg.Arg.Collation().OrderForms)
	}
	switch agg.Func {
	case sql.AggCountRows, sql.AggCount:
		return value.Int(int64(len(values)))
	case sql.AggCountDistinct:
		return value.Int(int64(len(slices.Compact(values))))
	case sql.AggApproxCountDistinct:
		var d sketch.Distinct
		for _, v := range values {
			d.Add(sketch.TokenOf(xxh3.Hash(value.AppendBinary(nil, v))))
		}
		return value.Int(d.Estimate())
	}
	anyType := agg.Func == sql.AggMin || agg.Func == sql.AggMax ||
		agg.Func == sql.AggPercentileDisc && !slices.ContainsFunc(values, value.Value.IsNumber)
	for _, v := range values {
		r.warnings |= agg.RankWarning(v)
		if !anyType && !v.IsNumber() {
			r.warnings |= agg.WrongType(v)
		} else if v.Type() != values[0].Type() {
			r.warnings |= agg.Warn
		}
	}
	if !anyType {
		values = slices.DeleteFunc(values, func(v value.Value) bool { return !v.IsNumber() })
	}
	if agg.Desc || agg.Func == sql.AggMax {
		slices.Reverse(values)
	}
	n := float64(len(values))
	switch {
	case n == 0:
		return value.Null
	case agg.Func == sql.AggSum || agg.Func == sql.AggAvg:
		return r.sum(agg, values)
	case agg.Func == sql.AggPercentileCont:
		place := float64(agg.Fraction * (n - 1))
		from, to := values[int(place)], values[int(math.Ceil(place))]
		if from == to {
			return from
		}
		share := new(big.Rat).SetFloat64(place - math.Floor(place))
		rest := new(big.Rat).Sub(big.NewRat(1, 1), share)
		f, _ := share.Add(share.Mul(share, to.Rat()), rest.Mul(rest, from.Rat())).Float64()
		return value.Float(f)
	}
	v := values[max(int(math.Ceil(agg.Fraction*n)), 1)-1]
	if agg.Func == sql.AggApproxPercentile {
		var h sketch.Histograms
		h.Grow(1)
		h.Add(0, v.Float())
		return value.Float(h.At(0, 0))
	}
	return v
}

func (r *reference) sum(agg *sql.Agg, values []value.Value) value.Value {
	total, n, mean := new(big.Rat), int64(len(values)), agg.Func == sql.AggAvg
	scale, isDouble, isPlain := 0, mean && agg.OfFloats(), !agg.Arg.Declared.MayBeNumeric()
	for _, v := range values {
		total.Add(total, v.Rat())
		scale, isDouble, isPlain = max(scale, v.Scale()), isDouble || v.IsDouble() && !v.IsLongInteger(), isPlain && !v.IsNumeric() && v.Kind() != value.KindBig
	}
	f, _ := total.Float64()
	switch {
	case math.IsInf(f, 0):
		r.overflow = true
	case !isDouble && mean:
		return value.Numeric(numeric.FromRat(total, scale).Quo(numeric.New(n, 0)))
	case !isDouble && scale == 0 && agg.OfFloats() && !total.Num().IsInt64():
	case !isDouble && scale == 0:
		return value.Big(total.Num())
	case !isDouble:
		return value.Numeric(numeric.FromRat(total, scale))
	case mean && isPlain:
		excess, _ := total.Sub(total, new(big.Rat).SetFloat64(f)).Float64()
		f = f/float64(n) + (math.FMA(-f/float64(n), float64(n), f)+excess)/float64(n)
	case mean:
		f, _ = total.Quo(total, big.NewRat(n, 1)).Float64()
	}
	return value.Double(f)
}

func (r *reference) compare(a, b *referenceRow) int {
	for i, key := range r.plan.OrderBy {
		x, y := a.order[i], b.order[i]
		switch c := key.Expr.Collation().Order(x, y); {
		case c == 0:
		case x.IsNull() || y.IsNull():
			return 1 - 2*vector.OneIf(x.IsNull() == key.NullsFirst)
		case key.Desc:
			return -c
		default:
			return c
		}
	}
	if r.plan.Grouped {
		return slices.CompareFunc(a.slots, b.slots, value.Order)
	}
	return cmp.Or(cmp.Compare(b.event.Time, a.event.Time), bytes.Compare(a.data, b.data))
}

// answer returns the rows. fields is what * lists after time.
func (r *reference) answer(events []block.Row, fields []string) [][]value.Value {
	rows := slices.DeleteFunc(r.scan(events), func(row *referenceRow) bool {
		for i, agg := range r.plan.Aggs {
			row.slots = append(row.slots, r.aggregate(agg, row.args[i]))
		}
		for _, key := range r.plan.OrderBy {
			row.order = append(row.order, key.Expr.Eval(row.slots, &r.warnings))
		}
		return r.plan.Having != nil && !r.plan.Having.Eval(row.slots, &r.warnings).Bool()
	})
	slices.SortFunc(rows, r.compare)
	var chosen sql.ChosenNumbers
	answer, seen := [][]value.Value{}, map[string]bool{}
	for _, row := range rows {
		var values []value.Value
		for _, c := range r.plan.Columns {
			if c.Expr == nil {
				values = append(append(values, value.Time(row.event.Time)), slotsOf(fields, row.event)...)
			} else {
				values = append(values, c.Expr.Eval(row.slots, &r.warnings))
			}
		}
		var key []byte
		for _, v := range values {
			key = value.AppendKey(key, v)
		}
		if !r.plan.Distinct || !seen[string(key)] {
			if place := int64(len(answer)) - r.plan.Offset; (place >= 0 || r.plan.Distinct && r.plan.Grouped) && (r.plan.Limit == sql.NoLimit || place < r.plan.Limit) {
				if sorted := r.plan.CutKey; sorted != nil {
					chosen.Add(row.slots[sorted.Slot])
				}
			}
			answer, seen[string(key)] = append(answer, values), true
		}
	}
	answer = answer[min(int(r.plan.Offset), len(answer)):]
	if r.plan.Limit != sql.NoLimit {
		answer = answer[:min(int(r.plan.Limit), len(answer))]
	}
	if cut := r.plan.CutWarning(&chosen, len(answer)); cut != 0 && r.plan.Grouped {
		for _, row := range rows {
			r.warnings |= chosen.Against(row.order[0])
		}
	} else {
		r.warnings |= cut
	}
	return answer
}
