// Package model says what the checker sends: its datasets, and the events, deletes
// and queries that the few numbers in a record stand for. It does no I/O.
//
// Standard datasets take the standard load, and test every kind of aggregate.
// In tally datasets each event can be told apart in an answer, so a wrong answer
// shows which events were lost, doubled or brought back, even without positions.
package model

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/bench/workload"
	"github.com/lanternwatch/shardlog/test/check/history"
)

// A dataset that expires switches between these retentions.
const (
	ShortRetention = 20 * time.Second
	LongRetention  = 45 * time.Second
)

// A Dataset is one dataset of a run, and what is done to it.
type Dataset struct {
	Tenant, Name string
	Partitions   int
	Resizes      bool
	Autoscales   bool
	Expires      bool
	Drops        bool
	// Sibling, if set, is another tally dataset of the tenant, which is never dropped.
	Sibling string
	// Features, if any, are those that this tally dataset is there for.
	Features []string
	// Annotated says that its events have more fields.
	Annotated bool

	// QueryMemory, if set, is its tenant's limit in bytes.
	QueryMemory int

	// Standard is nil for a tally dataset.
	Standard *workload.Tenant
	Rules    []workload.Query
	// Watches, if any, has one entry for each rule.
	Watches []Watch
}

func (d *Dataset) String() string { return d.Tenant + "/" + d.Name }

// Datasets returns the datasets of a run. Tenants share dataset names on purpose.
func Datasets(seed int, also []string) []*Dataset {
	a, b := fmt.Sprintf("a%d", seed), fmt.Sprintf("b%d", seed)
	all := []*Dataset{
		{Tenant: a, Name: "tally", Partitions: 8, Sibling: "brief"},
		{Tenant: b, Name: "tally", Partitions: 1, Resizes: true},
		{Tenant: a, Name: "brief", Partitions: 2, Resizes: true, Expires: true, Sibling: "tally"},
		{Tenant: b, Name: "brief", Partitions: 4, Drops: true},
	}
	tenants := workload.Tenants(uint64(seed), workload.GroupRate)
	for i, d := range []*Dataset{
		{Partitions: 1},
		{Partitions: 1, Autoscales: true},
		{Partitions: 4, Resizes: true},
		{Partitions: 2, Resizes: true, Expires: true},
		{Partitions: 8, Watches: watches},
		{Partitions: 4, Expires: true, Watches: watches},
	} {
		t := tenants[i]
		d.Tenant, d.Name, d.Standard, d.Rules = t.Name, workload.Dataset, t, rules(t)
		if d.Watches != nil && slices.Contains(also, history.Crowds) {
			d.Watches = slices.Concat(d.Watches, crowdWatches())
		}
		if d.Watches != nil {
			d.Rules = rulesOf(d.Watches)
		}
		all = append(all, d)
	}
	if slices.Contains(also, history.Passes) {
		t := tenants[6]
		all = append(all, &Dataset{Tenant: t.Name, Name: workload.Dataset, Partitions: 4, Resizes: true, Standard: t, Rules: largeRules, QueryMemory: 1 << 20})
	}
	return append(all, featureDatasets(seed, also)...)
}

// largeRules have small answers and large states, of each kind that passes can split.
var largeRules = []workload.Query{
	{By: workload.User, Top: 10, Aggregates: []workload.Aggregate{{Func: workload.Count}, {Func: workload.Sum, Field: workload.Duration}}},
	{By: workload.User, Top: 10, Ascending: true, MinEvents: 3, Aggregates: []workload.Aggregate{{Func: workload.Max, Field: workload.Duration}}},
	{By: workload.Region, Aggregates: []workload.Aggregate{{Func: workload.Distinct, Field: workload.User}}},
	{By: workload.Level, Aggregates: []workload.Aggregate{{Func: workload.Percentile, Field: workload.Duration, P: 0.5}}},
}

// rules are few, so that each is asked often enough to be answered from caches.
func rules(t *workload.Tenant) []workload.Query {
	all := append(t.Audit(), workload.Total())
	for _, alert := range t.Alerts()[:8] {
		all = append(all, alert.Query)
	}
	for _, panel := range t.Dashboards()[0].Panels[:6] {
		all = append(all, panel.At(time.Time{}))
	}
	return all
}

