package alerts

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

// fakeManager tells alerts apart as an Alertmanager does: by their labels, without the empty ones.
type fakeManager struct {
	mu     sync.Mutex
	firing map[string]bool
}

func (m *fakeManager) ServeHTTP(_ http.ResponseWriter, request *http.Request) {
	var alerts []managedAlert
	json.NewDecoder(request.Body).Decode(&alerts)
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, a := range alerts {
		for name, value := range a.Labels {
			if value == "" {
				delete(a.Labels, name)
			}
		}
		if identity := fmt.Sprint(a.Labels); time.Until(a.EndsAt) > time.Minute {
			m.firing[identity] = true
		} else {
			delete(m.firing, identity)
		}
	}
}

func TestResolvingOneAlertLeavesAnotherFiringInAlertmanager(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "1", "--replicas", "1", "--log", "1", "--blob", "1", "--query", "1")
	for name, pair := range map[string][]string{
		"empty": {`{"host": "", "n": 1}`, `{"n": 2}`},
		"names": {`{"a.b": "x", "n": 1}`, `{"a_b": "x", "n": 2}`},
	} {
		manager := &fakeManager{firing: map[string]bool{}}
		server := httptest.NewServer(manager)
		t.Cleanup(server.Close)
		me := newTenant(t, c, name)
		me.send(append(pair, `{"host": "h", "a.b": "y", "a_b": "y", "n": 0}`)...)
		me.put(client.Rule{
			Name: "r", SQL: `SELECT host, "a.b", a_b, n FROM d WHERE n > 0`, Every: "1s",
			Notify: []client.Target{{Type: "alertmanager", URL: server.URL}},
		})
		awaitRule := func(what string, holds func(client.RuleStatus) bool) {
			harness.Eventually(t, what, func() error {
				status, err := me.Rule(t.Context(), "r")
				if err == nil && !holds(status) {
					err = fmt.Errorf("it is %+v", status)
				}
				return err
			})
		}
		awaitRule("the rule has seen both", func(s client.RuleStatus) bool { return len(s.Alerts) == 2 || s.Error != "" })
		_, err := me.Delete(t.Context(), "d", "n = 2", "")
		me.must(err)
		awaitRule("one is left", func(s client.RuleStatus) bool {
			return s.State == "firing" && len(s.Alerts) == 1 && len(s.Undelivered) == 0
		})

		manager.mu.Lock()
		if len(manager.firing) != 1 {
			t.Errorf("%s: one alert fires, but Alertmanager has %v", name, manager.firing)
		}
		manager.mu.Unlock()
	}
}
