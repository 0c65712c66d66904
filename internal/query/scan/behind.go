package scan

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/admit/guard"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/blockcache"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A delete that was not announced leaves summaries behind until a compactor has corrected them. Queries meanwhile find its rows
// themselves. Those lie on most pages of their blocks, so that is done once for all panels, with the fields of all tables.

// leastFinders is how many of one summary's blocks are searched at once, however many summaries there are.
const leastFinders = 4

// findRemoved gives a load the rows of the deletes that its summary is behind. It reports false if they are too many, or can't be read.
func (c *Cover) findRemoved(ctx context.Context, l *load) bool {
	then := c.snapshots[l.snapshot]
	deletes, fields := then.DeletesAfter(l.Summary), slices.Clone(c.job.Plan.Fields)
	for _, set := range then.SummarySets {
		fields = append(fields, set.Fields...)
	}
	slices.Sort(fields)
	fields = slices.DeleteFunc(slices.Compact(fields), func(field string) bool { return field == sql.TimeField })
	tag := blockcache.Tag{Digest: sha256.Sum256(fmt.Appendf(nil, "removed from %d %q", deletes[0].Position, fields)), Serial: uint64(deletes[len(deletes)-1].Position)}
	cached, liveAt := c.scanner.cache.Group(blockcache.Scope{Dataset: c.job.Dataset, Shard: then.Shard}), then.Position
	then.Position = l.Through

	found := make([]Hidden, len(l.blocks))
	finders, ctx := errgroup.WithContext(ctx)
	finders.SetLimit(max(maxFetchers/len(c.uses), leastFinders))
	for i, b := range l.blocks {
		part := Part{&then, b, Times(b)}
		if (task{Part: part}).isMissed() || !slices.ContainsFunc(l.times, func(times sql.Range) bool { return !times.Intersect(part.Within).Empty() }) {
			continue
		}
		finders.Go(func() error {
			return guard.Run(func() error {
				kept, err := cached.Block(b, liveAt).Derive(ctx, tag, func() (any, int, error) { return c.newlyHiddenIn(ctx, part, fields) })
				found[i], _ = kept.(Hidden)
				return err
			})
		})
	}
	if finders.Wait() != nil {
		return false
	}
	for _, h := range found {
		if h.Count > 0 && h.Rows == nil {
			return false
		}
		if h.Rows != nil {
			l.removed = append(l.removed, engine.Block{Header: h.Rows.Header, Columns: h.Rows})
		}
	}
	return true
}

// newlyHiddenIn also returns the bytes that the rows take.
func (c *Cover) newlyHiddenIn(ctx context.Context, part Part, fields []string) (_ Hidden, bytes int, _ error) {
	c.scanner.Summaries.Searched.Add(1)
	found, err := c.scanner.NewlyHidden(ctx, c.job, []Part{part}, fields)
	if rows := found[0].Rows; rows != nil {
		bytes = cap(rows.Data()) + rows.Header.Size()
	}
	return found[0], bytes, err
}
