package oracle

import (
	"maps"
	"math"
	"math/big"
	"math/bits"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/bench/workload"
)

type group struct {
	rows   int64
	states []state
}

// A state is the progress of one aggregate in one group.
type state struct {
	n       int64 // values seen; for a count or a ratio, events that met the filter
	extreme workload.Code
	sum     exactSum
	seen    map[workload.Code]int64
}

func newGroup(q *workload.Query) *group { return &group{states: make([]state, len(q.Aggregates))} }

func (g *group) add(q *workload.Query, e *workload.Event, now time.Time) {
	g.rows++
	for i := range q.Aggregates {
		a, s := &q.Aggregates[i], &g.states[i]
		if a.Filter.Field != nil && !holds(a.Filter, e.Get(a.Filter.Field)) {
			continue
		}
		if a.Recent > 0 && int64(e.Get(workload.Time)) <= now.Add(-a.Recent).UnixMilli() {
			continue
		}
		if a.Field == nil {
			s.n++
			continue
		}
		v := e.Get(a.Field)
		if v == workload.Absent {
			continue
		}
		s.n++
		switch a.Func {
		case workload.Sum, workload.Avg:
			s.sum.add(number(a.Field, v))
		case workload.Min, workload.Max:
			if s.n == 1 || (v < s.extreme) == (a.Func == workload.Min) {
				s.extreme = v
			}
		default:
			if s.seen == nil {
				s.seen = map[workload.Code]int64{}
			}
			s.seen[v]++
		}
	}
}

// number returns the float64 that a parser makes of a value. Division rounds
// correctly, so it gives the float nearest to the decimal that was sent.
func number(f *workload.Field, v workload.Code) float64 {
	if f.Kind == workload.KindDecimal {
		return float64(v) / 1000
	}
	return float64(v)
}

// How far a result may be from the oracle's, relative to its size.
const (
	lastPlace        = 0x1p-51 // averages and ratios: one rounding here, and one unit allowed
	percentileBounds = 0.01 + lastPlace
	distinctBounds   = 0.05 // five standard errors
)

func (g *group) result(a workload.Aggregate, s *state) cell {
	switch {
	case a.Func == workload.Count:
		return cell{number: float64(s.n)}
	case a.Func == workload.Distinct && a.Approx:
		// Two of a few values may collide in a sketch, which is one too few however small the count.
		return cell{number: float64(len(s.seen)), slack: math.Ceil(float64(len(s.seen)) * distinctBounds)}
	case a.Func == workload.Distinct:
		return cell{number: float64(len(s.seen))}
	case a.Func == workload.Ratio && g.rows > 0:
		return within(float64(s.n)/float64(g.rows), lastPlace)
	case s.n == 0:
		return cell{text: "null"}
	case a.Func == workload.Sum:
		return cell{number: s.sum.rounded() - float64(s.n*int64(a.Less))}
	case a.Func == workload.Avg:
		return within(s.sum.rounded()/float64(s.n), lastPlace)
	case a.Func == workload.Percentile && a.Approx:
		return within(number(a.Field, s.percentile(a.P)), percentileBounds)
	case a.Func == workload.Percentile:
		return cell{number: number(a.Field, s.percentile(a.P))}
	case a.Func == workload.Interpolated:
		below, part := math.Modf(a.P * float64(s.n-1))
		low, high := number(a.Field, s.ranked(int64(below)+1)), number(a.Field, s.ranked(int64(below)+2))
		return within(low+part*(high-low), lastPlace)
	}
	return cell{number: number(a.Field, s.extreme)}
}

func within(v, share float64) cell { return cell{number: v, slack: v * share} }

func (s *state) percentile(p float64) workload.Code {
	return s.ranked(int64(math.Ceil(p * float64(s.n))))
}

// ranked counts from one. Past the last value it returns that.
func (s *state) ranked(rank int64) (v workload.Code) {
	for _, v = range slices.Sorted(maps.Keys(s.seen)) {
		rank -= s.seen[v]
		if rank <= 0 {
			break
		}
	}
	return v
}

// An exactSum is a fixed-point number with 64 bits on each side. The workload's
// numbers are zero or at least 0.001, so none has a bit below 2^-62.
type exactSum struct{ whole, fraction uint64 }

func (s *exactSum) add(v float64) {
	whole := int64(v)
	var carry uint64
	s.fraction, carry = bits.Add64(s.fraction, uint64(int64((v-float64(whole))*0x1p62))<<2, 0)
	s.whole += uint64(whole) + carry
}

func (s *exactSum) rounded() float64 {
	sum := new(big.Float).SetPrec(128).SetUint64(s.fraction)
	sum.SetMantExp(sum, -64).Add(sum, new(big.Float).SetUint64(s.whole))
	v, _ := sum.Float64()
	return v
}
