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
)

const (
	tick = 100 * time.Millisecond
	// lookEvery is how often a dataset's shards are checked for changes.
	lookEvery = 400 * time.Millisecond
	// loading is how long a standby may take to load a shard that it was just told of.
	loading = 30 * time.Second
	// A round is one dataset's rehearsals. These bound the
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
		if r.rounds < maxRounds && d.tenant.rounds < maxTenantRounds && d.needy(now) {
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
		if now.Sub(w.asked) < loading {
			continue
		}
		delete(d.shards, s)
		for _, h := range d.habits {
			h.shelf.Drop(s)
			delete(h.duties, s)
			r.charge(d.tenant, h, habitBytes+h.shelf.Size())
		}
	}
	crowded := d.tenant.habits > maxHabits/2 || r.tight()
	for key, h := range d.habits {
		if h.asking == 0 && !h.alive(now) && (crowded || now.Sub(h.last) > longest) {
			r.charge(d.tenant, h, 0)
			delete(d.habits, key)
			d.tenant.habits--
			r.habits--
		}
	}
	if len(d.habits) == 0 {
		delete(r.datasets, d.id)
	}
	if d.tenant.habits == 0 && r.tenants[d.id.Tenant] == d.tenant {
		delete(r.tenants, d.id.Tenant)
	}
}

// effort returns how far to keep up with a shard's changes for a habit. r.mu is held.
func (r *Runner) effort(d *dataset, h *habit, s order.Shard, lastTouch bool, now time.Time) scan.Effort {
	switch duty := h.duties[s]; {
	case h.failed || !h.alive(now):
	case h.recent(duty.served, now) && lastTouch && h.period >= frequent:
		return scan.Joined
	case h.recent(duty.served, now) && lastTouch:
		return scan.Fresh
	case h.recent(duty.served, now):
		return scan.Settled
	case h.recent(duty.expected, now) && d.shards[s].inherited:
		return scan.Settled
	case h.recent(duty.expected, now) && (!duty.large || d.busy || r.tight()):
		return scan.Mend
	case h.recent(duty.expected, now):
		return scan.Standby
	}
	return scan.Tidy
}

// needsLastTouch reports whether a query is about to come, and would be slow or wasteful as it is.
func (d *dataset) needsLastTouch(h *habit, now time.Time) bool {
	return !h.failed && h.readyFor != h.last && (h.period < frequent || h.cost > heavy) && h.soon(now, d.touching) && h.serves(now)
}

func (d *dataset) needy(now time.Time) bool {
	for _, h := range d.habits {
		if h.caughtUp < d.changes || d.needsLastTouch(h, now) {
			return true
		}
	}
	return false
}

// party is habits that are rehearsed together, with all that it needs from under the lock.
type party struct {
	habits     []*habit
	rehearsals []*scan.Rehearsal
	// efforts has one for each habit, for each shard to visit.
	efforts   map[order.Shard][]scan.Effort
	lastTouch bool
}

// round rehearses what has changed, and breaks off for queries that are about to come.
func (r *Runner) round(ctx context.Context, d *dataset) {
	cpu := r.cfg.CPU.BeginSpare(sched.Tenant(d.id.Tenant))
	defer func() {
		r.busy.Add(int64(cpu.End()))
		r.mu.Lock()
		defer r.mu.Unlock()
		d.rehearsing = false
		d.tenant.rounds--
		r.rounds--
	}()
	var looked time.Time
	urgent := func() {
		if time.Since(looked) >= tick {
			r.rehearse(ctx, d, r.gather(d, true), cpu, func() {})
			looked = time.Now()
		}
	}
	urgent()
	r.rehearse(ctx, d, r.gather(d, false), cpu, urgent)
}

// gather returns the habits that need their last touch, or else those that are
// behind, and counts them as rehearsed. Those due first go first.
func (r *Runner) gather(d *dataset, lastTouch bool) *party {
	r.mu.Lock()
	defer r.mu.Unlock()
	p, now, since := &party{efforts: map[order.Shard][]scan.Effort{}, lastTouch: lastTouch}, time.Now(), d.changes
	for _, h := range d.habits {
		if lastTouch && d.needsLastTouch(h, now) || !lastTouch && h.caughtUp < d.changes {
			p.habits = append(p.habits, h)
		}
	}
	slices.SortFunc(p.habits, func(a, b *habit) int { return a.due().Compare(b.due()) })
	for _, h := range p.habits {
		how := &scan.Rehearsal{Soon: h.readyFor == h.last && h.alive(now), Tight: r.tight()}
		how.Job = scan.Job{Dataset: d.id, Patience: blobPatience, Shelf: h.shelf}
		if how.Plan, how.Step, how.Slack = h.next(now); !h.alive(now) {
			how.Plan = h.plan // There is no telling when it will come.
		}
		if lastTouch {
			h.readyFor, since = h.last, 0
		}
		since, h.caughtUp = min(since, h.caughtUp), d.changes
		p.rehearsals = append(p.rehearsals, how)
	}
	for s, w := range d.shards {
		if w.changed > since || since == 0 {
			for _, h := range p.habits {
				p.efforts[s] = append(p.efforts[s], r.effort(d, h, s, lastTouch, now))
			}
		}
	}
	return p
}

func (r *Runner) rehearse(ctx context.Context, d *dataset, p *party, cpu *sched.Job, between func()) {
	if len(p.habits) == 0 {
		return
	}
	for _, how := range p.rehearsals {
		how.CPU, how.Memory = cpu, r.cfg.Memory.Open(budget.Tenant(d.id.Tenant), r.cfg.WorkBytes)
		defer how.Memory.Close()
	}
	before, began := cpu.Used(), time.Now()
	for s, efforts := range p.efforts {
		for i, how := range p.rehearsals {
			how.Effort = efforts[i]
		}
		// Nothing holds these blocks. If one is collected, it was replaced, and
		// that brings another rehearsal.
		if v, ok := r.cfg.Peek(d.id, s); ok && ctx.Err() == nil {
			r.cfg.Scanner.Rehearse(ctx, p.rehearsals, &v, func(i int) int64 {
				between()
				return r.recharge(d, p.habits[i])
			})
		}
	}
	r.rehearsals.Add(int64(len(p.habits)))
	each := (cpu.Used() - before) / time.Duration(len(p.habits))
	r.mu.Lock()
	defer r.mu.Unlock()
	if p.lastTouch {
		d.touching = max(time.Since(began), d.touching/32*31)
	}
	for i, how := range p.rehearsals {
		h := p.habits[i]
		if panicked, ok := errors.AsType[*guard.Panic](how.Err); ok {
			r.logger.Error("preparing a query panicked", "panic", panicked.Value, "stack", string(panicked.Stack))
		}
		if how.Err != nil && !h.failed { // It may have missed shards.
			h.failed, h.caughtUp = !errors.Is(how.Err, budget.ErrBusy), 0
		}
		if p.lastTouch {
			h.prepared = each
		}
		r.charge(d.tenant, h, habitBytes+h.shelf.Size())
	}
}

// recharge brings a habit's charge up to date, and returns its room.
func (r *Runner) recharge(d *dataset, h *habit) int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.charge(d.tenant, h, habitBytes+h.shelf.Size())
	return r.room(d.tenant, h)
}
