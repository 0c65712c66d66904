// Package sched shares a node between tenants: Scheduler hands out the
// processors, and Gate bounds how many requests are under way.
package sched

import (
	"math"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
)

// shortJob is the processor time after which a job counts as long. Nothing
// needs to be known of a query in advance: every job starts short.
const shortJob = 30 * time.Millisecond

// boundedJob takes the place of shortJob for a job that is marked as bounded.
const boundedJob = 400 * time.Millisecond

// A job that has used hugeJob gets a third of the slots at most, if requests of
// several tenants have begun within company. The processors may be shared with
// other roles, and their caches and memory always are.
const (
	hugeJob = time.Second
	company = 2 * time.Second
)

// Upkeep and rules are huge only once they have used hugeUpkeep. A dataset's views do not advance until its step
// ends, and among huge jobs a busy tenant's can wait for the whole of another tenant's scan.
// Other tenants lose little, since the same work in jobs of under hugeJob would rank as high.
const hugeUpkeep = 8 * time.Second

// Within a tenant, a job ranks as if it had begun later by sizeSlack times its size, and earlier by
// headStart for each step of its priority. So one that was admitted is passed only for so long.
const (
	sizeSlack = 4
	headStart = 2 * scanWait
)

// maxRest keeps one huge job from idling a processor for minutes, under a duty cycle.
const maxRest = time.Second

// backgroundShare is the part of all slots' time that background work gets under any load.
const backgroundShare = 0.1

// class indexes the queues.
type class int

const (
	rule class = iota // short, with the priority of alerts
	longRule
	longUpkeep
	build  // long upkeep that makes what views lack
	panels // a build that no alert needs yet
	light  // short, and its tenant has used little since it was last idle, and has few such
	short
	paced
	long
	huge
	background
	spare

	classes
)

// Scheduler hands out slots, one for each goroutine that may compute.
//
// Rules wait only for each other, as does long upkeep, without which they would have ever more to scan. Builds get what it leaves.
// Of the rest, short jobs go before long ones, and long ones never fill
// every slot. Of the short ones, those of tenants that were idle just now go first. One job of each of these
// classes may always run, so none starves. Within a class the tenant that has used
// least goes first, and within a tenant the job of the lowest rank.
//
// A tenant whose jobs have queued for Burst runs half as many at once as there are slots, while others are
// asking. Each step of their requests needs a core at once, in this process and in those beside it.
// That leaves out its upkeep, since its rules would fall behind for good, but not the builds of its panels.
//
// Background and spare jobs have up to half the slots if those are free. The former give way to short jobs
// down to backgroundShare, and keep a quarter against long ones.
type Scheduler struct {
	// These must be set before the first job. CoreWait is as in pressure.Gauge.
	CoreWait func() float64
	// Load is how busy the machine has been since it was last asked, from 0 to 1.
	Load func() float64
	// Unhurried reports whether paced work has no deadline, and so can do with a part of a slot on a busy machine.
	Unhurried func() bool
	Burst     time.Duration

	slots int
	now   func() time.Time

	mu      sync.Mutex
	running [classes]int
	served  [classes]time.Time // when each was last granted a slot
	// waiting holds, by class, the tenants that have a waiter in that class.
	waiting [classes][]*tenant
	tenants map[account]*tenant
	// floor is the use of the tenant last served. A tenant that was idle starts
	// from there, so idleness earns no credit.
	floor, spareFloor time.Duration
	// latest is who began the last request, if anyone has asked, and switched when that last changed.
	asked    bool
	latest   admit.Tenant
	switched time.Time
	// lastBegan is the latest of all jobs' beginnings.
	lastBegan time.Time
	// backgroundDue is when background work will have had less than its share.
	backgroundDue time.Time
	// elastic is what elasticSlots worked out when it last stretched.
	elastic   float64
	stretched time.Time
	// strainedUntil is in the future while Strained holds.
	strainedUntil time.Time
	// shedding is set from Shed until shedEnd fires.
	shedding  bool
	shedEnd   *time.Timer
	dutyCycle float64
	speed     speed
}

// account keeps a tenant's background and spare work from counting against its queries.
type account struct {
	admit.Tenant
	spare bool
}

type tenant struct {
	id                   account
	jobs                 int
	upkeep               int    // the part of jobs that are no queries
	begun                int    // the part that has that priority
	scans                []*Job // those that Admit has let in
	stalled, outOfMemory []*Job
	refusals             fading    // for the sake of those
	lackedMemory         time.Time // when one of a crowd was last refused for want of it
	used                 time.Duration
	spent                time.Duration    // the part of used since it was last idle
	waiters              [classes][]*Slot // by rank
	running              [classes]int
	// It has had short or long jobs waiting from queuedFrom, with no gap to speak of, until at least queuedTo.
	queuedFrom, queuedTo time.Time
}

