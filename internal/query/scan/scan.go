// Package scan evaluates a plan over snapshots of shards. It picks the blocks,
// applies deletes and expiry, reads ahead, and spreads the work over processors.
//
// For a repeating query it also leaves results on a shelf (keep.go), carries them
// through deletes and compaction (mend.go), and makes them before they are asked
// for (rehearse.go).
package scan

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/query/budget"
	"github.com/lanternwatch/shardlog/internal/query/cache"
	"github.com/lanternwatch/shardlog/internal/query/guard"
	"github.com/lanternwatch/shardlog/internal/query/memo"
	"github.com/lanternwatch/shardlog/internal/query/sched"
	"github.com/lanternwatch/shardlog/internal/query/shelf"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// View is one shard's part of a dataset, at a position.
type View struct {
	Shard    order.Shard
	Position order.Position
	shard.Dataset
}

// Job is one query's work on this node.
type Job struct {
	Dataset shard.DatasetID
	Plan    *sql.Plan
	CPU     *sched.Job
	Memory  *budget.Account
	// Patience is how long to wait for a blob.
	Patience      time.Duration
	NoResultCache bool
	// Shelf has what earlier runs and rehearsals left for this query, and may grow
	// by Room bytes. If it is nil, nothing is kept.
	Shelf *shelf.Shelf
	Room  int64
}

// Stats count what went into a result.
type Stats struct{ RowsScanned, BlocksScanned, BlocksCached int64 }

// Add adds other to s.
func (s *Stats) Add(other Stats) {
	s.RowsScanned += other.RowsScanned
	s.BlocksScanned += other.BlocksScanned
	s.BlocksCached += other.BlocksCached
}

// Result is the outcome of a scan.
type Result struct {
	// Partial is the caller's to change, and stays charged to the job's memory.
	// It is nil if no block had anything to add, and if there are Failures.
	Partial *engine.Partial
	Stats   Stats
	// Kept is set if the scan put pieces on the shelf that a rehearsal should see to.
	Kept bool
	// Failures says why shards could not be read. Their other rows were mixed in
	// with the rest, so nothing is kept: scan again without them.
	Failures map[order.Shard]Failure
}

// Failure is the first block of a shard that could not be read.
type Failure struct {
	Block shard.BlockID
	Err   error
}

// Scanner is safe for concurrent use.
type Scanner struct {
	cache          *cache.Cache
	blobs          cache.Getter
	workers        int
	hurry          bool
	sliceRows      int64
	mended, merged atomic.Int64
	conditions     *memo.Map[conditionKey, *sql.Condition]
	dictionaries   *dictionaries
	heirs          *memo.Map[heirKey, shelf.Heir]
}

// New returns a scanner, which the caller must Close. It gives one job at most
// workers goroutines to compute on, and keeps dictionaries within dictionaryBytes.
func New(c *cache.Cache, blobs cache.Getter, workers int, dictionaryBytes int64, hurry bool, logger *slog.Logger) *Scanner {
	s := &Scanner{
		hurry: hurry, sliceRows: sliceRows,
		cache: c, blobs: blobs, workers: workers,
		conditions: memo.New[conditionKey, *sql.Condition](conditionBytes), dictionaries: newDictionaries(dictionaryBytes, hurry, logger),
		heirs: memo.New[heirKey, shelf.Heir](maxHeirs),
	}
	if hurry {
		s.sliceRows = hurrySliceRows
	}
	return s
}

// Close stops the work that the scanner does in the background. Scans still succeed.
func (s *Scanner) Close() { s.dictionaries.close() }

// Counts are of pieces, since the start.
type Counts struct {
	// Mended were carried through a delete or a rewrite, and Merged were made of others.
	Mended, Merged int64
}

// Counts returns the scanner's figures.
func (s *Scanner) Counts() Counts { return Counts{s.mended.Load(), s.merged.Load()} }

// DictionaryBytes is about how much memory the dictionaries hold.
func (s *Scanner) DictionaryBytes() int64 { return s.dictionaries.bytes.Load() }

// Renewals counts the dictionaries that have been renewed, and those that were dropped for failing to be.
func (s *Scanner) Renewals() (done, failed int64) {
	return s.dictionaries.renewed.Load(), s.dictionaries.failed.Load()
}

// Applied has deleted values erased from the dictionaries, if a record that this
// node has replayed calls for it.
func (s *Scanner) Applied(record shard.Record) {
	switch r := record.(type) {
	case *shard.Delete:
		s.dictionaries.deleted(r.Dataset, time.Now(), false)
	case *shard.Purge:
		s.dictionaries.deleted(r.Dataset, time.Now(), true)
	}
}

// Scan evaluates the job's plan over exactly the visible rows of the views. An
// error is the query's, not a shard's.
func (s *Scanner) Scan(ctx context.Context, job *Job, views []View) (Result, error) {
	r := s.newRun(job, answering)
	var tasks []task
	for i := range views {
		v := &views[i]
		c := r.cover(v)
		// Fresh pieces go stale all the time, and are not worth mending.
		if stale := slices.DeleteFunc(c.Stale, func(p *shelf.Piece) bool { return p.Level == 0 }); len(stale) > 0 {
			if _, err := r.mend(ctx, v, stale); err != nil {
				return Result{}, err
			}
			c = r.cover(v)
		}
		tasks = appendTasks(tasks, v, c)
	}
	// A query for the newest few events should not read all of history. So the
	// likeliest blocks go first, in growing waves, until no other can matter.
	wave := len(tasks)
	if !job.Plan.Grouped && job.Plan.Limit != sql.NoLimit {
		wave, r.sum = firstWave, r.shared.NewPartial(job.Memory)
		if r.sum.NewestFirst() {
			slices.SortFunc(tasks, func(a, b task) int { return cmp.Compare(b.Block.MaxTime, a.Block.MaxTime) })
		} else {
			slices.SortFunc(tasks, func(a, b task) int { return cmp.Compare(a.Block.MinTime, b.Block.MinTime) })
		}
	}
	for ; len(tasks) > 0; wave *= 2 {
		wave = min(wave, len(tasks))
		if err := r.do(ctx, tasks[:wave]); err != nil {
			return Result{}, err
		}
		if tasks = tasks[wave:]; r.sum != nil {
			tasks = narrow(tasks, r.sum.Wanted())
		}
	}
	if len(r.failures) > 0 {
		r.release()
		return Result{Failures: r.failures}, nil
	}
	return Result{Partial: r.sum, Stats: r.stats, Kept: r.kept}, nil
}

// firstWave is how many blocks a query with a LIMIT reads before it looks at what it has.
const firstWave = 2

func (s *Scanner) newRun(job *Job, why purpose) *run {
	r := &run{Scanner: s, Job: job, purpose: why, store: &patientStore{store: s.blobs, patience: job.Patience}}
	r.room.Store(job.Room)
	r.shared = s.Share(job.Dataset, job.Plan)
	return r
}

// narrow keeps the tasks that have times in the range.
func narrow(tasks []task, wanted sql.Range) []task {
	return slices.DeleteFunc(tasks, func(t task) bool {
		return !t.Within.Intersect(wanted).Overlaps(int64(t.Block.MinTime), int64(t.Block.MaxTime))
	})
}

// unreadable marks an error as the fault of a block, and so of its shard.
type unreadable struct{ error }

func (u unreadable) Unwrap() error { return u.error }

func isUnreadable(err error) bool {
	_, ok := errors.AsType[unreadable](err)
	_, bug := errors.AsType[*guard.Panic](err)
	return ok && !bug
}
