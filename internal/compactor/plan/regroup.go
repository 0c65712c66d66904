package plan

import (
	"cmp"
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Each lone delete has all of a dataset's history searched. Where deletes keep naming one field, closed hours are
// regrouped into buckets by a hash of it, of which a delete then reads one. That costs a merge, and makes short
// ranges of those hours dearer, so it is done only where it is likely to pay (journal/regrouping.md).

const (
	minBucketBits, maxBucketBits = 2, 6
	// A bucket of fewer than keepBucketRows is not worth a block, and is merged with others like it.
	keepBucketRows = KeepRows / 4
	// maxNamingBytes is the longest condition that counts. A longer list has values in most buckets.
	maxNamingBytes = 1 << 10
	// unlimitedLife stands in for the retention of a dataset that has none.
	unlimitedLife = 30 * day
)

// RegroupPolicy says which blocks are regrouped.
type RegroupPolicy struct {
	// Cell is the span of time that no job's inputs straddle, and Age how long after its end they are left alone.
	Cell, Age time.Duration
	// BucketRows is the least mean size of an output.
	BucketRows uint64
	// Deletes count as one search if they come within Gap. The last Seen searches must be of one field,
	// and at their rate over a day or more, the blocks must meet Expected more before they expire.
	Gap            time.Duration
	Seen, Expected int
	// FieldOf returns the field of a delete that only compares one with values, and otherwise "". If it is nil, nothing is regrouped.
	FieldOf func(*shard.Predicate) string
}

// BucketBits returns the bits of a hash by which to part so many rows.
func (p RegroupPolicy) BucketBits(rows uint64) uint8 {
	return uint8(min(max(bits.Len64(rows/p.BucketRows)-1, minBucketBits), maxBucketBits))
}

// regrouping collects the blocks that are worth it.
type regrouping struct {
	RegroupPolicy
	// last has the first delete of each of the latest searches.
	last []*shard.Predicate
	// Cells that end from earliest to latest are worth it.
	earliest, latest logtypes.Time
	cells            map[logtypes.Time][]*shard.Block
}

// regroupingOf returns nil if there have been too few deletes.
func (p Policy) regroupingOf(d *shard.Dataset, now logtypes.Time) *regrouping {
	if p.Regroup.FieldOf == nil || len(d.Deletes) < p.Regroup.Seen {
		return nil
	}
	r := &regrouping{RegroupPolicy: p.Regroup, earliest: math.MinInt64, latest: now.Add(-p.Regroup.Age), cells: map[logtypes.Time][]*shard.Block{}}
	for i := range d.Deletes {
		if i == 0 || d.Deletes[i].Time >= r.last[len(r.last)-1].Time.Add(r.Gap) {
			r.last = append(r.last, &d.Deletes[i])
		}
	}
	if len(r.last) < r.Seen {
		return nil
	}
	lifeNeeded := max(time.Duration(now-d.Deletes[0].Time), day) / time.Duration(len(r.last)) * time.Duration(r.Expected)
	switch retention := d.Settings.Retention; {
	case lifeNeeded > cmp.Or(retention, unlimitedLife):
		return nil
	case retention != 0:
		r.earliest = now.Add(lifeNeeded - retention)
	}
	r.last = r.last[len(r.last)-r.Seen:]
	return r
}

// take reports whether b is one of a cell's blocks.
func (r *regrouping) take(b *shard.Block) bool {
	if r == nil || b.IsSamples() || Level(b.Level).lane() != Main || Level(b.Level).IsRegrouped() || b.MinTime < 0 || b.MaxTime > r.latest {
		return false
	}
	end := (b.MinTime/logtypes.Time(r.Cell) + 1) * logtypes.Time(r.Cell)
	if b.MaxTime >= end || end < r.earliest || end > r.latest {
		return false
	}
	r.cells[end] = append(r.cells[end], b)
	return true
}

// regroupJobs returns at most one, and the blocks that it leaves. It is for the
// latest cell that has rows enough, since that one will be searched most often.
func (p Policy) regroupJobs(r *regrouping, now logtypes.Time) (jobs []Job, left []*shard.Block) {
	if r == nil {
		return nil, nil
	}
	found := false
	for _, end := range slices.Backward(slices.Sorted(maps.Keys(r.cells))) {
		blocks := r.cells[end]
		if !found {
			slices.SortFunc(blocks, func(a, b *shard.Block) int { return cmp.Compare(a.MinTime, b.MinTime) })
			n, rows := p.fitRegroup(blocks)
			job := Job{Kind: Regroup, Inputs: blocks[:n], Due: now, level: levelOf(Main, maxTier) | levelRegrouped}
			found = rows >= r.BucketRows<<minBucketBits
			if found {
				job.By = r.field()
			}
			if job.By != "" {
				jobs, blocks = append(jobs, job), blocks[n:]
			}
		}
		left = append(left, blocks...)
	}
	return jobs, left
}

// fitRegroup returns how many of a cell's blocks its next job takes, and their rows. Jobs are of even size,
// and leave half of the memory to fresh blocks.
func (p Policy) fitRegroup(blocks []*shard.Block) (n int, rows uint64) {
	var total, taken int64
	for _, b := range blocks {
		total += Memory(b)
	}
	capacity := cmp.Or(p.JobBytes/2, total+1)
	share := total / (total/capacity + 1)
	for ; n < min(len(blocks), maxInputs) && taken < share && rows < MaxRows<<4; n++ {
		taken += Memory(blocks[n])
		if n > 0 && taken > capacity {
			break
		}
		rows += uint64(blocks[n].Rows)
	}
	return n, rows
}

// field returns the one that the latest searches were for, or "".
func (r *regrouping) field() (field string) {
	for i, d := range r.last {
		if len(d.Where) > maxNamingBytes {
			return ""
		}
		own := r.FieldOf(d)
		if own == "" || i > 0 && own != field {
			return ""
		}
		field = own
	}
	return field
}

// AppendHourCut appends the end of an hour, if ascending times cross just one with a block's worth on either side.
// A block that straddled it could not be regrouped.
func AppendHourCut(cuts, times []int64) []int64 {
	if len(times) < 2*KeepRows {
		return cuts
	}
	const hour = int64(time.Hour)
	first, last := times[KeepRows-1]/hour, times[len(times)-KeepRows]/hour
	if last != first+1 {
		return cuts
	}
	return append(slices.Clip(cuts), last*hour)
}
