package drive

import (
	"math/rand/v2"
	"time"

	"github.com/lanternwatch/shardlog/test/check/history"
)

// A tail follows a dataset from its first reply to the end of the load, one call at a time.
type tail struct {
	cursor string
	ended  bool
}

// follow has a tail read on until nothing is waiting, or a call fails. The second tail has a condition.
func (d *Driver) follow(number int) func(*rand.Rand, *lane) {
	return func(rng *rand.Rand, l *lane) { d.catchUp(rng, l, number, false) }
}

func (d *Driver) catchUp(rng *rand.Rand, l *lane, number int, toEnd bool) {
	const mostPages = 20
	t := &l.tails[number]
	for pages := 0; pages < mostPages && !t.ended; pages++ {
		reply := struct {
			history.Page
			Cursor string
		}{Page: history.Page{OddTags: number == 1}}
		body := map[string]any{"cursor": t.cursor, "limit": oneOf(rng, 7, 50, 10_000)}
		if reply.OddTags {
			body["where"] = "tag % 2 = 1"
		}
		op := history.Op{Kind: history.Tail, Dataset: l.index, ID: number, Page: &reply.Page}
		d.call(&op, request{node: d.queryNode(rng), method: "POST", path: "/v1/datasets/" + l.Name + "/tail", token: l.token, body: body, timeout: min(anyTimeout(rng), 4*time.Second)}, &reply)
		if op.OK() {
			reply.Last = toEnd && !reply.More
			t.cursor, t.ended = reply.Cursor, reply.Last
		}
		d.record.Add(&op)
		if !op.OK() || !reply.More {
			return
		}
	}
}

// EndTails reads every tail to its end, once the writers have stopped.
func (d *Driver) EndTails() {
	rng := d.rand(5)
	for _, l := range d.lanes {
		for number := range l.tails {
			ends := func() bool {
				d.catchUp(rng, l, number, true)
				return l.tails[number].ended
			}
			if l.Has(history.Tails) && !d.within(Timeout, ends) {
				d.record.Lapse(history.Tails, "a tail of %v does not reach the end", l)
			}
		}
	}
}
