package alert

import (
	"sync"

	"github.com/lanternwatch/shardlog/internal/shard"
)

const (
	// tenantWorkers bounds the evaluations that one tenant has under way in one queue. It leaves
	// most of the tenant's concurrent queries to its dashboards.
	tenantWorkers = 12
	// nodeWorkers bounds the evaluations under way on a node, for each kind of queue.
	nodeWorkers = 256
)

// queue runs evaluations that are due. Each tenant's wait in order, and tenants take turns,
// so no rule starves. Rules whose last evaluation failed or was slow have queues of their
// own, so that an unreadable dataset does not hold up the rules on the others.
//
// A rule is queued at most once, which bounds the queue.
type queue struct {
	quick, slow chan struct{}

	mu      sync.Mutex
	tenants map[queueKey]*tenantQueue
}

type queueKey struct {
	tenant shard.TenantID
	slow   bool
}

type tenantQueue struct {
	waiting []func()
	workers int
}

func newQueue() *queue {
	return &queue{quick: make(chan struct{}, nodeWorkers), slow: make(chan struct{}, nodeWorkers), tenants: map[queueKey]*tenantQueue{}}
}

// add queues a job in a queue that is to have at most so many workers.
func (q *queue) add(key queueKey, workers int, job func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	l := q.tenants[key]
	if l == nil {
		l = new(tenantQueue)
		q.tenants[key] = l
	}
	l.waiting = append(l.waiting, job)
	if l.workers < workers {
		l.workers++
		go q.work(key, l)
	}
}

func (q *queue) work(key queueKey, l *tenantQueue) {
	slots := q.quick
	if key.slow {
		slots = q.slow
	}
	for job := q.take(key, l); job != nil; job = q.take(key, l) {
		slots <- struct{}{}
		job()
		<-slots
	}
}

// take returns a queue's next job, or nil if the worker is to end.
func (q *queue) take(key queueKey, l *tenantQueue) func() {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(l.waiting) > 0 {
		job := l.waiting[0]
		l.waiting[0], l.waiting = nil, l.waiting[1:]
		return job
	}
	l.workers--
	if l.workers == 0 {
		delete(q.tenants, key)
	}
	return nil
}
