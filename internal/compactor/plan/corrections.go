package plan

import (
	"maps"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// A CorrectionJob saves the rows that deletes take from the summaries of one widest cell. Those list the same blocks, which are read once.
type CorrectionJob struct {
	From      logtypes.Time
	Summaries []*shard.Summary
	// Ahead is set if it is for the announced delete, and not for those that have been written.
	Ahead bool
}

// Corrections returns the jobs that are due, the latest cell first. A job waits for the search of its blocks, if there is to be one.
func (p Policy) Corrections(d *shard.Dataset) (jobs []CorrectionJob) {
	if len(d.Summaries) == 0 || len(d.Deletes) == 0 && d.Announcement == nil {
		return nil
	}
	byStart := map[logtypes.Time]*CorrectionJob{}
	for _, s := range d.Summaries {
		isBehind := len(d.DeletesAfter(s)) > 0
		if !isBehind && !d.AwaitsCorrection(s) {
			continue
		}
		start := startOf(s.Times.From, p.Summaries.Widths[0])
		job := byStart[start]
		if job == nil || job.Ahead && isBehind {
			job = &CorrectionJob{From: start, Ahead: !isBehind}
			byStart[start] = job
		}
		if job.Ahead != isBehind {
			job.Summaries = append(job.Summaries, s)
		}
	}
	isSearched := len(byStart) > 0 && p.isSearched(d, d.Rows())
	for _, start := range slices.Backward(slices.Sorted(maps.Keys(byStart))) {
		job := byStart[start]
		awaitsSearch := func(s *shard.Summary) bool {
			return slices.ContainsFunc(s.Blocks, func(id shard.BlockID) bool {
				b := d.Block(id)
				if job.Ahead {
					return d.AwaitsSearch(b)
				}
				// Later deletes are not waited for, or a stream of them would hold the job up for ever.
				first := d.FirstUnsearched(b)
				return isSearched && first != nil && first.Position <= d.DeletesAfter(s)[0].Position
			})
		}
		if !slices.ContainsFunc(job.Summaries, awaitsSearch) {
			jobs = append(jobs, *job)
		}
	}
	return jobs
}
