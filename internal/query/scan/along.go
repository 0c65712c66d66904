package scan

import (
	"context"
	"maps"
	"math"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/query/cache"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// This file is the rival of bundles: results kept by plan, shard and bucket of
// time at a position of the log, and advanced with the data records since.
// Compaction cannot change them. A delete spoils them.

// feedLife is how long data records are remembered. Their blobs last about as long.
const feedLife = 20 * time.Second

// Feeds remembers each dataset's latest data records.
type Feeds struct {
	mu  sync.Mutex
	all map[cache.Scope]feed
}

// feed has the block of every data record above since, and no delete lies there.
type feed struct {
	catalog *shard.Catalog // another one means that records were skipped
	since   order.Position
	blocks  []*shard.Block
}

// Note takes in a record that the catalog has just applied.
func (f *Feeds) Note(s order.Shard, c *shard.Catalog, record shard.Record) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.all == nil {
		f.all = map[cache.Scope]feed{}
	}
	switch r := record.(type) {
	case *shard.Delete:
		delete(f.all, cache.Scope{Dataset: r.Dataset, Shard: s})
	case *shard.Purge:
		delete(f.all, cache.Scope{Dataset: r.Dataset, Shard: s})
	case *shard.Data:
		scope, blocks := cache.Scope{Dataset: r.Dataset, Shard: s}, c.Dataset(r.Dataset).Blocks
		is := f.all[scope]
		if is.catalog != c {
			is = feed{catalog: c, since: c.Position - 1}
		}
		for is.blocks = append(is.blocks, blocks[len(blocks)-1]); is.blocks[0].Added.Add(feedLife) < c.Time; {
			is.since, is.blocks = is.blocks[0].Stamp, is.blocks[1:]
		}
		f.all[scope] = is
	}
}

// between returns the blocks that data records added above a position and up to
// the view's, and whether those are all that changed its rows, expiry aside.
func (r *run) between(from order.Position, v *View) ([]*shard.Block, bool) {
	r.Feeds.mu.Lock()
	is := r.Feeds.all[cache.Scope{Dataset: r.Dataset, Shard: v.Shard}]
	r.Feeds.mu.Unlock()
	if is.catalog == nil || is.catalog != v.Origin || from < is.since || from > v.Position {
		return nil, false
	}
	return slices.DeleteFunc(slices.Clone(is.blocks), func(b *shard.Block) bool { return b.Stamp <= from || b.Stamp > v.Position }), true
}

// timeline is a plan's results for all buckets from first on. It is immutable.
type timeline struct {
	fingerprint sql.Fingerprint
	at          order.Position
	shift       int // a bucket is 1<<shift nanoseconds
	first       int64
	buckets     map[int64][]engine.Frozen
}

func (l *timeline) span(bucket int64) sql.Range {
	return sql.Range{Min: bucket << l.shift, Max: (bucket+1)<<l.shift - 1}
}

// start is the first bucket that lies wholly in the window and clear of expiry.
func (l *timeline) start(v *View, window sql.Range) int64 {
	return (max(window.Min, int64(v.Expiry.Before), 0) + 1<<l.shift - 1) >> l.shift
}

// along returns tasks that use the shard's timeline, if it has one that serves.
func (r *run) along(v *View) (tasks []task, ok bool) {
	l := r.Shelf.get(v.Shard).timeline
	if l == nil || l.fingerprint != r.shared.Fingerprint() || len(v.Blocks) == 0 {
		return nil, false
	}
	tail, ok := r.between(l.at, v)
	inner := sql.Range{Min: max(l.first, l.start(v, r.Plan.Range)) << l.shift, Max: r.Plan.Range.Max}
	if inner.Max < math.MaxInt64 {
		inner.Max = (inner.Max+1)>>l.shift<<l.shift - 1
	}
	if !ok || inner.Empty() {
		return nil, false
	}
	for bucket, results := range l.buckets {
		for i := 0; i < len(results) && inner.Contains(l.span(bucket).Min); i++ {
			tasks = append(tasks, task{view: v, meta: v.Blocks[0], known: &results[i], bundled: 1})
		}
	}
	tasks = r.appendWithin(tasks, v, tail, inner)
	tasks = r.appendWithin(tasks, v, v.Blocks, sql.Range{Min: r.Plan.Range.Min, Max: inner.Min - 1})
	if inner.Max < math.MaxInt64 {
		tasks = r.appendWithin(tasks, v, v.Blocks, sql.Range{Min: inner.Max + 1, Max: r.Plan.Range.Max})
	}
	return tasks, true
}

func (r *run) appendWithin(tasks []task, v *View, blocks []*shard.Block, within sql.Range) []task {
	group := r.group(v)
	for _, b := range blocks {
		if window := windowIn(v, b, within); window.Overlaps(int64(b.MinTime), int64(b.MaxTime)) {
			tasks = append(tasks, task{view: v, meta: b, entry: group.Block(b, v.Position), window: window})
		}
	}
	return tasks
}

// advance brings a timeline to the view's position, or builds one.
func (r *run) advance(ctx context.Context, v *View, was *timeline) (*timeline, error) {
	l := &timeline{fingerprint: r.shared.Fingerprint(), at: v.Position, shift: 46, buckets: map[int64][]engine.Frozen{}}
	if from := max(r.Plan.Range.Min, int64(v.Expiry.Before)); from > 0 {
		l.shift = min(max(bits.Len64(uint64(max(min(r.Plan.Range.Max, r.Plan.Now)-from, 0)))-4, 30), 46)
	}
	blocks := v.Blocks
	if was != nil && was.fingerprint == l.fingerprint {
		if tail, ok := r.between(was.at, v); ok {
			blocks, l.shift, l.first, l.buckets = tail, was.shift, was.first, maps.Clone(was.buckets)
		}
	}
	l.first = max(l.first, l.start(v, r.Plan.Range))
	maps.DeleteFunc(l.buckets, func(bucket int64, _ []engine.Frozen) bool { return bucket < l.first })
	last := int64(-1)
	for _, b := range blocks {
		last = max(last, int64(b.MaxTime)>>l.shift)
	}
	const maxBuckets = 1 << 16
	if last-l.first > maxBuckets {
		return nil, nil
	}
	for bucket := l.first; bucket <= last; bucket++ {
		if tasks := r.appendWithin(nil, v, blocks, l.span(bucket)); len(tasks) > 0 {
			if err := r.addTo(ctx, l, bucket, tasks); err != nil || len(r.failures) > 0 {
				return nil, err
			}
		}
	}
	return l, nil
}

// addTo adds the tasks' rows to a bucket. Its results are merged only with those
// of about their size, so that a few late rows don't cost a large merge.
func (r *run) addTo(ctx context.Context, l *timeline, bucket int64, tasks []task) error {
	r.total = nil
	if err := r.do(ctx, tasks); err != nil || r.total == nil {
		return err
	}
	defer r.total.Release()
	results := l.buckets[bucket]
	for n := len(results); n > 0 && results[n-1].Size() <= max(r.total.Size(), 1<<10); n-- {
		if err := r.total.MergeFrozen(results[n-1]); err != nil {
			return err
		}
		results = results[:n-1]
	}
	result, err := r.total.Freeze()
	l.buckets[bucket] = append(slices.Clip(results), result)
	return err
}
