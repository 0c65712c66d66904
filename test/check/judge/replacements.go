package judge

import (
	"fmt"
	"slices"

	"github.com/lanternwatch/shardlog/test/check/history"
)

// checkReplacements takes the place of checkTally. Every answer here is of the whole dataset, so the replacement
// that it has, its table, says which batches it must have too. Replacements may overlap, and then have either order.
func (v *Verdict) checkReplacements(d *dataset) {
	traces := d.beginTraces()
	var spread, repeats int
	for _, op := range slices.SortedFunc(slices.Values(d.reads), byReturn) {
		counts, _, ok := v.readCounts(op, traces)
		if !ok {
			continue
		}
		v.compared.Add(1)
		var table *trace
		for id := range counts {
			if traces[id].first.Batch.Replaces {
				table = traces[id]
			}
		}
		for _, b := range d.batches {
			t, got := traces[b.first.ID], counts[b.first.ID]
			if what := t.flawBeside(table, op, got); what != "" {
				shown := []*history.Op{op, t.witness()}
				if table != nil {
					shown = append(shown, table.witness())
				}
				v.violate(history.Replacements, fmt.Sprintf("batch %d %s", b.first.ID, what), shown...)
			}
			if got.n > 0 && t.seen == nil {
				t.seen = op
				if t == table && len(op.Answer.Positions) > 1 {
					spread++
				}
			}
		}
	}
	for _, b := range d.batches {
		repeats += countOf(b.tries, func(op *history.Op) bool { return op.Batch.Replaces && op.OK() && op.Sent > b.acked() })
	}
	v.require("an answer from several shards showed a new replacement", spread)
	v.require("a replacement was repeated", repeats)
}

// precedes reports whether the batch was known to be saved before another was sent.
func (t *trace) precedes(other *trace) bool { return t.known() < other.first.Sent }

// orderWith reports whether the batch was surely saved before another, or surely after it.
func (t *trace) orderWith(other *trace) (before, after bool) {
	if a, b := t.receipt(), other.receipt(); a != nil && b != nil && a.Shard == b.Shard {
		before, after = a.Position < b.Position, a.Position > b.Position
	}
	return before || t.precedes(other), after || other.precedes(t)
}

// flawBeside says what is wrong with what an answer has of the batch, given its table, which may be nil.
func (t *trace) flawBeside(table *trace, op *history.Op, got count) string {
	// A complete answer with no table is from before the first. A partial one may lack the table's shard.
	before, after := false, !op.Answer.Partial
	if table != nil {
		before, after = t.orderWith(table)
	}
	atPositions, placed := t.atPositions(op)
	switch {
	case got.n == 0 && after && (t.isOwed(op) || atPositions != 0):
		return "is missing, though no later replacement is there"
	case got.n == 0:
		return ""
	case !t.possible:
		return "was refused, yet is there"
	case got.n != len(t.events) || got.events != 1<<len(t.events)-1:
		return "is not there whole and once"
	case placed && atPositions == 0:
		return "is there, though the positions do not reach it"
	case t != table && t.first.Batch.Replaces:
		return "is there beside another replacement"
	case before:
		return "is there beside a later replacement"
	}
	return ""
}
