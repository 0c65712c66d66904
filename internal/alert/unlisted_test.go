package alert

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// postOnly is an Alertmanager behind a proxy that refuses GET. It has whether the last call said that each host's alert fires.
type postOnly struct{ firing sync.Map }

func (m *postOnly) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	w.Header().Set("Connection", "close") // An idle connection would stop the test's clock.
	var alerts []struct {
		Labels   map[string]string
		StartsAt time.Time
	}
	if request.Method != http.MethodPost || json.NewDecoder(request.Body).Decode(&alerts) != nil {
		w.WriteHeader(http.StatusForbidden)
	}
	for _, a := range alerts {
		m.firing.Store(a.Labels["host"], !a.StartsAt.IsZero())
	}
}

// withPostOnly runs a test in which the alert of host a has fired and ended. fireLate reports whether a late firing of a host's alert is ended.
func withPostOnly(t *testing.T, definition string, test func(t *testing.T, r sendingRule, fireLate func(host string) bool)) {
	m := new(postOnly)
	server := httptest.NewServer(m)
	defer server.Close()
	synctest.Test(t, func(t *testing.T) {
		policy, err := notify.NewPolicy([]string{"127.0.0.1"}, func() []string { return nil })
		if err != nil {
			t.Fatal(err)
		}
		r := newSendingRule(t, false)
		r.directory.evaluator.cfg.Notifier = notify.NewClient(policy)
		r.put(definition, shard.Address{Type: notify.Alertmanager, URL: server.URL})
		r.flap("a")
		test(t, r, func(host string) bool {
			time.Sleep(2 * repeatEvery)
			synctest.Wait()
			m.firing.Store(host, true)
			time.Sleep(20 * time.Second)
			synctest.Wait()
			fires, _ := m.firing.Load(host)
			return fires == false
		})
	})
}

func labelsOf(host string) string { return fmt.Sprintf(`{"host":%q}`, host) }

// flap has the alerts of some hosts fire and end. The hosts must be sorted.
func (r sendingRule) flap(hosts ...string) {
	var alerts []shard.Alert
	var labels []string
	for _, host := range hosts {
		alerts, labels = append(alerts, shard.Alert{Labels: labelsOf(host), Firing: true}), append(labels, labelsOf(host))
	}
	r.evaluate(alerts)
	r.evaluate(nil, labels...)
}

func (r sendingRule) flapMany() {
	var hosts []string
	for i := range 2 * shard.HistoryLength {
		hosts = append(hosts, fmt.Sprintf("h%03d", i))
	}
	r.flap(hosts...)
}

const plainRule = `{"sql": "SELECT 2", "every": "1s", "for": "0s"}`

// RP1.
func TestEndsThatHaveLeftTheHistoryAreRepeatedWithoutGET(t *testing.T) {
	withPostOnly(t, plainRule, func(t *testing.T, r sendingRule, fireLate func(string) bool) {
		r.flapMany()
		for _, host := range []string{"a", "h000", "h199"} {
			if !fireLate(host) {
				t.Errorf("%s still fires", host)
			}
		}
		r.evaluate([]shard.Alert{{Labels: labelsOf("a"), Firing: true}})
		r.flapMany()
		for range 3 {
			if fireLate("a") {
				t.Error("an alert that fires again was ended")
			}
		}
	})
}

// RP1.
func TestARemovedTargetsEndsAreRepeatedAfterARestartWithoutGET(t *testing.T) {
	withPostOnly(t, plainRule, func(t *testing.T, r sendingRule, fireLate func(string) bool) {
		r.put(`{"sql": "SELECT 3", "every": "1s", "for": "0s"}`)
		r.flap("b")
		r.mu.Lock()
		for address, s := range r.senders {
			s.stop()
			delete(r.senders, address)
		}
		r.updateSenders()
		r.mu.Unlock()
		if !fireLate("a") {
			t.Error("the alert still fires")
		}
		if fireLate("b") {
			t.Error("the target was told of an alert from after its removal")
		}
	})
}

func TestNoEndIsKeptOfARuleThatErasesLabels(t *testing.T) {
	withPostOnly(t, `{"sql": "SELECT 2", "every": "1s", "for": "0s", "erase_labels": true}`, func(t *testing.T, r sendingRule, fireLate func(string) bool) {
		r.flapMany()
		if fireLate("a") || r.directory.evaluator.remembered.Load() != 0 {
			t.Error("the node has kept labels that erasure can't reach")
		}
	})
}
