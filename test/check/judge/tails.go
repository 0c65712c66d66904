package judge

import (
	"cmp"
	"fmt"
	"math/bits"

	"github.com/lanternwatch/shardlog/test/check/history"
	"github.com/lanternwatch/shardlog/test/check/model"
)

func (v *Verdict) checkTails(d *dataset) {
	var tails [2][]*history.Op
	for _, op := range v.ops {
		if op.Kind == history.Tail && op.OK() {
			tails[op.ID] = append(tails[op.ID], op)
		}
	}
	for number, name := range []string{"a tail", "a tail with a condition"} {
		pages := tails[number]
		given := v.checkPages(d, pages)
		v.require(name+" gave a batch", len(given))
		v.require(name+" filled a page", countOf(pages, func(op *history.Op) bool { return op.Page.More && len(op.Page.Events) > 0 }))
		v.require(name+" reached the end", countOf(pages, func(op *history.Op) bool { return op.Page.Last }))
		if len(pages) > 0 && pages[len(pages)-1].Page.Last {
			v.checkNoneLeftOut(d, pages, given)
		}
	}
}

// checkPages checks that a tail gives only what was saved since it began, once, and in each shard's order. It returns that, by batch.
func (v *Verdict) checkPages(d *dataset, pages []*history.Op) map[int]model.Set {
	given, reached := map[int]model.Set{}, marks{}
	for _, op := range pages {
		for _, e := range op.Page.Events {
			fail := func(what string, more ...*history.Op) {
				v.violate(history.Tails, fmt.Sprintf("%+v %s", e, what), append([]*history.Op{op}, more...)...)
			}
			t, mask := d.traces[e.Batch], model.Set(e.Mask)
			isIt := func(sent model.Event) bool {
				return sent == model.Event{Time: e.Time.UnixMilli(), Batch: e.Batch, Mask: mask, Tag: e.Tag} && sent.Note() == e.Note
			}
			if t == nil || !t.possible || t.first.Sent > op.Returned || model.Select(t.events, isIt) == 0 {
				fail("was never saved")
				continue
			}
			r := t.receipt()
			switch gone, by := t.surelyDeleted(op, mask); {
			case given[e.Batch]&mask != 0:
				fail("came twice", t.witness())
			case op.Page.OddTags && e.Tag%2 == 0:
				fail("does not match")
			case t.acked() < pages[0].Sent:
				fail("was saved before the tail began", t.ack, pages[0])
			case gone != 0:
				fail("had been deleted", by)
			case r != nil && r.Position < reached[r.Shard].pos:
				fail("came after a later batch of its shard", t.ack, reached[r.Shard].op)
			case r != nil:
				reached.raise(r.Shard, r.Position, t.ack)
			}
			given[e.Batch] |= mask
		}
	}
	return given
}

// checkNoneLeftOut checks that a tail which has ended counted all that it did not give, unless a delete may have taken it.
func (v *Verdict) checkNoneLeftOut(d *dataset, pages []*history.Op, given map[int]model.Set) {
	first, last := pages[0], pages[len(pages)-1]
	var owed, lacking, missed int
	var example *history.Op
	for _, op := range pages {
		missed += op.Page.Missed
	}
	for _, b := range d.batches {
		t, got := d.traces[b.first.ID], given[b.first.ID]
		saved := t.acked() < last.Sent || t.seen != nil && t.seen.Returned < last.Sent
		if got == 0 && (!saved || b.first.Sent < first.Returned) {
			continue
		}
		due := model.Select(t.events, func(e model.Event) bool { return !last.Page.OddTags || e.Tag%2 == 1 }) &^ t.endangered(d, last)
		owed += bits.OnesCount64(uint64(due))
		if due&^got != 0 {
			lacking, example = lacking+bits.OnesCount64(uint64(due&^got)), cmp.Or(example, t.witness())
		}
	}
	if lacking > missed {
		v.violate(history.Tails, fmt.Sprintf("a tail left out %d events, and counted %d", lacking, missed), last, example)
	} else if missed > owed/2 {
		v.violate(history.Valid, fmt.Sprintf("a tail missed %d events, and was owed only %d", missed, owed))
	}
}
