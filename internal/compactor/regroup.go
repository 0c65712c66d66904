package compactor

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/compactor/plan"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const knownBucketBytes = 96

// knownBuckets has those of regrouped blocks, so that a search passes over most without reading anything. It starts afresh when it is full.
type knownBuckets struct {
	most int
	mu   sync.Mutex
	all  map[shard.BlobID]block.Bucket
}

func (k *knownBuckets) get(id shard.BlobID) (block.Bucket, bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	b, ok := k.all[id]
	return b, ok
}

func (k *knownBuckets) put(id shard.BlobID, b block.Bucket) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.all == nil || len(k.all) >= k.most {
		k.all = map[shard.BlobID]block.Bucket{}
	}
	k.all[id] = b
}

// A datasetField names one field of a dataset.
type datasetField struct {
	dataset shard.DatasetID
	name    string
}

// fieldsOfDeletes returns a plan.RegroupPolicy's FieldOf for one dataset. That needs n.mu.
func (n *Node) fieldsOfDeletes(id shard.DatasetID) func(*shard.Predicate) string {
	return func(d *shard.Predicate) string {
		c, err := replay.Criterion(*d)
		if err != nil || time.Since(n.fewValued[datasetField{id, c.EqualField()}]) < n.policy.KeysLife {
			return ""
		}
		return c.EqualField()
	}
}

// hasFewValues reports whether a job's field is of no use to regroup by, and then keeps it out of plans for a while.
// Blocks are regrouped only once, so it would also shut out a better one.
func (t *task) hasFewValues(ctx context.Context, j plan.Job) bool {
	largest := slices.MaxFunc(j.Inputs, func(a, b *shard.Block) int { return cmp.Compare(a.Rows, b.Rows) })
	source, err := replay.OpenBlock(ctx, t.cfg.Blobs, t.shard, largest)
	if err != nil {
		return false // The merge will meet that too.
	}
	for i, end := source.Header.Find(j.By); i < end; i++ {
		info, least := source.Info(i), t.policy.Regroup.LeastValues()
		if info.Entries >= least || info.Kind == block.Float || info.Kind == block.Int && uint64(info.MaxInt-info.MinInt) >= uint64(least) {
			return false
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.fewValued == nil || len(t.fewValued) >= maxRemembered {
		t.fewValued = map[datasetField]time.Time{}
	}
	t.fewValued[datasetField{t.dataset, j.By}] = time.Now()
	return true
}

// isMissed reports whether b's bucket shows that none of the deletes that it has not been searched for matches a row.
func (t *task) isMissed(ctx context.Context, b *shard.Block) bool {
	const maxParsedBytes = 4 << 10 // since this is not metered
	if !plan.Level(b.Level).IsRegrouped() {
		return false
	}
	bucket, known := t.buckets.get(b.Blob)
	if !known {
		source, err := replay.OpenBlock(ctx, t.cfg.Blobs, t.shard, b)
		if err != nil {
			return false // The search will meet that too.
		}
		bucket = source.Bucket
		t.buckets.put(b.Blob, bucket)
	}
	mayMatch := func(d shard.Predicate) bool {
		if d.Ticket() <= b.SearchedThrough() {
			return false
		}
		if len(d.Where) > maxParsedBytes {
			return true
		}
		c, err := t.criterion(d)
		return err != nil || c.MayMatchIn(bucket)
	}
	return !slices.ContainsFunc(t.snap.DeletesFor(b), mayMatch) && (t.snap.Announcement == nil || !mayMatch(*t.snap.Announcement))
}
