package driver

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/bench/cluster"
	"github.com/lanternwatch/shardlog/bench/report"
	"github.com/lanternwatch/shardlog/bench/workload"
	"github.com/lanternwatch/shardlog/client"
)

var errNeverSent = errors.New("the webhook was not told of an alert")

// changes has, for one tenant's real rules, when each alert was due and when the webhook heard of it.
type changes struct {
	mu sync.Mutex
	// due is by the start of a bucket, in Unix milliseconds: when the first events in it were acknowledged.
	due   map[int64]time.Time
	heard map[ruleAlert]time.Time
}

type ruleAlert struct {
	rule   string
	bucket int64
}

func ruleName(n int) string { return fmt.Sprint("rule-", n) }

// noteSaved is for a batch that has just been acknowledged.
func (c *changes) noteSaved(b workload.Batch) {
	const sureRows = 8 // Fewer might all be late.
	width := workload.RuleBucket.Milliseconds()
	bucket := b.End / width * width
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.due != nil && c.due[bucket].IsZero() && int64(b.Rows)*(b.End-max(b.Start, bucket)) >= sureRows*max(b.End-b.Start, 1) {
		c.due[bucket] = time.Now()
	}
}

// startRules gives every tenant its real rules, and serves their webhook until stop.
func (d *driver) startRules(ctx context.Context) (stop func(), err error) {
	if d.Plan.RealRules == 0 {
		return func() {}, nil
	}
	listener, err := net.Listen("tcp", d.WebhookAddr)
	if err != nil {
		return nil, err
	}
	hooks := http.NewServeMux()
	server := &http.Server{Handler: hooks}
	go server.Serve(listener) // It ends with Close.
	err = d.each(ctx, 32, func(ctx context.Context, t *tenant) error {
		t.changes.due, t.changes.heard = map[int64]time.Time{}, map[ruleAlert]time.Time{}
		hooks.HandleFunc("/"+t.Name, func(_ http.ResponseWriter, r *http.Request) { d.hear(t, r) })
		for n, q := range t.RealRules(d.Plan.RealRules) {
			rule := map[string]any{
				"sql": q.SQL(), "every": report.RuleEvery.String(), "unknown_fields": "null",
				"notify": []client.Target{{Type: "webhook", URL: fmt.Sprintf("http://%s/%s", listener.Addr(), t.Name)}},
			}
			if err := d.client.JSON(ctx, http.MethodPut, "/v1/alerts/"+ruleName(n), t.token, rule, nil); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return nil, errors.Join(err, server.Close())
	}
	return func() { server.Close() }, nil
}

func (d *driver) hear(t *tenant, r *http.Request) {
	var change client.Change
	if json.NewDecoder(r.Body).Decode(&change) != nil {
		return // Its sender has died, and it comes again.
	}
	switch change.State {
	case "unknown":
		d.recordError("rule", &cluster.Error{Code: "unknown", Message: fmt.Sprintf("%s of %s at %s: %s", change.Rule, t.Name, change.Now.Format(time.TimeOnly), change.Error)})
		d.update(func(r *report.Result) {
			if second := int(change.Now.Unix()-r.Plan.Start) - r.Plan.Warmup; r.Plan.Start != 0 && second >= 0 {
				r.UnknownRules++
			}
		})
	case "firing":
		bucket, err := time.Parse(time.RFC3339, change.Labels["t"])
		if err != nil {
			d.wrong(fmt.Errorf("%s: %s fired with the labels %v", t.Name, change.Rule, change.Labels))
			return
		}
		t.changes.mu.Lock()
		defer t.changes.mu.Unlock()
		if alert := (ruleAlert{change.Rule, bucket.UnixMilli()}); t.changes.heard[alert].IsZero() {
			t.changes.heard[alert] = time.Now()
		}
	}
}

// recordChanges waits for the last alerts that fell due in the run, and counts how long each took.
func (d *driver) recordChanges(ctx context.Context) {
	giveUp := d.end.Add(report.RuleEvery + checkTimeout)
	for _, t := range d.tenants {
		heard := func(alert ruleAlert) time.Time {
			t.changes.mu.Lock()
			defer t.changes.mu.Unlock()
			return t.changes.heard[alert]
		}
		for bucket, due := range t.changes.due { // Nothing is being sent any more.
			for n := 0; n < d.Plan.RealRules && due.Before(d.end); n++ {
				alert := ruleAlert{ruleName(n), bucket}
				for heard(alert).IsZero() && time.Now().Before(giveUp) && cluster.Sleep(ctx.Done(), time.Now().Add(100*time.Millisecond)) {
				}
				if at := heard(alert); at.IsZero() {
					d.record(t, report.Change, due, errNeverSent)
				} else {
					d.recordWait(t, report.Change, due, max(at.Sub(due), time.Microsecond))
				}
			}
		}
	}
}
