package views

import (
	"context"
	"errors"
	"math"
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
}

// maybeAudit checks the view that has just served a query, in the background, if an audit is due.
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
		q.set.mu.Lock()
		defer q.set.mu.Unlock()
		// The fault may lie in what the set's views share, so the others are built again too.
		q.set.ban(q.view, Failed)
		if q.set.maintainer != nil {
			q.set.dropAll()
		}
	}
	return used
}

var errNoAudit = errors.New("there is nothing to audit just now")

// compare reads a part of the query's window both from its view and by a plain scan,
// which shares nothing with views but the blocks.
func (m *Manager) compare(ctx context.Context, q *query) (agrees bool, err error) {
	n, maintained := q.look()
	if !maintained || !n.has(q.view) {
		return false, errNoAudit
	}
	q.job.Plan.Range = sampleOf(q.job.Plan.Range, n.states[len(n.states)-1].views[q.view].panes)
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

// sampleOf returns a part of a window that has one of the panes and some of its
// neighbours' rows. One time in four it is the last pane and all that comes after.
func sampleOf(window sql.Range, panes []*pane) sql.Range {
	if len(panes) == 0 {
		return window
	}
	const margin = int64(time.Second)
	times := sql.Range{Min: panes[len(panes)-1].times.Min, Max: math.MaxInt64}
	if rand.IntN(4) > 0 {
		times = panes[rand.IntN(len(panes))].times
	}
	return window.Intersect(sql.Range{Min: times.Min - rand.Int64N(margin), Max: later(times.Max, rand.Int64N(margin))})
}