// StandardBatch returns the events of a standard dataset's batch.
func (d *Dataset) StandardBatch(id int, b *history.Batch) workload.Batch {
	return workload.Batch{Tenant: d.Standard, Seq: uint32(id), Producer: id % workload.Producers, Rows: b.Rows, Start: b.Start, End: b.End}
}

// StandardQuery returns a rule over the query's range of time.
func (d *Dataset) StandardQuery(q *history.Query) workload.Query {
	rule := d.Rules[q.Rule]
	rule.Window, rule.From, rule.To = q.Window, q.From, q.To
	// Audits must be of the same events, and now() lets in those that were in the future.
	rule.UpToNow = rule.UpToNow && !q.Audit
	if q.Audit {
		rule.Aggregates = slices.Clone(rule.Aggregates)
		for i := range rule.Aggregates {
			rule.Aggregates[i].Recent = 0
		}
	}
	return rule
}

// The forms of a delete. The first four are for standard datasets.
const (
	ByUser = iota
	ByHost
	ByService
	Slowest // events that took at least Value microseconds
	ByTag
	ByBatch
	BySecond // events in the second from Value
	Before
	Everything // a dropped dataset
	Misspelt   // every event, by way of a field that none has
)

// StandardCondition returns the condition of a standard dataset's delete.
func StandardCondition(w *history.Where) workload.Condition {
	switch w.Form {
	case ByUser:
		return workload.Condition{Field: workload.User, Op: workload.Equal, Value: workload.Code(w.Value)}
	case ByService:
		return workload.Condition{Field: workload.Service, Op: workload.Equal, Value: workload.Code(w.Value)}
	case ByHost:
		return workload.Condition{Field: workload.Host, Op: workload.Equal, Value: workload.Code(w.Value)}
	}
	return workload.Condition{Field: workload.Duration, Op: workload.AtLeast, Value: workload.Code(w.Value)}
}

// WhereSQL writes the condition of a delete.
func WhereSQL(w *history.Where) string {
	switch w.Form {
	case ByTag:
		return fmt.Sprint("tag = ", w.Value)
	case ByBatch:
		return fmt.Sprint("batch = ", w.Value)
	case BySecond:
		return fmt.Sprintf("time >= '%s' AND time < '%s'", stamp(w.Value), stamp(w.Value+1000))
	case Before:
		return fmt.Sprintf("time < '%s'", stamp(w.Value))
	case Everything:
		return "true"
	case Misspelt:
		return "tga IS NULL"
	}
	return StandardCondition(w).SQL(nil)
}

// SQL writes a query.
func (d *Dataset) SQL(q *history.Query) string {
	if d.Standard != nil {
		rule := d.StandardQuery(q)
		return rule.SQL()
	}
	if q.Rule == Newest {
		return fmt.Sprintf("SELECT batch, 1, mask FROM %s ORDER BY time DESC, batch, mask LIMIT %d", d.Name, NewestRows)
	}
	where := Condition(q)
	if q.KnownField != "" {
		where += fmt.Sprintf(" AND coalesce(%s, 1) = 1", q.KnownField)
	}
	if q.Search != nil {
		where += " AND " + searchSQL(q.Search)
	}
	if q.Measure != "" {
		return d.measuredSQL(q, where)
	}
	if q.Scans != 0 {
		return d.inSeveralScans(q, where)
	}
	return fmt.Sprintf("SELECT batch, count(*), sum(mask) FROM %s WHERE %s GROUP BY 1", d.Name, where)
}

// Condition writes the WHERE of a tally dataset's query.
func Condition(q *history.Query) string {
	switch q.Rule {
	case Period:
		return fmt.Sprintf("time >= '%s' AND time < '%s'", stamp(q.From), stamp(q.To))
	case OneEvent:
		return fmt.Sprintf("batch = %d AND mask = %d", q.From, q.To)
	}
	return fmt.Sprintf("batch >= %d AND batch < %d", q.From, q.To)
}

func stamp(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339Nano) }
