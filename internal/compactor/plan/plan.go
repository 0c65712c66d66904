// Package plan decides which blocks to compact, and when. It does no I/O.
//
// Fresh blocks are merged after a few seconds, with late rows set apart. A busy stream's
// gather for longer, so that their first merge is also their last. Otherwise
// blocks of one lane, tier and time bucket are merged once there are
// enough of them. A block that is big enough is kept until a delete hits it.
package plan

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const (
	// MaxRows is the most rows that are merged into one block.
	MaxRows = 1 << 20
	// KeepRows is the size from which a block is not merged again.
	KeepRows = MaxRows / 16
	// A busy stream's fresh blocks stop gathering once they have gatherRows, or number gatherBlocks.
	gatherRows   = MaxRows / 4
	gatherBlocks = 512
	// A thin stream's stop once they have thinRows, or number thinBlocks.
	thinRows, thinBlocks = 4096, 64

	maxInputs     = 2048
	maxInputBytes = 96 << 20
	keepBytes     = maxInputBytes / 4
	mainFanIn     = 24
	strayFanIn    = 8 // stray rows are few, so more rewrites cost little
	day           = 24 * time.Hour
)

// buckets are the widths of time within which each tier is merged.
var buckets = [...]time.Duration{time.Hour, day, 32 * day, math.MaxInt64}

// Policy is the timing and size of compaction.
type Policy struct {
	// Fresh is how long fresh blocks gather.
	Fresh time.Duration
	// Gather is how long they may gather instead, if they would then make a block that is kept.
	Gather time.Duration
	// Phase, if set, is the stream's own place in each period of Gather. Streams that began together would otherwise be merged in waves.
	Phase uint64
	// Thin is how long they may gather if they are few and tiny. A merge has a fixed cost of some milliseconds over all nodes.
	Thin time.Duration
	// Quiet is how long a first-tier group waits for more blocks before it is
	// merged as it is. Each later tier waits Slower times as long.
	Quiet  time.Duration
	Slower time.Duration
	// Erase and EraseExpired are how long rows hidden by a delete, and by
	// retention, may stay in a block that nothing else rewrites. A dataset's
	// erase_within shortens them.
	Erase, EraseExpired time.Duration
	// Search says when blocks get deletion vectors.
	Search dataset.SearchPolicy
	// ClusterRows is the size from which a block is clustered by its dataset's keys, which are chosen anew after KeysLife.
	ClusterRows int
	KeysLife    time.Duration
	Regroup     RegroupPolicy
	Summaries   SummaryPolicy
	// JobBytes, if set, bounds the Memory of one job's inputs.
	JobBytes int64
	// EraseFirst keeps the blocks that are due for erasure out of merges. It is for a
	// dataset whose jobs fail, where one bad block would keep a whole merge's from being erased.
	EraseFirst bool
}

// Default suits production, and Hurry suits tests.
var (
	Default = Policy{Fresh: 10 * time.Second, Gather: 40 * time.Second, Thin: 25 * time.Second, Quiet: time.Minute, Slower: 20, Erase: 90 * day, EraseExpired: time.Hour, Search: dataset.DefaultSearch,
		ClusterRows: KeepRows / 2, KeysLife: time.Hour, Summaries: DefaultSummaries,
		Regroup: RegroupPolicy{Cell: time.Hour, Age: 70 * time.Minute, BucketRows: KeepRows, Gap: 10 * time.Second, Seen: 8, Expected: 100}}
	Hurry = Policy{Fresh: 2 * time.Second, Gather: 3 * time.Second, Quiet: 4 * time.Second, Slower: 2, Erase: 2 * time.Second, EraseExpired: 5 * time.Second, Search: dataset.HurriedSearch,
		ClusterRows: 256, KeysLife: 20 * time.Second, Summaries: HurriedSummaries,
		Regroup: RegroupPolicy{Cell: 20 * time.Second, Age: 5 * time.Second, BucketRows: 256, Seen: 2}}
)

// Kind is what a job is for, the most pressing first.
type Kind int8

// The kinds of job.
const (
	// Search saves the rows that deletes match, which a delete or a query may be waiting for.
	Search Kind = iota - 1
	// Fresh merges blocks from ingest, and parts their rows into lanes.
	Fresh
	// Merge merges blocks of one lane.
	Merge
	// Erase rewrites each input that has hidden rows, and restamps the others.
	Erase
	// Regroup parts old blocks' rows into buckets.
	Regroup
)

// Job is work that is worth doing from Due on.
type Job struct {
	Kind   Kind
	Inputs []*shard.Block
	Due    logtypes.Time
	// By is the field of a Regroup.
	By    string
	level Level
	full  bool // whether the outputs get levelFull
}

