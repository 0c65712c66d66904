package agg

import (
	"github.com/lanternwatch/shardlog/internal/engine/dict"
	"github.com/lanternwatch/shardlog/internal/exact"
	"github.com/lanternwatch/shardlog/internal/sketch"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A sketch is a function of the values that went in, and an exact state has them all. So the
// sketch that is made from one is the very sketch that a scan would have made.

// Estimates reports whether a call is the approximate form of another, of one field.
func Estimates(call, other *sql.Agg) bool {
	percentiles := call.Func == sql.AggApproxPercentile && (other.Func == sql.AggPercentileDisc || other.Func == sql.AggPercentileCont)
	counts := call.Func == sql.AggApproxCountDistinct && other.Func == sql.AggCountDistinct
	return (percentiles || counts) && call.Arg.Op == sql.OpSlot && !call.Arg.IsTime() && call.Weight == nil
}

// EstimateOf returns an exact state that appends as its approximate form does, or nil if it has values which that would skip.
func EstimateOf(a Aggregator) Aggregator {
	if d, isDistinct := a.(*distinct); isDistinct {
		return distinctEstimate{d}
	}
	p := a.(*feeder).collector.(*percentile)
	if len(p.others) > 0 {
		return nil
	}
	return percentileEstimate{a, p}
}

type percentileEstimate struct {
	Aggregator
	exact *percentile
}

func (e percentileEstimate) Append(dst []byte, _ Encoding) []byte {
	var one sketch.Histograms
	for g := range uint32(e.exact.groups) {
		one.Grow(1)
		e.exact.numbers.EachClass(g, func(n exact.Number) int64 { return sketch.BucketOf(floatOf(n)) }, func(n exact.Number, times uint64) {
			one.AddTimes(0, floatOf(n), times)
		})
		dst = one.Append(dst, 0)
		one.Reset()
	}
	return dst
}

func floatOf(n exact.Number) float64 {
	if n.IsFloat {
		return n.Float
	}
	return float64(n.Int)
}

type distinctEstimate struct{ *distinct }

func (d distinctEstimate) Append(dst []byte, how Encoding) []byte {
	const hashedShare = 256
	one := sketch.Distinct{Counted: how.Counted}
	add := func(sets *exact.Sets, g, firstRef uint32) {
		d.ids = sets.AppendIDs(d.ids[:0], g)
		// Hashing a whole dictionary pays if it is done once for all panes and groups.
		if firstRef == dict.SharedRef && len(d.ids) >= d.values.Dictionary.Len()/hashedShare {
			tokens := d.values.Dictionary.Hashes(tokenOf)
			for _, id := range d.ids {
				one.AddTimes(sketch.Token(tokens[id]), d.counts.of(g, firstRef+id))
			}
			return
		}
		for _, id := range d.ids {
			one.AddTimes(sketch.Token(tokenOf(d.values.Key(firstRef+id))), d.counts.of(g, firstRef+id))
		}
	}
	for g := range uint32(d.groups) {
		add(&d.own, g, 0)
		if d.values.Dictionary != nil {
			add(&d.shared, g, dict.SharedRef)
		}
		dst = appendSketch(dst, &one, &how)
		one.Reset()
	}
	return dst
}
