package sched

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
)

// queuedFor returns a scheduler on which each tenant's short jobs have waited so long, and its clock.
func queuedFor(wait time.Duration, p admit.Priority, tenants ...admit.Tenant) (*Scheduler, *time.Time) {
	now := time.Now()
	s := New(1, func() time.Time { return now })
	for _, id := range tenants {
		for range swampJobs {
			s.enqueue(s.Begin(id, p).Slot(), now)
		}
	}
	now = now.Add(wait)
	return s, &now
}

// K8
func TestAQueryIsTooLateByItsOwnDeadline(t *testing.T) {
	for _, c := range []struct {
		ahead, own admit.Priority
		id         admit.Tenant
		left       time.Duration
		want       bool
	}{
		{admit.New, admit.New, 1, 3 * time.Second, true},
		{admit.New, admit.New, 1, 30 * time.Second, false},
		{admit.New, admit.New, 2, time.Second, false},
		{admit.New, admit.Repeating, 1, 3 * time.Second, false},
		{admit.New, admit.Repeating, 1, 2 * time.Second, true},
		{admit.New, admit.Alert, 1, time.Second, false},
		{admit.Upkeep, admit.New, 1, time.Second, false},
	} {
		s, _ := queuedFor(time.Second/2, c.ahead, 1)
		if s.TooLate(c.id, c.own, c.left) != c.want {
			t.Errorf("not %+v", c)
		}
	}
}

func TestOnlySeveralTenantsQueuesStrainANode(t *testing.T) {
	for _, c := range []struct {
		wait    time.Duration
		tenants []admit.Tenant
		want    bool
	}{{2 * strainWait, []admit.Tenant{1, 2}, true}, {strainWait / 2, []admit.Tenant{1, 2}, false}, {time.Minute, []admit.Tenant{1}, false}} {
		s, now := queuedFor(c.wait, admit.New, c.tenants...)
		s.dispatch(*now)
		if s.Strained() != c.want {
			t.Errorf("not %+v", c)
		}
		*now = now.Add(strainLasts)
		if s.Strained() {
			t.Errorf("%+v lasts", c)
		}
	}
}
