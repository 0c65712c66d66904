package prom

import (
	"math"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
)

// pairing pays for the pairs of series that meet. For each, the engine keeps both one's labels, and may make a series.
type pairing struct {
	s        *snapshot
	steps    int64
	matching *signature
	groups   map[uint64]*joinGroup
	// A result has the labels of its series on the side base, and the included ones of the other. made has the results so far.
	base     int
	included *signature
	made     map[joinResult]bool
	// lefts counts the series on that side.
	lefts int64
}

type joinResult struct {
	base     *member
	included uint64
}

// joinGroup is the series that have one signature.
type joinGroup struct {
	// lefts are in the order of their first steps.
	lefts []*member
	// last is, for each side, the latest step at which it had a series.
	last [2]int64
}

type member struct {
	group       *joinGroup
	first, last int64
	labelBytes  int
	included    uint64
	// isSpent says that a pair has used what the series paid when it was selected. passed counts the lefts that one on the right has met or outlived.
	isSpent bool
	passed  int
}

const (
	left = iota
	right
)

func (s *snapshot) newPairing(matching, included *signature, steps int64) *pairing {
	return &pairing{s: s, steps: steps, matching: matching, included: included, groups: map[uint64]*joinGroup{}, made: map[joinResult]bool{}}
}

func (s *snapshot) watchJoin(b *parser.BinaryExpr, steps int64) {
	m := b.VectorMatching
	j := s.newPairing(newSignature(m.On, m.MatchingLabels), newSignature(true, m.Include), steps)
	if m.Card == parser.CardOneToMany {
		j.base = right
	}
	observe(&b.LHS, j.side(left, m.Card == parser.CardManyToOne))
	observe(&b.RHS, j.side(right, m.Card == parser.CardOneToMany))
}

// side returns what observes one. The engine evaluates all of the left before the right.
func (j *pairing) side(side int, isMany bool) func(v promql.Vector, at int64) {
	members := map[uint64]*member{}
	return func(v promql.Vector, at int64) {
		for _, sample := range v {
			hash := sample.Metric.Hash()
			m := members[hash]
			if m == nil {
				m = j.newMember(sample.Metric, math.MaxInt64)
				m.isSpent, members[hash] = !isMany && side == right, m
			}
			if m.group.last[side] == at && !isMany {
				continue // It makes no pair, but an error.
			}
			if m.first > at && side == left {
				m.group.lefts, j.lefts = append(m.group.lefts, m), j.lefts+1
			}
			m.first, m.last, m.group.last[side] = min(m.first, at), at, at
			if side == right {
				j.meet(m, at, at)
			}
		}
	}
}

func (j *pairing) newMember(l labels.Labels, first int64) *member {
	hash, _ := j.matching.of(l)
	group := j.groups[hash]
	if group == nil {
		group = &joinGroup{last: [2]int64{math.MinInt64, math.MinInt64}}
		j.groups[hash] = group
	}
	included, _ := j.included.of(l)
	return &member{group: group, first: first, labelBytes: int(l.ByteSize()), included: included}
}

// makesSeries notes a pair, and reports whether no earlier one had a result with the same labels.
func (j *pairing) makesSeries(l, r *member) bool {
	result := joinResult{l, r.included}
	if j.base == right {
		result = joinResult{r, l.included}
	}
	isNew := !j.made[result]
	j.made[result] = true
	return isNew
}

// meet pairs a series on the right with those on the left that live at some time in a range.
func (j *pairing) meet(r *member, from, to int64) {
	for lefts := r.group.lefts; r.passed < len(lefts) && lefts[r.passed].first <= to; r.passed++ {
		must(j.s.spend(1))
		switch l := lefts[r.passed]; {
		case l.last < from:
		case !j.makesSeries(l, r):
			j.s.mustTake(bytesOfSeries(l.labelBytes+r.labelBytes, 0))
		case !r.isSpent:
			r.isSpent = true
			j.s.mustTake(labelCopies * int64(l.labelBytes))
		case !l.isSpent:
			l.isSpent = true
			j.s.mustTake(labelCopies * int64(r.labelBytes))
		default:
			j.s.mustTake(bytesOfSeries(l.labelBytes+r.labelBytes, j.steps))
		}
	}
}

// watchInfo is for the join with series that the engine selects once it has the left side, by a pattern of all their jobs and instances.
func (s *snapshot) watchInfo(call *parser.Call, steps int64) {
	const bytesPerPatternByte = 64
	j := s.newPairing(newSignature(true, []string{"instance", "job"}), newSignature(false, nil), steps)
	see, targets := j.side(left, true), map[uint64]bool{}
	observe(&call.Args[0], func(v promql.Vector, at int64) {
		known := len(j.groups)
		see(v, at)
		for i := 0; i < len(v) && len(j.groups) > known; i++ {
			if hash, size := j.matching.of(v[i].Metric); !targets[hash] {
				s.mustTake(int64(size) * bytesPerPatternByte)
				targets[hash] = true
			}
		}
		s.info = j
	})
}

// meetInfo takes what info has selected. Each series on the left gets a signature for each metric's name.
func (j *pairing) meetInfo(all []oneSeries) {
	names := map[string]bool{}
	for _, one := range all {
		m := j.newMember(one.labels, 0)
		m.isSpent = true
		j.meet(m, math.MinInt64, math.MaxInt64)
		if name := one.labels.Get(model.MetricNameLabel); !names[name] {
			j.s.mustTake(j.lefts * int64(bytesPerSeries+len(name)))
			names[name] = true
		}
	}
}
