package alerts

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

// lastWord is an Alertmanager that believes the last call to reach it, as real ones do.
type lastWord struct {
	// lists has it answer GET, as real ones do unless a proxy is in the way.
	lists atomic.Bool

	mu     sync.Mutex
	firing map[string]bool // by service
	fired  sync.Map        // the last firing of each service
}

func (m *lastWord) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	if request.Method == http.MethodGet && m.lists.Load() {
		held := []any{}
		for service, alert := range m.fired.Range {
			if m.fires(service.(string)) {
				held = append(held, alert)
			}
		}
		_ = json.NewEncoder(w).Encode(held)
		return
	}
	var alerts []managedAlert
	_ = json.NewDecoder(request.Body).Decode(&alerts) // a call that was cut short says nothing
	for _, a := range alerts {
		if time.Until(a.EndsAt) > time.Hour {
			m.fired.Store(a.Labels["service"], a)
		}
		m.set(a.Labels["service"], time.Until(a.EndsAt) > time.Hour)
	}
}

func (m *lastWord) set(service string, firing bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.firing[service] = firing
}

func (m *lastWord) fires(service string) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.firing[service]
}

func (m *lastWord) await(t *testing.T, service string, firing bool) {
	t.Helper()
	harness.Eventually(t, "the Alertmanager agrees with the rule", func() error {
		if m.fires(service) != firing {
			return errors.New("it is wrong about " + service)
		}
		return nil
	})
}

func startFiringAtLastWord(t *testing.T) (*harness.Cluster, tenant, *lastWord) {
	c := harness.Start(t, "--shards", "2", "--query", "1", "--replicas", "1", "--log", "1", "--blob", "1", "--no-restart")
	me, manager := newTenant(t, c, "acme"), &lastWord{firing: map[string]bool{}}
	server := httptest.NewServer(manager)
	t.Cleanup(server.Close)
	me.add("a", 1)
	me.put(client.Rule{Name: "r", SQL: positiveSums, Every: "1s", Notify: []client.Target{{Type: "alertmanager", URL: server.URL}}})
	manager.await(t, "a", true)
	return c, me, manager
}

// RP1. The late call stands for one from a stand-in that was paused, or one that a proxy held.
func TestALateFiringIsEndedAgain(t *testing.T) {
	t.Parallel()
	c, me, manager := startFiringAtLastWord(t)
	me.add("a", -1)
	manager.await(t, "a", false)
	harness.Eventually(t, "the delivery is recorded", func() error {
		if len(me.awaitState("r", "ok").Undelivered) > 0 {
			return errors.New("not yet")
		}
		return nil
	})
	node := c.Node("query-1")
	node.Kill()
	manager.set("a", true)
	node.Start()
	node.AwaitReady()
	manager.await(t, "a", false)
}

func TestALateFiringOfADeletedRuleIsEndedAgain(t *testing.T) {
	t.Parallel()
	_, me, manager := startFiringAtLastWord(t)
	me.must(me.DeleteRule(t.Context(), "r"))
	manager.await(t, "a", false)
	manager.set("a", true)
	began := time.Now()
	manager.await(t, "a", false)
	t.Logf("ended again after %v", time.Since(began))
	if time.Since(began) > 22*time.Second {
		t.Error("the end came late: alerts are repeated every 20 s")
	}
}

func TestTheEndsOfADeletedRuleSpareItsNamesake(t *testing.T) {
	t.Parallel()
	_, me, manager := startFiringAtLastWord(t)
	status := me.awaitState("r", "firing")
	me.must(me.DeleteRule(t.Context(), "r"))
	manager.await(t, "a", false)
	time.Sleep(3 * time.Second) // The delivery is recorded.
	me.put(status.Rule)
	manager.await(t, "a", true)
	for end := time.Now().Add(20 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if !manager.fires("a") {
			t.Fatal("the old rule's end was repeated")
		}
	}
}

func TestALateFiringOfADeletedRuleIsEndedAfterARestart(t *testing.T) {
	t.Parallel()
	fireLateAfterARestart(t, true)
}

// RP1. The labels are gone from the history and from the node, and the Alertmanager does not tell them.
func TestALateFiringOfADeletedRuleIsEndedAfterARestartWithoutGET(t *testing.T) {
	t.Parallel()
	fireLateAfterARestart(t, false)
}

func fireLateAfterARestart(t *testing.T, lists bool) {
	c, me, manager := startFiringAtLastWord(t)
	manager.lists.Store(lists)
	me.must(me.DeleteRule(t.Context(), "r"))
	manager.await(t, "a", false)
	time.Sleep(3 * time.Second) // The delivery is recorded, and the log forgets the changes.
	node := c.Node("query-1")
	node.Kill()
	node.Start()
	node.AwaitReady()
	time.Sleep(3 * time.Second) // If it was not, the end is sent once more.
	manager.set("a", true)
	time.Sleep(22 * time.Second) // Alerts are repeated every 20 s.
	if manager.fires("a") {
		t.Error("the alert still fires")
	}
}