// Alone returns the job of rewriting one block without its hidden rows.
func Alone(b *shard.Block) Job {
	if b.Level == 0 {
		return Job{Kind: Fresh, Inputs: []*shard.Block{b}}
	}
	return Job{Kind: Merge, Inputs: []*shard.Block{b}, level: Level(b.Level), full: Level(b.Level).isFull()}
}

// Jobs returns jobs with no input in common, some of them not due yet. It leaves
// out the blocks that are busy.
func (p Policy) Jobs(d *shard.Dataset, now logtypes.Time, busy func(shard.BlockID) bool) (jobs []Job) {
	var seen []cohort
	for _, b := range d.Blocks {
		if c := cohortOf(b); !slices.Contains(seen, c) {
			seen, jobs = append(seen, c), append(jobs, p.jobsIn(c, d, now, busy)...)
		}
	}
	slices.SortFunc(jobs, func(a, b Job) int { return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Due, b.Due)) })
	return jobs
}

// A cohort's blocks are merged with no others, since the repeat of a lost delete must tell them apart: see shard/rollback_lineage.go.
type cohort struct {
	history uint64
	epoch   shard.Epoch
	samples bool
}

func cohortOf(b *shard.Block) cohort { return cohort{b.History, b.Vintage.Epoch, b.IsSamples()} }

func (p Policy) jobsIn(c cohort, d *shard.Dataset, now logtypes.Time, busy func(shard.BlockID) bool) []Job {
	var fresh []*shard.Block
	var overdue []dueBlock
	later := Job{Kind: Erase, Due: math.MaxInt64}
	groups := map[group][]*shard.Block{}
	erasure, searches := p.erasureOf(d), p.searchesOf(d)
	regrouping := p.regroupingOf(d, erasure, now)
	for _, b := range d.Blocks {
		if cohortOf(b) != c || busy(b.ID) {
			continue
		}
		if b.Level == 0 {
			fresh = append(fresh, b)
			continue
		}
		due := erasure.due(b, now)
		if due <= now {
			overdue = append(overdue, dueBlock{b, due})
			if p.EraseFirst {
				continue
			}
		} else {
			later.Due = min(later.Due, due)
			if searches.take(b, now) {
				continue
			}
		}
		if due <= now || !regrouping.take(b) {
			p.addToGroup(groups, b, now)
		}
	}
	regroups, left := p.regroupJobs(regrouping, now)
	for _, b := range left {
		p.addToGroup(groups, b, now)
	}
	var merges []Job
	for g, blocks := range groups {
		merges = p.appendMerges(merges, g, blocks)
	}
	jobs := append(p.appendFresh(searches.appendTo(nil), fresh), withErasure(merges, overdue, now)...)
	jobs = append(jobs, regroups...)
	if later.Due != math.MaxInt64 {
		jobs = append(jobs, later)
	}
	return jobs
}

func (p Policy) appendFresh(jobs []Job, fresh []*shard.Block) []Job {
	for len(fresh) > 0 {
		n, full := p.fit(fresh)
		// A quarter either way, by chance, keeps datasets that began together from staying so.
		spread := p.Fresh / 4 / 128 * time.Duration(int8(fresh[0].Blob.Unique[0]))
		job := Job{Kind: Fresh, Inputs: fresh[:n], Due: fresh[0].Added.Add(p.Fresh + spread)}
		switch {
		case full:
			job.Due = min(job.Due, fresh[n-1].Added)
		case n == 1:
			job.Due = fresh[0].Added.Add(3 * p.Fresh)
		case fresh[0].IsSamples():
			job.Due = min(job.Due, freshSamplesDue(job.Inputs))
		default:
			job.Due = max(job.Due, p.gatheredAt(job.Inputs, spread), p.thickAt(job.Inputs, spread))
		}
		jobs, fresh = append(jobs, job), fresh[n:]
	}
	return jobs
}

// thickAt returns when a thin stream's fresh blocks are worth a merge.
func (p Policy) thickAt(fresh []*shard.Block, spread time.Duration) logtypes.Time {
	due, rows := fresh[0].Added.Add(p.Thin+spread), uint64(0)
	for i, b := range fresh {
		rows += uint64(b.Rows)
		if rows >= thinRows || i+1 >= thinBlocks {
			return min(b.Added, due)
		}
	}
	return due
}