// New returns a scheduler with that many slots. now must be monotonic.
func New(slots int, now func() time.Time) *Scheduler {
	return &Scheduler{
		CoreWait: func() float64 { return 0 }, Load: func() float64 { return 1 }, Unhurried: func() bool { return false }, Burst: time.Second / 2,
		slots: slots, now: now, tenants: map[account]*tenant{}, dutyCycle: 1, speed: speed{firstPerRow},
	}
}

// Slots is the most goroutines that it pays one job to run.
func (s *Scheduler) Slots() int { return s.slots }

// SetDutyCycle has each slot work only that part of its time, which is above 0 and at most 1.
func (s *Scheduler) SetDutyCycle(part float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dutyCycle = part
}

// Idle reports whether every slot is free, and no tenant is remembered.
func (s *Scheduler) Idle() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.busy() == 0 && len(s.tenants) == 0
}

func (s *Scheduler) floorOf(id account) *time.Duration {
	if id.spare {
		return &s.spareFloor
	}
	return &s.floor
}

// release frees a slot that was held for spent.
func (s *Scheduler) release(l *Slot, spent time.Duration, now time.Time) {
	c, t := l.class, l.job.tenant
	if c == background {
		s.backgroundDue = now.Add(time.Duration(float64(spent) * (1/(backgroundShare*float64(s.slots)) - 1)))
	}
	duty := s.dutyCycle
	if c == paced {
		slots := s.pacedSlots(now)
		duty = min(duty, slots/math.Ceil(slots))
	}
	if duty == 1 {
		s.running[c]--
	} else {
		time.AfterFunc(min(time.Duration(float64(spent)*(1/duty-1)), maxRest), func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.running[c]--
			s.dispatch(s.now())
		})
	}
	// Time in the kernel's queue is not the job's doing. Counted in, it would make every job on a starved machine long.
	spent = time.Duration(float64(spent) / (1 + s.CoreWait()))
	l.held = false
	l.job.used += spent
	t.running[c]--
	t.used += spent
	for t.spent += spent; t.spent >= shortJob && len(t.waiters[light]) > 0; {
		waiter := t.waiters[light][0]
		s.dequeue(waiter, now)
		s.enqueue(waiter, now)
	}
}

// classify sets the slot's class and rank. Of a tenant's jobs, one that is far smaller goes first, so a heavy
// panel does not wait for a scan of all history. Jobs of one size go by age: taking
// turns would make them all finish late, and all hold their memory at once.
func (s *Scheduler) classify(l *Slot) {
	j, t := l.job, l.job.tenant
	doublings := bits.Len64(uint64(max(j.used+j.expected, j.estimate) / shortJob))
	l.rank = j.began.Add(sizeSlack*shortJob<<doublings - headStart*time.Duration(j.priority))
	switch {
	case j.priority == admit.Spare:
		l.class = spare
	case j.priority == admit.Background, s.sheds(j) && doublings > 0:
		l.class = background
	case j.isPaced(s.now()):
		l.class = paced
	case j.huge():
		l.class = huge
		if j.priority == admit.Alert {
			l.rank = time.Time{}
		}
	case j.priority == admit.Alert && doublings > 0:
		l.class = longRule
	case j.priority == admit.Alert:
		l.class = rule
	case j.forPanels:
		l.class = panels
	case j.builds && doublings > 0:
		l.class = build
	case j.priority == admit.Upkeep && doublings > 0:
		l.class = longUpkeep
	case doublings > 0 && !j.isWithinBound():
		l.class = long
	case !j.oneStep && t.spent < shortJob && t.running[light]+len(t.waiters[light]) < max(s.slots/2, 1):
		// Use is known only once a slot is given up, and some work can't yield for a second.
		// So a tenant that begins many such jobs at once must not get every light slot.
		l.class = light
	default:
		l.class = short
	}
}

func (t *tenant) crowdSlots() int { return t.running[short] + t.running[long] + t.running[paced] }

func (t *tenant) queueing() bool { return len(t.waiters[short])+len(t.waiters[long]) > 0 }

func (s *Scheduler) enqueue(l *Slot, now time.Time) {
	s.classify(l)
	t := l.job.tenant
	if !t.queueing() && now.Sub(t.queuedTo) > shortJob {
		t.queuedFrom = now
	}
	l.queued, l.waiting = now, true
	queue := t.waiters[l.class]
	if len(queue) == 0 {
		s.waiting[l.class] = append(s.waiting[l.class], t)
	}
	at := len(queue)
	for at > 0 && l.rank.Before(queue[at-1].rank) {
		at--
	}
	t.waiters[l.class] = slices.Insert(queue, at, l)
}

