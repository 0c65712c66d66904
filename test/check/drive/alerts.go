package drive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/test/check/history"
)

const (
	levelKeys = 6
	// sentAfterAnyFail takes the place of history.SentWithin once a fault has happened.
	sentAfterAnyFail = 30 * time.Second
)

// pager is a tenant with alert rules, and the two webhooks that they call. One takes
// every change, and the other fails at times.
type pager struct {
	*Driver
	token     string
	receivers *httptest.Server
	// called is false if the cluster may not call this machine. Histories are still judged.
	called  bool
	beliefs beliefs

	mu     sync.Mutex
	steps  int
	checks int
	// told has the last change that each receiver took, by receiver, rule and key.
	told map[[3]string]history.Change
}

var receivers = []string{"steady", "flaky"}

func (d *Driver) newPager() (*pager, error) {
	p, rng := &pager{Driver: d, called: true, told: map[[3]string]history.Change{}}, d.rand(7)
	p.beliefs.open = map[[2]string]openAlert{}
	var err error
	p.receivers, err = d.serveWebhook(p.receive)
	if err != nil {
		return nil, err
	}
	ready := d.within(Timeout, func() bool {
		if !d.admin(rng, "PUT", "/v1/tenants/pager", struct{}{}, nil) {
			return false
		}
		_, p.token = d.newToken(rng, "pager")
		return p.token != "" &&
			p.send(d.ingestNode(rng), "PUT", "/v1/datasets/levels", map[string]any{"partitions": history.LevelsShards, "autoscale": false}, nil).OK() &&
			p.step(rng, history.Step{}) && p.putRule(rng, history.InstantRule, 0) && p.putRule(rng, history.HeldRule, history.HeldFor)
	})
	if !ready {
		return nil, errors.New("could not create the alert rules")
	}
	return p, nil
}

func (p *pager) send(node Node, method, path string, body, reply any) *history.Op {
	op := new(history.Op)
	p.call(op, request{node: node, method: method, path: path, token: p.token, body: body, timeout: 10 * time.Second}, reply)
	if op.Status == http.StatusInternalServerError || op.Status == http.StatusServiceUnavailable && !op.RetryAfter {
		p.record.Lapse(history.Errors, "%s %s on %s: %d %s", method, path, node.Name, op.Status, op.Message)
	}
	return op
}

func (p *pager) putRule(rng *rand.Rand, name string, hold time.Duration) bool {
	notify := []map[string]string{}
	for _, receiver := range receivers {
		if p.called {
			notify = append(notify, map[string]string{"type": "webhook", "url": p.receivers.URL + "/" + receiver})
		}
	}
	for _, receiver := range statefulReceivers {
		if p.called && p.cfg.Pagers {
			target := map[string]string{"type": receiver, "url": p.receivers.URL + "/" + receiver}
			if receiver == "pagerduty" {
				target["routing_key"] = "k"
			}
			notify = append(notify, target)
		}
	}
	op := p.send(p.ingestNode(rng), "PUT", "/v1/alerts/"+name, map[string]any{"sql": history.LevelsSQL, "every": "1s", "for": hold.String(), "notify": notify}, nil)
	if p.cfg.Elsewhere && name == history.InstantRule && strings.Contains(op.Message, "--notify-allow") {
		p.called = false
	}
	return op.OK()
}

