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

// Each lone delete has all of a dataset's history searched, and its rows fetched from nearly every page. Where deletes name a field, past
// hours are regrouped into buckets by a hash of it, of which a delete then reads one. That costs a merge, and makes short ranges of those
// hours dearer. So it is done where erasure would rewrite the blocks anyway, or where later deletes are likely to pay for it (journal/regrouping.md).

const (
	minBucketBits, maxBucketBits = 2, 8
	// maxRegroupRows is where a job is full.
	maxRegroupRows = MaxRows << 4
	// A delete that takes over one row in sparseShare names a value that no bucket would set apart.
	sparseShare = 256
	// Only the latestDeletes are parsed to tell which field has hit a block.
	latestDeletes = 32
	// A bucket of fewer than keepBucketRows is not worth a block, and is merged with others like it.
	keepBucketRows = KeepRows / 4
	// maxNamingBytes is the longest condition that counts. A longer list has values in most buckets.
	maxNamingBytes = 1 << 10
	// unlimitedLife stands in for the retention of a dataset that has none.
	unlimitedLife = 30 * day
)

// RegroupPolicy says which blocks are regrouped.
type RegroupPolicy struct {
	// Cell is the span of time that no job's inputs straddle, and Age how long rows are left alone.
	Cell, Age time.Duration
	// BucketRows is the least mean size of an output.
	BucketRows uint64
	// Deletes count as one search if they come within Gap. Blocks that erasure would spare are regrouped if the last Seen searches
	// are of one field, and if at their rate over a day or more, the blocks will meet Expected more before they expire.
	Gap            time.Duration
	Seen, Expected int
	// FieldOf returns the field of a delete that only compares one with values, and otherwise "". If it is nil, nothing is regrouped.
	FieldOf func(*shard.Predicate) string
}

// BucketBits returns the bits of a hash by which to part so many rows.
func (p RegroupPolicy) BucketBits(rows uint64) uint8 {
	return uint8(min(max(bits.Len64(rows/p.BucketRows)-1, minBucketBits), maxBucketBits))
}

// LeastValues is how many a field must have in a block to be worth regrouping by.
func (p RegroupPolicy) LeastValues() int { return int(p.BucketRows / 64) }

// regrouping collects the blocks that may be worth it.
type regrouping struct {
	RegroupPolicy
	dataset *shard.Dataset
	// Rows up to latest are old enough.
	latest logtypes.Time
	// Cells that end from searchedFrom on will be searched often, and those that end from erasedFrom on will last until they are erased.
	searchedFrom, erasedFrom logtypes.Time
	// last has the first delete of each of the latest searches.
	last   []*shard.Predicate
	fields map[*shard.Predicate]string
	cells  map[logtypes.Time][]*shard.Block
}

// regroupingOf returns nil if no cell can be worth it.
func (p Policy) regroupingOf(d *shard.Dataset, e erasure, now logtypes.Time) *regrouping {
	if p.Regroup.FieldOf == nil || len(d.Deletes) == 0 {
		return nil
	}
	r := &regrouping{
		RegroupPolicy: p.Regroup, dataset: d, latest: now.Add(-p.Regroup.Age), searchedFrom: math.MaxInt64, erasedFrom: math.MaxInt64,
		fields: map[*shard.Predicate]string{}, cells: map[logtypes.Time][]*shard.Block{},
	}
	lastingUntil := func(end logtypes.Time) logtypes.Time {
		if d.Settings.Retention == 0 {
			return math.MinInt64
		}
		return end.Add(-d.Settings.Retention)
	}
	for i := range d.Deletes {
		if i == 0 || d.Deletes[i].Time >= r.last[len(r.last)-1].Time.Add(r.Gap) {
			r.last = append(r.last, &d.Deletes[i])
		}
	}
	lifeNeeded := max(time.Duration(now-d.Deletes[0].Time), day) / time.Duration(len(r.last)) * time.Duration(r.Expected)
	if len(r.last) >= r.Seen && lifeNeeded <= cmp.Or(d.Settings.Retention, unlimitedLife) {
		r.searchedFrom, r.last = lastingUntil(now.Add(lifeNeeded)), r.last[len(r.last)-r.Seen:]
	}
	// A summary is dropped if its blocks lose rows that it has not been corrected for.
	if d.Announcement == nil && !slices.ContainsFunc(d.Summaries, func(s *shard.Summary) bool { return s.Through < d.Deletes[len(d.Deletes)-1].Position }) {
		r.erasedFrom = lastingUntil(max(now, d.Deletes[0].Time.Add(e.wait)).Add(r.Age))
	}
	return r
}

