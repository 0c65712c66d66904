package views

import (
	"context"
	"errors"
	"math"
	"math/bits"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/admit/guard"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/query/views/policy"
	"github.com/lanternwatch/shardlog/internal/query/views/state"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// auditPace says when a node's next audit is due.
type auditPace struct {
	mu sync.Mutex
	// due is far off while one is under way.
	due time.Time
	// turn counts the audits, and last has the one that last sampled the panes with each event in their history.
	turn uint64
	last [tally.NumEvents]uint64
}

// maybeAudit checks the set that has just served a query, in the background, if an audit is due.
func (m *Manager) maybeAudit(served *query) {
	pace := &m.audits
	pace.mu.Lock()
	due := time.Now().After(pace.due) && policy.MayAudit(m.moment())
	if due {
		pace.due = time.Now().Add(policy.AuditTimeout + policy.MaxAuditPause)
	}
	pace.mu.Unlock()
	if !due {
		return
	}
	m.mu.RLock()
	defer m.mu.RUnlock()
	q := *served
	m.spawn(func(ctx context.Context) {
		used := m.audit(ctx, q)
		pace.mu.Lock()
		defer pace.mu.Unlock()
		pace.due = time.Now().Add(m.limits.AuditPause(used))
	})
}

// audit returns the time for which it held processors.
func (m *Manager) audit(ctx context.Context, q query) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, policy.AuditTimeout)
	defer cancel()
	plan := *q.job.Plan
	q.job = m.newJob(q.set.dataset, admit.Spare, policy.QuickRead)
	q.job.Plan = &plan
	var agrees bool
	err := guard.Run(func() (err error) {
		if q.summarized {
			agrees, err = m.compareSummaries(ctx, &q)
		} else {
			agrees, err = m.compare(ctx, &q)
		}
		return err
	})
	used := m.endJob(q.job)
	if bug, panicked := errors.AsType[*guard.Panic](err); panicked {
		m.logger.Error("auditing a view panicked", "panic", bug.Value, "stack", string(bug.Stack))
	}
	switch {
	case err != nil: // It proves nothing.
	case agrees && q.summarized:
		m.counts.Add(tally.SummaryAudited, 1)
	case agrees:
		m.counts.Add(tally.Audited, 1)
	case q.summarized:
		m.logger.Error("summaries differed from a plain scan, and were dropped: please report this",
			"dataset", q.set.dataset, "from", plan.Range.Min, "to", plan.Range.Max)
		m.counts.Add(tally.AuditMismatch, 1)
	default:
		m.logger.Error("a view differed from a plain scan, and was dropped: please report this",
			"dataset", q.set.dataset, "from", plan.Range.Min, "to", plan.Range.Max)
		m.counts.Add(tally.AuditMismatch, 1)
		m.distrustSlices(&q)
		q.set.mu.Lock()
		defer q.set.mu.Unlock()
		// The fault may lie in what the set's views share, so the others are built again too.
		if q.view != nil {
			q.set.ban(q.view, tally.Failed)
		}
		if q.set.maintainer != nil {
			q.set.dropAll()
		}
	}
	return used
}

// distrustSlices keeps the same fault from being restored with them. They are saved again.
func (m *Manager) distrustSlices(q *query) {
	for i := range q.snapshots {
		for _, s := range q.snapshots[i].Slices {
			if grid.Overlap(meta.TimesOf(s), q.job.Plan.Range) {
				m.store.Distrust(q.set.dataset, s)
			}
		}
	}
}

var errNoAudit = errors.New("there is nothing to audit just now")

// compare reads a sample both as a query would and by a plain scan,
// which shares nothing with views but the blocks.
func (m *Manager) compare(ctx context.Context, q *query) (agrees bool, err error) {
	o, maintained := q.look()
	if !maintained || o.latest() == nil {
		return false, errNoAudit
	}
	m.pickSample(q, o.latest())
	r := q.bestReading(o)
	if r == nil || q.isCostly(r) {
		return false, errNoAudit
	}
	got, err := m.evaluate(ctx, q.job, r)
	if err != nil {
		return false, err
	}
	return m.agreesWithScan(ctx, q.job, got, r.Snapshots)
}

// agreesWithScan compares a result with that of a plain scan, which uses no summaries.
func (m *Manager) agreesWithScan(ctx context.Context, job *scan.Job, got scan.Result, snapshots []scan.Snapshot) (bool, error) {
	plain := *job
	plain.NoResultCache = true
	want, err := m.cfg.Scanner.Scan(ctx, &plain, snapshots)
	if err != nil || len(got.Failures)+len(want.Failures) > 0 {
		return false, errors.Join(err, errNoAudit)
	}
	for _, r := range []*scan.Result{&got, &want} {
		if r.Partial == nil { // A partial with no rows need not be Empty: it may hold an index of no groups.
			r.Partial = engine.NewPartial(job.Plan, job.Memory)
		}
	}
	slot := job.CPU.Slot()
	defer slot.Release()
	if err := slot.Acquire(ctx); err != nil {
		return false, err
	}
	gotDigest, gotErr := got.Partial.Digest(slot.Polite(ctx))
	wantDigest, wantErr := want.Partial.Digest(slot.Polite(ctx))
	return gotDigest == wantDigest, errors.Join(gotErr, wantErr)
}

// A sample is some times of a view, drawn from so many.
type sample struct {
	view  state.ViewID
	times sql.Range
	among int
}

func (s *sample) offer(v state.ViewID, times sql.Range) {
	s.among++
	if rand.IntN(s.among) == 0 {
		s.view, s.times = v, times
	}
}

// pickSample gives an audit's query its view, plan and window. The ways in which rows come to be served take turns,
// however few panes came by one of them: each event in a pane's history, the flow's closed segments, and the rows past the cutoff.
func (m *Manager) pickSample(q *query, s *state.State) {
	var samples [tally.NumEvents]sample
	var served state.ViewID
	if q.view != nil {
		served = q.view.id
	}
	samples[tally.Advanced].offer(served, sql.Range{Min: s.Cutoff(), Max: math.MaxInt64})
	for _, kept := range s.DescribeFlow().Closed {
		if kept.Rows > 0 {
			samples[tally.ServedFromFlow].offer(0, kept.Times)
		}
	}
	for p := range s.Samples {
		for h := p.History; h != 0 && (!p.Empty || rand.IntN(policy.AuditEmptyPanes) == 0); h &= h - 1 {
			samples[bits.TrailingZeros64(uint64(h))].offer(p.View, p.Times)
		}
	}
	pace, way := &m.audits, tally.Advanced
	pace.mu.Lock()
	for e := range tally.NumEvents {
		if samples[e].among > 0 && pace.last[e] < pace.last[way] {
			way = e
		}
	}
	pace.turn++
	pace.last[way] = pace.turn
	pace.mu.Unlock()

	q.set.mu.Lock()
	defer q.set.mu.Unlock()
	q.view = nil
	if mt := q.set.maintainer; mt != nil {
		q.view = mt.byID[samples[way].view]
	}
	if q.view != nil {
		*q.job.Plan = *q.view.plan
	}
	q.job.Plan.Range = withMargins(samples[way].times)
}

// withMargins adds some of the neighbours' rows to a sample. They are read as a window's edges are.
func withMargins(times sql.Range) sql.Range {
	return sql.Range{Min: times.Min - rand.Int64N(policy.AuditMargin), Max: grid.Later(times.Max, rand.Int64N(policy.AuditMargin))}
}
