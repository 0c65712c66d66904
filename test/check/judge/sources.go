package judge

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lanternwatch/shardlog/test/check/history"
)

// checkSources checks that each offset is saved once, and that a source stands where its saved batches end.
// Nothing is deleted here, so the last audit shows all that had been saved. checkTally has judged the answers.
func (v *Verdict) checkSources(d *dataset) {
	var audited history.Time
	for _, op := range d.reads {
		if op.Query.Audit {
			audited = op.Sent
		}
	}
	saved, told := map[string][]*trace{}, map[string][]*history.Op{}
	var extended, rivals, repeats int
	for _, b := range d.batches {
		t, o := d.traces[b.first.ID], b.first.Batch.Offsets
		if o == nil {
			continue
		}
		refusals := countOf(b.tries, func(op *history.Op) bool { return op.Source != nil })
		if t.known() == never {
			rivals += refusals
			continue
		}
		saved[o.Source], repeats = append(saved[o.Source], t), repeats+refusals
		if o.First > 0 {
			extended++
		}
	}
	for _, op := range v.ops {
		if op.Source != nil {
			told[op.Source.Source] = append(told[op.Source.Source], op)
		}
	}
	moves := 0
	for _, batches := range saved {
		moves += v.checkChain(batches, audited)
	}
	for name, replies := range told {
		v.checkOffsetsTold(replies, saved[name], audited)
	}
	v.require("a source was extended", extended)
	v.require("a source refused a rival", rivals)
	v.require("a source refused a repeat", repeats)
	v.require("a source moved to another shard", moves)
	v.require("the sources' events were audited", countOf(d.reads, func(op *history.Op) bool { return op.Query.Audit }))
}

// known returns when clients first knew that the batch was saved.
func (t *trace) known() history.Time {
	if t.seen == nil {
		return t.acked()
	}
	return min(t.acked(), t.seen.Returned)
}

func (t *trace) offsets() *history.Offsets { return t.first.Batch.Offsets }

// checkChain checks that a source's saved batches follow each other from 0 on. It returns how often they changed shards.
func (v *Verdict) checkChain(saved []*trace, audited history.Time) (moves int) {
	slices.SortFunc(saved, func(a, b *trace) int { return cmp.Compare(a.offsets().First, b.offsets().First) })
	var end reading
	for _, t := range saved {
		o := t.offsets()
		if o.First < end.value {
			v.violate(history.Sources, fmt.Sprintf("offset %d was saved twice", o.First), t.witness(), end.op)
		} else if o.First > end.value && t.known() < audited {
			v.violate(history.Sources, fmt.Sprintf("the offsets from %d to %d were skipped", end.value, o.First), t.witness(), end.op)
		}
		if r := t.receipt(); r != nil && end.op != nil && end.op.Receipt != nil && r.Shard != end.op.Receipt.Shard {
			moves++
		}
		end = reading{max(end.value, o.Next), t.witness()}
	}
	return moves
}

// checkOffsetsTold checks the replies that say where one source stands.
func (v *Verdict) checkOffsetsTold(replies []*history.Op, saved []*trace, audited history.Time) {
	var known []reading
	endsAt := map[int]*trace{}
	for _, t := range saved {
		endsAt[t.offsets().Next] = t
		for _, op := range []*history.Op{t.ack, t.seen} {
			if op != nil {
				known = append(known, reading{t.offsets().Next, op})
			}
		}
	}
	for _, op := range replies {
		at, least := op.Source, highestBefore(known, op.Sent)
		switch last := endsAt[at.Next]; {
		case at.First != 0:
			v.violate(history.Sources, "the source has lost its first offsets", op)
		case at.Next < least.value:
			v.violate(history.Sources, fmt.Sprintf("the source went back from %d", least.value), op, least.op)
		case at.Next > 0 && op.Returned < audited && (last == nil || last.first.Sent > op.Returned):
			v.violate(history.Sources, "no saved batch ends where the source stands", op)
		}
		known = append(known, reading{at.Next, op})
	}
}