func (s *Scheduler) dequeue(l *Slot, now time.Time) {
	t := l.job.tenant
	if l.asleep && (l.class == short || l.class == long) {
		t.queuedTo = now
	}
	l.waiting = false
	queue := t.waiters[l.class]
	if at := slices.Index(queue, l); at > 0 || len(queue) == 1 {
		t.waiters[l.class] = slices.Delete(queue, at, at+1)
	} else {
		queue[0], t.waiters[l.class] = nil, queue[1:]
	}
	if len(t.waiters[l.class]) == 0 {
		at := slices.Index(s.waiting[l.class], t)
		s.waiting[l.class] = slices.Delete(s.waiting[l.class], at, at+1)
	}
}

// dispatch grants slots until none is free or nobody may have one.
func (s *Scheduler) dispatch(now time.Time) {
	for open := s.open(); ; {
		l := s.next(open, now)
		if l == nil {
			return
		}
		t := l.job.tenant
		if l.class == rule || l.class == light || l.class == short || l.class >= background {
			floor := s.floorOf(t.id)
			*floor = max(*floor, t.used)
		}
		s.noteTurn(l, now)
		s.dequeue(l, now)
		s.running[l.class]++
		s.served[l.class] = now
		t.running[l.class]++
		if l.asleep {
			l.asleep = false
			l.granted <- struct{}{}
		}
	}
}

func (s *Scheduler) busy() (slots int) {
	for _, n := range s.running {
		slots += n
	}
	return slots
}

func (s *Scheduler) inCompany(now time.Time) bool {
	return !s.switched.IsZero() && now.Sub(s.switched) <= company
}

func (s *Scheduler) isCrowded(t *tenant, now time.Time) bool {
	queued := t.queueing() && now.Sub(t.queuedFrom) >= s.Burst && t.jobs-t.upkeep > 1
	return (queued || len(t.stalled) >= crowdJobs) && s.inCompany(now)
}

func (s *Scheduler) hugeSlots(open openSlots, now time.Time) int {
	if !s.inCompany(now) {
		return open.long
	}
	return min(s.slots/3, open.long)
}

// first returns the waiter that is next in a class, or nil.
func (s *Scheduler) first(c class, open openSlots, now time.Time) *Slot {
	var least *tenant
	for _, t := range s.waiting[c] {
		isQuery := (c == short || c == long) && t.waiters[c][0].job.priority < admit.Upkeep
		if isQuery && t.running[c] > 0 && s.isCrowded(t, now) && s.hasCrowdsShare(t, open, now) {
			continue
		}
		if least == nil || t.used < least.used || t.used == least.used && t.running[c] < least.running[c] {
			least = t
		}
	}
	if least == nil {
		return nil
	}
	return least.waiters[c][0]
}

// next returns the waiter that should be granted a slot now, or nil.
func (s *Scheduler) next(open openSlots, now time.Time) *Slot {
	var first [classes]*Slot
	for c := range classes {
		first[c] = s.first(c, open, now)
	}
	running, busy := &s.running, s.busy()
	brief := running[rule] + running[light] + running[short]
	optional := running[background] + running[spare]
	upkeepSlots := max(open.long, s.slots/2, 1)
	wantsHuge := first[huge] != nil && running[huge] < s.hugeSlots(open, now)
	// A job cannot be stopped in the middle of a merge or of decoding a column, so
	// the classes up to short do not count the slots of the classes after them. The
	// kernel shares the processors until those next yield, and then they wait.
	switch {
	case first[rule] != nil && (running[rule] < s.slots || running[rule] < 2*s.slots && first[rule].job.tenant.running[rule] == 0):
		return first[rule]
	case first[longRule] != nil && running[longRule] < s.longSlots():
		return first[longRule]
	case first[longUpkeep] != nil && running[longUpkeep] < upkeepSlots:
		return first[longUpkeep]
	case first[build] != nil && (running[build] == 0 || running[longUpkeep]+running[build] < upkeepSlots):
		return first[build]
	case s.mayPassUpkeep(first[panels], now) && (running[panels] == 0 || s.upkeepRunning() < upkeepSlots):
		return first[panels]
	case first[light] != nil && running[light] < open.short:
		return first[light]
	case first[short] != nil && (running[short] == 0 || brief < open.short):
		return first[short]
	case s.mayPassUpkeep(first[paced], now) && float64(running[paced]) < s.pacedSlots(now):
		return first[paced]
	case first[background] != nil && (s.owesBackground(now) || !s.shedding && running[background] < max(open.spare/2, 1) && brief+running[background] < open.short):
		return first[background]
	case first[long] != nil && (running[long] == 0 || busy < open.long):
		return first[long]
	case first[huge] != nil && (running[huge] == 0 || busy < open.long && wantsHuge):
		return first[huge]
	case s.shedding || first[long] != nil || wantsHuge || optional >= max(open.spare, 1) || busy >= open.short:
		return nil
	case first[background] != nil:
		return first[background]
	}
	return first[spare]
}

func (s *Scheduler) owesBackground(now time.Time) bool {
	return float64(s.running[background]) < backgroundShare*float64(s.slots) && !now.Before(s.backgroundDue)
}
