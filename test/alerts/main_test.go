// Package alerts holds real clusters to docs/reference/alerts.md, from outside.
package alerts

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// logSilence is the least that an evaluator waits for a log that is up before it sends a notice.
const logSilence = 2500 * time.Millisecond

// receiver is a webhook. It checks what every receiver may count on.
type receiver struct {
	// wasNoticed is set even by a notice that it refused.
	wasNoticed bool

	t   *testing.T
	url string
	// status is what it answers.
	status atomic.Int32
	tries  atomic.Int32
	// faulted is set before the test's first fault.
	faulted atomic.Bool
	// logLost is set just before the test takes the rule's log down. Until then no notice is due.
	logLost atomic.Bool

	mu      sync.Mutex
	bodies  map[string]string // by id
	changes []client.Change   // without repeats
	notices []client.Change
	undue   []client.Change // the notices that came before logLost
	repeats int
}

func newReceiver(t *testing.T) *receiver {
	r := &receiver{t: t, bodies: map[string]string{}}
	r.status.Store(http.StatusNoContent)
	server := httptest.NewServer(r)
	t.Cleanup(server.Close)
	t.Cleanup(r.checkUndueNotices)
	r.url = server.URL
	return r
}

// checkUndueNotices passes one only if the log bears it out, as it does where a starved machine kept a rule from its answers.
func (r *receiver) checkUndueNotices() {
	harness.Eventually(r.t, "the log has the outage of each notice", func() error {
		r.mu.Lock()
		defer r.mu.Unlock()
		for _, n := range r.undue {
			bearsOut := func(c client.Change) bool {
				return c.Rule == n.Rule && (c.State == "unknown" || c.State == "known") && !c.Now.Before(n.Now)
			}
			if !slices.ContainsFunc(r.changes, bearsOut) {
				return fmt.Errorf("a false notice came: %s", r.bodies[n.ID])
			}
		}
		return nil
	})
}

func (r *receiver) target() client.Target { return client.Target{Type: "webhook", URL: r.url} }

func (r *receiver) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	r.tries.Add(1)
	body, err := io.ReadAll(request.Body)
	status := int(r.status.Load())
	defer w.WriteHeader(status)
	if err != nil {
		return
	}
	var change client.Change
	if err := json.Unmarshal(body, &change); err != nil {
		r.t.Errorf("%v in %s", err, body)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.wasNoticed = r.wasNoticed || change.Seq == 0 && change.State == "unknown"
	if status/100 != 2 {
		return
	}
	if first, repeat := r.bodies[change.ID]; repeat {
		r.repeats++
		if first != string(body) {
			r.t.Errorf("one id has two bodies:\n%s\n%s", first, body)
		}
		return
	}
	if change.Seq == 0 && change.State == "unknown" {
		// Where no node is down, only a starved machine keeps a log silent for that long.
		if !r.faulted.Load() && time.Since(change.Now) < logSilence {
			r.t.Errorf("a healthy cluster sent a notice: %s", body)
		}
		if !r.logLost.Load() {
			r.undue = append(r.undue, change)
		}
		r.bodies[change.ID], r.notices = string(body), append(r.notices, change)
		return
	}
	if change.Seq == 0 && change.State == "known" && change.Reason == "notice_ended" {
		if !r.wasNoticed {
			r.t.Errorf("the cluster ended a notice that it never sent: %s", body)
		}
		r.bodies[change.ID] = string(body)
		return
	}
	for _, earlier := range r.changes {
		if earlier.Rule == change.Rule && earlier.Seq >= change.Seq {
			r.t.Errorf("seq %d came after %d", change.Seq, earlier.Seq)
		}
		for shard, position := range change.Positions {
			if earlier.Rule == change.Rule && position < earlier.Positions[shard] {
				r.t.Errorf("positions went from %v to %v", earlier.Positions, change.Positions)
			}
		}
	}
	r.bodies[change.ID], r.changes = string(body), append(r.changes, change)
}

func (r *receiver) taken() []client.Change {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.changes)
}

// summary writes changes as "firing a=1 b=2, resolved a=1".
func summary(changes []client.Change) string {
	var parts []string
	for _, c := range changes {
		part := c.State
		for _, name := range slices.Sorted(maps.Keys(c.Labels)) {
			part += " " + name + "=" + c.Labels[name]
		}
		parts = append(parts, part)
	}
	return strings.Join(parts, ", ")
}

// alertChanges leaves out unknown and known, which a busy machine can cause at any time.
func alertChanges(changes []client.Change) []client.Change {
	return slices.DeleteFunc(changes, func(c client.Change) bool { return c.State == "unknown" || c.State == "known" })
}

// await waits until the alerts' changes are those wanted, and returns the last.
func (r *receiver) await(want string) client.Change {
	r.t.Helper()
	var changes []client.Change
	harness.Eventually(r.t, "the webhook has got "+want, func() error {
		changes = alertChanges(r.taken())
		got := summary(changes)
		if !strings.HasPrefix(want, got) {
			r.t.Fatalf("the webhook got %q, want %q", got, want)
		}
		if got != want {
			return errors.New(got)
		}
		return nil
	})
	return changes[len(changes)-1]
}

// awaitLatest waits until the last change about the rule itself has a state.
func (r *receiver) awaitLatest(state string) (change client.Change) {
	r.t.Helper()
	harness.Eventually(r.t, "the webhook has got "+state, func() error {
		for _, c := range r.taken() {
			if c.State == "unknown" || c.State == "known" {
				change = c
			}
		}
		if change.State != state {
			return errors.New(summary(r.taken()))
		}
		return nil
	})
	return change
}

// tenant calls a cluster, and fails the test on any error.
type tenant struct {
	*client.Client
	t           *testing.T
	name, token string
}

func newTenant(t *testing.T, c *harness.Cluster, name string) tenant {
	token := c.Tenant(name)
	me := tenant{c.Client(token), t, name, token}
	me.send(`{"service": "none", "status": 200, "n": 0}`)
	return me
}

func (me tenant) must(err error) {
	me.t.Helper()
	if err != nil {
		me.t.Fatal(err)
	}
}

func (me tenant) send(events ...string) client.Receipt {
	me.t.Helper()
	receipt, err := me.Send(me.t.Context(), "d", client.Batch{Body: []byte(strings.Join(events, "\n"))})
	me.must(err)
	return receipt
}

// add moves a service's sum of n.
func (me tenant) add(service string, n int) client.Receipt {
	me.t.Helper()
	return me.send(fmt.Sprintf(`{"service": %q, "n": %d}`, service, n))
}

const positiveSums = "SELECT service, sum(n) AS n FROM d WHERE time > now() - interval '30 minutes' GROUP BY service HAVING sum(n) > 0"

func (me tenant) put(rule client.Rule) {
	me.t.Helper()
	_, err := me.PutRule(me.t.Context(), rule)
	me.must(err)
}

func (me tenant) awaitState(rule, state string) (status client.RuleStatus) {
	me.t.Helper()
	harness.Eventually(me.t, rule+" is "+state, func() (err error) {
		status, err = me.Rule(me.t.Context(), rule)
		if err == nil && status.State != state {
			err = fmt.Errorf("it is %s %s", status.State, status.Error)
		}
		return err
	})
	return status
}

func wantRefusal(t *testing.T, err error, status int, code, mention string) {
	t.Helper()
	if e, ok := errors.AsType[*client.Error](err); !ok || e.Status != status || e.Code != code || !strings.Contains(e.Message, mention) {
		t.Errorf("got %v, want %d %s that mentions %q", err, status, code, mention)
	}
}
