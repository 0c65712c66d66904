package alert

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/rules"
)

// postOnly is an Alertmanager behind a proxy that refuses GET. It believes the last call about each host's alert.
type postOnly struct{ last sync.Map }

type postedAlert struct {
	Labels           map[string]string
	StartsAt, EndsAt time.Time
}

func (m *postOnly) RoundTrip(request *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	var alerts []postedAlert
	if request.Method != http.MethodPost || json.NewDecoder(request.Body).Decode(&alerts) != nil {
		w.WriteHeader(http.StatusForbidden)
	}
	for _, a := range alerts {
		m.last.Store(a.Labels["host"], a)
	}
	return w.Result(), nil
}

func (m *postOnly) alert(host string) postedAlert {
	synctest.Wait()
	last, _ := m.last.Load(host)
	a, _ := last.(postedAlert)
	return a
}

// endsALateFiring reports whether a late firing of a host's alert is ended.
func (m *postOnly) endsALateFiring(host string) bool {
	time.Sleep(2 * repeatEvery)
	synctest.Wait()
	m.last.Store(host, postedAlert{EndsAt: time.Now().Add(notify.Lease)})
	time.Sleep(20 * time.Second)
	return !m.alert(host).EndsAt.After(time.Now())
}

// withPostOnly runs a test in which the alert of host a has fired and ended.
func withPostOnly(t *testing.T, definition string, test func(*testing.T, sendingRule, *postOnly)) {
	m := new(postOnly)
	synctest.Test(t, func(t *testing.T) {
		r := newSendingRule(t, false)
		r.directory.evaluator.cfg.Notifier = notify.NewClientOver(m)
		r.put(definition, rules.Address{Type: notify.Alertmanager, URL: "http://manager"})
		r.flap("a")
		test(t, r, m)
	})
}

// restart leaves the senders nothing but the log.
func (r sendingRule) restart() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for address, s := range r.senders {
		s.stop()
		delete(r.senders, address)
	}
	r.updateSenders()
}

func labelsOf(host string) string { return fmt.Sprintf(`{"host":%q}`, host) }

// flap has the alerts of some hosts fire and end. The hosts must be sorted.
func (r sendingRule) flap(hosts ...string) {
	var alerts []rules.Alert
	var labels []string
	for _, host := range hosts {
		alerts, labels = append(alerts, rules.Alert{Labels: labelsOf(host), Firing: true}), append(labels, labelsOf(host))
	}
	r.evaluate(alerts)
	r.evaluate(nil, labels...)
}

func (r sendingRule) flapMany(count int) {
	var hosts []string
	for i := range count {
		hosts = append(hosts, fmt.Sprintf("h%04d", i))
	}
	r.flap(hosts...)
}

const plainRule = `{"sql": "SELECT 2", "every": "1s", "for": "0s"}`

// RP1.
func TestEndsThatHaveLeftTheHistoryAreRepeatedWithoutGET(t *testing.T) {
	withPostOnly(t, plainRule, func(t *testing.T, r sendingRule, m *postOnly) {
		r.flapMany(2 * rules.HistoryLength)
		for _, host := range []string{"a", "h0000", "h0199"} {
			if !m.endsALateFiring(host) {
				t.Errorf("%s still fires", host)
			}
		}
		r.evaluate([]rules.Alert{{Labels: labelsOf("a"), Firing: true}})
		r.flapMany(2 * rules.HistoryLength)
		for range 3 {
			if m.endsALateFiring("a") {
				t.Error("an alert that fires again was ended")
			}
		}
	})
}

// RP1.
func TestARemovedTargetsEndsAreRepeatedAfterARestartWithoutGET(t *testing.T) {
	withPostOnly(t, plainRule, func(t *testing.T, r sendingRule, m *postOnly) {
		r.put(`{"sql": "SELECT 3", "every": "1s", "for": "0s"}`)
		r.flap("b")
		r.restart()
		if !m.endsALateFiring("a") {
			t.Error("the alert still fires")
		}
		if m.endsALateFiring("b") {
			t.Error("the target was told of an alert from after its removal")
		}
	})
}

