package plan

import (
	"math"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const (
	// A search job takes blocks until it has searchRows or searchBlocks. They share one blob and one record.
	searchRows   = 8 * MaxRows
	searchBlocks = 64
	// Each record costs its replicas a walk over all blocks, so a long history gets larger jobs.
	recordsPerPass = 256
	// maxSearches bounds the jobs that one look at a dataset gives.
	maxSearches = 64
)

// searches collects the blocks whose deletion vectors are behind.
type searches struct {
	dataset *shard.Dataset
	// gap is how long deletes gather for one pass, or negative if the dataset is too small for any.
	gap   logtypes.Time
	jobs  []Job
	rows  uint64 // of the last job
	later logtypes.Time
	// announced is the latest delete that was announced first, or nil.
	announced *shard.Predicate
}

func (p Policy) searchesOf(d *shard.Dataset) *searches {
	s := &searches{dataset: d, gap: -1, later: math.MaxInt64}
	if len(d.Deletes) == 0 {
		return s
	}
	for i := range d.Deletes {
		if d.Deletes[i].Announced != 0 {
			s.announced = &d.Deletes[i]
		}
	}
	if rows := d.Rows(); p.isSearched(d, rows) {
		s.gap = logtypes.Time(p.Search.GapFor(rows))
	}
	return s
}

// isSearched reports whether a shard with so many of a dataset's rows gets vectors for deletes that were not announced.
func (p Policy) isSearched(d *shard.Dataset, rows uint64) bool {
	return rows >= p.Search.RowsInShard(int(min(uint32(d.Route.To), p.Summaries.Shards)))
}

// take reports whether b has been given to a search.
func (s *searches) take(b *shard.Block, now logtypes.Time) bool {
	due := logtypes.Time(math.MaxInt64)
	if s.dataset.AwaitsSearch(b) {
		due = s.dataset.Announcement.Time
	} else if first := s.dataset.FirstUnsearched(b); first != nil && s.gap >= 0 {
		due = first.Time + s.gap
		if a := s.announced; a != nil && a.Position > b.Stamp && a.Ticket() > b.SearchedThrough() {
			due = a.Time // its search has begun, and queries are now waiting for the rest
		}
	}
	if due > now {
		s.later = min(s.later, due)
		return false
	}
	if len(s.jobs) == 0 || s.isFull(&s.jobs[len(s.jobs)-1]) {
		if len(s.jobs) == maxSearches {
			return false
		}
		s.jobs, s.rows = append(s.jobs, Job{Kind: Search, Due: due}), 0
	}
	job := &s.jobs[len(s.jobs)-1]
	job.Inputs, job.Due = append(job.Inputs, b), min(job.Due, due)
	s.rows += uint64(b.Rows)
	return true
}

func (s *searches) isFull(last *Job) bool {
	return (s.rows >= searchRows || len(last.Inputs) >= searchBlocks) && len(last.Inputs) >= len(s.dataset.Blocks)/recordsPerPass
}

func (s *searches) appendTo(jobs []Job) []Job {
	if s.later != math.MaxInt64 {
		jobs = append(jobs, Job{Kind: Search, Due: s.later})
	}
	return append(jobs, s.jobs...)
}
