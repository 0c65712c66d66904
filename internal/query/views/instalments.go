package views

import (
	"context"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/views/policy"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// The instalments of an answer are all of one snapshot, and a view that is being built would be of a later one.
// So they are scanned, and the view is built afterwards.

// MustScan reports whether a job would have to scan, or wait for a build of its own, and is not one of a crowd.
func (m *Manager) MustScan(ctx context.Context, job *scan.Job, snapshots []scan.Snapshot) bool {
	if scan.HasSamples(snapshots) || policy.IsCrowd(job.CPU.Peers()) {
		return false
	}
	waiting, running := m.builds.count()
	if q := (query{snapshots: snapshots}); policy.SparesBuilds(waiting, running, m.moment()) && q.scanWork(job.Plan.Range) >= policy.LargeScan {
		return false
	}
	for i := 0; i < len(snapshots) && !job.NoResultCache; i++ {
		m.mu.RLock()
		set := m.sets[setKey{job.Dataset, m.Anchor(job.Dataset, snapshots[i].Shard)}]
		m.mu.RUnlock()
		if set != nil && set.isBuiltOrCrowded(job) {
			return false
		}
	}
	return !m.newCoverer(ctx, job, snapshots).coverage().Serves()
}

func (set *viewSet) isBuiltOrCrowded(job *scan.Job) bool {
	set.mu.Lock()
	defer set.mu.Unlock()
	hasView := func(plan *sql.Plan) bool {
		v := set.find(plan)
		return v != nil && v.Active
	}
	return slices.ContainsFunc(viewedPlans(job.Plan), hasView) || set.capacity.PacesBuilds(time.Now())
}

// Expect offers a view to a panel that has just had its last instalment. The job is a Hedge, and so has not been observed.
func (m *Manager) Expect(job *scan.Job, snapshots []scan.Snapshot) {
	if job.NoResultCache || !policy.CanHaveView(job.Plan) {
		return
	}
	for _, plan := range viewedPlans(job.Plan) {
		own := *job
		own.Plan = plan
		m.wish(&own, snapshots, m.expect(&own, snapshots))
	}
}

// expect reports whether the query has come before.
func (m *Manager) expect(job *scan.Job, snapshots []scan.Snapshot) (repeated bool) {
	at := m.moment()
	for _, q := range m.observe(job, snapshots, &coverer{coverage: func() policy.Coverage { return policy.Coverage{} }}) {
		if q.set == nil {
			continue
		}
		shards := sql.Map(q.snapshots, func(s scan.Snapshot) logtypes.Shard { return s.Shard })
		m.withSet(q.set.setKey, shards, func(set *viewSet) {
			if set == q.set && set.follows(shards, at.Now) {
				_, isKnown := set.remember(job.Plan, at)
				q.repeated, repeated = true, repeated || isKnown
			}
		})
		if q.repeated {
			m.admitLater(q)
		}
	}
	return repeated
}