// gatheredAt returns when a busy stream's fresh blocks have gathered enough. It returns
// zero for a stream that is too slow to make a block that is kept within Gather.
// Such a stream's blocks are merged early, since they will be merged again anyway.
func (p Policy) gatheredAt(fresh []*shard.Block, spread time.Duration) logtypes.Time {
	began := fresh[0].Added
	var rows, earlyRows uint64
	for i, b := range fresh {
		rows += uint64(b.Rows)
		if b.Added <= began.Add(p.Fresh/2) {
			earlyRows = rows
		}
		if rows >= gatherRows || i+1 >= gatherBlocks {
			return b.Added
		}
	}
	expectedRows := float64(earlyRows) * float64(p.Gather) / float64(p.Fresh/2)
	if expectedRows < KeepRows {
		return 0
	}
	if p.Phase == 0 {
		return began.Add(p.Gather + spread)
	}
	// Only the first wait is not Gather, since the next blocks begin at the phase.
	earliest, period := began.Add(p.Fresh), uint64(p.Gather)
	return earliest.Add(time.Duration((p.Phase%period + period - uint64(earliest)%period) % period))
}

// Memory is about what a block takes while it is merged: itself, its decoded text
// and its output, and scratch space by the row.
func Memory(b *shard.Block) int64 {
	if b.IsSamples() {
		return sampleMemory(b)
	}
	return 4*int64(b.Bytes) + int64(b.Rows)*block.MergeBytesPerRow
}

// fit returns how many of the blocks one job can take, and whether that is all
// that it has room for.
func (p Policy) fit(blocks []*shard.Block) (n int, full bool) {
	if blocks[0].IsSamples() {
		return p.fitSamples(blocks)
	}
	var rows, bytes uint64
	var memory int64
	for i, b := range blocks {
		rows, bytes = rows+uint64(b.Rows), bytes+uint64(b.Bytes)
		memory += Memory(b)
		// Two are always let in, or a merge might never lessen the number of blocks.
		cramped := i > 1 && p.JobBytes > 0 && memory > p.JobBytes
		if cramped || i > 0 && (rows > MaxRows || bytes > maxInputBytes || i == maxInputs) {
			return i, true
		}
	}
	return len(blocks), rows >= MaxRows*3/4
}

// group is blocks that may be merged with each other.
type group struct {
	lane   Lane
	tier   int
	width  int // index in buckets
	bucket int64
	// regrouped is levelRegrouped, or zero.
	regrouped Level
	// keys is zero unless the blocks are of samples.
	keys block.KeyRange
}

func (p Policy) quiet(tier int) time.Duration {
	wait := p.Quiet
	for range min(tier, len(buckets)-1) - 1 {
		wait *= p.Slower
	}
	return wait
}

// addToGroup leaves out a block that is kept.
func (p Policy) addToGroup(groups map[group][]*shard.Block, b *shard.Block, now logtypes.Time) {
	level := Level(b.Level)
	isSmall := b.Rows < KeepRows && b.Bytes < keepBytes && (!level.IsRegrouped() || b.Rows < keepBucketRows)
	if !level.isFull() && (isSmall || b.IsSamples() && !keepsSamples(b)) {
		g := p.groupOf(b, now)
		groups[g] = append(groups[g], b)
	}
}

func (p Policy) groupOf(b *shard.Block, now logtypes.Time) group {
	g := group{lane: Level(b.Level).lane(), tier: Level(b.Level).tier(), regrouped: Level(b.Level) & levelRegrouped, keys: b.Keys}
	// A block that found no company moves up to the wider buckets by age.
	for g.tier < len(buckets)-1 && now > b.Added.Add(10*p.quiet(g.tier)) {
		g.tier++
	}
	if g.lane != Main {
		return g // merged in the order of arrival: their times are all over
	}
	g.width = min(g.tier, len(buckets)-1) - 1
	for g.width < len(buckets)-1 && time.Duration(b.MaxTime-b.MinTime) > buckets[g.width]/2 {
		g.width++
	}
	g.bucket = int64(b.MinTime+(b.MaxTime-b.MinTime)/2) / int64(buckets[g.width])
	return g
}

func (p Policy) appendMerges(jobs []Job, g group, blocks []*shard.Block) []Job {
	fanIn := strayFanIn
	if g.lane == Main {
		fanIn = mainFanIn
		slices.SortFunc(blocks, func(a, b *shard.Block) int { return cmp.Compare(a.MinTime, b.MinTime) })
	}
	if blocks[0].IsSamples() {
		fanIn = sampleFanIn
	}
	for len(blocks) > 1 {
		n, full := p.fit(blocks)
		job := Job{Kind: Merge, Inputs: blocks[:n], level: levelOf(g.lane, g.tier+1) | g.regrouped}
		for _, b := range job.Inputs {
			job.Due = max(job.Due, b.Added)
		}
		if !full && n < fanIn {
			job.Due = job.Due.Add(p.quiet(g.tier))
		}
		jobs, blocks = append(jobs, job), blocks[n:]
	}
	return jobs
}
