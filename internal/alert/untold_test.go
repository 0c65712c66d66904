package alert

import (
	"net/http"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/rules"
)

func (c *simCluster) retarget(id rules.ID, definition string, targets ...rules.Address) {
	c.append(id, &rules.PutRule{Rule: id, TenantName: "t", Seen: 1 << 60, Definition: definition, Addresses: targets, KeepsEnds: true, TellsTargets: true, MarksEnds: true, WithStarts: true})
	time.Sleep(2 * pollEvery)
}

// silence lasts for a minute.
func (c *simCluster) silence(id rules.ID, host string) {
	silence := rules.Silence{Name: "s", Match: map[string]string{"host": host}, Until: logtypes.TimeOf(time.Now().Add(time.Minute))}
	c.append(id, &rules.PutSilence{Tenant: id.Tenant, Silence: silence})
}

// pageAndSilence has a rule tell only PagerDuty of an alert, and then silences that.
func (c *simCluster) pageAndSilence() rules.ID {
	id, _ := c.addRule()
	c.retarget(id, plainRule+" ", pager)
	c.fire("a")
	c.wantOpen(2*time.Second, "a", notify.PagerDuty)
	c.silence(id, "a")
	return id
}

// U1.
func TestOnlyAnAddedTargetIsToldOfWhatHolds(t *testing.T) {
	withCluster(t, 2, 1, func(c *simCluster) {
		id, _ := c.addRule()
		c.retarget(id, plainRule+" ", everyKind[0])
		c.fire("a", "b")
		time.Sleep(2 * time.Second)
		c.setQueriesHanging(true)
		time.Sleep(20 * time.Second)

		c.retarget(id, plainRule, everyKind...)
		c.wantOpen(time.Second, "unknown", notify.Slack, notify.PagerDuty)
		c.fire("a")
		c.setQueriesHanging(false)
		c.wantOpen(5*time.Second, "a")
		c.fire()
		c.wantOpen(5*time.Second, "")
		c.audience.wantHooked(c.t, "firing a, firing b, unknown, known, resolved b, resolved a")
	})
}

// U1.
func TestATargetThatIsAddedInASilenceIsToldWhenThatEnds(t *testing.T) {
	withCluster(t, 2, 1, func(c *simCluster) {
		id := c.pageAndSilence()
		c.retarget(id, plainRule, pager, everyKind[0])
		c.wantOpen(50*time.Second, "", notify.Webhook)
		time.Sleep(20 * time.Second)
		c.fire()
		c.wantOpen(2*time.Second, "")
		c.audience.wantHooked(c.t, "firing a target_added, resolved a")
	})
}

// PGR5 and PGR6.
func TestATargetThatWasNeverToldGetsNoRepeatAndNoEnd(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		withCluster(t, 2, 1, func(c *simCluster) {
			id := c.pageAndSilence()
			c.retarget(id, plainRule, everyKind...)
			c.wantOpen(2*repeatEvery, "", notify.Webhook, notify.Alertmanager)
			if isDeleted {
				c.retarget(id, "")
			}
			c.fire()
			c.wantOpen(2*time.Second, "")
			c.audience.wantHooked(c.t, "")
		})
	}
}

func TestATargetThatReturnsInASilenceGetsTheEndOfWhatItWasTold(t *testing.T) {
	withCluster(t, 2, 1, func(c *simCluster) {
		id, _ := c.addRule()
		c.fire("a")
		c.wantOpen(2*time.Second, "a")
		c.silence(id, "a")
		c.retarget(id, plainRule+" ", pager)
		c.retarget(id, plainRule, everyKind...)
		c.fire()
		c.wantOpen(2*time.Second, "")
		c.audience.wantHooked(c.t, "firing a, resolved a")
	})
}

// U5.
func TestPagerDutysResolvesOutlastTheirChangesTheirRuleAndARestart(t *testing.T) {
	withAudience(t, func(r heardRule) {
		r.put(plainRule+" ", pager)
		r.answer("a", "b")
		r.fail()
		r.audience.beforePagerDuty(func(string) int { return http.StatusBadGateway })
		r.answer("b")
		r.put("")
		time.Sleep(giveUpAfter + time.Hour)
		if q := (rules.AskRule{ID: r.id, Limit: 100}); r.read(r.ctx, &q) != nil || len(q.Changes) > 0 {
			r.t.Errorf("labels are kept for the dead target: %+v", q.Changes)
		}
		r.restart()
		r.wantOpen("a b unknown", notify.PagerDuty)
		r.audience.beforePagerDuty(nil)
		r.wantOpen("", notify.PagerDuty)
		if rule := r.converged(); rule != nil {
			r.t.Errorf("the log still has %+v", rule)
		}
	})
}

// RUN2. The cluster is off for two days, and its first call afterwards fails.
func TestTimeInWhichNothingRanGivesNoChangeUp(t *testing.T) {
	withAudience(t, func(r heardRule) {
		r.put(plainRule+" ", pager)
		r.audience.beforePagerDuty(func(string) int { return http.StatusBadGateway })
		r.answer("a")
		r.stop()
		time.Sleep(2 * giveUpAfter)
		r.mu.Lock()
		r.stopped = false
		r.mu.Unlock()
		r.restart()
		time.Sleep(time.Minute)
		r.audience.beforePagerDuty(nil)
		r.wantOpen("a", notify.PagerDuty)
	})
}
