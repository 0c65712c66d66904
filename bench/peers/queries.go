package main

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A dialect is one system's way to write the queries.
type dialect int

const (
	shardlogSQL dialect = iota
	clickhouseSQL
	duckdbSQL
	logsQL
)

// A query is one of Q1 to Q8. The braces in its text mark where a sliding window and other params go.
type query struct {
	name   string
	keys   int       // how many columns name a row
	text   [4]string // by dialect; empty where a system has no exact form
	expect func(events []event, p params) table
}

// params are the values that a query's text refers to.
type params struct {
	needle   uint64
	recent   time.Time // five minutes before the end of the hour
	from, to time.Time // the window, if there is one
}

func everySQL(text, logs string) [4]string { return [4]string{text, text, text, logs} }

var queries = []query{
	{"Q1", 0, everySQL("SELECT count(*) FROM events WHERE status >= 500", "status:>=500 | stats count() n"),
		func(events []event, _ params) table {
			return countOf(events, func(e *event) bool { return e.status >= 500 })
		}},
	{"Q2", 2, [4]string{
		"SELECT date_trunc('minute', time) AS m, service, count(*), avg(duration_ms) FROM events {WHERE range} GROUP BY m, service",
		"SELECT toStartOfMinute(time) AS m, service, count(*), avg(duration_ms) FROM events {WHERE range} GROUP BY m, service",
		"SELECT date_trunc('minute', time) AS m, service, count(*), avg(duration_ms) FROM events {WHERE range} GROUP BY m, service",
		"* {range} | stats by (_time:1m, service) count() n, avg(duration_ms) v",
	}, perMinute},
	{"Q3", 1, everySQL("SELECT endpoint, sum(bytes) AS b FROM events WHERE region = 'us-east-1' {AND range} GROUP BY endpoint ORDER BY b DESC, endpoint LIMIT 10",
		`region:="us-east-1" {range} | stats by (endpoint) sum(bytes) n | sort by (n desc, endpoint) limit 10`), topEndpoints},
	{"Q4", 1, [4]string{
		"SELECT service, percentile_disc(0.99) WITHIN GROUP (ORDER BY duration_ms) FROM events GROUP BY service",
		"SELECT service, quantileExact(0.99)(duration_ms) FROM events GROUP BY service",
		"SELECT service, quantile_disc(duration_ms, 0.99) FROM events GROUP BY service",
	}, slowest},
	{"Q5", 1, [4]string{
		"SELECT region, count(DISTINCT user_id) FROM events GROUP BY region",
		"SELECT region, uniqExact(user_id) FROM events GROUP BY region",
		"SELECT region, count(DISTINCT user_id) FROM events GROUP BY region",
		"* | stats by (region) count_uniq(user_id) n",
	}, usersByRegion},
	{"Q6", 1, everySQL("SELECT user_id, count(*) AS c FROM events GROUP BY user_id ORDER BY c DESC, user_id LIMIT 10", "* | top 10 by (user_id)"), topUsers},
	{"Q7", 0, everySQL("SELECT count(*) FROM events WHERE trace_id = '{needle}'", `trace_id:="{needle}" | stats count() n`),
		func(events []event, p params) table {
			return countOf(events, func(e *event) bool { return e.trace == p.needle })
		}},
	{"Q8", 0, everySQL("SELECT count(*) FROM events WHERE service = 'service-03' AND time >= '{recent}' AND level = 'error'",
		`{service="service-03"} _time:>={recent} level:="error" | stats count() n`),
		func(events []event, p params) table {
			return countOf(events, func(e *event) bool { return e.service() == 3 && e.status >= 500 && e.time >= p.recent.UnixMilli() })
		}},
}

var (
	slidingQueries = []*query{&queries[1], &queries[2]}
	countAll       = query{"count", 0, everySQL("SELECT count(*) FROM events", "* | stats count() n"),
		func(events []event, _ params) table { return countOf(events, func(*event) bool { return true }) }}
)

func (q *query) in(d dialect, p params) string {
	stamp := func(t time.Time) string {
		if d == clickhouseSQL || d == duckdbSQL {
			return t.UTC().Format("2006-01-02 15:04:05.000")
		}
		return t.UTC().Format("2006-01-02T15:04:05.000Z")
	}
	var where, and, logs string
	if !p.to.IsZero() {
		window := fmt.Sprintf("time >= '%s' AND time < '%s'", stamp(p.from), stamp(p.to))
		where, and, logs = "WHERE "+window, "AND "+window, fmt.Sprintf("_time:[%s, %s)", stamp(p.from), stamp(p.to))
	}
	return strings.NewReplacer("{WHERE range}", where, "{AND range}", and, "{range}", logs,
		"{needle}", fmt.Sprintf("%016x", p.needle), "{recent}", stamp(p.recent)).Replace(q.text[d])
}

