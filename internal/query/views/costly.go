package views

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A view outlives the queries that it was made for, and a plan can take seconds over each row. So a step counts the work of
// each view's expressions, in a sql.Meter's units of a nanosecond at worst. Unlike time, that does not grow when the node is short of processors.
const (
	// maxAbandonedWork is the most for a view whose queries were cancelled or timed out.
	maxAbandonedWork = 1 << 28
	// Most patterns take a small part of what they count for. So that holds only in a step that has also computed for
	// abandonedTime, and abandonedPerRow more for each row. An ordinary plan is thus built even if a scan would take too long.
	abandonedTime, abandonedPerRow = 250 * time.Millisecond, 2 * time.Microsecond
	// A task reports its work in lots of workLot.
	workLot = 1 << 24
)

var errTooCostly = errors.New("the view's expressions take too long")

// interest is what has become of a view's queries.
type interest struct {
	running atomic.Int32
	// gaveUp is set if the last one to end was cancelled or timed out.
	gaveUp atomic.Bool
}

func (i *interest) begin() { i.running.Add(1) }

func (i *interest) end(gaveUp bool) {
	i.gaveUp.Store(gaveUp)
	i.running.Add(-1)
}

func (i *interest) abandoned() bool { return i.running.Load() == 0 && i.gaveUp.Load() }

// taskContext is a sql.Pauser and a sql.WorkLimiter for one task.
type taskContext struct {
	context.Context
	step *step
	view *view
	// work is that of all the view's tasks in the step.
	work       *atomic.Int64
	unreported *int
	began      time.Time
}

func (c taskContext) Pause() error { return sql.Pause(c.Context) }

func (c taskContext) CountWork(units int) error {
	const unitsPerRow = 16
	*c.unreported += units
	if *c.unreported < workLot {
		return nil
	}
	s := c.step
	units, *c.unreported = *c.unreported, 0
	s.effort.begun.Add(int64(units) / unitsPerRow)
	abandoned := c.work.Add(int64(units)) > maxAbandonedWork && c.view.interest.abandoned()
	if abandoned && s.job.CPU.Used() > abandonedTime+time.Duration(s.rowsRead.Load())*abandonedPerRow || s.isOverdue(c.began) {
		return errTooCostly
	}
	return nil
}

func (s *step) contextFor(ctx context.Context, v *view, began time.Time) taskContext {
	s.resultsMu.Lock()
	defer s.resultsMu.Unlock()
	if s.work[v] == nil {
		s.work[v] = new(atomic.Int64)
	}
	return taskContext{ctx, s, v, s.work[v], new(int), began}
}

// unpublished is the bytes that steps under way have added to panes. Views are charged, and
// evicted, only when a step ends, and one step can build thousands of them.
type unpublished struct {
	mu      sync.Mutex
	bytes   int64
	tenants map[shard.TenantID]int64
}

// add returns the node's total, and whether the tenant has at least an equal share of it.
func (u *unpublished) add(id shard.TenantID, bytes int64) (total int64, greedy bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.bytes += bytes
	u.tenants[id] += bytes
	if u.tenants[id] == 0 {
		delete(u.tenants, id)
	}
	return u.bytes, u.tenants[id]*int64(len(u.tenants)) >= u.bytes
}

var errNoCapacity = errors.New("the view's new panes do not fit")

// grow counts bytes that a task would add to its view, or fails if there is no room for them.
func (s *step) grow(bytes int64) error {
	if bytes <= smallFragmentBytes {
		return nil // These are bounded by the number of tasks.
	}
	tenant := s.set.dataset.Tenant
	total, greedy := s.unpublished.add(tenant, bytes)
	if greedy && total > s.cfg.KeepBytes/2 {
		s.unpublished.add(tenant, -bytes)
		return errNoCapacity
	}
	s.grown.Add(bytes)
	return nil
}
