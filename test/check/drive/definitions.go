package drive

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/lanternwatch/shardlog/test/check/history"
)

// leastEditions is how many a run goes on for, so that answers can show a change.
const leastEditions = 4

func (l *lane) hasDefinitions() bool { return l.Has(history.Derived) || l.Has(history.Weights) }

// define sends the next edition of the definitions until it is acknowledged.
func (d *Driver) define(rng *rand.Rand, l *lane) {
	for !d.tryToDefine(rng, l) && d.retrying.Err() == nil {
		time.Sleep(between(rng, 400*time.Millisecond))
	}
}

func (d *Driver) tryToDefine(rng *rand.Rand, l *lane) bool {
	op := history.Op{Kind: history.Define, Dataset: l.index, ID: int(l.edition.Load()) + 1}
	r := d.toIngest(rng, l, "PUT", "", l.Definitions(op.ID), anyTimeout(rng))
	r.header = map[string]string{"Idempotency-Key": fmt.Sprint("edition-", op.ID)}
	d.call(&op, r, nil)
	d.record.Add(&op)
	if op.OK() {
		l.edition.Add(1)
	}
	return op.OK()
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
