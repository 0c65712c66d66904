// Package sched shares a node between tenants: Scheduler hands out the
// processors, and Gate bounds how many queries are under way.
package sched

import (
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
)

// shortJob is the processor time after which a job counts as long. Nothing
// needs to be known of a query in advance: every job starts short.
const shortJob = 30 * time.Millisecond

// A job that has used hugeJob gets a third of the slots at most, if queries of
// several tenants have begun within company. The processors may be shared with
// other roles, and their caches and memory always are.
const (
	hugeJob = time.Second
	company = 2 * time.Second
)

// Upkeep is huge only once it has used hugeUpkeep. A dataset's views do not advance until its step
// ends, and among huge jobs a busy tenant's can wait for the whole of another tenant's scan.
// Other tenants lose little, since the same work in jobs of under hugeJob would rank as high.
const hugeUpkeep = 8 * time.Second

// A tenant is swamped once it has swampJobs, and one of them has waited swampWait.
const (
	swampJobs = 4
	swampWait = 3 * time.Second
)

// class indexes the queues.
type class int

const (
	light class = iota // short, and its tenant has used little since it was last idle, and has few such
	short
	long
	huge
	spare

	classes
)

// Scheduler hands out slots, one for each goroutine that may compute.
//
// Short jobs go before long ones, and long ones never fill every slot. Of the short
// ones, those of tenants that were idle just now go first. One job of each of these
// classes may always run, so none starves. Within a class the tenant that has used
// least goes first, and within a tenant the job of the lowest rank.
//
// Spare jobs, which nobody waits for, have up to half the slots if those are
// free. They give way to short jobs, but keep a quarter against long ones.
type Scheduler struct {
	// CoreWait, which must be set before the first job, is as in pressure.Gauge.
	CoreWait func() float64

	slots int
	now   func() time.Time

	mu      sync.Mutex
	running [classes]int
	// waiting holds, by class, the tenants that have a waiter in that class.
	waiting [classes][]*tenant
	tenants map[account]*tenant
	// floor is the use of the tenant last served. A tenant that was idle starts
	// from there, so idleness earns no credit.
	floor, spareFloor time.Duration
	jobs              uint64
	// latest is who began the last query, and switched when that last changed.
	latest   admit.Tenant
	switched time.Time
}

// account keeps a tenant's spare work from counting against its queries.
type account struct {
	admit.Tenant
	spare bool
}

type tenant struct {
	id      account
	jobs    int
	upkeep  int // the part of jobs that are no queries
	used    time.Duration
	spent   time.Duration    // the part of used since it was last idle
	waiters [classes][]*Slot // by rank
	// runningLight counts its slots of that class that are held.
	runningLight int
}

// New returns a scheduler with that many slots. now must be monotonic.
func New(slots int, now func() time.Time) *Scheduler {
	return &Scheduler{slots: slots, now: now, tenants: map[account]*tenant{}, CoreWait: func() float64 { return 0 }}
}

// Slots is the most goroutines that it pays one job to run.
func (s *Scheduler) Slots() int { return s.slots }

// Job is one query's work on this node.
type Job struct {
	s              *Scheduler
	tenant         *tenant
	serial         uint64
	used, expected time.Duration
	long, upkeep   bool
	costClass      CostClass
	priority       admit.Priority
}

// Priority is the one that the job began with, or was raised to.
func (j *Job) Priority() admit.Priority {
	j.s.mu.Lock()
	defer j.s.mu.Unlock()
	return j.priority
}

// NoteRepeating raises a new query, which has turned out to have a view.
func (j *Job) NoteRepeating() {
	j.s.mu.Lock()
	defer j.s.mu.Unlock()
	if j.priority == admit.New {
		j.priority = admit.Repeating
	}
}

// Begin starts a job, which the caller must End.
func (s *Scheduler) Begin(of admit.Tenant, priority admit.Priority) *Job {
	id := account{of, priority < admit.New}
	s.mu.Lock()
	defer s.mu.Unlock()
	t := s.tenants[id]
	if t == nil {
		t = (&tenant{id: id, used: s.floor})
		if id.spare {
			t.used = s.spareFloor
		}
		s.tenants[id] = t
	}
	if !id.spare && id.Tenant != s.latest {
		s.latest = id.Tenant
		if s.jobs > 0 {
			s.switched = s.now()
		}
	}
	t.jobs++
	s.jobs++
	if priority == admit.Upkeep {
		t.upkeep++
	}
	return &Job{s: s, tenant: t, serial: s.jobs, priority: priority, upkeep: priority == admit.Upkeep}
}

// Swamped reports whether a tenant's queries arrive faster than it is served: it
// has several, and one has waited long for a turn. Taking more would only have
// them all time out, so new ones should be refused until those are through.
func (s *Scheduler) Swamped(id admit.Tenant) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	t := s.tenants[account{id, false}]
	if t == nil || t.jobs-t.upkeep < swampJobs {
		return false
	}
	now := s.now()
	stale := func(l *Slot) bool {
		return now.Sub(l.queued) > swampWait && l.job.used < hugeJob && !l.job.long && !l.job.upkeep
	}
	return slices.ContainsFunc(t.waiters[:], func(queue []*Slot) bool { return slices.ContainsFunc(queue, stale) })
}

// End finishes the job, once its slots are released, and returns the time for
// which it held them.
func (j *Job) End() time.Duration {
	j.s.mu.Lock()
	defer j.s.mu.Unlock()
	if j.upkeep {
		j.tenant.upkeep--
	}
	j.tenant.jobs--
	if j.tenant.jobs == 0 {
		delete(j.s.tenants, j.tenant.id)
	}
	return j.used
}

