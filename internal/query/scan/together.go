package scan

import (
	"cmp"
	"context"
	"slices"

	"github.com/lanternwatch/shardlog/internal/shard"
)

// strideRows is how many rows' columns are counted on to stay in the cache while
// several plans pass over them.
const strideRows = 1 << 21

// Together makes the results of single blocks that the jobs' next rehearsals would
// make. It takes a few blocks at a time for all of the jobs, newest first, so that
// a column is decoded once even if the blocks are more than the cache holds. It
// calls between before each step, and changes no shelf.
func (s *Scanner) Together(ctx context.Context, jobs []*Job, hows []Rehearsal, v *View, between func()) error {
	runs, todo := make([]*run, len(jobs)), make([][]task, len(jobs))
	var blocks []*shard.Block
	for i, job := range jobs {
		r, part := s.newRun(job), job.Shelf.get(v.Shard)
		r.rehearsal, r.discard = &hows[i], true
		settled, _ := r.owed(v, &part)
		// A rehearsal fetches the columns at a window's edge whatever is cached.
		runs[i], todo[i] = r, slices.DeleteFunc(settled, func(t task) bool { return t.member().within != whole(&t).within })
		for _, t := range todo[i] {
			blocks = append(blocks, t.meta)
		}
	}
	slices.SortFunc(blocks, func(a, b *shard.Block) int { return cmp.Compare(a.ID, b.ID) })
	starts := strides(slices.Compact(blocks), s.workers/2)
	if len(starts) < 2 {
		return nil
	}
	for _, start := range starts {
		between()
		for i, r := range runs {
			at, _ := slices.BinarySearchFunc(todo[i], start, func(t task, id shard.BlockID) int { return cmp.Compare(t.meta.ID, id) })
			if at == len(todo[i]) {
				continue
			}
			if err := r.do(ctx, todo[i][at:]); err != nil || len(r.failures) > 0 {
				return err
			}
			todo[i] = todo[i][:at]
		}
	}
	return nil
}

// strides cuts blocks into runs of strideRows, with at least so many blocks each to
// keep workers busy. It returns the first block of each run, the last run first.
func strides(blocks []*shard.Block, least int) (starts []shard.BlockID) {
	var rows, count int
	for i, b := range slices.Backward(blocks) {
		if rows, count = rows+int(b.Rows), count+1; i == 0 || rows >= strideRows && count >= least {
			starts, rows, count = append(starts, b.ID), 0, 0
		}
	}
	return starts
}
