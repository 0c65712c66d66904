package alerts

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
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

func TestAlertsThatAnAlertmanagerWouldMergeStayApart(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "1", "--replicas", "1", "--log", "1", "--blob", "1", "--query", "1")
	manager := &fakeManager{firing: map[string]bool{}}
	server := httptest.NewServer(manager)
	t.Cleanup(server.Close)
	me := newTenant(t, c, "acme")
	me.send(`{"host": "", "n": 1}`, `{"n": 2}`, `{"a.b": "x", "n": 3}`, `{"a_b": "x", "n": 4}`, `{"tenant": "x", "n": 5}`, `{"exported_tenant": "x", "n": 6}`,
		`{"host": "h", "http.path": "/", "n": 7}`)
	const all = `host, "http.path", "a.b", a_b, tenant, exported_tenant`
	step := func(columns, where string, alerts int, want ...string) {
		t.Helper()
		me.put(client.Rule{
			Name: "r", SQL: "SELECT " + columns + ", n FROM d WHERE " + where, Every: "1s", Notify: []client.Target{{Type: "alertmanager", URL: server.URL}},
		})
		harness.Eventually(t, "the Alertmanager has each alert where "+where, func() error {
			status, err := me.Rule(t.Context(), "r")
			if err != nil || len(status.Alerts) != alerts || len(status.Undelivered) > 0 {
				return fmt.Errorf("the rule is %+v, %v", status, err)
			}
			if text, _ := json.Marshal(status.Alerts); strings.Contains(string(text), `"":`) {
				t.Fatalf("a client sees %s", text)
			}
			manager.mu.Lock()
			defer manager.mu.Unlock()
			if len(manager.firing) != alerts || slices.ContainsFunc(want, func(labels string) bool { return !manager.firing[labels] }) {
				return fmt.Errorf("it has %v", manager.firing)
			}
			return nil
		})
	}
	const ordinary, dotted = "map[alertname:r host:h http_path:/ tenant:acme]", `map[a_b:x alertname:r shardlog_labels:["a.b"] tenant:acme]`
	step(all, "n > 0", 7, ordinary, dotted, "map[alertname:r tenant:acme]")
	step(all, "n IN (3, 7)", 2, ordinary, dotted)
	step(`"a.b"`, "n = 3", 1, dotted) // It could no longer be mistaken, but must end as it began.
	step(`"a.b"`, "n = 9", 0)
	history, err := me.RuleHistory(t.Context(), "r")
	me.must(err)
	history = slices.DeleteFunc(history, func(c client.Change) bool { return c.State == "unknown" || c.State == "known" }) // as on a busy machine
	if text, _ := json.Marshal(history); len(history) != 14 || strings.Contains(string(text), `"":`) {
		t.Errorf("seven alerts fired and resolved, and the history is %s", text)
	}
}
