package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/bench/cluster"
)

// ruleExpressions gives each of the smaller metrics in turn a rule of one of the usual shapes. Those of the last shape fire.
func (w *workload) ruleExpressions(n int) (exprs []string) {
	var names []string
	for _, t := range w.templates {
		if t.labels[0].value != "http_request_duration_seconds_bucket" {
			names = append(names, t.labels[0].value)
		}
	}
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	shapes := []string{
		`%s > 1e15`, `sum by (job) (rate(%s[5m])) > 1e15`, `absent(%s{job="service-01"})`, `increase(%s{namespace="team-2"}[2m]) > 1e15`,
		`count by (namespace) (%s{job=~"service-0[0-3]"}) > 0`,
	}
	for i := range n {
		exprs = append(exprs, fmt.Sprintf(shapes[(i+i/len(names))%len(shapes)], names[i%len(names)]))
	}
	return exprs
}

// measureRules prints what rules add to the cores that the samples keep busy. Each is evaluated once for each scrape.
func (r *run) measureRules(ctx context.Context, busyCores float64) error {
	put := r.putRules
	if r.pids["query"] == nil {
		put = r.loadRules
	}
	if err := put(ctx, r.ruleExpressions(*ruleCount)); err != nil {
		return err
	}
	cluster.Sleep(ctx.Done(), time.Now().Add(scrapeEvery))
	r.profile(ctx, "rules", *live-time.Second)
	used, _ := r.costOf("rules", func() error { cluster.Sleep(ctx.Done(), time.Now().Add(*live)); return nil })
	fmt.Printf("  %d rules take %.2f cores, or %.2f ms for each evaluation\n", *ruleCount, used-busyCores, (used-busyCores)*float64(scrapeEvery.Milliseconds())/float64(*ruleCount))
	if r.pids["query"] == nil {
		return nil
	}
	reply, _, err := r.call(ctx, http.MethodGet, r.queryURL+"/v1/alerts", nil)
	if err != nil {
		return err
	}
	var listed struct {
		Rules []struct {
			State       string
			EvaluatedAt time.Time `json:"evaluated_at"`
		}
	}
	err = json.Unmarshal(reply, &listed)
	states, oldest := map[string]int{}, time.Duration(0)
	for _, rule := range listed.Rules {
		states[rule.State]++
		oldest = max(oldest, time.Since(rule.EvaluatedAt))
	}
	fmt.Printf("  their states are %v, and the oldest answer is %.1f s old\n", states, oldest.Seconds())
	return err
}

func (s *server) putRules(ctx context.Context, exprs []string) error {
	puts, ctx := errgroup.WithContext(ctx)
	puts.SetLimit(4)
	for i, expr := range exprs {
		puts.Go(func() error {
			body := fmt.Appendf(nil, `{"promql": %q, "every": %q}`, expr, scrapeEvery)
			_, _, err := s.call(ctx, http.MethodPut, fmt.Sprint(s.writeURL, "/v1/alerts/rule-", i), body, "Content-Type", "application/json")
			return err
		})
	}
	return puts.Wait()
}

// loadRules gives Prometheus a group for each rule, so that it spreads them over the period too.
func (s *server) loadRules(ctx context.Context, exprs []string) error {
	text := []byte("groups:\n")
	for i, expr := range exprs {
		text = fmt.Appendf(text, "- {name: g%d, interval: %v, rules: [{alert: r%d, expr: %q}]}\n", i, scrapeEvery, i, expr)
	}
	if err := os.WriteFile(s.ruleFile, text, 0o600); err != nil {
		return err
	}
	_, _, err := s.call(ctx, http.MethodPost, s.queryURL+"/-/reload", nil)
	return err
}
