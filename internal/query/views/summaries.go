package views

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/query/views/policy"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/summary"
)

// Package scan reads summaries. This file has what views add: doing without a view, wishing for tables, and auditing them.

// A coverer finds out what summaries have of a job's rows, once somebody asks.
type coverer struct {
	cover    func() *scan.Cover
	coverage func() policy.Coverage
}

func (m *Manager) newCoverer(ctx context.Context, job *scan.Job, snapshots []scan.Snapshot) *coverer {
	c := &coverer{cover: sync.OnceValue(func() *scan.Cover { return m.cfg.Scanner.Cover(ctx, job, snapshots) })}
	c.coverage = sync.OnceValue(func() policy.Coverage {
		coverage := policy.Coverage{Summarized: c.cover().Summarized, Left: c.cover().Left}
		if coverage.Summarized > 0 {
			coverage.Recent = recentRows(job.Plan.Now, snapshots)
		}
		return coverage
	})
	return c
}

func recentRows(now int64, snapshots []scan.Snapshot) int64 {
	return rowsWithin(sql.Range{Min: now - policy.RecentRows, Max: now}, snapshots)
}

func rowsWithin(times sql.Range, snapshots []scan.Snapshot) (rows int64) {
	for i := range snapshots {
		for b := range snapshots[i].BlocksBetween(times.Min, times.Max) {
			rows += scan.Part{Block: b, Within: times}.Rows()
		}
	}
	return rows
}

// admitLater offers a view to a query that summaries have just answered, once its dashboard's other panels have been too.
func (m *Manager) admitLater(q query) {
	q.set.mu.Lock()
	together, shards := q.set.firstSights.together, q.set.shards
	q.set.mu.Unlock()
	m.mu.RLock()
	defer m.mu.RUnlock()
	m.spawn(func(ctx context.Context) {
		if !beat.Sleep(ctx, policy.ViewDelay) {
			return
		}
		at := m.moment()
		m.withSet(q.set.setKey, shards, func(set *viewSet) {
			v := set.find(q.job.Plan)
			if set == q.set && v != nil && !v.Active && !v.NeedsNone && !v.standby && set.admits(v, &q, together, at) {
				set.maintain(v, &q, at.Now)
			}
		})
	})
}

// skipsBuild reports whether the query is to be answered from summaries while it has no view that is built.
func (q *query) skipsBuild(c *coverer) bool {
	if q.set == nil {
		return false
	}
	if o, maintained := q.look(); q.view != nil && maintained && !o.cold {
		return false
	}
	if q.job.ForRule || q.job.CPU.Priority() == admit.Alert { // Its build is about as quick as reading stored summaries.
		return false
	}
	return c.coverage().Serves()
}

// A note is a record about summaries that nobody waits for. about tells it from the shard's others.
type note struct {
	dataset shard.DatasetID
	shard   logtypes.Shard
	about   string
}

// notes are those that are being written.
type notes struct {
	mu      sync.Mutex
	pending map[note]bool
}

// write appends a record in the background, unless the same or too many are under way. One that is lost is written again by a later query.
func (m *Manager) write(n note, record shard.Record) {
	m.notes.mu.Lock()
	defer m.notes.mu.Unlock()
	if m.notes.pending[n] || len(m.notes.pending) >= policy.MaxNotes {
		return
	}
	m.mu.RLock()
	defer m.mu.RUnlock()
	m.notes.pending[n] = m.spawn(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, policy.PatientRead)
		defer cancel()
		if _, err := m.cfg.Writer.Append(ctx, n.shard, record); err != nil {
			m.logger.Debug("a record about summaries was not written", "dataset", n.dataset, "shard", n.shard, "error", err)
		}
		m.notes.mu.Lock()
		defer m.notes.mu.Unlock()
		delete(m.notes.pending, n)
	})
}

// DropSummary has compactors make one anew.
func (m *Manager) DropSummary(id shard.DatasetID, in logtypes.Shard, s *shard.Summary) {
	m.write(note{id, in, s.Blob.Name(in)}, &shard.DropSummaries{Dataset: id, Blobs: []shard.BlobID{s.Blob}})
}

// An askedTable is a dataset's table, by the hash of its spec.
type askedTable struct {
	dataset shard.DatasetID
	spec    uint64
}

// An asker is the query that first asked for a table. It is shared once another has.
type asker struct {
	plan   sql.Fingerprint
	window policy.View
	shared bool
}