func (p *pager) receive(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	if receiver, _, _ := strings.Cut(r.URL.Path[1:], "/"); slices.Contains(statefulReceivers, receiver) {
		w.WriteHeader(p.receiveStatefully(receiver, body))
		return
	}
	seen := history.Alerting{Delivery: string(body), Receiver: r.URL.Path[1:]}
	seen.Taken = seen.Receiver == "steady" || rand.IntN(12) > 0
	now := p.record.Now()
	p.record.Add(&history.Op{Kind: history.Alert, Sent: now, Returned: now, Alerting: &seen})
	if !seen.Taken {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	var change history.Change
	_ = json.Unmarshal(body, &change) // the judge notices
	p.mu.Lock()
	defer p.mu.Unlock()
	if key := [3]string{seen.Receiver, change.Rule, change.Labels.Key}; change.Seq > p.told[key].Seq {
		p.told[key] = change
	}
}

// step sends a batch until it is acknowledged, and records it once.
func (p *pager) step(rng *rand.Rand, step history.Step) bool {
	p.mu.Lock()
	p.steps++
	header := map[string]string{"Idempotency-Key": fmt.Sprint("step-", p.cfg.Seed, "-", p.steps)}
	p.mu.Unlock()
	op := &history.Op{Kind: history.Alert, Sent: p.record.Now(), Alerting: &history.Alerting{Step: &step}}
	defer p.record.Add(op)
	for giveUp := time.Now().Add(p.cfg.KeyWindow / 2); p.retrying.Err() == nil && time.Now().Before(giveUp); time.Sleep(between(rng, 200*time.Millisecond)) {
		var try history.Op
		p.call(&try, request{node: p.ingestNode(rng), method: "POST", path: "/v1/datasets/levels/events", token: p.token, header: header,
			body: map[string]int{"key": step.Key, "step": step.By}, timeout: 4 * time.Second}, &op.Receipt)
		op.Returned = try.Returned
		if try.OK() {
			return true
		}
	}
	op.Receipt = nil
	return false
}

// start runs the pager's clients until ctx ends.
func (p *pager) start(ctx context.Context, withWriters bool) {
	clients := []client{
		sometimes(500*time.Millisecond, 8, func(rng *rand.Rand, _ *lane) { p.readReport(rng) }),
		sometimes(3*time.Second, 2, func(rng *rand.Rand, _ *lane) { p.readHistory(rng, oneOf(rng, history.InstantRule, history.HeldRule)) }),
	}
	if withWriters {
		clients = append(clients, sometimes(4*time.Second, 1, p.churn))
		for key := range levelKeys {
			// A key has one batch under way at a time, which takes its level across zero.
			by := 1
			clients = append(clients, sometimes(4*time.Second, 1, func(rng *rand.Rand, _ *lane) {
				p.step(rng, history.Step{Key: key, By: by})
				by = -by
			}))
		}
	}
	for i, c := range clients {
		rng := p.rand(uint64(1<<40 + i))
		p.pending.Go(func() { p.pace(ctx, rng, nil, c) })
	}
}

func (p *pager) churn(rng *rand.Rand, _ *lane) {
	if rng.IntN(3) == 0 {
		p.send(p.ingestNode(rng), "DELETE", "/v1/alerts/"+history.ChurnRule, nil, nil)
	} else {
		p.putRule(rng, history.ChurnRule, oneOf(rng, 0, time.Second))
	}
}

// read records a reply about a rule that stands throughout, and reports whether there was one.
func (p *pager) read(rng *rand.Rand, path string, reply any, seen func() history.Alerting) bool {
	op := p.send(p.queryNode(rng), "GET", "/v1/alerts/"+path, nil, reply)
	if op.Status == http.StatusNotFound {
		p.record.Lapse(history.Alerts, "%s has lost the rule %s", op.Node, path)
	}
	if op.OK() {
		p.record.Add(&history.Op{Kind: history.Alert, Sent: op.Sent, Returned: op.Returned, Alerting: new(seen())})
	}
	return op.OK()
}

func (p *pager) readReport(rng *rand.Rand) {
	var report history.Report
	p.read(rng, history.InstantRule, &report, func() history.Alerting { return history.Alerting{Report: &report} })
}

func (p *pager) readHistory(rng *rand.Rand, rule string) (changes []history.Change) {
	var reply struct{ Changes []json.RawMessage }
	p.read(rng, rule+"/history", &reply, func() (seen history.Alerting) {
		for _, text := range reply.Changes {
			var change history.Change
			_ = json.Unmarshal(text, &change) // the judge notices
			seen.History, changes = append(seen.History, string(text)), append(changes, change)
		}
		return seen
	})
	return changes
}

// checkTimely raises a level that nothing else moves, and waits for both rules' changes.
// Each receiver takes changes in order, so it has then had all the earlier ones too.
func (p *pager) checkTimely() {
	rng, key, limit := p.rand(8), levelKeys+p.checks, history.SentWithin
	if p.checks > 0 || p.cfg.Elsewhere {
		limit = sentAfterAnyFail
	}
	p.checks++
	if !p.step(rng, history.Step{Key: key, By: 1}) {
		p.record.Lapse(history.Recovers, "the alerts' dataset takes no batch")
		return
	}
	acked := time.Now()
	await := func(receiver, rule string, limit time.Duration) {
		fired := func() bool {
			if !p.called {
				for _, change := range p.readHistory(rng, rule) {
					if change.Labels.Key == strconv.Itoa(key) {
						return true
					}
				}
			}
			p.mu.Lock()
			defer p.mu.Unlock()
			return p.told[[3]string{receiver, rule, strconv.Itoa(key)}].State == "firing"
		}
		if !fired() && !p.within(time.Until(acked.Add(limit)), fired) {
			p.record.Lapse(history.Timely, "the %s webhook did not hear within %v that rule %s fires for key %d", receiver, limit, rule, key)
		}
	}
	await("steady", history.InstantRule, limit)
	await("steady", history.HeldRule, limit+history.HeldFor)
	await("flaky", history.InstantRule, Timeout)
	await("flaky", history.HeldRule, Timeout)
}
