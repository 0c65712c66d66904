package agg

import (
	"math/bits"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/engine/dict"
	"github.com/lanternwatch/shardlog/internal/exact"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// partialState is sql.AggState: another aggregate, whose result is each group's encoded state. A scan
// below a join computes that, and a Union above the join finishes it.
type partialState struct{ Aggregator }

// stateful returns the aggregate as both ends keep it, whatever its argument is there.
func stateful(agg *sql.Agg, f sql.AggFunc) *sql.Agg {
	inner := *agg
	inner.Func, inner.Of = f, f
	return &inner
}

func newPartialState(env *Env, agg *sql.Agg) partialState {
	inner := stateful(agg, agg.Of)
	inner.Fraction = 0.5 // for Comparable
	return partialState{newAggregator(env, inner)}
}

// Comparable returns an aggregator whose results depend only on the rows that a has had. An encoded state shows their order too.
func Comparable(a Aggregator) Aggregator {
	if p, isState := a.(partialState); isState {
		return p.Aggregator
	}
	return a
}

// Append leaves nothing out, since the groups will be regrouped.
func (p partialState) Append(dst []byte, how Encoding) []byte {
	how.Ask, how.Numbered = Ask{}, false
	return p.Aggregator.Append(dst, how)
}

func (p partialState) Merge(in *Input, ids []uint32) {
	defer func(numbered bool) { in.Numbered = numbered }(in.Numbered)
	in.Numbered = false
	p.Aggregator.Merge(in, ids)
}

// Result has the form of a weighted aggregate's encoding. Without weights that has one digit.
func (p partialState) Result(g uint32, _ *sql.Warnings) (value.Value, error) {
	const digits, rows = 1, 1
	encoded, how := []byte{digits, rows}, Encoding{Only: []uint32{g}, RunsAsTheyAre: true}
	switch a := p.Aggregator.(type) {
	case *weighted:
		encoded = a.Append(nil, how)
	case *distinct:
		encoded = a.appendGroup(encoded, g)
	default:
		encoded = a.Append(encoded, how)
	}
	return value.String(string(encoded)), nil
}

// appendGroup encodes one group, with only its own values.
func (d *distinct) appendGroup(dst []byte, g uint32) []byte {
	refs := []uint32{}
	if d.values.Dictionary != nil {
		refs = d.shared.AppendIDs(refs, g)
	}
	for i := range refs {
		refs[i] += dict.SharedRef
	}
	refs = d.own.AppendIDs(refs, g)
	dst = wire.AppendUvarint(dst, len(refs))
	for i, ref := range refs {
		dst, refs[i] = wire.AppendBytes(dst, d.values.Key(ref)), uint32(i)
	}
	return exact.AppendSet(dst, refs)
}

// A Union merges results of sql.AggState into one group.
type Union struct {
	env Env
	all weighted
}

// NewUnion returns an empty one for the aggregate that the states are of.
func NewUnion(agg *sql.Agg) *Union {
	u := &Union{}
	u.env = Env{Plan: &sql.Plan{}, Dictionaries: &dict.BySlot{}, State: u}
	u.all = weighted{env: &u.env, agg: stateful(agg, agg.Func), groups: 1}
	u.all.state(0)
	return u
}

// Size is the memory that it holds.
func (u *Union) Size() int { return u.all.Size() }

// Add takes a state as if each of its rows had occurred so many times.
func (u *Union) Add(state string, times uint64) error {
	if f := u.all.agg.Func; f == sql.AggCountDistinct || f == sql.AggApproxCountDistinct {
		times = 1
	}
	for encoded := []byte(state); times != 0; times &= times - 1 {
		in := Input{Reader: *wire.NewReader(encoded), Trusted: true} // as the rest of a finished result is
		u.all.mergeShifted(&in, []uint32{0}, bits.TrailingZeros64(times))
		u.env.Fail(in.Err())
	}
	return u.env.Err
}

// Result is that of the aggregate over all the rows.
func (u *Union) Result(w *sql.Warnings) (value.Value, error) { return u.all.Result(0, w) }
