package topk

import (
	"iter"
	"math"

	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/engine/agg"
)

// Omissions is what pruned encodings have left out of the groups.
type Omissions struct {
	// Parts is how many of them left any out, and bound the most that this adds to a score.
	Parts uint32
	Bound float64
	// By group: how many of those parts are all there, and how much of bound it cannot get.
	Whole   []uint32
	covered []float64
}

// Missing returns the most that a group's score lacks, and whether it lacks nothing at all.
func (o *Omissions) Missing(group uint32) (most float64, whole bool) {
	if int(group) >= len(o.Whole) {
		return o.Bound, o.Parts == 0
	}
	if o.Whole[group] == o.Parts {
		return 0, true
	}
	return max(o.Bound-o.covered[group], 0) + o.Bound*roundingMargin, false
}

// Append writes them for some groups, the rest of which score at most cut, which
// is negative if there are no others.
func (o *Omissions) Append(dst []byte, groups iter.Seq[uint32], cut float64) []byte {
	dst = wire.AppendBool(dst, o.Parts > 0 || cut >= 0)
	if o.Parts == 0 && cut < 0 {
		return dst
	}
	dst = wire.AppendUint64(dst, math.Float64bits(o.Bound+max(cut, 0)))
	for group := range groups {
		most, whole := o.Missing(group)
		dst = wire.AppendBool(dst, whole)
		if !whole {
			dst = wire.AppendUint64(dst, math.Float64bits(most))
		}
	}
	return dst
}

// Merge adds what Append wrote. ids gives our number for each group there, of groups in all.
func (o *Omissions) Merge(in *agg.Input, ids []uint32, groups int) {
	if !in.Bool() {
		return
	}
	readBound := func() float64 {
		x := math.Float64frombits(in.Uint64())
		if !(x >= 0 && x <= math.MaxFloat64) {
			in.Fail()
		}
		return x
	}
	bound := readBound()
	o.Parts, o.Bound = o.Parts+1, o.Bound+bound
	o.Whole, o.covered = agg.Extend(o.Whole, groups), agg.Extend(o.covered, groups)
	for _, group := range ids {
		o.covered[group] += bound
		if in.Bool() {
			o.Whole[group]++
		} else {
			o.covered[group] -= readBound()
		}
	}
}
