package compactor

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternwatch/shardlog/internal/shard"
)

// No tenant may hold up the compaction of others.
//
//   - Tenants take turns at the workers.
//   - A tenant whose deletes turn out to be costly has them applied in the slow queue:
//     one job at a time, which holds no processor or memory that other jobs wait for.
//   - A job that fails again and again is reported, and holds up only its own blocks.

const (
	// Searching a job's blocks for deleted rows is costly if it takes more processor
	// time than costlySearch, plus costlyPerRow for each row.
	costlySearch = time.Second
	costlyPerRow = 2 * time.Microsecond
	// slowFor is how long a tenant stays in the slow queue after a costly search.
	slowFor = 10 * time.Minute
	// slowTurn is how long a job in the slow queue goes on to further blocks.
	slowTurn = 5 * time.Second
)

var (
	errCostly   = errors.New("its deletes are costly, so it moves to the slow queue")
	errTooLarge = errors.New("decoding it takes more memory than this compactor has: give compactors more, or drop the dataset")
)

// sortRoundRobin orders jobs so that each tenant's first comes before any tenant's second,
// counting those that are running. Within a round the most overdue goes first.
func sortRoundRobin(jobs []job, running map[shard.TenantID]int) {
	slices.SortFunc(jobs, func(a, b job) int { return cmp.Compare(a.start, b.start) })
	ahead := maps.Clone(running)
	for i := range jobs {
		tenant := jobs[i].dataset.Tenant
		jobs[i].round = ahead[tenant]
		ahead[tenant]++
	}
	slices.SortStableFunc(jobs, func(a, b job) int { return cmp.Compare(a.round, b.round) })
}

// slowQueue is guarded by Node.mu.
type slowQueue struct {
	taken bool
	// tenants has those whose deletes are costly.
	tenants map[shard.TenantID]*slowTenant
}

type slowTenant struct{ until, lastTurn, lastAsked time.Time }

func (l *slowQueue) has(tenant shard.TenantID) bool {
	t := l.tenants[tenant]
	if t != nil && time.Now().After(t.until) {
		delete(l.tenants, tenant)
		return false
	}
	return t != nil
}

func (l *slowQueue) add(tenant shard.TenantID) {
	if l.tenants[tenant] == nil {
		l.tenants[tenant] = &slowTenant{}
	}
	l.tenants[tenant].until = time.Now().Add(slowFor)
}

// take gives the lane to a tenant, unless it is in use or another has waited longer.
func (l *slowQueue) take(tenant shard.TenantID) bool {
	t, now := l.tenants[tenant], time.Now()
	t.lastAsked = now
	for _, other := range l.tenants {
		if l.taken || other.lastTurn.Before(t.lastTurn) && now.Sub(other.lastAsked) < 3*tick {
			return false
		}
	}
	l.taken, t.lastTurn = true, now
	return true
}

func (n *Node) isSlow(tenant shard.TenantID) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.slow.has(tenant)
}

func (n *Node) markSlow(id shard.DatasetID) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.slow.has(id.Tenant) {
		n.logger.Warn("a tenant's deletes are costly to apply, and will be applied one job at a time", "dataset", id)
	}
	n.slow.add(id.Tenant)
}

// cpuLimit is a context that fails once its goroutine has used some processor time. Time
// on the clock would not do: on a starved machine every tenant would pass for costly.
// The goroutine must be locked to its thread, and be the only one to call Err.
type cpuLimit struct {
	context.Context
	until time.Duration
	calls uint
	// exceeded is called once, and returns the error for Err, which may be nil.
	exceeded func() error
	err      error
}

func withCPULimit(ctx context.Context, limit time.Duration, exceeded func() error, work func(context.Context) error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	return work(&cpuLimit{Context: ctx, until: threadTime() + limit, exceeded: exceeded})
}

func (c *cpuLimit) Err() error {
	const clockEvery = 256 // Err may be called for every row.
	c.calls++
	if c.calls%clockEvery == 0 {
		return c.Pause()
	}
	return cmp.Or(c.err, c.Context.Err())
}

// Pause implements sql.Pauser.
func (c *cpuLimit) Pause() error {
	if c.exceeded != nil && threadTime() > c.until {
		c.err, c.exceeded = c.exceeded(), nil
	}
	return cmp.Or(c.err, c.Context.Err())
}

func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // without that clock nothing is costly
	return time.Duration(t.Nano())
}
