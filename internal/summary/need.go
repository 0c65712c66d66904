package summary

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A Need is what a table must have to answer the plans with one fingerprint. It is immutable.
type Need struct {
	// keys are what the filters, the groups and the weights read.
	keys Keys
	aggs []aggNeed
	// Each cell must lie within one bucket of each grid. So its width must divide grain, unless that is zero.
	grain int64
	// only is a field without which an event is neither selected nor warned of, or "".
	only string
}

// An aggNeed is the two ways to an aggregate: from a measure, or from keys that settle its argument.
type aggNeed struct {
	measure           Measure
	byMeasure, byKeys bool
	keys              Keys
	grain             int64
}

// NeedOf returns an error if no table can answer the plan. That names the part which needs a scan.
func NeedOf(plan *sql.Plan) (*Need, error) {
	switch {
	case !plan.Grouped:
		return nil, errors.New("the query lists events")
	case plan.Pass != nil:
		return nil, errors.New("the query is computed in passes")
	}
	n := &Need{only: requiredField(plan.Filter)}
	all := uses{seen: map[*sql.Expr]bool{}}
	for _, e := range append(slices.Clip(plan.Keys), plan.Filter) {
		all.note(e)
	}
	for _, call := range plan.Aggs {
		all.note(call.Filter)
		all.note(call.Weight)
		a, err := needOfAgg(call)
		if err != nil {
			return nil, err
		}
		n.aggs = append(n.aggs, a)
	}
	n.keys, n.grain = all.keys, all.grain
	if all.err != nil {
		return nil, all.err
	}
	if wish := n.Wish(0); !wish[0].fitsLimits() {
		return nil, errors.New("the query reads too many fields, or compares one with too many numbers")
	}
	return n, nil
}

func needOfAgg(call *sql.Agg) (a aggNeed, err error) {
	if !engine.TakesClasses(call) {
		return a, fmt.Errorf("%s takes every value", sql.Abbreviate(call.String()))
	}
	arg := uses{seen: map[*sql.Expr]bool{}}
	if f, _ := engine.StoredAs(call); f == sql.AggCount && call.Arg.IsField() {
		arg.noteKey(call.Arg, engine.Presence)
	} else {
		arg.note(call.Arg)
	}
	a.keys, a.grain, a.byKeys = arg.keys, arg.grain, arg.err == nil
	a.measure, a.byMeasure = measureOf(call)
	if !a.byKeys && !a.byMeasure {
		return a, arg.err
	}
	return a, nil
}

// uses is what some expressions tell apart.
type uses struct {
	keys  Keys
	grain int64
	err   error
	seen  map[*sql.Expr]bool
}

func (u *uses) note(e *sql.Expr) {
	if e == nil || len(e.Slots) == 0 || u.err != nil || u.seen[e] {
		return
	}
	u.seen[e] = true
	if grid, ok := e.Grid(); ok {
		u.grain = sql.GCD(sql.GCD(u.grain, grid.Width), grid.Origin)
		return
	}
	switch {
	case e.IsTime():
		u.err = errors.New("time is read other than by buckets or as the query's window")
	case e.Op == sql.OpSlot:
		u.noteKey(e, engine.Values)
	case e.Op == sql.OpIsNull && e.Args[0].IsField():
		u.noteKey(e.Args[0], engine.Presence)
	case e.Op >= sql.OpLt && e.Op <= sql.OpGe && e.Args[0].IsField() && isCut(e.Args[1]):
		u.noteKey(e.Args[0], engine.Ranges, e.Args[1].Value.Float())
	default:
		for _, arg := range e.Args {
			u.note(arg)
		}
	}
}

func isCut(e *sql.Expr) bool {
	const largest = 1e300 // There are floats on both sides of it.
	return e.IsConst() && e.Value.IsNumber() && math.Abs(e.Value.Float()) < largest
}

