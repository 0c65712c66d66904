package workload

import (
	"math"
	"math/rand/v2"
	"time"
)

// ApproxPast is the number of rows past which the standard load asks for estimates.
const ApproxPast = 100e6

// An Alert is a rule that runs once a minute.
type Alert struct {
	Query  Query
	Offset time.Duration // into the minute
}

// Rules is how many alert rules a tenant has in the standard load.
const Rules = 100

// Alerts returns the tenant's different rules. A third run in the minute's first 5 seconds.
func (t *Tenant) Alerts() []Alert { return t.SomeAlerts(Rules) }

// SomeAlerts is Alerts for another number of rules, of up to a few thousand.
func (t *Tenant) SomeAlerts(rules int) []Alert {
	const rush = 5 * time.Second
	rng := t.Rand("alerts")
	var alerts []Alert
	for seen := map[string]bool{}; len(alerts) < rules; {
		q := measure(rng, len(alerts))
		q.Window, q.UpToNow = 5*time.Minute, rng.IntN(2) == 0
		q.Where = t.scope(rng, 0.05)
		if q.By == nil && rng.IntN(3) == 0 {
			q.By = oneOf(rng, Region, Shape, Service)
		}
		t.harden(rng, &q)
		if seen[q.SQL()] {
			continue
		}
		seen[q.SQL()] = true
		offset := rush + between(rng, time.Minute-rush)
		if (t.Rank*rules+len(alerts))%3 == 0 {
			offset = between(rng, rush)
		}
		alerts = append(alerts, Alert{q, offset})
	}
	return alerts
}

// refresh is about the seconds between two showings of a dashboard.
const refresh = 30

// A Dashboard is a set of panels that are asked for at once, again and again.
type Dashboard struct {
	Panels        []Panel
	Period, Phase time.Duration
}

// A Panel is a query over a range that ends when it is asked.
type Panel struct {
	query Query
	Range time.Duration // zero for all history
}

// At returns the panel's query as a browser sends it: with the times written out.
func (p Panel) At(now time.Time) Query {
	q := p.query
	if p.Range > 0 {
		q.From, q.To = now.Add(-p.Range).UnixMilli(), now.UnixMilli()
	}
	return q
}

// Dashboards returns the tenant's open dashboards. They refresh about every
// 30 seconds, at a period that gives exactly PanelRate.
func (t *Tenant) Dashboards() []Dashboard {
	const meanPanels = 15
	rng := t.Rand("dashboards")
	boards := make([]Dashboard, max(1, int(math.Round(t.PanelRate*refresh/meanPanels))))
	panels := 0
	for i := range boards {
		boards[i].Panels = t.panels(rng, panels, anyCount)
		panels += len(boards[i].Panels)
	}
	period := time.Duration(float64(panels) / t.PanelRate * float64(time.Second))
	for i := range boards {
		boards[i].Period, boards[i].Phase = period, between(rng, period)
	}
	return boards
}

func anyCount(rng *rand.Rand) int { return 10 + rng.IntN(11) }

// panels returns those of one dashboard, given how many the tenant had before.
func (t *Tenant) panels(rng *rand.Rand, before int, count func(*rand.Rand) int) (panels []Panel) {
	span := oneOf(rng, 15*time.Minute, 30*time.Minute, time.Hour)
	for range count(rng) {
		p := Panel{measure(rng, rng.Int()), span}
		bucket, splits := time.Minute, []*Field{nil, nil, Service, Region, Status, Shape}
		if (before+len(panels)+1+t.Rank)%5 == 0 {
			p.Range, bucket, splits = 0, time.Hour, []*Field{nil, nil, Region, Level}
		}
		p.query.Where = t.scope(rng, 0.4)
		if p.query.Top == 0 {
			p.query.By = oneOf(rng, splits...)
			if rng.IntN(4) > 0 {
				p.query.Bucket = bucket
			}
		}
		t.harden(rng, &p.query)
		panels = append(panels, p)
	}
	return panels
}

// NewDashboard returns one that somebody opens during a run.
func (t *Tenant) NewDashboard(rng *rand.Rand) Dashboard {
	return Dashboard{Panels: t.panels(rng, rng.IntN(5), anyCount), Period: refresh * time.Second}
}

// FirstTime returns a query that a person exploring might type. A random
// threshold, which most events pass, keeps it from having been seen before.
func (t *Tenant) FirstTime(rng *rand.Rand) Query {
	q := measure(rng, rng.Int())
	q.Window = oneOf(rng, 15*time.Minute, time.Hour, 24*time.Hour, 0)
	q.Where = append(t.scope(rng, 0.5), Condition{Field: Duration, Op: AtLeast, Value: 1 + Code(rng.IntN(20_000))})
	if q.Top == 0 {
		q.By = oneOf(rng, nil, Service, Host, Status, oneOf(rng, oneOf(rng, shapes...)...), t.attribute(rng))
	}
	t.harden(rng, &q)
	return q
}

