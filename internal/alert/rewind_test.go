package alert

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/rules"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// A shardAhead has wrong stamps until it is rewound, and is the clock that goes with them.
type shardAhead struct {
	*shard.Machine
	by atomic.Int64
}

func (s *shardAhead) Apply(pos logtypes.Position, at logtypes.Time, record []byte) ([]byte, error) {
	return s.Machine.Apply(pos, at.Add(time.Duration(s.by.Load())), record)
}

func (s *shardAhead) Estimate() time.Time { return time.Now().Add(time.Duration(s.by.Load())) }

func (s *shardAhead) Now(context.Context) (logtypes.Time, error) {
	return logtypes.TimeOf(s.Estimate()), nil
}

// labelsOwedAfterARewind has an alert fire and end while the clocks are ahead and its target is dead.
// It returns the history's labels after a rewind, the time for giving changes up, and a delete of the alert's events.
func labelsOwedAfterARewind(t *testing.T, ahead time.Duration) (hosts string) {
	synctest.Test(t, func(t *testing.T) {
		s := &shardAhead{Machine: shard.NewMachine(shard.Layout{Shards: 1}, 0)}
		s.by.Store(int64(ahead))
		l := logtest.New(func(logtypes.Shard) log.Machine { return s })
		r := heardRule{newSendingRuleOn(t, l, s, false), &audience{open: map[[2]string]string{}}}
		r.directory.evaluator.cfg.Notifier = notify.NewClientOver(r.audience)
		r.audience.beforePagerDuty(func(string) int { return http.StatusBadGateway })
		r.put(`{"sql": "SELECT host FROM d", "every": "1s", "for": "0s"}`, pager)
		r.answer("a")
		r.answer()

		s.by.Store(0)
		s.Rewind(logtypes.TimeOf(time.Now()), 0, []*shard.Machine{s.Machine})
		r.put(`{"sql": "SELECT host FROM d", "every": "1s", "for": "0s", "paused": true}`, pager)
		r.restart()
		time.Sleep(giveUpAfter + time.Hour)
		r.converged()
		r.eraseAfterADelete(onlyHosts{})

		q := rules.AskRule{ID: r.id, Limit: rules.HistoryLength}
		if err := r.read(r.ctx, &q); err != nil {
			t.Fatal(err)
		}
		for _, set := range q.Changes {
			for _, change := range set.Changes {
				hosts += decodeLabels(change.Labels)["host"]
			}
		}
	})
	return hosts
}

// RUN2.
func TestWhatADeadTargetIsOwedIsErasedADayAfterARewind(t *testing.T) {
	for _, ahead := range []time.Duration{0, 8760 * time.Hour} {
		if hosts := labelsOwedAfterARewind(t, ahead); hosts != erasedLabel+erasedLabel {
			t.Errorf("with clocks %v ahead, the history has the labels %q", ahead, hosts)
		}
	}
}

// COR1. The rules have a pending alert and a kept one from the time when the clock was ahead.
func TestAlertsGoOnOnceAClockHasBeenSetRight(t *testing.T) {
	withCluster(t, 1, 1, func(c *simCluster) {
		c.fire("a")
		c.addRuleAs(`{"sql": "SELECT 2", "every": "1s", "for": "10s", "keep_firing_for": "10s"}`)
		c.wantOpen(5*time.Second, "a")
		c.clock.by.Store(int64(2 * time.Hour))
		c.fire("b")
		time.Sleep(5 * time.Second)
		c.clock.by.Store(0)
		c.wantOpen(12*time.Second, "b")
	})
}

// COR1. The leap passes for an outage, which ends in the future.
func TestRulesAreNotHeldForAnOutageThatAWrongClockHasDated(t *testing.T) {
	withIntake(t, func(c *simIntake) {
		c.clock.by.Store(int64(2 * time.Hour))
		time.Sleep(5 * time.Second)
		c.clock.by.Store(0)
		time.Sleep(30 * time.Second)
		c.audience.wantHooked(c.t, "firing a")
		c.stopIngest()
		time.Sleep(30 * time.Second)
		c.audience.wantHooked(c.t, "firing a, unknown")
	})
}