// take reports whether b is one of a cell's blocks.
func (r *regrouping) take(b *shard.Block) bool {
	if r == nil || b.IsSamples() || Level(b.Level).lane() != Main || Level(b.Level).IsRegrouped() || b.MinTime < 0 || b.MaxTime > r.latest {
		return false
	}
	end := (b.MinTime/logtypes.Time(r.Cell) + 1) * logtypes.Time(r.Cell)
	if b.MaxTime >= end || end < min(r.searchedFrom, r.erasedFrom) {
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
	for _, end := range slices.Backward(slices.Sorted(maps.Keys(r.cells))) {
		blocks := r.cells[end]
		if jobs == nil {
			slices.SortFunc(blocks, func(a, b *shard.Block) int { return cmp.Compare(a.MinTime, b.MinTime) })
			n, rows := p.fitRegroup(blocks, end <= r.latest)
			job := Job{Kind: Regroup, Inputs: blocks[:n], Due: max(now, r.dataset.Deletes[0].Time.Add(r.Gap)), level: levelOf(Main, maxTier) | levelRegrouped}
			if rows >= r.BucketRows<<minBucketBits {
				job.By = r.fieldFor(job.Inputs, rows, end)
			}
			if job.By != "" {
				jobs, blocks = append(jobs, job), blocks[n:]
			}
		}
		left = append(left, blocks...)
	}
	return jobs, left
}

// fitRegroup returns how many of a cell's blocks its next job takes, and their rows. Jobs leave half of the memory to fresh blocks.
// They are of even size once all of the cell is old enough, and until then are made only when they are full.
func (p Policy) fitRegroup(blocks []*shard.Block, isWhole bool) (n int, rows uint64) {
	var total, taken int64
	for _, b := range blocks {
		total += Memory(b)
	}
	capacity := cmp.Or(p.JobBytes/2, total+1)
	share := capacity
	if isWhole {
		share = total / (total/capacity + 1)
	}
	for ; n < min(len(blocks), maxInputs) && taken < share && rows < maxRegroupRows; n++ {
		taken += Memory(blocks[n])
		if n > 0 && taken > capacity {
			break
		}
		rows += uint64(blocks[n].Rows)
	}
	if !isWhole && n == len(blocks) {
		return 0, 0
	}
	return n, rows
}

// fieldFor returns the field to regroup some blocks of a cell by, or "".
func (r *regrouping) fieldFor(blocks []*shard.Block, rows uint64, end logtypes.Time) (field string) {
	if end >= r.searchedFrom {
		field = r.searchedField()
	}
	if field == "" && end >= r.erasedFrom {
		field = r.erasedField(blocks, rows)
	}
	return field
}

// searchedField returns the one that all the latest searches were for, or "".
func (r *regrouping) searchedField() string {
	field := r.fieldOf(r.last[0])
	if field == "" || slices.ContainsFunc(r.last, func(d *shard.Predicate) bool { return r.fieldOf(d) != field }) {
		return ""
	}
	return field
}

// erasedField returns the one by which deletes have taken a few rows from most of the blocks, or "".
func (r *regrouping) erasedField(blocks []*shard.Block, rows uint64) string {
	hit := map[string]uint64{}
	for _, b := range blocks {
		deletes := r.dataset.DeletesFor(b)
		if b.Vector == nil || b.Vector.Rows == 0 || uint64(b.Vector.Rows)*sparseShare > uint64(b.Rows)*uint64(len(deletes)) {
			continue
		}
		deletes = r.dataset.Deletes[max(len(r.dataset.Deletes)-latestDeletes, 0):]
		if i := slices.IndexFunc(deletes, func(d shard.Predicate) bool { return d.Ticket() == b.Vector.Latest }); i >= 0 {
			field := r.fieldOf(&deletes[i])
			hit[field] += uint64(b.Rows)
			if hit[field] > rows/2 {
				return field
			}
		}
	}
	return ""
}

func (r *regrouping) fieldOf(d *shard.Predicate) string {
	field, known := r.fields[d]
	if !known && len(d.Where) <= maxNamingBytes {
		field = r.FieldOf(d)
		r.fields[d] = field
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