// Total returns a query that every event of the tenant counts in.
func Total() Query {
	return Query{Kind: "total", Aggregates: []Aggregate{{Func: Count}, {Func: Sum, Field: Bytes}}}
}

// Audit returns one query of every kind, over all of the tenant's history.
func (t *Tenant) Audit() []Query {
	rng := t.Rand("audit")
	var all []Query
	for kind := range measureKinds {
		q := measure(rng, kind)
		if q.By == nil {
			q.By = Region
		}
		all = append(all, q)
		if estimate := q.Approximate(); estimate.Kind != q.Kind {
			all = append(all, estimate)
		}
	}
	if t.varied() {
		for way := range waysToHarden {
			q := measure(rng, way)
			hardenBy(rng, &q, way)
			all = append(all, q)
		}
	}
	return all
}

// Erasure returns the condition of a delete: one user asks to be forgotten.
func Erasure(rng *rand.Rand) Condition {
	return Condition{Field: User, Op: Equal, Value: Code(100 + rng.IntN(10_000))}
}

// Monster is a query that keeps several values for every event of a dataset.
const Monster = `SELECT event_id, host, count(DISTINCT user_id), percentile_cont(0.5) WITHIN GROUP (ORDER BY duration_ms)
FROM ` + Dataset + ` WHERE (event_id || user_id) ~ '[0-9a-f]+user-[0-9]+$' GROUP BY 1, 2 ORDER BY 4 DESC, 1 LIMIT 10`

const measureKinds = 8

// measure returns the aggregates of one kind of query, and the grouping of a top N.
func measure(rng *rand.Rand, kind int) Query {
	one := func(name string, a ...Aggregate) Query { return Query{Kind: name, Aggregates: a} }
	switch kind % measureKinds {
	case 0:
		return one("count", Aggregate{Func: Count})
	case 1:
		bad := oneOf(rng, Condition{Field: Status, Op: AtLeast, Value: 500}, Condition{Field: Level, Op: Equal, Value: levelWarn}, Condition{Field: Duration, Op: AtLeast, Value: 250_000})
		return one("ratio", Aggregate{Func: Ratio, Filter: bad})
	case 2:
		return one("sum", Aggregate{Func: Sum, Field: oneOf(rng, Bytes, Duration)})
	case 3:
		return one("average", Aggregate{Func: Count}, Aggregate{Func: Avg, Field: oneOf(rng, Duration, Duration, Bytes)})
	case 4:
		q := one("top", oneOf(rng, Aggregate{Func: Count}, Aggregate{Func: Sum, Field: Bytes}))
		q.By, q.Top = oneOf(rng, Host, Host, shapes[0][2], shapes[0][2], shapes[1][2], User), 10
		return q
	case 5:
		return one("percentile", Aggregate{Func: Percentile, Field: Duration, P: oneOf(rng, 0.5, 0.95, 0.99)})
	case 6:
		return one("distinct", Aggregate{Func: Distinct, Field: oneOf(rng, User, User, Host)})
	}
	return one("count and extremes", Aggregate{Func: Count}, Aggregate{Func: Min, Field: Bytes}, Aggregate{Func: Max, Field: Duration})
}

// scope returns what a query is about: most often one service, and with
// probability whole the whole dataset.
func (t *Tenant) scope(rng *rand.Rand, whole float64) []Condition {
	if rng.Float64() < whole {
		return nil
	}
	is := func(f *Field) Condition {
		if f.Kind == KindChoice {
			return Condition{Field: f, Op: Equal, Value: f.pick.of(rng.Uint64())}
		}
		return Condition{Field: f, Op: AtLeast, Value: f.spread.of(rng.Uint64())}
	}
	switch rng.IntN(10) {
	case 0:
		return []Condition{is(Region)}
	case 1:
		return []Condition{is(oneOf(rng, shapes...)[2])}
	case 2:
		return []Condition{is(t.attribute(rng))}
	case 3, 4:
		return []Condition{is(Service), {Field: Level, Op: Equal, Value: levelError}}
	case 5:
		return []Condition{is(Service), is(Shape)}
	}
	return []Condition{is(Service)}
}

func (t *Tenant) attribute(rng *rand.Rand) *Field {
	return oneOf(rng, t.services[Service.pick.of(rng.Uint64())].attributes[:]...)
}

func oneOf[T any](rng *rand.Rand, options ...T) T { return options[rng.IntN(len(options))] }

func between(rng *rand.Rand, span time.Duration) time.Duration {
	return time.Duration(rng.Int64N(int64(span)))
}
