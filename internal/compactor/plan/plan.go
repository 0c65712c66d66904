// Package plan decides which blocks to compact, and when. It does no I/O.
//
// Fresh blocks are merged after a few seconds, with late rows set apart. From
// there blocks of one lane, tier and time bucket are merged once there are
// enough of them. A block that is big enough is kept until a delete hits it.
package plan

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const (
	// MaxRows is the most rows that are merged into one block.
	MaxRows = 1 << 20
	// KeepRows is the size from which a block is not merged again.
	KeepRows = MaxRows / 4

	maxInputs     = 2048
	maxInputBytes = 96 << 20
	keepBytes     = maxInputBytes / 4
	mainFanIn     = 24
	strayFanIn    = 8 // stray rows are few, so more rewrites cost little
	// urgentDeletes is how many pending deletes start erasure early.
	urgentDeletes = 64
	maxErasures   = 64
	// Erasure waits once more for each rowsPerEraseWait, up to a day by default.
	rowsPerEraseWait = 100_000_000
	maxEraseWaits    = 144
	day              = 24 * time.Hour
)

// buckets are the widths of time within which each tier is merged.
var buckets = [...]time.Duration{time.Hour, day, 32 * day, math.MaxInt64}

// Policy is the timing and size of compaction.
type Policy struct {
	// Fresh is how long fresh blocks gather.
	Fresh time.Duration
	// Quiet is how long a first-tier group waits for more blocks before it is
	// merged as it is. Each later tier waits Slower times as long.
	Quiet  time.Duration
	Slower time.Duration
	// Erase and EraseExpired are how long rows hidden by a delete, and by
	// retention, may stay in a block that nothing else rewrites.
	Erase, EraseExpired time.Duration
	// JobBytes, if set, bounds the Memory of one job's inputs.
	JobBytes int64
}

// Default suits production, and Hurry suits tests.
var (
	Default = Policy{Fresh: 10 * time.Second, Quiet: time.Minute, Slower: 20, Erase: 10 * time.Minute, EraseExpired: time.Hour}
	Hurry   = Policy{Fresh: 2 * time.Second, Quiet: 4 * time.Second, Slower: 2, Erase: 2 * time.Second, EraseExpired: 5 * time.Second}
)

// Kind is what a job is for, the most pressing first.
type Kind uint8

// The kinds of job.
const (
	// Fresh merges blocks from ingest, and parts their rows into lanes.
	Fresh Kind = iota
	// Merge merges blocks of one lane.
	Merge
	// Erase rewrites each input that has hidden rows, and restamps the others.
	Erase
)

// Job is work that is worth doing from Due on.
type Job struct {
	Kind   Kind
	Inputs []*shard.Block
	Due    order.Time
	level  Level
}

// Alone returns the job of rewriting one block without its hidden rows.
func Alone(b *shard.Block) Job {
	if b.Level == 0 {
		return Job{Kind: Fresh, Inputs: []*shard.Block{b}}
	}
	return Job{Kind: Merge, Inputs: []*shard.Block{b}, level: Level(b.Level)}
}

// Jobs returns jobs with no input in common, some of them not due yet. It leaves
// out the blocks that are busy.
func (p Policy) Jobs(d *shard.Dataset, now order.Time, busy func(shard.BlockID) bool) []Job {
	var fresh []*shard.Block
	var jobs []Job
	erase, later := Job{Kind: Erase, Due: math.MaxInt64}, Job{Kind: Erase, Due: math.MaxInt64}
	groups := map[group][]*shard.Block{}
	p.Erase = p.eraseWait(d)
	for _, b := range d.Blocks {
		if busy(b.ID) {
			continue
		}
		if b.Level == 0 {
			fresh = append(fresh, b)
			continue
		}
		due := p.eraseBy(d, b, now)
		if due <= now {
			if len(erase.Inputs) < maxErasures {
				erase.Inputs, erase.Due = append(erase.Inputs, b), min(erase.Due, due)
			}
			continue
		}
		later.Due = min(later.Due, due)
		if b.Rows < KeepRows && b.Bytes < keepBytes {
			g := p.groupOf(b, now)
			groups[g] = append(groups[g], b)
		}
	}
	jobs = p.appendFresh(jobs, fresh)
	for g, blocks := range groups {
		jobs = p.appendMerges(jobs, g, blocks)
	}
	for _, j := range []Job{erase, later} {
		if j.Due != math.MaxInt64 {
			jobs = append(jobs, j)
		}
	}
	slices.SortFunc(jobs, func(a, b Job) int { return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Due, b.Due)) })
	return jobs
}

// eraseWait grows with the dataset, because a delete has every block read again
// and deletes that wait together share that pass.
func (p Policy) eraseWait(d *shard.Dataset) time.Duration {
	if len(d.Deletes) == 0 {
		return p.Erase
	}
	var rows uint64
	for _, b := range d.Blocks {
		rows += uint64(b.Rows)
	}
	return p.Erase * time.Duration(min(1+rows/rowsPerEraseWait, maxEraseWaits))
}

// eraseBy returns when b must be checked for hidden rows, or the end of time.
func (p Policy) eraseBy(d *shard.Dataset, b *shard.Block, now order.Time) order.Time {
	due := order.Time(math.MaxInt64)
	if deletes := d.DeletesFor(b); len(deletes) > 0 {
		due = deletes[0].Time.Add(p.Erase - p.headStart(b))
		// Where their number starts the pass, blocks set out at different numbers.
		if urgent := urgentDeletes - int(b.Blob.Unique[2])%(urgentDeletes/4); len(deletes) >= urgent {
			due = min(due, deletes[urgent-1].Time)
		}
	}
	if d.ExpiredIn(b) {
		// If retention has been lengthened, the rows went when a shorter one said so.
		retention := min(d.Settings.Retention, time.Duration(now-d.Expiry.Before))
		due = min(due, max(b.Added, b.MinTime.Add(retention)).Add(p.EraseExpired))
	}
	return due
}

// headStart spreads a pass over the last quarter of the wait, so that it is a trickle of
// rewrites and not a storm. Blocks go in steps, each of which shares one record.
func (p Policy) headStart(b *shard.Block) time.Duration {
	lot := time.Duration(binary.LittleEndian.Uint16(b.Blob.Unique[:]))
	return (p.Erase / 4 >> 16 * lot).Truncate(p.Fresh / 2)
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
		}
		jobs, fresh = append(jobs, job), fresh[n:]
	}
	return jobs
}

// Memory is about what a block takes while it is merged: itself, its decoded text
// and its output, and scratch space by the row.
func Memory(b *shard.Block) int64 { return 4*int64(b.Bytes) + int64(b.Rows)*block.MergeBytesPerRow }

// fit returns how many of the blocks one job can take, and whether that is all
// that it has room for.
func (p Policy) fit(blocks []*shard.Block) (n int, full bool) {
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
}

func (p Policy) quiet(tier int) time.Duration {
	wait := p.Quiet
	for range min(tier, len(buckets)-1) - 1 {
		wait *= p.Slower
	}
	return wait
}

func (p Policy) groupOf(b *shard.Block, now order.Time) group {
	g := group{lane: Level(b.Level).lane(), tier: Level(b.Level).tier()}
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
	for len(blocks) > 1 {
		n, full := p.fit(blocks)
		job := Job{Kind: Merge, Inputs: blocks[:n], level: levelOf(g.lane, g.tier+1)}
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
