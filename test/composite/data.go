// Package composite tests the statements that are answered above the distributed
// engine, on a real cluster and against a real PostgreSQL.
package composite

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/test/reference"
)

// start is when the events begin. They go on for two weeks, and are dense in the first three hours.
var start = time.Date(2026, 3, 20, 0, 0, 0, 0, time.UTC)

type generator struct {
	*rand.Rand
	used map[time.Time]bool
}

// moment returns a time that no other event has, so that ordering by time leaves no ties.
func (g *generator) moment() time.Time {
	span := 3 * time.Hour
	if g.IntN(3) == 0 {
		span = 14 * 24 * time.Hour
	}
	at := start.Add(time.Duration(g.Int64N(int64(span)))).Truncate(time.Millisecond)
	if minute := int(at.Sub(start).Minutes()); g.used[at] || minute >= 40 && minute < 47 { // an outage, to leave a gap
		return g.moment()
	}
	g.used[at] = true
	return at
}

// skewed picks the earlier choices more often.
func skewed[T any](g *generator, choices ...T) T {
	return choices[min(g.IntN(len(choices)), g.IntN(len(choices)))]
}

// sometimes is NULL one time in n.
func (g *generator) sometimes(n int, v any) any {
	if g.IntN(n) == 0 {
		return nil
	}
	return v
}

var services = []string{"web", "api", "cart", "search", "checkout", "auth", "billing"}

func (g *generator) requests() (requests, logs, spans []reference.Event) {
	for i := range 3000 {
		at, service, trace := g.moment(), skewed(g, services...), fmt.Sprintf("t%04d", i/2)
		status := skewed(g, 200, 200, 200, 200, 201, 404, 500, 503)
		requests = append(requests, reference.Event{
			"time": at, "service": service, "status": status, "trace_id": trace, "host": fmt.Sprintf("h%d", g.IntN(6)),
			"region": g.sometimes(10, skewed(g, "eu", "us", "ap")), "path": skewed(g, "/", "/cart", "/search", "/pay", "/api/v1/items"),
			"user_id": g.sometimes(8, fmt.Sprintf("u%d", g.IntN(120))), "duration_ms": float64(int(g.ExpFloat64()*800)) / 8, "bytes": g.sometimes(20, g.IntN(50_000)),
			"tags": []string{"edge", "beta", "canary", "mobile"}[g.IntN(3) : 2+g.IntN(3)],
		})
		if status >= 500 || g.IntN(6) == 0 {
			logs = append(logs, reference.Event{
				"time": at.Add(time.Duration(1+i) * time.Microsecond), "service": service, "trace_id": g.sometimes(15, trace),
				"level": skewed(g, "info", "error", "warn"), "message": skewed(g, "timeout calling db", "cache miss", "retry 3 of 5", "connection reset by peer"),
				"attrs": map[string]any{"attempt": i % 3, "http": map[string]any{"method": []string{"GET", "POST"}[i%2], "code": status}},
			})
		}
		for n := range 4 * oneIf(i%2 == 0 && i < 400) {
			span := reference.Event{
				"time": at.Add(time.Duration(n) * time.Millisecond), "trace_id": trace, "span_id": fmt.Sprintf("%s-%d", trace, n),
				"service": skewed(g, services...), "name": skewed(g, "GET", "db.query", "render"), "duration_ms": (4 - n) * (10 + g.IntN(90)),
				"events": []map[string]any{{"name": "start", "at": n}, {"name": skewed(g, "end", "exception"), "at": n + g.IntN(9)}},
			}
			if n > 0 {
				span["parent_id"] = fmt.Sprintf("%s-%d", trace, g.IntN(n))
			}
			spans = append(spans, span)
		}
	}
	return requests, logs, spans
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}

func (g *generator) activity() (events []reference.Event) {
	for range 1200 {
		event := reference.Event{"time": g.moment(), "user_id": fmt.Sprintf("u%d", g.IntN(150)),
			"action": skewed(g, "view", "view", "add", "pay", "signup"), "plan": skewed(g, "free", "pro", "team")}
		if event["action"] == "pay" {
			event["amount"] = 5 + g.IntN(200)
		}
		events = append(events, event)
	}
	return events
}

func (g *generator) metrics() (events []reference.Event) {
	for host := range 4 {
		total := 0
		for minute := range 120 {
			total += g.IntN(500)
			if g.IntN(50) == 0 {
				total = 0 // a restart
			}
			if g.IntN(12) > 0 && (host < 3 || minute < 90) {
				events = append(events, reference.Event{"time": start.Add(time.Duration(minute)*time.Minute + time.Duration(host)*time.Second),
					"host": fmt.Sprintf("h%d", host), "cpu": g.sometimes(15, float64(g.IntN(400))/4), "requests_total": total})
			}
		}
	}
	return events
}

// Dataset is one of those that the statements in testdata read.
type Dataset struct {
	Name    string
	Columns string // as in CREATE TABLE
	Events  []reference.Event
}

// Datasets returns the same events every time.
func Datasets() []Dataset {
	g := &generator{rand.New(rand.NewPCG(19, 1)), map[time.Time]bool{}}
	requests, logs, spans := g.requests()
	var owners, deploys []reference.Event
	for i, service := range append(services[1:len(services):len(services)], "mail") {
		owners = append(owners, reference.Event{"time": start, "name": service, "team": []string{"core", "growth", "payments"}[i%3], "slo": 1 - float64(1+i)/64})
	}
	for i := range 20 {
		deploys = append(deploys, reference.Event{"time": g.moment(), "service": skewed(g, services...), "version": fmt.Sprintf("v%d", i)})
	}
	return []Dataset{
		{"requests", "time timestamptz, bytes bigint, duration_ms float8, host text, path text, region text, service text, status bigint, tags jsonb, trace_id text, user_id text", requests},
		{"logs", "time timestamptz, attrs jsonb, level text, message text, service text, trace_id text", logs},
		{"spans", "time timestamptz, duration_ms bigint, events jsonb, name text, parent_id text, service text, span_id text, trace_id text", spans},
		{"activity", "time timestamptz, action text, amount bigint, plan text, user_id text", g.activity()},
		{"metrics", "time timestamptz, cpu float8, host text, requests_total bigint", g.metrics()},
		{"services", "time timestamptz, name text, slo float8, team text", owners},
		{"deploys", "time timestamptz, service text, version text", deploys},
	}
}

// Load fills both systems with the Datasets.
func Load(t *testing.T, pair *reference.Pair) {
	for _, d := range Datasets() {
		pair.Load(t, d.Name, d.Columns, d.Events)
	}
	pair.Exec(t, "ANALYZE")
}
