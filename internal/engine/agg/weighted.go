package agg

import (
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/exact"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// weighted is an aggregate that takes each row as many times as its weight. It has an ordinary state for each binary
// digit, with the rows whose weights have that digit set. So rows are added by the ordinary kernels, and nothing is rounded.
type weighted struct {
	env    *Env
	agg    *sql.Agg
	groups int
	digits []digit

	memo vector.Memo
	// weights is by the memo's classes, and ofRows by place in the rows being added.
	weights, ofRows []uint64
	// total is scratch space for Result.
	total *digitTotal
}

// A digitTotal adds up the digits of one group at a time.
type digitTotal struct {
	Aggregator
	group, first [1]uint32
	encoded      []byte
	input        Input
}

func (t *digitTotal) add(state Aggregator, group uint32) {
	t.group[0] = group
	t.encoded = state.Append(t.encoded[:0], Encoding{Only: t.group[:]})
	t.input = Input{Reader: *wire.NewReader(t.encoded), Trusted: true}
	t.Merge(&t.input, t.first[:])
}

// A digit has no state until a row needs it.
type digit struct {
	state Aggregator
	rows  uint64
}

var errWeightsOverflow = apierr.New(apierr.NumericOverflow, "the events' weights add up to more than can be counted")

func (a *weighted) state(place int) Aggregator {
	a.digits = Extend(a.digits, place+1)
	d := &a.digits[place]
	if d.state == nil {
		// Its bags are always encoded, so no other partial need find them.
		bags := a.env.bags
		d.state = newUnweighted(a.env, a.agg)
		a.env.bags = bags
		d.state.Grow(a.groups)
	}
	return d.state
}

func (a *weighted) each(visit func(place int, state Aggregator)) {
	for place, d := range a.digits {
		if d.state != nil {
			visit(place, d.state)
		}
	}
}

func (a *weighted) Grow(n int) {
	a.groups = n
	a.each(func(_ int, state Aggregator) { state.Grow(n) })
}

func (a *weighted) Reset() {
	clear(a.digits)
	a.groups, a.digits = 0, a.digits[:0]
	a.Bind()
}

func (a *weighted) Size() int {
	size := 8 * (len(a.weights) + len(a.ofRows))
	a.each(func(_ int, state Aggregator) { size += state.Size() })
	return size
}

func (a *weighted) Bind() {
	a.memo.Forget()
	a.weights = a.weights[:0]
	a.each(func(_ int, state Aggregator) { state.Bind() })
}

func (a *weighted) Add(s *vector.Scanner, rows vector.Selection, groupOf *vector.PerRow) {
	a.byDigit(s, rows, func(state Aggregator, chosen vector.Selection) uint64 {
		state.Add(s, chosen, groupOf)
		return uint64(len(chosen))
	})
}

// byDigit calls add with each digit's state and rows. That returns how many events they were.
func (a *weighted) byDigit(s *vector.Scanner, rows vector.Selection, add func(state Aggregator, chosen vector.Selection) uint64) {
	if a.memo.Table == nil {
		a.weights = a.weights[:0]
	}
	weigh := func(fresh vector.Selection) {
		s.EvalEach(a.agg.Weight, fresh, func(r uint16, weight value.Value) {
			s.ClassOf[r] = uint32(len(a.weights))
			a.weights = append(a.weights, uint64(weight.Int()))
		})
	}
	if !s.Load(a.agg.Weight.Slots) || !a.memo.Classify(s, rows, &s.ClassOf, weigh) {
		return
	}
	var used uint64
	a.ofRows = Extend(a.ofRows, len(rows))
	for i, r := range rows {
		a.ofRows[i] = a.weights[s.ClassOf[r]]
		used |= a.ofRows[i]
	}
	chosen, taken := s.Buffer(), s.Taken
	for ; used != 0 && s.Err == nil; used &= used - 1 {
		place, n := bits.TrailingZeros64(used), uint64(0)
		for i, r := range rows {
			chosen[n%vector.ChunkRows] = r
			n += a.ofRows[i] >> place & 1
		}
		events := add(a.state(place), chosen[:n])
		a.digits[place].rows += events
		s.Taken = taken
	}
}

// Append takes none of the shortcuts of percentiles: a digit's own ranks say nothing of the result's.
func (a *weighted) Append(dst []byte, how Encoding) []byte {
	dst = wire.AppendUvarint(dst, len(a.digits))
	for _, d := range a.digits {
		dst = wire.AppendUvarint(dst, d.rows)
		if d.rows > 0 {
			dst = d.state.Append(dst, Encoding{Only: how.Only, RunsApart: how.RunsApart, RunsAsTheyAre: how.RunsAsTheyAre || how.WithoutBags || how.Pruned})
		}
	}
	return dst
}

func (a *weighted) Merge(in *Input, ids []uint32) { a.mergeShifted(in, ids, 0) }

// mergeShifted multiplies the input's weights by a power of two.
func (a *weighted) mergeShifted(in *Input, ids []uint32, shift int) {
	plain := Input{Reader: in.Reader, Trusted: in.Trusted}
	for place := range plain.Count(1) {
		place += shift
		if place >= 64 {
			plain.Fail()
			break
		}
		if rows := plain.Uvarint(); rows > 0 {
			a.state(place).Merge(&plain, ids)
			a.digits[place].rows += rows
		}
	}
	in.Reader = plain.Reader
}

// SubtractFrom goes digit by digit. A digit that loses its last row is written without a state.
func (a *weighted) SubtractFrom(c *Cut) bool {
	defer func(counted bool) { c.Counted = counted }(c.Counted)
	c.Counted = false
	digits := c.Count(1)
	c.Out = wire.AppendUvarint(c.Out, digits)
	if digits < len(a.digits) || digits > 64 {
		return false
	}
	a.digits = Extend(a.digits, digits)
	for place := range digits {
		rows, gone := c.Uvarint(), a.digits[place].rows
		if rows < gone {
			return false
		}
		c.Out = wire.AppendUvarint(c.Out, rows-gone)
		end := len(c.Out)
		if rows > 0 && !a.state(place).SubtractFrom(c) {
			return false
		}
		if rows == gone {
			c.Out = c.Out[:end]
		}
	}
	return true
}

func (a *weighted) Result(g uint32, w *sql.Warnings) (value.Value, error) {
	total := 0.0
	for place, d := range a.digits {
		total += float64(d.rows) * float64(uint64(1)<<place)
	}
	switch {
	case total >= 1<<62:
		return value.Null, errWeightsOverflow
	case len(a.digits) == 1:
		return a.state(0).Result(g, w)
	case IsPercentile(a.agg):
		return a.percentile(g, w)
	}
	// From the highest digit down, the sum so far is merged into itself and the next digit's state is added.
	if a.total == nil {
		a.total = &digitTotal{Aggregator: newUnweighted(a.env, a.agg)}
	}
	sum, begun := a.total, false
	sum.Grow(1)
	defer sum.Reset()
	for _, d := range slices.Backward(a.digits) {
		if begun {
			sum.add(sum.Aggregator, 0)
		}
		if d.state != nil {
			sum.add(d.state, g)
			begun = true
		}
	}
	return sum.Result(0, w)
}

type weightedValue struct {
	value.Value
	times uint64
}

// percentile passes over other values if there are numbers, as it does without weights.
func (a *weighted) percentile(g uint32, w *sql.Warnings) (value.Value, error) {
	var most int
	var n uint64
	var valueOf func(exact.Number) value.Value
	bags, onlyBags := make([]*exact.Bags, len(a.digits)), true
	a.each(func(place int, state Aggregator) {
		p := stateOf(state).(*percentile)
		bags[place], valueOf, onlyBags = &p.numbers, p.valueOf, onlyBags && p.computedNumbers(g) == nil
		most, n = most+int(p.numbers.Count(g)), n+p.numbers.Count(g)<<place
	})
	if onlyBags && n > 0 {
		a.each(func(_ int, state Aggregator) { *w |= a.agg.Warn.When(stateOf(state).(*percentile).others[g] != nil) })
		return ranksOf(a.agg, n).pick(func(index uint64) value.Value { return valueOf(exact.WeightedAt(bags, g, index)) }), nil
	}
	if budget, bytes := a.env.Budget, int64(most*(value.Null.Size()+8)); budget != nil && bytes > ChargeUnit {
		defer budget.Grow(-bytes)
		if err := budget.Grow(bytes); err != nil {
			return value.Null, err
		}
	}
	ranked, others := make([]weightedValue, 0, most), []weightedValue(nil)
	a.each(func(place int, state Aggregator) {
		p := stateOf(state).(*percentile)
		p.numbers.Each(g, func(n exact.Number, times uint64) {
			ranked = append(ranked, weightedValue{p.valueOf(n), times << place})
		})
		for v, times := range p.others[g] {
			if v.IsNumber() {
				ranked = append(ranked, weightedValue{v, times << place})
			} else {
				others = append(others, weightedValue{v, times << place})
			}
		}
	})
	if len(ranked) == 0 {
		ranked = others
	}
	if len(ranked) == 0 {
		return value.Null, nil
	}
	if slices.ContainsFunc(others, func(v weightedValue) bool { return v.Type() != ranked[0].Type() }) {
		*w |= a.agg.Warn
	}
	n = 0
	for _, v := range ranked {
		n += v.times
	}
	return ranksOf(a.agg, n).pick(func(index uint64) value.Value { return selectWeighted(ranked, index, a.agg.Arg.Collation()) }), nil
}

// pick returns the percentile, given the value at any index.
func (r percentileRanks) pick(at func(index uint64) value.Value) value.Value {
	if r.to == r.from {
		return at(r.from)
	}
	return r.interpolate(at(r.from), at(r.to))
}

// selectWeighted returns the value that would be at an index if all were repeated and sorted. It reorders them.
func selectWeighted(values []weightedValue, index uint64, collation sql.Collation) value.Value {
	for {
		pivot := values[rand.IntN(len(values))].Value
		var below, equal uint64
		lower, higher := 0, len(values)
		for i := 0; i < higher; {
			switch v := values[i]; collation.OrderForms(v.Value, pivot) {
			case -1:
				values[i], values[lower] = values[lower], v
				below, lower, i = below+v.times, lower+1, i+1
			case 1:
				higher--
				values[i], values[higher] = values[higher], v
			default:
				equal, i = equal+v.times, i+1
			}
		}
		switch {
		case index < below:
			values = values[:lower]
		case index < below+equal || higher == len(values):
			return pivot
		default:
			values, index = values[higher:], index-below-equal
		}
	}
}
