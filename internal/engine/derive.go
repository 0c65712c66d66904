package engine

import (
	"bytes"
	"errors"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/engine/agg"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// ErrNotDerivable means that a result has values of which another plan would have warned, or that it would have skipped.
var ErrNotDerivable = errors.New("the result has values that only a scan can judge")

// Derivable reports whether a plan's results follow from those of another over the same rows. They do if
// it differs only in the fractions of percentiles, or in estimating what the other works out exactly.
func Derivable(plan, from *sql.Plan) bool {
	sameAgg := func(a, b *sql.Agg) bool {
		return (a.Func == b.Func || agg.Estimates(a, b)) && a.Of == b.Of && a.Warn == b.Warn &&
			sameExpr(a.Arg, b.Arg) && sameExpr(a.Filter, b.Filter) && sameExpr(a.Weight, b.Weight)
	}
	return plan.Grouped && from.Grouped && plan.Pass == nil && from.Pass == nil && slices.Equal(plan.Fields, from.Fields) &&
		slices.EqualFunc(plan.Aggs, from.Aggs, sameAgg) && sameExpr(plan.Filter, from.Filter) && slices.EqualFunc(plan.Keys, from.Keys, sameExpr)
}

func sameExpr(a, b *sql.Expr) bool {
	if a == nil || b == nil {
		return a == b
	}
	return sameNodes(a, b) && (a.Op == sql.OpSlot || a.String() == b.String())
}

// sameNodes compares what the expressions' text leaves out.
func sameNodes(a, b *sql.Expr) bool {
	return a.Slot == b.Slot && a.Warn == b.Warn && bytes.Equal(a.AppendIdentity(nil), b.AppendIdentity(nil)) && slices.EqualFunc(a.Args, b.Args, sameNodes)
}

// MergeDerived adds what other holds, from whose plan the partial's must be Derivable.
func (p *Partial) MergeDerived(other *Partial) error {
	g := other.state.(*groups)
	g.openAll()
	if other.env.Err != nil {
		return other.env.Err
	}
	own := g.encoded
	defer func() { g.encoded = own }()
	g.encoded = slices.Clone(own)
	for i, call := range p.plan.Aggs {
		if call.Func == other.plan.Aggs[i].Func {
			continue
		}
		estimate := agg.EstimateOf(g.aggregates[i].Aggregator)
		if estimate == nil || other.warnings&call.Warn != 0 {
			return ErrNotDerivable
		}
		g.encoded[slices.Index(own, g.aggregates[i].Aggregator)] = estimate
	}
	data := other.append(nil, agg.Encoding{})
	copy(data[1:], p.fingerprint(false))
	return p.merge(agg.Input{Reader: *wire.NewReader(data), Trusted: true})
}
