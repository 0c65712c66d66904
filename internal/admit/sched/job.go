package sched

import (
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
)

// Job is one request's work on this node.
type Job struct {
	s        *Scheduler
	tenant   *tenant
	priority admit.Priority
	began    time.Time
	// expected is what Expect has added to used, and estimate what used should come to, by Admit.
	used, expected, estimate time.Duration
	rows                     int64
	long, paced, forPanels   bool
	// query is set for a job of BeginQuery, and oneStep for one of Scheduler.Acquire.
	query, oneStep  bool
	builds, bounded bool
	costClass       CostClass
}

// Begin starts a job, which the caller must End.
func (s *Scheduler) Begin(of admit.Tenant, priority admit.Priority) *Job {
	j := &Job{s: s, priority: priority, began: s.now()}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.begin(j, of)
	return j
}

func (s *Scheduler) begin(j *Job, of admit.Tenant) {
	id := account{of, j.priority < admit.New}
	t := s.tenants[id]
	if t == nil {
		t = &tenant{id: id, used: *s.floorOf(id)}
		s.tenants[id] = t
	}
	if !id.spare {
		if s.asked && of != s.latest {
			s.switched = j.began
		}
		s.latest, s.asked = of, true
	}
	if !j.began.After(s.lastBegan) {
		j.began = s.lastBegan.Add(1) // Jobs of one rank would take turns.
	}
	s.lastBegan = j.began
	t.jobs++
	if j.priority == admit.Upkeep {
		t.upkeep++
	}
	if j.priority == admit.Begun {
		t.begun++
	}
	j.tenant = t
}

// End finishes the job, once its slots are released, and returns the time for
// which it held them.
func (j *Job) End() time.Duration {
	j.s.mu.Lock()
	defer j.s.mu.Unlock()
	j.s.end(j)
	return j.used
}

func (s *Scheduler) end(j *Job) {
	t := j.tenant
	j.query = false // A try that lost to a hedge may yet call Admit, and would count among the scans for good.
	if j.rows > 0 {
		t.scans = slices.DeleteFunc(t.scans, func(other *Job) bool { return other == j })
		s.speed.note(j.rows, j.used)
	}
	if j.priority == admit.Upkeep {
		t.upkeep--
	}
	if j.priority == admit.Begun {
		t.begun--
	}
	t.jobs--
	if t.jobs == 0 {
		delete(s.tenants, t.id)
		// The floor must keep rising, or a steady stream of tenants that come and go would stay ahead of a busy one for ever.
		floor := s.floorOf(t.id)
		*floor += max(t.used-*floor, 0) / time.Duration(len(s.tenants)+1)
	}
}

// MarkBuild is for upkeep that may go on for minutes, and must not keep views from advancing meanwhile.
func (j *Job) MarkBuild() {
	j.s.mu.Lock()
	defer j.s.mu.Unlock()
	j.builds = true
}

// MarkBounded is for a query whose cost does not grow with its rows. It stays short for longer, and so passes scans and builds.
func (j *Job) MarkBounded() {
	j.s.mu.Lock()
	defer j.s.mu.Unlock()
	j.bounded = true
}

func (j *Job) isWithinBound() bool { return j.bounded && j.used < boundedJob }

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

// Used returns the time for which the job has held slots that it has since given up.
func (j *Job) Used() time.Duration {
	j.s.mu.Lock()
	defer j.s.mu.Unlock()
	return j.used
}

// Peers counts the jobs of its tenant, itself included.
func (j *Job) Peers() int {
	j.s.mu.Lock()
	defer j.s.mu.Unlock()
	return max(j.tenant.jobs, 1)
}

// CouldWiden reports whether another slot of the job would be granted at once, and
// keep nobody waiting who should go first.
func (j *Job) CouldWiden() bool {
	s := j.s
	s.mu.Lock()
	defer s.mu.Unlock()
	now, open := s.now(), s.open()
	most := open.short
	switch {
	case j.tenant.id.spare:
		most = open.spare
	case j.huge() && s.running[huge] >= s.hugeSlots(open, now), j.costClass == Hopeless && s.inCompany(now):
		return false
	case j.isPaced(now):
		return s.running[paced] < s.elasticSlots(now)
	case j.priority == admit.Alert && !j.huge():
		return s.running[rule]+s.running[longRule] < s.longSlots()
	case j.priority < admit.Upkeep && s.isCrowded(j.tenant, now) && (j.tenant.queueing() || s.hasCrowdsShare(j.tenant, open, now)):
		return false
	case j.used >= shortJob && !j.isWithinBound():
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
