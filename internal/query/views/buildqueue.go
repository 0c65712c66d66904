package views

import (
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/query/views/policy"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// buildQueue bounds the builds that are under way on a node. Each step of one queues
// again, at the time that the policy gives it, so nobody waits for ever.
type buildQueue struct {
	mu   sync.Mutex
	free int
	// running counts the steps under way, overlong ones too.
	running int
	// waiting has when each builder's turn is due.
	waiting map[*builder]time.Time
	// overlong counts each tenant's steps that have outlasted their turn. Those have given
	// up their places, so that they hold up only their own tenant's builds in that lane.
	overlong map[tenantLane]int
}

type tenantLane struct {
	tenant shard.TenantID
	lane   int
}

func (b *builder) tenantLane() tenantLane { return tenantLane{b.mt.set.dataset.Tenant, b.lane} }

// enter reports whether a step that is due at a time may start now. If not, the builder is woken when it should ask again.
func (q *buildQueue) enter(b *builder, due time.Time) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if earlier, queued := q.waiting[b]; queued && earlier.Before(due) {
		due = earlier
	}
	q.waiting[b] = due
	ahead := 0
	for other, otherDue := range q.waiting {
		if otherDue.Before(due) && q.overlong[other.tenantLane()] == 0 {
			ahead++
		}
	}
	if ahead >= q.free || q.overlong[b.tenantLane()] > 0 {
		return false
	}
	delete(q.waiting, b)
	q.free--
	q.running++
	return true
}

// run runs a step that has entered.
func (q *buildQueue) run(b *builder, step func() error) error {
	tenant := b.tenantLane()
	change := func(free, overlong, running int) {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.free, q.running = q.free+free, q.running+running
		q.overlong[tenant] += overlong
		if q.overlong[tenant] == 0 {
			delete(q.overlong, tenant)
		}
		q.wakeAll()
	}
	turn := time.AfterFunc(policy.BuildTurn, func() { change(1, 1, 0) })
	defer func() {
		if turn.Stop() {
			change(1, 0, -1)
		} else {
			change(0, -1, -1)
		}
	}()
	return step()
}

// holdsUp reports whether a builder is waiting for others' builds.
func (q *buildQueue) holdsUp(b *builder) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	_, queued := q.waiting[b]
	return queued
}

// count returns how many builders are waiting, and how many have a step under way.
func (q *buildQueue) count() (waiting, running int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.waiting), q.running
}

// withdraw takes a builder out of the queue, if it is there.
func (q *buildQueue) withdraw(b *builder) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if _, queued := q.waiting[b]; queued {
		delete(q.waiting, b)
		q.wakeAll()
	}
}

func (q *buildQueue) wakeAll() {
	for b := range q.waiting {
		wake(b.woken)
	}
}
