package sched

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
)

// Work is refused by the time that it would wait for processors, before it has begun. Only new and repeating queries are.

// ErrBusy means that a request was turned away before it began. Try again later.
var ErrBusy = errors.New("too many queries at once")

const (
	// Nothing is refused to a tenant with under swampJobs.
	swampJobs = 4
	// swampWait is the wait for one turn, or of that many jobs for memory, from which new queries are refused.
	swampWait = 3 * time.Second
	// A burst of under crowdJobs may be a dashboard or two, which are better answered late than not at all. Otherwise a new
	// query is refused if that many have been stalled for stallWait, or if the scans ahead would take scanWait and scanFactor times its own.
	crowdJobs  = 32
	stallWait  = time.Second
	scanWait   = 4 * time.Second
	scanFactor = 4
	// A scan of under leastRows costs little more than its refusal.
	leastRows = 1 << 18
)

// timeout gives a repeating query twice the wait of a new one.
func timeout(p admit.Priority, ofNew time.Duration) (wait time.Duration, refusable bool) {
	if p == admit.Repeating {
		return 2 * ofNew, true
	}
	return ofNew, p == admit.New
}

// BeginQuery is Begin for work that may be refused: at once if the tenant is Swamped, or by Admit.
func (s *Scheduler) BeginQuery(id admit.Tenant, p admit.Priority) (*Job, error) {
	if s.Swamped(id, p) {
		return nil, ErrBusy
	}
	return s.BeginCheapQuery(id, p), nil
}

// BeginCheapQuery is for one that only Admit may refuse.
func (s *Scheduler) BeginCheapQuery(id admit.Tenant, p admit.Priority) *Job {
	j := s.Begin(id, p)
	j.query = true
	return j
}

// Swamped reports whether a tenant's queries arrive faster than it is served: it
// has several, and one has waited longer for a turn than was foreseen. Taking more would only have
// them all time out, so those of that priority should be refused until they are through.
func (s *Scheduler) Swamped(id admit.Tenant, p admit.Priority) bool {
	most, refusable := timeout(p, swampWait)
	s.mu.Lock()
	defer s.mu.Unlock()
	t := s.tenants[account{id, false}]
	if !refusable || t == nil || t.jobs-t.upkeep < swampJobs {
		return false
	}
	now := s.now()
	piledUp := func(jobs []*Job, many int, wait time.Duration) bool {
		return len(jobs) >= many && now.Sub(slices.MinFunc(jobs, byAge).began) > wait
	}
	if p == admit.New && t.lacksMemory(now) {
		t.refuseForMemory(now)
		return true
	}
	if p == admit.New && (piledUp(t.stalled, crowdJobs, stallWait) || piledUp(t.outOfMemory, swampJobs, swampWait)) {
		t.refusals.note(now)
		return true
	}
	stale := func(l *Slot) bool {
		j := l.job
		return now.Sub(l.queued) > most && j.rows == 0 && j.used < hugeJob && !j.long && j.priority != admit.Upkeep
	}
	return slices.ContainsFunc(t.waiters[:], func(queue []*Slot) bool { return slices.ContainsFunc(queue, stale) })
}

func byAge(a, b *Job) int { return a.began.Compare(b.began) }

// Stall says that the job waits for work that it shares with others, such as a view's step, until resume is called.
func (j *Job) Stall() (resume func()) { return j.join(&j.tenant.stalled) }

func (j *Job) join(jobs *[]*Job) (leave func()) {
	j.s.mu.Lock()
	defer j.s.mu.Unlock()
	*jobs = append(*jobs, j)
	return func() {
		j.s.mu.Lock()
		defer j.s.mu.Unlock()
		at := slices.Index(*jobs, j)
		*jobs = slices.Delete(*jobs, at, at+1)
	}
}

// Shed holds the work that can best be spared to backgroundShare for a while: background work itself,
// huge queries, and the scans of a tenant that has several. It is the last resort before events are refused.
func (s *Scheduler) Shed(lasts time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.shedEnd != nil {
		s.shedEnd.Stop()
	}
	s.shedding, s.shedEnd = true, time.AfterFunc(lasts, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.shedding = false
		s.dispatch(s.now())
	})
}

// Shedding reports whether Shed is in force.
func (s *Scheduler) Shedding() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.shedding
}

func (s *Scheduler) sheds(j *Job) bool {
	return s.shedding && j.priority < admit.Upkeep && (j.huge() || j.rows > 0 && len(j.tenant.scans) >= swampJobs)
}

// speed is the processor time that scans have lately taken for each row.
type speed struct{ perRow float64 }

// firstPerRow is in nanoseconds, as perRow is.
const firstPerRow = 10

// note moves the figure by a bounded step, so that one costly pattern does not have everyone's scans refused.
func (v *speed) note(rows int64, used time.Duration) {
	const steps = 16 // about how many scans it takes to learn
	v.perRow = max(v.perRow+(min(float64(used)/float64(rows), 4*v.perRow)-v.perRow)/steps, 0.1)
}

// Admit is called before a scan of so many rows, without a slot. It returns ErrBusy if the tenant's other scans would
// keep this one waiting too long, or past ctx's deadline. Otherwise the job ranks by its whole size from now on.
func (j *Job) Admit(ctx context.Context, rows int64) error {
	if rows < leastRows {
		return nil
	}
	queued, err := j.admit(ctx, rows)
	if !queued {
		return err
	}
	// It would hold what it reads ahead for all of its wait.
	slot := j.Slot()
	defer slot.Release()
	return slot.Acquire(ctx)
}

func (j *Job) admit(ctx context.Context, rows int64) (queued bool, err error) {
	s, t := j.s, j.tenant
	s.mu.Lock()
	defer s.mu.Unlock()
	own := time.Duration(float64(rows) * s.speed.perRow)
	most, refusable := timeout(j.priority, max(scanWait, scanFactor*own))
	if !refusable || !j.query || j.long {
		return false, nil
	}
	queued = j.rows == 0 && len(t.scans) >= swampJobs
	if queued {
		if len(t.scans) < crowdJobs && s.now().Sub(t.scans[swampJobs-1].began) < scanWait {
			most = math.MaxInt64
		}
		if deadline, limited := ctx.Deadline(); limited {
			most = min(most, time.Until(deadline)*3/4)
		}
		if s.waitBehind(j, own) > most {
			return false, ErrBusy
		}
		j.estimate = j.used + own
	}
	if j.rows == 0 {
		t.scans = append(t.scans, j)
	}
	j.rows += rows
	return queued, nil
}

// waitBehind estimates how long a tenant's scans will hold up a job of that size. Far larger ones give way to it, and recent ones of lower priority.
func (s *Scheduler) waitBehind(j *Job, size time.Duration) time.Duration {
	var ahead time.Duration
	for _, other := range j.tenant.scans {
		if other.priority < j.priority && j.began.Sub(other.began) < headStart {
			continue
		}
		left := max(time.Duration(float64(other.rows)*s.speed.perRow)-other.used, other.used/4)
		ahead += min(left, max(2*size, hugeJob))
	}
	now, open := s.now(), s.open()
	slots := open.long / max(len(s.waiting[long]), 1)
	if size >= hugeJob {
		slots = s.hugeSlots(open, now) / max(len(s.waiting[huge]), 1)
	} else if s.inCompany(now) {
		slots = min(slots, open.crowded)
	}
	if s.shedding {
		return time.Duration(float64(ahead) * (1 + s.CoreWait()) / (backgroundShare * float64(s.slots)))
	}
	return time.Duration(float64(ahead) * (1 + s.CoreWait()) / float64(max(slots, 1)))
}