// RP1.
func TestAnEndOutlastsLaterEndsErasureItsRuleAndARestart(t *testing.T) {
	withPostOnly(t, `{"sql": "SELECT 2", "every": "1s", "for": "0s", "erase_labels": true}`, func(t *testing.T, r sendingRule, m *postOnly) {
		r.add(&rules.EraseLabels{Rule: r.id, Changes: []rules.ErasedChange{{Seq: 1, Labels: "{}"}, {Seq: 2, Labels: "{}"}}, Within: time.Hour})
		r.flapMany(2000)
		r.put("")
		r.restart()
		for _, host := range []string{"a", "h0999", "h1999"} {
			if !m.endsALateFiring(host) {
				t.Errorf("%s still fires", host)
			}
		}
	})
}

// RP1.
func TestALateFiringIsEndedAfterItsTenantsDrop(t *testing.T) {
	withPostOnly(t, plainRule, func(t *testing.T, r sendingRule, m *postOnly) {
		r.drop()
		time.Sleep(notify.Lease - 2*dropGrace)
		r.restart()
		if !m.endsALateFiring("a") {
			t.Error("the alert still fires")
		}
	})
}

// RP1.
func TestADroppedTenantsEndsSpareItsNamesakesAlerts(t *testing.T) {
	withCluster(t, 1, 4, func(c *simCluster) {
		c.fire("a", "b")
		c.addRule()
		if err := control.NewAdmin(c.view, 1).DropTenant(c.t.Context(), "t"); err != nil {
			c.t.Fatal(err)
		}
		c.wantOpen(time.Minute, "")
		c.fire("a")
		c.addRule()
		c.audience.take(notify.Alertmanager, encode([]postedAlert{{Labels: map[string]string{"host": "b"}, EndsAt: time.Now().Add(time.Hour)}}))
		time.Sleep(repeatEvery)
		for range 60 {
			c.wantOpen(time.Second/2, "a", notify.Alertmanager)
		}
	})
}

// RP1. The last call that said "firing" arrives once more, at any time from the end until after the log has forgotten the rule.
func TestAHeldCallHasLapsedOrIsAnswered(t *testing.T) {
	withPostOnly(t, plainRule, func(t *testing.T, r sendingRule, m *postOnly) {
		r.evaluate([]rules.Alert{{Labels: labelsOf("a"), Firing: true}})
		time.Sleep(time.Minute)
		held := m.alert("a")
		r.put("")
		r.restart()
		for ended := time.Now(); time.Since(ended) < notify.Lease+11*time.Minute; {
			m.last.Store("a", held)
			time.Sleep(20 * time.Second)
			if slowClock := time.Now().Add(-9 * time.Minute); m.alert("a").EndsAt.Equal(held.EndsAt) && held.EndsAt.After(slowClock) {
				t.Fatalf("a call that came %v after the end still fires", time.Since(ended))
			}
		}
		if rule := r.converged(); rule != nil {
			t.Fatalf("the log still has %+v", rule)
		}
	})
}

// RP1. The node is paused between its reading of the log and its call.
func TestALeaseCountsFromTheReading(t *testing.T) {
	withPostOnly(t, plainRule, func(t *testing.T, r sendingRule, m *postOnly) {
		r.evaluate([]rules.Alert{{Labels: labelsOf("a"), Firing: true}})
		readAt, wake := make(chan time.Time, 1), make(chan struct{})
		r.log.SetHook(func(_ context.Context, call logtest.Call) error {
			if call.Done {
				readAt <- time.Now()
				<-wake
			}
			return nil
		})
		paused := <-readAt
		time.Sleep(time.Hour)
		wake <- struct{}{}
		<-readAt // so the call has been made
		if lease := m.alert("a").EndsAt.Sub(paused); lease != notify.Lease {
			t.Errorf("the alert fires until %v after the reading", lease)
		}
		r.log.SetHook(nil)
		close(wake)
	})
}

func TestAnEndAndItsRepeatsCarryTheStart(t *testing.T) {
	withPostOnly(t, plainRule, func(t *testing.T, r sendingRule, m *postOnly) {
		for host, end := range []func(){func() { r.evaluate(nil, labelsOf("0")) }, func() { r.put("") }} {
			start := time.Now()
			r.evaluate([]rules.Alert{{Labels: labelsOf(fmt.Sprint(host)), Firing: true, Since: logtypes.TimeOf(start)}})
			time.Sleep(time.Minute)
			end()
			for range 2 {
				if a := m.alert(fmt.Sprint(host)); !a.StartsAt.Equal(start) || a.EndsAt.Sub(start) != time.Minute {
					t.Errorf("an alert that fired for a minute from %v is %+v", start, a)
				}
				m.last.Clear()
				time.Sleep(repeatEvery)
			}
		}
	})
}