func (u *uses) noteKey(slot *sql.Expr, detail engine.Detail, cuts ...float64) {
	if derived, isDerived := sql.DerivedOf(slot.Name); isDerived {
		u.err = fmt.Errorf("%s reads whole objects or events", sql.Abbreviate(derived.String()))
		return
	}
	if len(u.keys) > maxKeys {
		return // That is too many already.
	}
	u.keys = u.keys.with(engine.ClassKey{Field: slot.Name, Detail: detail, Cuts: cuts})
}

// requiredField looks only at a filter's first term, since an earlier one might warn of an event that lacks the field.
func requiredField(filter *sql.Expr) string {
	switch {
	case filter == nil:
	case filter.Op == sql.OpAnd:
		return requiredField(filter.Args[0])
	case filter.Op == sql.OpIn || filter.Op == sql.OpByType || filter.Op >= sql.OpEq && filter.Op <= sql.OpGe:
		if filter.Args[0].IsField() && filter.Args[1].IsConst() {
			return filter.Args[0].Name
		}
	}
	return ""
}

// briefWindow is the longest that has no need of fine cells in hours. A busy dataset still has its minutes then, and another is quick to scan.
const briefWindow = 2 * value.Hour

// Wish returns the least table that answers the need over a window of some length. It has none of the plan's strings.
func (n *Need) Wish(window int64) Set {
	s, grain := Spec{Keys: n.keys, Only: n.only}, n.grain
	for _, a := range n.aggs {
		if a.byMeasure {
			s.Measures = append(s.Measures, a.measure)
		} else {
			s.Keys, grain = s.Keys.with(a.keys...), sql.GCD(grain, a.grain)
		}
	}
	switch {
	case window == 0 || grain%value.Day == 0:
	case window > briefWindow:
		s.Width = widestCell(grain)
	default:
		s.Width = value.Hour // A chart is soon drawn over days, and then mostly by the hour.
	}
	s.tidy()
	return Set{s}
}

// InShard returns a wish as it is to be met in a shard. If that has summaries of hours, cells of whole hours need no wish. Otherwise
// its days have all the cells. Those get finer ones than hours only where they are cheap, and wishing does not change that.
func (set Set) InShard(hasHours bool) Set {
	set = slices.Clone(set)
	for i := range set {
		switch s := &set[i]; {
		case hasHours && s.Width%value.Hour == 0:
			s.Width = 0
		case !hasHours && s.Width != 0:
			s.Width = max(s.Width, value.Hour)
		}
	}
	return set
}

// Thresholds returns a wish for just the need's cuts, or nil. Other queries are likely to use those beside other fields.
func (n *Need) Thresholds() Set {
	keys := slices.DeleteFunc(slices.Clone(n.Wish(0)[0].Keys), func(k engine.ClassKey) bool { return k.Detail != engine.Ranges })
	if len(keys) == 0 {
		return nil
	}
	return Set{{Keys: keys}}
}

// FromKeys stands in a Match for an aggregate that needs no measure.
const FromKeys = -1

// A Match has, for each of a plan's aggregates, its place among a table's measures, or FromKeys.
type Match []int

// match returns nil unless a table with cells of a width answers the need. It uses only the measures that the table has.
func (n *Need) match(s *Spec, width int64, has func(measure int) bool) Match {
	if n.grain%width != 0 || s.Only != "" && s.Only != n.only || !s.Keys.cover(n.keys) {
		return nil
	}
	match := make(Match, len(n.aggs))
	for i, a := range n.aggs {
		switch at := slices.Index(s.Measures, a.measure); {
		case a.byMeasure && at >= 0 && has(at):
			match[i] = at
		case a.byKeys && s.Keys.cover(a.keys) && a.grain%width == 0:
			match[i] = FromKeys
		default:
			return nil
		}
	}
	return match
}

// MayUse reports whether a set has a table that answers the need, if its cells are fine enough.
func (n *Need) MayUse(set Set) bool {
	for i := range set {
		if n.match(&set[i], 1, func(int) bool { return true }) != nil {
			return true
		}
	}
	return false
}