// Used returns the time for which the job has held slots that it has since given up.
func (j *Job) Used() time.Duration {
	j.s.mu.Lock()
	defer j.s.mu.Unlock()
	return j.used
}

// CouldWiden reports whether another slot of the job would be granted at once, and
// keep nobody waiting.
func (j *Job) CouldWiden() bool {
	s := j.s
	s.mu.Lock()
	defer s.mu.Unlock()
	open := s.open()
	most := open.short
	switch {
	case j.tenant.id.spare:
		most = open.spare
	case j.huge() && s.running[huge] >= s.hugeSlots(open), j.costClass == Hopeless && s.inCompany():
		return false
	case j.used >= shortJob:
		most = open.long
	}
	return s.busy() < most
}

// Expect ranks the job as if it had used d more, ahead of work that cannot yield.
func (j *Job) Expect(d time.Duration) {
	j.s.mu.Lock()
	defer j.s.mu.Unlock()
	j.expected += d
}

func (s *Scheduler) release(l *Slot, spent time.Duration) {
	// Time in the kernel's queue is not the job's doing. Counted in, it would make every job on a starved machine long.
	spent = time.Duration(float64(spent) / (1 + s.CoreWait()))
	l.held = false
	s.running[l.class]--
	l.job.used += spent
	t := l.job.tenant
	if l.class == light {
		t.runningLight--
	}
	t.used += spent
	for t.spent += spent; t.spent >= shortJob && len(t.waiters[light]) > 0; {
		waiter := t.waiters[light][0]
		s.dequeue(waiter)
		s.enqueue(waiter)
	}
}

// before ranks a tenant's jobs. One that has used far less goes first, so a heavy
// alert does not wait for a scan of all history. Jobs of one size go by age: taking
// turns would make them all finish late, and all hold their memory at once.
func (l *Slot) before(other *Slot) bool {
	return l.size < other.size || l.size == other.size && l.job.serial < other.job.serial
}

func (s *Scheduler) enqueue(l *Slot) {
	l.class, l.size = short, bits.Len64(uint64((l.job.used+l.job.expected)/shortJob))
	t := l.job.tenant
	l.queued = s.now()
	if t.id.spare {
		l.class = spare
	} else if l.job.huge() {
		l.class = huge
	} else if l.size > 0 {
		l.class = long
	} else if t.spent < shortJob && t.runningLight+len(t.waiters[light]) < max(s.slots/2, 1) {
		// Use is known only once a slot is given up, and some work can't yield for a second.
		// So a tenant that begins many such jobs at once must not get every light slot.
		l.class = light
	}
	queue := t.waiters[l.class]
	if len(queue) == 0 {
		s.waiting[l.class] = append(s.waiting[l.class], t)
	}
	at := len(queue)
	for at > 0 && l.before(queue[at-1]) {
		at--
	}
	t.waiters[l.class] = slices.Insert(queue, at, l)
}

// dequeue reports whether the slot was waiting.
func (s *Scheduler) dequeue(l *Slot) bool {
	t := l.job.tenant
	at := slices.Index(t.waiters[l.class], l)
	if at < 0 {
		return false
	}
	t.waiters[l.class] = slices.Delete(t.waiters[l.class], at, at+1)
	if len(t.waiters[l.class]) == 0 {
		at = slices.Index(s.waiting[l.class], t)
		s.waiting[l.class] = slices.Delete(s.waiting[l.class], at, at+1)
	}
	return true
}

// dispatch grants slots until none is free or nobody may have one.
func (s *Scheduler) dispatch() {
	for {
		c, ok := s.nextClass()
		if !ok {
			return
		}
		t := slices.MinFunc(s.waiting[c], func(a, b *tenant) int { return int(a.used - b.used) })
		switch c {
		case light, short:
			s.floor = max(s.floor, t.used)
		case spare:
			s.spareFloor = max(s.spareFloor, t.used)
		}
		l := t.waiters[c][0]
		s.dequeue(l)
		s.running[c]++
		if c == light {
			t.runningLight++
		}
		l.granted <- struct{}{}
	}
}

func (s *Scheduler) busy() (slots int) {
	for _, n := range s.running {
		slots += n
	}
	return slots
}

func (s *Scheduler) inCompany() bool {
	return !s.switched.IsZero() && s.now().Sub(s.switched) <= company
}

func (s *Scheduler) hugeSlots(open openSlots) int {
	if !s.inCompany() {
		return open.long
	}
	return min(s.slots/3, open.long)
}

func (s *Scheduler) nextClass() (class, bool) {
	open := s.open()
	// A job cannot be stopped in the middle of a merge or of decoding a column, so
	// light and short ones do not count the slots of the classes after them. The
	// kernel shares the processors until those next yield, and then they wait.
	if len(s.waiting[light]) > 0 && s.running[light] < open.short {
		return light, true
	}
	brief := s.running[light] + s.running[short]
	if len(s.waiting[short]) > 0 && (s.running[short] == 0 || brief < open.short) {
		return short, true
	}
	busy := s.busy()
	switch spares := len(s.waiting[spare]) > 0; {
	case spares && s.running[spare] < max(open.spare/2, 1) && brief+s.running[spare] < open.short:
		return spare, true
	case len(s.waiting[long]) > 0 && (s.running[long] == 0 || busy < open.long):
		return long, true
	case len(s.waiting[huge]) > 0 && (s.running[huge] == 0 || busy < open.long && s.running[huge] < s.hugeSlots(open)):
		return huge, true
	default:
		wanted := len(s.waiting[long]) > 0 || len(s.waiting[huge]) > 0 && s.running[huge] < s.hugeSlots(open)
		return spare, spares && !wanted && s.running[spare] < open.spare && busy < open.short
	}
}
