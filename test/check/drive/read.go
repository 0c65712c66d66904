package drive

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/lanternwatch/shardlog/test/check/history"
	"github.com/lanternwatch/shardlog/test/check/model"
)

// censusSpan is how many batch ids one census covers. Ranges are aligned, so that they repeat.
const censusSpan = 512

func (d *Driver) read(rng *rand.Rand, l *lane) {
	q := d.anyQuery(rng, l)
	q.AllowPartial = rng.IntN(2) == 0
	d.ask(d.queryNode(rng), l, q, max(anyTimeout(rng), 2*time.Second))
}

// alert asks a few rules over sliding windows of its own, and moves on to others now and then.
func (d *Driver) alert(rng *rand.Rand, l *lane) {
	now := d.record.Now().Milli()
	turn := int(now / 20_000 / int64(d.cfg.Ease))
	q := &history.Query{Rule: model.Period, From: now - []int64{7000, 25_000}[turn%2], To: now}
	for i := range min(2, max(1, len(l.Rules))) {
		if l.Standard != nil {
			q = &history.Query{Rule: (2*turn + i + l.index*5) % len(l.Rules), From: q.From, To: q.To}
		}
		d.ask(d.queryNode(rng), l, q, 4*time.Second)
	}
}

// watch asks one rule over one window, for the whole run.
func (d *Driver) watch(rule int) func(*rand.Rand, *lane) {
	return func(rng *rand.Rand, l *lane) {
		q := l.Watches[rule].At(rule, d.record.Now())
		q.AllowPartial = rng.IntN(4) == 0
		d.ask(d.queryNode(rng), l, q, 4*time.Second)
	}
}

// anyQuery picks ranges that slide or stand still, with edges that cross recent blocks.
func (d *Driver) anyQuery(rng *rand.Rand, l *lane) *history.Query {
	now := d.record.Now().Milli()
	if l.Has(history.Replacements) {
		return everything() // only that shows which version an answer has
	}
	if l.Standard == nil {
		newest := d.lastID.Load() / (censusSpan / 2)
		from := censusSpan / 2 * oneOf(rng, newest-1, newest-1, rng.Int64N(newest+1))
		return oneOf(rng,
			&history.Query{Rule: model.Census, From: from, To: from + censusSpan},
			&history.Query{Rule: model.Census, From: from, To: from + censusSpan},
			&history.Query{Rule: model.Period, From: now - oneOf[int64](rng, 3000, 15_000), To: now - oneOf[int64](rng, 0, 1000)},
			&history.Query{Rule: model.Newest})
	}
	// Stay on a few rules for a while, as a dashboard does.
	q := &history.Query{Rule: (int(now/4000)*3 + rng.IntN(4)) % len(l.Rules)}
	switch rng.IntN(6) {
	case 0:
		q.Window = oneOf(rng, time.Minute, 5*time.Minute)
	case 1, 2:
		q.From, q.To = now-oneOf[int64](rng, 4000, 15_000, 40_000, 900_000), now
	case 3:
		q.To = now - now%10_000
		q.From = q.To - 20_000
	}
	return q
}

// ask makes one query, and reports whether it got a complete answer.
func (d *Driver) ask(node Node, l *lane, q *history.Query, timeout time.Duration) bool {
	op := history.Op{Kind: history.Read, Dataset: l.index, Query: q}
	body := map[string]any{"sql": l.SQL(q), "allow_partial": q.AllowPartial, "timeout": (timeout * 3 / 4).String()}
	if q.KnownField != "" {
		body["unknown_fields"] = "error"
	}
	l.unweigh(q, body)
	if l.QueryMemory != 0 {
		body["result_cache"] = false // or a view would spare it the passes
	}
	d.call(&op, request{node: node, method: "POST", path: "/v1/query", token: l.token, body: body, timeout: timeout}, &op.Answer)
	d.record.Add(&op)
	if !op.OK() || op.Answer.Partial {
		return l.Drops && op.Code == "not_found"
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.read = max(l.read, op.Sent)
	if q.Scans == 0 && q.KnownField == "" && q.Search == nil && q.Measure == "" {
		l.answers++
	}
	return true
}

func (d *Driver) describe(rng *rand.Rand, l *lane) {
	op := history.Op{Kind: history.Describe, Dataset: l.index}
	d.call(&op, request{node: d.queryNode(rng), method: "GET", path: "/v1/datasets/" + l.Name, token: l.token, timeout: 4 * time.Second}, &op.Settings)
	d.record.Add(&op)
}

// Audit asks for everything that each dataset holds, under each of its rules.
func (d *Driver) Audit() {
	rng := d.rand(1)
	for _, l := range d.lanes {
		for _, q := range auditQueries(l) {
			if !d.within(Timeout, func() bool { return d.ask(d.queryNode(rng), l, q, 30*time.Second) }) {
				d.record.Lapse(history.Recovers, "%v has no complete answer to %s", l, l.SQL(q))
				return
			}
		}
	}
}

func auditQueries(l *lane) (queries []*history.Query) {
	if l.Standard == nil {
		return []*history.Query{{Rule: model.Census, To: math.MaxInt32, Audit: true}}
	}
	for rule := range l.Rules {
		queries = append(queries, &history.Query{Rule: rule, Audit: true})
	}
	return queries
}