// isShared notes that a plan asks for a table.
func (m *Manager) isShared(id shard.DatasetID, table summary.Set, plan *sql.Plan) bool {
	key := askedTable{id, xxh3.HashString(table.Encode())}
	first, isKnown := m.askers.Get(key)
	next := asker{plan.Fingerprint, policy.NewView(plan), first.shared || isKnown && (first.plan != plan.Fingerprint || !first.window.Matches(plan))}
	m.askers.Put(key, next, 1)
	return next.shared
}

// wish tells compactors of the table that would answer a query, whether or not they have it. An alert has no use for
// a table, but a threshold that it shares with another query says what panels will ask for.
func (m *Manager) wish(job *scan.Job, snapshots []scan.Snapshot, repeated bool) {
	if !slices.ContainsFunc(snapshots, func(s scan.Snapshot) bool { return len(s.SummarySets) > 0 }) {
		return
	}
	need, err := summary.NeedOf(job.Plan)
	if err != nil {
		return
	}
	m.demand(job, snapshots, repeated)
	thresholds := need.Thresholds()
	if thresholds != nil && m.isShared(job.Dataset, thresholds, job.Plan) {
		m.wishFor(job.Dataset, snapshots, thresholds)
	}
	if !m.limits.IsLong(job.Plan) {
		return
	}
	w := policy.Wish{
		Plan: job.Plan, HasThreshold: thresholds != nil, Repeated: repeated,
		Shared: m.isShared(job.Dataset, need.Wish(0), job.Plan), Recent: recentRows(job.Plan.Now, snapshots),
	}
	if past := grid.Past(job.Plan.Range, job.Plan.Now); policy.Wishes(w) {
		m.wishFor(job.Dataset, snapshots, need.Wish(past.Max-past.Min))
	}
}

// demand has compactors summarize a dataset's dense times while its new queries repay that. A race loses only a little credit.
func (m *Manager) demand(job *scan.Job, snapshots []scan.Snapshot, repeated bool) {
	now := m.cfg.Now()
	credit, _ := m.credits.Get(job.Dataset)
	if !repeated && m.limits.IsLong(job.Plan) {
		credit = credit.Earn(rowsWithin(job.Plan.Range, snapshots), recentRows(now.UnixNano(), snapshots), now)
		m.credits.Put(job.Dataset, credit, 1)
	}
	if !credit.Pays(now) {
		return
	}
	for i := range snapshots {
		if s := &snapshots[i]; len(s.SummarySets) > 0 && !s.WasWishedSince(summary.Demand, logtypes.TimeOf(now).Add(-policy.DemandEvery)) {
			m.write(note{job.Dataset, s.Shard, summary.Demand}, &shard.WishTable{Dataset: job.Dataset, Wish: shard.Wish{Spec: summary.Demand}})
		}
	}
}

func (m *Manager) wishFor(id shard.DatasetID, snapshots []scan.Snapshot, table summary.Set) {
	spec, now := table.Encode(), logtypes.TimeOf(m.cfg.Now())
	for i := range snapshots {
		if snapshots[i].NeedsWish(spec, now) {
			record := &shard.WishTable{Dataset: id, Wish: shard.Wish{Spec: spec, Fields: table.Fields()}}
			m.write(note{id, snapshots[i].Shard, spec}, record)
		}
	}
}

// compareSummaries is compare for a query that had no view. Its sample is some of one summary's times, and a little of their neighbours'.
func (m *Manager) compareSummaries(ctx context.Context, q *query) (agrees bool, err error) {
	var times sample
	for _, snapshot := range q.snapshots {
		for _, s := range snapshot.Summaries {
			if cell := (sql.Range{Min: int64(s.Times.From), Max: int64(s.Times.To) - 1}); grid.Overlap(cell, q.job.Plan.Range) {
				times.offer(0, policy.AuditedPart(cell, int64(s.Rows), rand.Int64()))
			}
		}
	}
	q.job.Plan.Range = withMargins(times.times)
	cover := m.cfg.Scanner.Cover(ctx, q.job, q.snapshots)
	if times.among == 0 || cover.Summarized == 0 {
		return false, errNoAudit
	}
	got, err := cover.Scan(ctx)
	if err != nil {
		return false, err
	}
	agrees, err = m.agreesWithScan(ctx, q.job, got, q.snapshots)
	if err == nil && !agrees {
		cover.Distrust()
	}
	return agrees, err
}
