package drive

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/lanternwatch/shardlog/test/check/history"
)

// define tries to put the next edition of the definitions in force. None is begun until the last is acknowledged.
func (d *Driver) define(rng *rand.Rand, l *lane) {
	op := history.Op{Kind: history.Define, Dataset: l.index, ID: int(l.edition.Load()) + 1}
	r := d.toIngest(rng, l, "PUT", "", l.Definitions(op.ID), anyTimeout(rng))
	r.header = map[string]string{"Idempotency-Key": fmt.Sprint("edition-", op.ID)}
	d.call(&op, r, nil)
	d.record.Add(&op)
	if op.OK() {
		l.edition.Add(1)
	}
}

// measure asks for aggregates that go by the definitions.
func (d *Driver) measure(feature string) func(*rand.Rand, *lane) {
	return func(rng *rand.Rand, l *lane) {
		if l.edition.Load() > 0 {
			q := d.anyGrouped(rng, l)
			q.Measure = feature
			d.ask(d.queryNode(rng), l, q, 4*time.Second)
		}
	}
}

// unweigh has a query that is not about weights count each event once.
func (l *lane) unweigh(q *history.Query, body map[string]any) {
	if l.Has(history.Weights) && q.Measure != history.Weights {
		body["weighted"] = false
	}
}
