package passes

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/sql"
)

const (
	// fewGroups is the most groups that are computed together by splitting their values.
	fewGroups = 1024
	// A bucket of a histogram is taken to cost bucketBytes, for all of the copies that
	// workers and nodes hold. All histograms of a pass have at most maxTotalBuckets.
	bucketBytes     = 2048
	maxTotalBuckets = 1 << 18
	minBuckets      = 8
)

// errManyGroups means that a range of keys should be narrowed, and not split by value.
var errManyGroups = errors.New("the range has too many groups to split their values")

// largeGroups is a few groups, whose aggregates are filled in by several passes.
type largeGroups struct {
	*run
	keys sql.HashRange
	// rows has each group's keys and then all of the plan's aggregates, by its encoded keys.
	rows   map[string][]value.Value
	raised sql.Warnings
}

// byValue computes the groups in a range, however many values they have, or returns errManyGroups.
func (r *run) byValue(ctx context.Context, keys sql.HashRange) error {
	var surveyed, distincts, percentiles []int
	for i, agg := range r.Plan.Aggs {
		switch {
		case agg.Func == sql.AggCountDistinct:
			distincts = append(distincts, i)
		case engine.SplitsByValue(agg):
			percentiles, surveyed = append(percentiles, i), append(surveyed, i)
		default:
			surveyed = append(surveyed, i)
		}
	}
	if distincts == nil && percentiles == nil {
		return errManyGroups
	}
	g := &largeGroups{run: r, keys: keys, rows: map[string][]value.Value{}}
	if err := g.survey(ctx, surveyed); err != nil {
		return err
	}
	if len(g.rows) > 0 && distincts != nil {
		if err := g.countDistinct(ctx, distincts); err != nil {
			return err
		}
	}
	if err := g.findPercentiles(ctx, percentiles); err != nil {
		return err
	}
	out := Output{Raised: g.raised}
	for _, row := range g.rows {
		out.Rows = append(out.Rows, row)
	}
	return r.combine(ctx, out)
}

// part returns the pass that computes some aggregates of the groups.
func (g *largeGroups) part(aggs []int) sql.Pass {
	return sql.Pass{Keys: g.keys, MaxGroups: fewGroups, Aggs: aggs, Values: sql.AllHashes}
}

func (g *largeGroups) keyOf(row []value.Value) string {
	var key []byte
	for _, v := range row[:len(g.Plan.Keys)] {
		key = value.AppendBinary(key, v)
	}
	return string(key)
}

// survey finds the groups, their aggregates that need no splitting, and the first
// histogram of each percentile.
func (g *largeGroups) survey(ctx context.Context, aggs []int) error {
	out, err := g.pass(ctx, g.part(aggs))
	if errors.Is(err, ErrTooLarge) && len(g.Plan.Keys) > 0 {
		return errManyGroups
	}
	g.raised |= out.Raised
	keys := len(g.Plan.Keys)
	for _, found := range out.Rows {
		row := append(found[:keys:keys], make([]value.Value, len(g.Plan.Aggs))...)
		for i, agg := range aggs {
			row[keys+agg] = found[keys+i]
		}
		g.rows[g.keyOf(row)] = row
	}
	return err
}

// eachGroup visits the rows of a later pass, each as its group's key and the pass's aggregates.
func (g *largeGroups) eachGroup(out Output, visit func(key string, aggs []value.Value) error) error {
	g.raised |= out.Raised
	unknown := func(row []value.Value) bool { return g.rows[g.keyOf(row)] == nil }
	if len(out.Rows) != len(g.rows) || slices.ContainsFunc(out.Rows, unknown) {
		return apierr.New(apierr.Internal, "two passes over the same events found different groups")
	}
	for _, row := range out.Rows {
		if err := visit(g.keyOf(row), row[len(g.Plan.Keys):]); err != nil {
			return err
		}
	}
	return nil
}

// countDistinct adds up the counts of disjoint ranges of values.
func (g *largeGroups) countDistinct(ctx context.Context, aggs []int) error {
	var mu sync.Mutex
	return cover(ctx, g.Concurrency, func(ctx context.Context, values sql.HashRange) (float64, error) {
		pass := g.part(aggs)
		pass.Values = values
		out, err := g.pass(ctx, pass)
		if errors.Is(err, ErrTooLarge) {
			return 0, errNarrower
		}
		if err != nil {
			return 0, err
		}
		mu.Lock()
		defer mu.Unlock()
		return out.Fullness, g.eachGroup(out, func(key string, counts []value.Value) error {
			for i, agg := range aggs {
				total := &g.rows[key][len(g.Plan.Keys)+agg] // NULL counts as zero.
				*total = value.Int(total.Int() + counts[i].Int())
			}
			return nil
		})
	})
}

// findPercentiles replaces each percentile's first histogram by its result. One pass
// narrows the searches of all groups and aggregates.
func (g *largeGroups) findPercentiles(ctx context.Context, aggs []int) error {
	searches := map[string][]*engine.PercentileSearch{}
	for key, row := range g.rows {
		for _, agg := range aggs {
			search, err := engine.NewPercentileSearch(g.Plan.Aggs[agg], row[len(g.Plan.Keys)+agg], &g.raised)
			if err != nil {
				return err
			}
			searches[key] = append(searches[key], search)
		}
	}
	for {
		pass, open := g.nextHistograms(aggs, searches)
		if !open {
			break
		}
		out, err := g.pass(ctx, pass)
		if err != nil {
			return err
		}
		err = g.eachGroup(out, func(key string, histograms []value.Value) (err error) {
			for i, search := range searches[key] {
				if isOpen(search) && err == nil {
					err = search.Narrow(histograms[i])
				}
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	for key, row := range g.rows {
		for i, agg := range aggs {
			row[len(g.Plan.Keys)+agg] = searches[key][i].Result()
		}
	}
	return nil
}

func isOpen(search *engine.PercentileSearch) bool { return !search.Window().Low.IsNull() }

// nextHistograms returns the pass that the searches need next, or false if they are all over.
func (g *largeGroups) nextHistograms(aggs []int, searches map[string][]*engine.PercentileSearch) (sql.Pass, bool) {
	pass, open := g.part(aggs), 0
	pass.Windows = map[string][]sql.Window{}
	for key, ofGroup := range searches {
		for _, search := range ofGroup {
			pass.Windows[key] = append(pass.Windows[key], search.Window())
			if isOpen(search) {
				open++
			}
		}
	}
	total := int(min(g.PassBytes/bucketBytes, maxTotalBuckets))
	pass.Buckets = min(max(total/max(open, 1), minBuckets), sql.MaxBuckets)
	return pass, open > 0
}
