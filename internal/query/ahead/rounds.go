package ahead

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/query/budget"
	"github.com/lanternwatch/shardlog/internal/query/guard"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/sched"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

const (
	tick = 100 * time.Millisecond
	// lookEvery is how often a dataset's shards are checked for changes.
	lookEvery = 400 * time.Millisecond
	// A round is one dataset's rehearsals, one after another. These bound the
	// rounds under way, and so their memory. The scheduler shares out processors.
	maxRounds       = 32
	maxTenantRounds = 4
	// blobPatience is short, since a rehearsal can be left undone.
	blobPatience = 2 * time.Second
)

// version changes when a shard's settled rows do. Fresh blocks leave it alone.
type version struct {
	newest           shard.BlockID
	oldest           shard.BlockID
	deleted, expired order.Position
}

func versionOf(v *scan.View) version {
	is := version{expired: v.Expiry.Position}
	if len(v.Deletes) > 0 {
		is.deleted = v.Deletes[len(v.Deletes)-1].Position
	}
	for _, b := range slices.Backward(v.Blocks) {
		if is.oldest = v.Blocks[0].ID; b.Level > 0 {
			is.newest = b.ID
			break
		}
	}
	return is
}

// Run rehearses until ctx ends. With no habits it does not even tick.
func (r *Runner) Run(ctx context.Context) {
	var rounds sync.WaitGroup
	defer rounds.Wait()
	for {
		due, idle := r.due(time.Now())
		for _, d := range due {
			rounds.Go(func() { r.round(ctx, d) })
		}
		wake, next := r.wake, (<-chan time.Time)(nil)
		if !idle {
			wake, next = nil, time.After(tick)
		}
		select {
		case <-wake:
		case <-next:
		case <-ctx.Done():
			return
		}
	}
}

// due returns the datasets for which to start a round.
func (r *Runner) due(now time.Time) (due []*dataset, idle bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, d := range r.datasets {
		if d.rehearsing {
			continue
		}
		if now.Sub(d.looked) >= lookEvery {
			r.look(d, now)
		}
		if r.rounds < maxRounds && d.tenant.rounds < maxTenantRounds && d.neediest(now) != nil {
			d.rehearsing = true
			d.tenant.rounds++
			r.rounds++
			due = append(due, d)
		}
	}
	return due, len(r.datasets) == 0
}

// look notes which shards have changed, and forgets what is no longer asked for.
// r.mu is held, and no rehearsal of the dataset is running.
func (r *Runner) look(d *dataset, now time.Time) {
	d.looked, d.busy = now, r.cfg.Busy()
	for s, w := range d.shards {
		if v, ok := r.cfg.Peek(d.id, s); ok && now.Sub(w.asked) < longest {
			if is := versionOf(&v); is != w.version {
				d.changes++
				w.version, w.changed = is, d.changes
			}
			continue
		}
		delete(d.shards, s)
		for _, h := range d.habits {
			h.shelf.Drop(s)
		}
	}
	crowded := d.tenant.habits > maxHabits/2 || r.room(d.tenant) < habitBytes
	for key, h := range d.habits {
		switch alive := h.alive(now); {
		case alive && !d.pauses(h):
		case !alive && (crowded || now.Sub(h.last) > longest):
			r.charge(d.tenant, h, 0)
			delete(d.habits, key)
			d.tenant.habits--
			r.habits--
		case h.bytes > habitBytes:
			h.shelf = &scan.Shelf{}
			r.charge(d.tenant, h, habitBytes)
		}
	}
	if len(d.habits) == 0 {
		delete(r.datasets, d.id)
	}
	if d.tenant.habits == 0 && r.tenants[d.id.Tenant] == d.tenant {
		delete(r.tenants, d.id.Tenant)
	}
}

func (h *habit) needsLastTouch(now time.Time) bool {
	return !h.standby && h.readyFor != h.last && h.soon(now)
}

// pauses reports whether a habit is not to be rehearsed for now.
func (d *dataset) pauses(h *habit) bool { return h.failed || h.standby && d.busy }

// needy reports whether a habit wants a rehearsal.
func (d *dataset) needy(h *habit, now time.Time) bool {
	return (h.caughtUp < d.changes || h.needsLastTouch(now)) && !d.pauses(h) && h.alive(now)
}

