package views

import (
	"context"
	"slices"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A plan that has sql.Plan.Bands gets no view itself. Each band is a query of its own, and their results are added up.

// viewedPlans returns those that may have views in a plan's place.
func viewedPlans(plan *sql.Plan) []*sql.Plan {
	if bands := plan.Bands(); bands != nil {
		return bands
	}
	return []*sql.Plan{plan}
}

// scanBands is Scan for the job of a plan that has bands. Each may move on to later snapshots, so those before it are then read again.
func (m *Manager) scanBands(ctx context.Context, job *scan.Job, bands []*sql.Plan, snapshots []scan.Snapshot) (scan.Result, error) {
	results := make([]scan.Result, len(bands))
	release := func(r *scan.Result) {
		if r.Partial != nil {
			r.Partial.Release()
		}
		*r = scan.Result{}
	}
	defer func() {
		for i := range results {
			release(&results[i])
		}
	}()
	for _, held := range []bool{job.Held, true} {
		for i, band := range bands {
			if areSame(results[i].Snapshots, snapshots) {
				continue
			}
			release(&results[i])
			own := *job
			own.Plan, own.Held = band, held
			result, err := m.Scan(ctx, &own, snapshots)
			if err != nil || len(result.Failures) > 0 {
				return result, err
			}
			if result.Snapshots == nil {
				result.Snapshots = snapshots
			}
			results[i], snapshots = result, result.Snapshots
		}
	}
	m.counts.Add(tally.ServedInBands, 1)
	return m.sumOfBands(ctx, job, results, snapshots)
}

// areSame reports whether two lists have the same shards at the same positions, in any order.
func areSame(a, b []scan.Snapshot) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(s scan.Snapshot) bool {
		return !slices.ContainsFunc(b, func(other scan.Snapshot) bool { return other.Shard == s.Shard && other.Position == s.Position })
	})
}

func (m *Manager) sumOfBands(ctx context.Context, job *scan.Job, results []scan.Result, snapshots []scan.Snapshot) (scan.Result, error) {
	slot := job.CPU.Slot()
	defer slot.Release()
	if err := slot.Acquire(ctx); err != nil {
		return scan.Result{}, err
	}
	total := scan.Result{Snapshots: snapshots}
	var sum *engine.Partial
	for _, r := range results {
		total.Stats.Add(r.Stats)
		if r.Partial == nil {
			continue
		}
		if sum == nil {
			sum = m.cfg.Scanner.Share(job.Dataset, job.Plan).NewPartial(job.Memory)
		}
		if err := sum.MergeBand(r.Partial); err != nil {
			return scan.Result{}, err
		}
	}
	total.Partial = sum
	return total, nil
}
