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
	"github.com/lanternwatch/shardlog/internal/sql"
)

const (
	// After an audit, a node waits auditRest times as long as it computed. So auditing
	// takes half a percent of one processor at most.
	auditRest, hurriedAuditRest = 200, 10
	maxAuditPause               = 10 * time.Minute
	auditTimeout                = time.Minute
)

// auditPace says when a node's next audit is due.
type auditPace struct {
	mu sync.Mutex
	// due is far off while one is under way.
	due time.Time
	// turn counts the audits, and last has the one that last sampled the panes with each event in their history.
	turn uint64
	last [numEvents]uint64
}

// maybeAudit checks the set that has just served a query, in the background, if an audit is due.
func (m *Manager) maybeAudit(served *query) {
	pace := &m.audits
	pace.mu.Lock()
	due := time.Now().After(pace.due) && !m.cfg.Contended()
	if due {
		pace.due = time.Now().Add(auditTimeout + maxAuditPause)
	}
	pace.mu.Unlock()
	if !due {
		return
	}
	m.mu.RLock()
	defer m.mu.RUnlock()
	q := *served
	m.spawn(func(ctx context.Context) {
		rest := time.Duration(auditRest)
		if m.cfg.Hurry {
			rest = hurriedAuditRest
		}
		used := m.audit(ctx, q)
		pace.mu.Lock()
		defer pace.mu.Unlock()
		pace.due = time.Now().Add(min(max(rest*used, m.sizes.auditEvery), maxAuditPause))
	})
}

// audit returns the time for which it held processors.
func (m *Manager) audit(ctx context.Context, q query) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, auditTimeout)
	defer cancel()
	tenant, plan := q.set.dataset.Tenant, *q.job.Plan
	q.job = &scan.Job{
		Dataset: q.set.dataset, Plan: &plan, ReadTimeout: readTimeout,
		CPU: m.cfg.CPU.Begin(admit.Tenant(tenant), admit.Spare), Memory: m.cfg.Memory.Open(admit.Tenant(tenant), admit.Spare, m.cfg.StepBytes),
	}
	var agrees bool
	err := guard.Run(func() (err error) {
		agrees, err = m.compare(ctx, &q)
		return err
	})
	used := m.endJob(q.job)
	if bug, panicked := errors.AsType[*guard.Panic](err); panicked {
		m.logger.Error("auditing a view panicked", "panic", bug.Value, "stack", string(bug.Stack))
	}
	switch {
	case err != nil: // It proves nothing.
	case agrees:
		m.counts.add(Audited, 1)
	default:
		m.logger.Error("a view differed from a plain scan, and was dropped: please report this",
			"dataset", q.set.dataset, "from", plan.Range.Min, "to", plan.Range.Max)
		m.counts.add(AuditMismatch, 1)
		m.distrustSlices(&q)
		q.set.mu.Lock()
		defer q.set.mu.Unlock()
		// The fault may lie in what the set's views share, so the others are built again too.
		if q.view != nil {
			q.set.ban(q.view, Failed)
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
			if overlap(timesOf(s), q.job.Plan.Range) {
				m.markUnusable(unusableKey{q.set.dataset, s.Blob, allResults}, lastingly)
			}
		}
	}
}

var errNoAudit = errors.New("there is nothing to audit just now")

// compare reads a sample both as a query would and by a plain scan,
// which shares nothing with views but the blocks.
func (m *Manager) compare(ctx context.Context, q *query) (agrees bool, err error) {
	n, maintained := q.look()
	if !maintained || len(n.states) == 0 {
		return false, errNoAudit
	}
	m.pickSample(q, n.states[len(n.states)-1])
	r := q.bestReading(n)
	if r == nil || r.costly {
		return false, errNoAudit
	}
	got, err := m.evaluate(ctx, q.job, r)
	if err != nil {
		return false, err
	}
	want, err := m.cfg.Scanner.Scan(ctx, q.job, r.snapshots)
	if err != nil || len(got.Failures)+len(want.Failures) > 0 {
		return false, errors.Join(err, errNoAudit)
	}
	if want.Partial == nil { // A partial with no rows need not be Empty: it may hold an index of no groups.
		want.Partial = engine.NewPartial(q.job.Plan, q.job.Memory)
	}
	slot := q.job.CPU.Slot()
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
	view  *view
	times sql.Range
	among int
}

func (s *sample) offer(v *view, times sql.Range) {
	s.among++
	if rand.IntN(s.among) == 0 {
		s.view, s.times = v, times
	}
}

// pickSample gives an audit's query its view, plan and window. The ways in which rows come to be served take turns,
// however few panes came by one of them: each event in a pane's history, the flow's closed segments, and the rows past the cutoff.
func (m *Manager) pickSample(q *query, s *state) {
	var samples [numEvents]sample
	samples[Advanced].offer(q.view, sql.Range{Min: s.cutoff, Max: math.MaxInt64})
	for _, kept := range s.closed() {
		if kept.len() > 0 {
			samples[ServedFromFlow].offer(nil, kept.times)
		}
	}
	for v, c := range s.views {
		for _, p := range c.panes {
			for h := p.history; h != 0 && (len(p.fragments) > 0 || rand.IntN(8) == 0); h &= h - 1 {
				samples[bits.TrailingZeros64(uint64(h))].offer(v, p.times)
			}
		}
	}
	pace, way := &m.audits, Advanced
	pace.mu.Lock()
	for e := range numEvents {
		if samples[e].among > 0 && pace.last[e] < pace.last[way] {
			way = e
		}
	}
	pace.turn++
	pace.last[way] = pace.turn
	pace.mu.Unlock()

	q.set.mu.Lock()
	defer q.set.mu.Unlock()
	q.view = samples[way].view
	if q.view != nil && q.view.active {
		*q.job.Plan = *q.view.plan
	} else {
		q.view = nil
	}
	// Some of the neighbours' rows are read as a window's edges are.
	const margin = int64(time.Second)
	times := samples[way].times
	q.job.Plan.Range = sql.Range{Min: times.Min - rand.Int64N(margin), Max: later(times.Max, rand.Int64N(margin))}
}