func (d *dataset) neediest(now time.Time) *habit {
	return d.first(func(h *habit) bool { return d.needy(h, now) })
}

// first returns, of the habits that pass a test, the one due first.
func (d *dataset) first(test func(*habit) bool) (first *habit) {
	for _, h := range d.habits {
		if test(h) && (first == nil || h.due().Before(first.due())) {
			first = h
		}
	}
	return first
}

// errand is one rehearsal, with all that it needs from under the lock.
type errand struct {
	habit  *habit
	plan   *sql.Plan
	shelf  *scan.Shelf
	how    scan.Rehearsal
	shards []order.Shard
}

func (r *Runner) round(ctx context.Context, d *dataset) {
	cpu := r.cfg.CPU.BeginSpare(sched.Tenant(d.id.Tenant))
	defer func() { r.busy.Add(int64(cpu.End())) }()
	for {
		if p := r.nextParty(d); p != nil {
			// An error that lasts is met again by the habit that it belongs to.
			_ = r.guarded(func() error { return r.scanTogether(ctx, d, p, cpu) })
		}
		e := r.nextErrand(ctx, d)
		if e == nil {
			return
		}
		r.runErrand(ctx, d, e, cpu)
	}
}

func (r *Runner) guarded(work func() error) error {
	err := guard.Run(work)
	if p, ok := errors.AsType[*guard.Panic](err); ok {
		r.logger.Error("preparing a query panicked", "panic", p.Value, "stack", string(p.Stack))
	}
	return err
}

func (r *Runner) runErrand(ctx context.Context, d *dataset, e *errand, cpu *sched.Job) {
	before := cpu.Used()
	err := r.guarded(func() error { return r.rehearse(ctx, d.id, e, cpu) })
	r.rehearsals.Add(1)
	r.mu.Lock()
	defer r.mu.Unlock()
	if e.habit.failed = err != nil && !errors.Is(err, budget.ErrBusy); e.how.Fresh {
		e.habit.prepared = cpu.Used() - before
	}
	r.charge(d.tenant, e.habit, habitBytes+e.shelf.Size())
}

// nextErrand returns nil, and ends the round, if there is nothing to do.
func (r *Runner) nextErrand(ctx context.Context, d *dataset) *errand {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	if now.Sub(d.looked) >= lookEvery {
		r.look(d, now)
	}
	h := d.neediest(now)
	if h == nil || ctx.Err() != nil {
		d.rehearsing = false
		d.tenant.rounds--
		r.rounds--
		return nil
	}
	return r.errandFor(d, h, now)
}

// errandFor counts the habit as rehearsed. r.mu is held.
func (r *Runner) errandFor(d *dataset, h *habit, now time.Time) *errand {
	e := &errand{habit: h, shelf: h.shelf}
	e.plan, e.how = h.next(now)
	e.how.Room, e.how.Soon = r.room(d.tenant), !h.standby && h.soon(now)
	e.how.Standby = h.standby
	lastTouch := h.needsLastTouch(now)
	if lastTouch {
		e.how.Fresh, e.how.Whole, h.readyFor = h.period < frequent || h.cost > heavy, h.period >= frequent && h.cost > heavy, h.last
	}
	for s, w := range d.shards {
		if lastTouch || w.changed > h.caughtUp {
			e.shards = append(e.shards, s)
		}
	}
	h.caughtUp, h.joined = d.changes, false
	return e
}

func (r *Runner) rehearse(ctx context.Context, id shard.DatasetID, e *errand, cpu *sched.Job) error {
	memory := r.cfg.Memory.Open(budget.Tenant(id.Tenant), r.cfg.WorkBytes)
	defer memory.Close()
	job := &scan.Job{Dataset: id, Plan: e.plan, CPU: cpu, Memory: memory, Patience: blobPatience, Shelf: e.shelf}
	for _, s := range e.shards {
		// Nothing holds these blocks. If one is collected, it was replaced, and
		// that brings another rehearsal.
		v, ok := r.cfg.Peek(id, s)
		if !ok {
			continue
		}
		before := e.shelf.Size()
		if err := r.cfg.Scanner.Rehearse(ctx, job, &v, e.how); err != nil {
			return err
		}
		e.how.Room -= e.shelf.Size() - before
	}
	return nil
}
