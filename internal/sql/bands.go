package sql

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql/zone"
)

// A burn-rate rule has a second window within an aggregate: count(*) FILTER (WHERE time > now() - interval '5 minutes').
// That constant differs in each run, and so does the plan's Fingerprint. But on each side of it the comparison is simply true
// or false, and the plans that say so are the same in every run.

// maxBands allows for the usual six windows of an error budget, and a few more.
const maxBands = 8

// Bands divides a grouped plan's window wherever its keys or aggregates compare the time with a constant. It returns a plan
// for each part, the latest first, that has the outcomes in the place of those comparisons. Their scans have the same states
// and warnings as p's, and add up to it. It returns nil if there is no such comparison, or if there are too many parts.
func (p *Plan) Bands() []*Plan {
	timeSlot := slices.Index(p.Fields, TimeField)
	if timeSlot < 0 || !p.Grouped || p.Pass != nil || p.Range.Empty() {
		return nil
	}
	b := bander{timeSlot: timeSlot, times: p.Range}
	for _, key := range p.Keys {
		b.settled(key)
	}
	for _, call := range p.Aggs {
		b.settled(call.Arg)
		b.settled(call.Filter)
	}
	if b.starts == nil {
		return nil
	}
	starts := slices.Compact(slices.Sorted(slices.Values(append(b.starts, p.Range.Min))))
	starts = slices.DeleteFunc(starts, func(t int64) bool { return !p.Range.Contains(t) })
	if len(starts) > maxBands {
		return nil
	}
	var bands []*Plan
	for _, start := range slices.Backward(starts) {
		b.times.Min = start
		bands = append(bands, b.planFrom(p))
		b.times.Max = start - 1
	}
	return bands
}

// A bander settles comparisons of the time as they are at the start of some times.
type bander struct {
	timeSlot int
	times    Range
	// starts has, for each comparison so far, the time from which its outcome is the other one.
	starts []int64
}

func (b *bander) planFrom(whole *Plan) *Plan {
	band := *whole
	band.Range, band.Keys = b.times, Map(whole.Keys, b.settled)
	band.Aggs = Map(whole.Aggs, func(call *Agg) *Agg {
		own := *call
		own.Arg, own.Filter = b.settled(call.Arg), b.settled(call.Filter)
		return &own
	})
	band.Fingerprint = bandFingerprint(&band)
	return &band
}

// settled returns e, which may be nil, or a copy with constants for its comparisons of the time. Nothing else is folded, so
// the same nodes are evaluated for each row as before.
func (b *bander) settled(e *Expr) *Expr {
	if e == nil || !slices.Contains(e.Slots, b.timeSlot) {
		return e
	}
	switch {
	case e.Op >= OpLt && e.Op <= OpGe && e.Args[0].IsTime() && e.Args[1].Value.Kind() == value.KindTime:
		limit := e.Args[1].Value.Nanos()
		if !e.Args[1].IsConst() || !EventTimes.Contains(limit) {
			return e
		}
		start := limit
		if e.Op == OpLe || e.Op == OpGt {
			start++
		}
		b.starts = append(b.starts, start)
		return &Expr{Op: OpConst, Type: e.Type, Declared: e.Declared, Value: value.Bool(e.Op.Holds(cmp.Compare(b.times.Min, limit)))}
	case e.Op == OpSlot, e.Op == OpIn, e.Op == OpByType: // The last two hold more of their arguments than Args.
		return e
	}
	var own *Expr
	for i, arg := range e.Args {
		if settled := b.settled(arg); settled != arg {
			if own == nil {
				own = new(*e)
				own.Args, own.Slots = slices.Clone(e.Args), nil
			}
			own.Args[i] = settled
		}
	}
	if own == nil {
		return e
	}
	for _, arg := range own.Args {
		own.Slots = append(own.Slots, arg.Slots...)
	}
	slices.Sort(own.Slots)
	own.Slots = slices.Compact(own.Slots)
	return own
}

// bandFingerprint covers the slots and the bits of warnings too, since a band has those of the plan that it came from.
func bandFingerprint(p *Plan) Fingerprint {
	text := fmt.Appendf(make([]byte, 0, 512), "band dialect %d unlimited %t zones %x fields %q keys %d\n",
		CurrentDialect, p.Unlimited, zone.Digest(), p.Fields, len(p.Keys))
	text = p.Filter.appendTree(text)
	for _, key := range p.Keys {
		text = key.appendTree(text)
	}
	for _, call := range p.Aggs {
		text = fmt.Appendln(text, "aggregate", int(call.Func), int(call.Of), call.Fraction, call.Desc, uint64(call.Warn))
		text = call.Weight.appendTree(call.Filter.appendTree(call.Arg.appendTree(text)))
	}
	return sha256.Sum256(text)
}

// appendTree appends the identity of each node of e, which may be nil.
func (e *Expr) appendTree(text []byte) []byte {
	if e == nil {
		return append(text, 0)
	}
	node := e.AppendIdentity(nil)
	for _, n := range [...]uint64{uint64(len(node)), uint64(len(e.Args)), uint64(e.Slot), uint64(e.Warn)} {
		text = binary.AppendUvarint(text, n)
	}
	text = append(text, node...)
	for _, arg := range e.Args {
		text = arg.appendTree(text)
	}
	return text
}
