package drive

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/test/check/history"
)

// statefulReceivers are named by their types. With Config.Pagers the rules notify them too.
var statefulReceivers = []string{"pagerduty", "alertmanager"}

// mostHeldUp bounds how late a second copy of a call reaches the Alertmanager.
const mostHeldUp = 5 * time.Second

// beliefs is the state that PagerDuty and an Alertmanager would have. Neither knows of seq: the last call to arrive wins.
type beliefs struct {
	mu sync.Mutex
	// open is by receiver, and then by dedup_key or by labels.
	open map[[2]string]openAlert
}

type openAlert struct {
	subject string
	// lapses is zero for PagerDuty.
	lapses time.Time
}

// subjectOf names an alert, or without a key its rule's being unknown.
func subjectOf(rule, key string) string { return rule + "/" + cmp.Or(key, "unknown") }

func (b *beliefs) take(receiver string, body []byte) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if receiver == "alertmanager" {
		var alerts []struct {
			Labels map[string]string
			EndsAt time.Time
		}
		err := json.Unmarshal(body, &alerts)
		for _, a := range alerts {
			b.open[[2]string{receiver, fmt.Sprint(a.Labels)}] = openAlert{subjectOf(cmp.Or(a.Labels["rule"], a.Labels["alertname"]), a.Labels["key"]), a.EndsAt}
		}
		return err
	}
	var event struct {
		Key     string `json:"dedup_key"`
		Action  string `json:"event_action"`
		Payload struct {
			Class   string
			Details struct{ Labels struct{ Key string } } `json:"custom_details"`
		}
	}
	err := json.Unmarshal(body, &event)
	delete(b.open, [2]string{receiver, event.Key})
	if event.Action != "resolve" {
		b.open[[2]string{receiver, event.Key}] = openAlert{subject: subjectOf(event.Payload.Class, event.Payload.Details.Labels.Key)}
	}
	return err
}

// subjects lists what a receiver has open, in order. One that was opened under two keys comes twice.
func (b *beliefs) subjects(receiver string) (open []string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for key, a := range b.open {
		if key[0] == receiver && (a.lapses.IsZero() || a.lapses.After(time.Now())) {
			open = append(open, a.subject)
		}
	}
	slices.Sort(open)
	return open
}

// receiveStatefully refuses some calls, and loses its reply to others. It returns the status.
func (p *pager) receiveStatefully(receiver string, body []byte) int {
	const refused, unanswered, doubled = 0, 1, 2
	fate, now := rand.IntN(30), p.record.Now()
	p.record.Add(&history.Op{Kind: history.Alert, Sent: now, Returned: now, Alerting: &history.Alerting{Call: string(body), Receiver: receiver, Taken: fate != refused}})
	if fate == refused {
		return http.StatusServiceUnavailable
	}
	if err := p.beliefs.take(receiver, body); err != nil {
		p.record.Lapse(history.Delivered, "%s cannot read a call: %v", receiver, err)
	}
	if fate == unanswered {
		return http.StatusGatewayTimeout
	}
	if fate == doubled && receiver == "alertmanager" {
		time.AfterFunc(rand.N(mostHeldUp), func() { _ = p.beliefs.take(receiver, body) }) // it has been read once
	}
	return http.StatusOK
}

// holding lists what the rules say holds, as subjects does.
func (p *pager) holding(rng *rand.Rand) (subjects []string, ok bool) {
	for _, rule := range []string{history.InstantRule, history.HeldRule, history.ChurnRule} {
		var report history.Report
		if op := p.send(p.queryNode(rng), "GET", "/v1/alerts/"+rule, nil, &report); !op.OK() && op.Status != http.StatusNotFound || report.State == "unknown" {
			return nil, false
		}
		for _, a := range report.Alerts {
			if a.State == "firing" {
				subjects = append(subjects, subjectOf(rule, a.Labels.Key))
			}
		}
	}
	slices.Sort(subjects)
	return subjects, true
}

// CheckBeliefs checks that each stateful receiver comes to believe what the rules say, once the faults and the writers have stopped.
func (d *Driver) CheckBeliefs() {
	p, rng := d.pager, d.rand(9)
	if !d.cfg.Pagers || !p.called {
		return
	}
	time.Sleep(mostHeldUp)
	for _, receiver := range statefulReceivers {
		var open, truth []string
		agrees := d.within(Timeout, func() (known bool) {
			truth, known = p.holding(rng)
			open = p.beliefs.subjects(receiver)
			return known && slices.Equal(open, truth)
		})
		if !agrees {
			d.record.Lapse(history.Delivered, "%s has %q open after %v, and the rules say %q", receiver, open, Timeout, truth)
		}
	}
}
