package ahead

import (
	"context"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/query/budget"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/sched"
)

// maxParty bounds the habits that pass over a backlog together. More would share
// more decoding, but the one due first waits for them all.
const maxParty = 16

// party is the habits that are next to be rehearsed, with what that needs from
// under the lock.
type party struct {
	jobs   []*scan.Job
	hows   []scan.Rehearsal
	shards []order.Shard
}

// nextParty returns nil if the neediest habit has been in a party since its last
// rehearsal, can't wait for others, or is alone.
func (r *Runner) nextParty(d *dataset) *party {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	mayJoin := func(h *habit) bool { return !h.joined && !h.soon(now) && d.needy(h, now) }
	if h := d.neediest(now); h == nil || !mayJoin(h) {
		return nil
	}
	var habits []*habit
	for _, h := range d.habits {
		if mayJoin(h) {
			habits = append(habits, h)
		}
	}
	if len(habits) < 2 {
		return nil
	}
	slices.SortFunc(habits, func(a, b *habit) int { return a.due().Compare(b.due()) })
	p, caughtUp := &party{}, d.changes
	for _, h := range habits[:min(len(habits), maxParty)] {
		plan, how := h.next(now)
		how.Standby, h.joined, caughtUp = h.standby, true, min(caughtUp, h.caughtUp)
		p.jobs = append(p.jobs, &scan.Job{Dataset: d.id, Plan: plan, Patience: blobPatience, Shelf: h.shelf})
		p.hows = append(p.hows, how)
	}
	for s, w := range d.shards {
		if w.changed > caughtUp {
			p.shards = append(p.shards, s)
		}
	}
	return p
}

// scanTogether does a party's scanning, and breaks off for queries that are about
// to come. Whatever it leaves undone falls to each habit's own rehearsal.
func (r *Runner) scanTogether(ctx context.Context, d *dataset, p *party, cpu *sched.Job) error {
	memory := r.cfg.Memory.Open(budget.Tenant(d.id.Tenant), r.cfg.WorkBytes)
	defer memory.Close()
	for _, job := range p.jobs {
		job.CPU, job.Memory = cpu, memory
	}
	between := func() {
		for e := r.urgentErrand(d); e != nil; e = r.urgentErrand(d) {
			r.runErrand(ctx, d, e, cpu)
		}
	}
	for _, s := range p.shards {
		if v, ok := r.cfg.Peek(d.id, s); ok {
			if err := r.cfg.Scanner.Together(ctx, p.jobs, p.hows, &v, between); err != nil {
				return err
			}
		}
	}
	return nil
}

// urgentErrand returns the last preparations for a query, or nil if none is due.
func (r *Runner) urgentErrand(d *dataset) *errand {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	if h := d.first(func(h *habit) bool { return h.needsLastTouch(now) && d.needy(h, now) }); h != nil {
		return r.errandFor(d, h, now)
	}
	return nil
}
