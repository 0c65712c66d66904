package judge

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/bench/oracle"
	"github.com/lanternwatch/shardlog/test/check/history"
	"github.com/lanternwatch/shardlog/test/check/model"
)

// A cut is the events of one batch that one delete's condition matches.
type cut struct {
	del    *change
	placed map[oracle.Shard]oracle.Position
	events model.Set
}

// A trace follows one batch of a tally dataset through the answers.
type trace struct {
	*change
	cuts []cut
	// seen is the first answer to return that had any of the batch.
	seen *history.Op
}

// A count is what an answer says of one batch.
type count struct {
	n      int
	events model.Set
}

func (d *dataset) beginTraces() map[int]*trace {
	d.traces = map[int]*trace{}
	for _, b := range d.batches {
		b.events = model.Events(b.first.ID, b.first.Batch)
		d.traces[b.first.ID] = &trace{change: b}
	}
	return d.traces
}

func byReturn(a, b *history.Op) int { return cmp.Compare(a.Returned, b.Returned) }

// checkTally judges each answer twice over, batch by batch: by the order of requests
// in time, which needs neither receipts nor positions, and by the positions.
func (v *Verdict) checkTally(d *dataset) {
	traces := d.beginTraces()
	for _, del := range d.deletes {
		placed := del.placement()
		for _, t := range traces {
			if events := model.Matching(t.events, del.first.Where); events != 0 && del.possible {
				t.cuts = append(t.cuts, cut{del, placed, events})
			}
		}
	}
	for _, op := range slices.SortedFunc(slices.Values(d.reads), byReturn) {
		counts, inRange, ok := v.readCounts(op, traces)
		if !ok {
			continue
		}
		v.compared.Add(1)
		for _, b := range d.batches {
			t, got := traces[b.first.ID], counts[b.first.ID]
			if asked := inRange(b); asked != 0 || got.n > 0 {
				v.checkBatch(d, op, t, got, asked)
			}
			if got.n > 0 && t.seen == nil {
				t.seen = op
			}
		}
	}
}

// readCounts returns an answer's rows by batch, and a function that gives the events of a batch that it was asked about.
func (v *Verdict) readCounts(op *history.Op, traces map[int]*trace) (map[int]count, func(*change) model.Set, bool) {
	var rows [][3]int
	if err := json.Unmarshal(op.Answer.Rows, &rows); err != nil {
		v.violate(history.Exact, "unreadable rows: "+err.Error(), op)
		return nil, nil, false
	}
	counts := map[int]count{}
	for _, row := range rows {
		if traces[row[0]] == nil {
			v.violate(history.Tenants, fmt.Sprintf("batch %d was never sent to this tenant's dataset", row[0]), op)
			return nil, nil, false
		}
		c := counts[row[0]]
		counts[row[0]] = count{c.n + row[1], c.events + model.Set(row[2])}
	}
	q := op.Query
	asked := func(e model.Event) bool { return true }
	switch {
	case q.Rule == model.Period:
		asked = func(e model.Event) bool { return q.From <= e.Time && e.Time < q.To }
	case q.Rule == model.OneEvent:
		asked = func(e model.Event) bool { return int64(e.Batch) == q.From && int64(e.Mask) == q.To }
	case q.Rule == model.Newest && len(rows) >= model.NewestRows:
		// The answer speaks for all events that sort no later than its last.
		row := rows[len(rows)-1]
		events := traces[row[0]].events
		last := events[min(len(events)-1, bits.TrailingZeros(uint(row[2])))]
		asked = func(e model.Event) bool {
			return cmp.Or(cmp.Compare(last.Time, e.Time), cmp.Compare(e.Batch, last.Batch), cmp.Compare(e.Mask, last.Mask)) <= 0
		}
	}
	return counts, func(b *change) model.Set {
		if id := int64(b.first.ID); b.first.Sent > op.Returned || q.Rule == model.Census && (id < q.From || id >= q.To) {
			return 0
		}
		return model.Select(b.events, func(e model.Event) bool { return asked(e) && model.Finds(q.Search, e) })
	}, true
}

func (v *Verdict) checkBatch(d *dataset, op *history.Op, t *trace, got count, asked model.Set) {
	fail := func(p history.Promise, what string, events model.Set, more ...*history.Op) {
		if op.Query.Scans != 0 && (p == history.Whole || p == history.Exact) {
			p = history.OnePosition
		}
		if op.Query.Search != nil {
			p, what = history.Search, string(p)+": "+what
		}
		text := fmt.Sprintf("batch %d: %s (events %#x; the answer has %d, with masks adding up to %#x)", t.first.ID, what, events, got.n, got.events)
		v.violate(p, text, append([]*history.Op{op, t.witness()}, more...)...)
	}
	safe := asked &^ t.endangered(d, op)
	switch gone, by := t.surelyDeleted(op, got.events); {
	case got.n > 0 && !t.possible:
		fail(history.Refusals, "it was refused, yet is there", got.events)
	case got.n != bits.OnesCount64(uint64(got.events)) || got.n > len(t.events) || got.events>>len(t.events) != 0:
		fail(history.Once, "events are counted more than once", got.events)
	case got.events&^asked != 0:
		fail(history.Exact, "events are there that the query did not ask for", got.events&^asked)
	case gone != 0:
		fail(history.Deleted, "deleted events are back", gone, by)
	case got.n > 0 && safe&^got.events != 0:
		fail(history.Whole, "only a part of it is there", safe&^got.events)
	case got.n == 0 && safe != 0 && t.isOwed(op):
		p, what := t.whyAbsent(op)
		fail(p, what, safe, t.seen)
	default:
		if want, known := t.atPositions(op); known && want&asked != got.events {
			fail(history.Exact, "it differs from what the positions say", want&asked^got.events)
		}
	}
}