func (p params) covers(e *event) bool {
	return p.to.IsZero() || e.time >= p.from.UnixMilli() && e.time < p.to.UnixMilli()
}

// A table is an expected answer: the numbers in each row, by its keys joined with tabs.
type table map[string][]number

// A number is a value, and how far below and above it a peer may be. Peers' float
// sums drift, and ClickHouse takes the next rank when p*n is whole.
type number struct{ value, below, above float64 }

func whole(n int64) []number { return []number{{value: float64(n)}} }

// check compares an answer with the table. An exact system gets only the last place of an average.
func (t table) check(rows [][]string, keys int, exact bool) error {
	if len(rows) != len(t) {
		return fmt.Errorf("got %d rows, want %d", len(rows), len(t))
	}
	seen := map[string]bool{}
	for _, row := range rows {
		key := strings.NewReplacer("T", " ", "Z", "").Replace(strings.Join(row[:min(keys, len(row))], "\t")) // one form of time
		want := t[key]
		if want == nil || seen[key] || len(row) != keys+len(want) {
			return fmt.Errorf("unexpected row %q", row)
		}
		seen[key] = true
		for i, n := range want {
			if exact {
				n.below = min(n.below, n.value*1e-15)
				n.above = n.below
			}
			if got, err := strconv.ParseFloat(row[keys+i], 64); err != nil || !(got >= n.value-n.below && got <= n.value+n.above) {
				return fmt.Errorf("row %q: want %v", row, n.value)
			}
		}
	}
	return nil
}

func countOf(events []event, match func(*event) bool) table {
	n := int64(0)
	for i := range events {
		if match(&events[i]) {
			n++
		}
	}
	return table{"": whole(n)}
}

func perMinute(events []event, p params) table {
	type total struct{ count, micros int64 }
	const services = 50
	first := events[0].time/60_000 - 1
	totals := make([][services]total, events[len(events)-1].time/60_000-first+2)
	for i := range events {
		if e := &events[i]; p.covers(e) {
			t := &totals[e.time/60_000-first][e.service()]
			t.count, t.micros = t.count+1, t.micros+int64(e.micros)
		}
	}
	want := table{}
	for minute := range totals {
		for service, t := range totals[minute] {
			if t.count > 0 {
				key := fmt.Sprintf("%s\tservice-%02d", time.Unix((first+int64(minute))*60, 0).UTC().Format(time.DateTime), service)
				mean := float64(t.micros) / float64(1000*t.count)
				want[key] = append(whole(t.count), number{mean, mean * 1e-9, mean * 1e-9})
			}
		}
	}
	return want
}

func topTen[K comparable](scores map[K]int64, format string) table {
	keys := slices.Collect(maps.Keys(scores))
	slices.SortFunc(keys, func(a, b K) int { return cmp.Compare(scores[b], scores[a]) })
	keys = keys[:min(len(keys), 100)] // room for ties, which go by name
	slices.SortStableFunc(keys, func(a, b K) int {
		return cmp.Or(cmp.Compare(scores[b], scores[a]), cmp.Compare(fmt.Sprintf(format, a), fmt.Sprintf(format, b)))
	})
	want := table{}
	for _, key := range keys[:min(len(keys), 10)] {
		want[fmt.Sprintf(format, key)] = whole(scores[key])
	}
	return want
}

func topEndpoints(events []event, p params) table {
	sums := map[uint16]int64{}
	for i := range events {
		if e := &events[i]; e.region() == 0 && p.covers(e) {
			sums[e.endpoint] += int64(e.bytes)
		}
	}
	return topTen(sums, "/api/v1/resource-%03d")
}

func topUsers(events []event, _ params) table {
	counts := map[uint32]int64{}
	for i := range events {
		counts[events[i].user]++
	}
	return topTen(counts, "user-%d")
}

func slowest(events []event, _ params) table {
	durations := map[int][]uint32{}
	for i := range events {
		durations[events[i].service()] = append(durations[events[i].service()], events[i].micros)
	}
	want := table{}
	for service, all := range durations {
		slices.Sort(all)
		rank := int(math.Ceil(0.99 * float64(len(all))))
		value, next := float64(all[rank-1])/1000, float64(all[min(rank, len(all)-1)])/1000
		want[fmt.Sprintf("service-%02d", service)] = []number{{value, 0, next - value + 1e-9}}
	}
	return want
}

func usersByRegion(events []event, _ params) table {
	seen, counts := map[[2]uint32]bool{}, make([]int64, len(regions))
	for i := range events {
		if key := [2]uint32{uint32(events[i].region()), events[i].user}; !seen[key] {
			seen[key] = true
			counts[key[0]]++
		}
	}
	want := table{}
	for region, n := range counts {
		want[regions[region]] = whole(n)
	}
	return want
}
