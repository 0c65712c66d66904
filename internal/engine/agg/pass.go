package agg

import (
	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// FilteredAggregator gives an aggregator only the rows that pass a HashFilter.
type FilteredAggregator struct {
	Aggregator
	Filter *vector.HashFilter
}

func (a *FilteredAggregator) Add(s *vector.Scanner, rows vector.Selection, groupOf *vector.PerRow) {
	rows = a.Filter.Keep(s, rows)
	if len(rows) > 0 {
		a.Aggregator.Add(s, rows, groupOf)
	}
}

// IsPercentile reports whether an aggregate is an exact percentile.
func IsPercentile(agg *sql.Agg) bool {
	return agg.Func == sql.AggPercentileDisc || agg.Func == sql.AggPercentileCont
}

// New returns the aggregator for one of the plan's aggregates, as its pass, if any, wants it.
func New(env *Env, place int) Aggregator {
	agg, pass := env.Plan.Aggs[place], env.Plan.Pass
	switch {
	case pass == nil || pass.IsWhole() || agg.Weight != nil:
	case IsPercentile(agg):
		return newFeeder(&histogram{env: env, agg: agg, place: place}, agg)
	case agg.Func == sql.AggCountDistinct && pass.Values != sql.AllHashes:
		return &FilteredAggregator{newAggregator(env, agg), vector.NewHashFilter(pass.Values, pass.Seed, agg.Arg)}
	}
	return newAggregator(env, agg)
}