// endangered returns the events that a delete or retention may have removed before the answer returned.
func (t *trace) endangered(d *dataset, op *history.Op) (events model.Set) {
	for _, c := range t.cuts {
		// A repeat of a delete may still reach shards that joined the dataset since.
		var over history.Time
		for _, try := range c.del.tries {
			if !try.OK() && !try.Refused() {
				over = max(over, try.Returned.Add(lingers))
			}
			over = max(over, try.Returned)
		}
		if c.del.first.Sent < op.Returned && over > t.first.Sent {
			events |= c.events
		}
	}
	if d.Expires {
		events |= model.Select(t.events, func(e model.Event) bool { return !d.retains(e, op) })
	}
	return events
}

// retains reports whether retention can't have taken an event before op returned.
func (d *dataset) retains(e model.Event, op *history.Op) bool {
	return !d.Expires || e.Time >= op.Returned.Add(clockSlack-model.ShortRetention).Milli()
}

// mayHaveExpired counts the events of a repeat that the short retention may have taken since its first try, and that the long one keeps.
func (d *dataset) mayHaveExpired(first, op *history.Op, firstFault history.Time) int {
	if !d.Expires || d.lastInForce(model.LongRetention, op.Returned) < op.Sent {
		return 0
	}
	shortUntil := d.lastInForce(model.ShortRetention, op.Returned)
	if shortUntil < first.Sent {
		return 0
	}
	from, to := op.Sent.Add(-clockSlack-model.LongRetention).Milli(), shortUntil.Add(clockSlack-model.ShortRetention).Milli()
	if firstFault < op.Returned {
		from = 0 // retention goes by stamps, which may then trail by any amount
	}
	return len(slices.DeleteFunc(model.Events(op.ID, op.Batch), func(e model.Event) bool { return e.Time < from || e.Time >= to }))
}

// lastInForce returns the latest time, up to by, at which some shard may have had a retention, or zero.
func (d *dataset) lastInForce(retention time.Duration, by history.Time) (last history.Time) {
	sets := func(s *history.Op) string {
		if s.Kind != history.Configure || s.Refused() || s.Settings == nil {
			return ""
		}
		return s.Settings.Retention
	}
	for _, s := range d.settings {
		if sets(s) != retention.String() || s.Sent >= by {
			continue
		}
		settled, until := s.Returned, by
		if !s.OK() {
			settled = settled.Add(lingers)
		}
		for _, next := range d.settings {
			if next.OK() && next.Sent > settled && sets(next) != "" && sets(next) != sets(s) {
				until = min(until, next.Returned)
			}
		}
		last = max(last, until)
	}
	return last
}

// surelyDeleted returns those of the events that a delete must have removed, and the delete.
func (t *trace) surelyDeleted(op *history.Op, events model.Set) (model.Set, *history.Op) {
	for _, c := range t.cuts {
		if c.events&events != 0 && t.acked() < c.del.first.Sent && c.del.acked() < op.Sent {
			return c.events & events, c.del.ack
		}
	}
	return 0, nil
}

// isOwed reports whether an answer must have the batch, which it need not if its shard may be a missing one.
func (t *trace) isOwed(op *history.Op) bool {
	if op.Answer.Partial && (t.receipt() == nil || slices.Contains(op.Answer.Missing, t.receipt().Shard)) {
		return false
	}
	return t.acked() < op.Sent || t.seen != nil && t.seen.Returned < op.Sent
}

func (t *trace) whyAbsent(op *history.Op) (history.Promise, string) {
	if r := t.receipt(); r != nil && op.Answer.Positions != nil {
		if pos, read := op.Answer.Positions[r.Shard]; !read {
			return history.Names, "its shard is neither read nor named"
		} else if pos < r.Position {
			return history.Covers, "the answer is from before it"
		}
	}
	return history.Durable, "it is lost"
}

func (t *trace) receipt() *oracle.Receipt {
	if t.ack == nil {
		return nil
	}
	return t.ack.Receipt
}

// atPositions applies the rule behind every answer, if every position that it needs is known.
func (t *trace) atPositions(op *history.Op) (events model.Set, known bool) {
	r, a := t.receipt(), op.Answer
	if r == nil || a.Positions == nil {
		return 0, false
	}
	reported, read := a.Positions[r.Shard]
	if !read || reported < r.Position {
		return 0, true
	}
	expiry, expires := a.Expired[r.Shard]
	events = model.Select(t.events, func(e model.Event) bool {
		return !expires || expiry.Position < r.Position || e.Time*1e6 >= expiry.Before.UnixNano()
	})
	for _, c := range t.cuts {
		// Neither a drop nor a delete that was never acknowledged tells its positions.
		if len(c.placed) == 0 && c.del.first.Sent < op.Returned {
			return 0, false
		}
		if at, ok := c.placed[r.Shard]; ok && r.Position < at && at <= reported {
			events &^= c.events
		}
	}
	return events, true
}
