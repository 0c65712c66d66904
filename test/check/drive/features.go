package drive

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/lanternwatch/shardlog/test/check/history"
	"github.com/lanternwatch/shardlog/test/check/model"
)

// featureClients returns all the clients of a dataset that is there for some features.
func (d *Driver) featureClients(l *lane, withWriters bool) (clients []client) {
	add := func(suits bool, period time.Duration, limit int, act func(*rand.Rand, *lane)) {
		if suits {
			clients = append(clients, sometimes(period, limit, act))
		}
	}
	add(true, 250*time.Millisecond, 32, d.read)
	add(withWriters, writePeriod, 64, d.write)
	add(withWriters, 500*time.Millisecond, 8, d.resend)
	add(withWriters, 3*time.Second, 1, d.resize)
	add(withWriters && l.Annotated, 3*time.Second, 4, d.delete)
	add(l.Has(history.Search), 150*time.Millisecond, 16, d.search)
	add(withWriters && l.hasDefinitions(), 2*time.Second, 1, d.define)
	add(l.Has(history.Derived), 200*time.Millisecond, 16, d.measure(history.Derived))
	add(l.Has(history.Weights), 200*time.Millisecond, 16, d.measure(history.Weights))
	for number := range l.tails {
		add(l.Has(history.Tails), 300*time.Millisecond, 1, d.follow(number))
	}
	add(withWriters && l.Has(history.Sources), 300*time.Millisecond, 16, d.extendSource)
	add(withWriters && l.Has(history.Replacements), 1500*time.Millisecond, 3, d.replace)
	add(l.Has(history.Replacements), 100*time.Millisecond, 16, d.read)
	if l.Has(history.Summaries) {
		clients = append(clients, d.summaryClients(withWriters)...)
	}
	if l.Has(history.Marks) {
		clients = append(clients, d.resendingClients(withWriters)...)
	}
	if l.Has(history.Samples) {
		clients = append(clients, d.samplingClients(withWriters)...)
	}
	return clients
}

// replace swaps all events for a new batch. It repeats the call a little later, when that must change nothing.
func (d *Driver) replace(rng *rand.Rand, l *lane) {
	op := d.newBatch(rng, l)
	op.Batch.Key, op.Batch.Aged, op.Batch.Replaces = fmt.Sprint("table-", op.ID), false, true
	if d.persist(rng, l, op) {
		time.Sleep(between(rng, 2*time.Second))
		d.try(rng, l, op)
	}
}

// search looks among the latest events, or among all, which compaction has indexed.
func (d *Driver) search(rng *rand.Rand, l *lane) {
	q := d.anyGrouped(rng, l)
	q.Search = &history.Where{Form: rng.IntN(len(model.SearchForms)), Value: 1 + rng.Int64N(4)} // few, so that they repeat
	if saved, ok := d.anySaved(rng, l); ok && q.Search.Form == model.RareWord {
		q.Search.Value = int64(saved.ID)
	}
	d.ask(d.queryNode(rng), l, q, 4*time.Second)
}

// anyGrouped picks a query that has a row for each batch.
func (d *Driver) anyGrouped(rng *rand.Rand, l *lane) *history.Query {
	q := oneOf(rng, d.anyQuery(rng, l), everything())
	if q.Rule == model.Newest {
		q = everything()
	}
	return q
}

func everything() *history.Query { return &history.Query{Rule: model.Census, To: math.MaxInt32} }
