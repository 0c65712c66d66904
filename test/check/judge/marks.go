package judge

import (
	"fmt"
	"slices"

	"github.com/lanternwatch/shardlog/test/check/history"
)

// checkMarks checks that no resent event counts twice, and that each is there once it is acknowledged, unless a delete may have taken it.
func (v *Verdict) checkMarks() {
	byDataset := map[string][]*history.Op{}
	for _, op := range v.ops {
		if op.Resend != nil {
			byDataset[op.Resend.In] = append(byDataset[op.Resend.In], op)
		}
	}
	calls := byDataset[history.ResentDataset]
	delete(byDataset, history.ResentDataset)
	v.checkRemovals(byDataset)

	deletes := slices.DeleteFunc(slices.Clone(calls), func(op *history.Op) bool { return op.Resend.DeletesBelow == 0 || op.Refused() })
	mayBeGone := func(event int, by history.Time) bool {
		return history.MayBeDeleted(event) &&
			slices.ContainsFunc(deletes, func(op *history.Op) bool { return op.Sent < by && event < op.Resend.DeletesBelow })
	}
	firstAck, lastSent, reads, told := map[int]*history.Op{}, map[int]history.Time{}, 0, 0
	forgotten := map[string]int{} // by protocol
	for _, op := range calls {
		for _, event := range op.Resend.Sent {
			first, isRefused := firstAck[event], slices.Contains(op.Resend.Refused, event)
			switch {
			case isRefused && !mayBeGone(event, op.Returned):
				v.violate(history.Marks, fmt.Sprintf("event %d was refused, though no delete can have taken it", event), op)
			case isRefused:
				told++
			case op.OK() && (first == nil || op.Returned < first.Returned):
				firstAck[event] = op
			case op.OK() && op.Sent > max(first.Returned, lastSent[event]).Add(v.keyWindow+history.KeyMargin):
				forgotten[op.Protocol]++
			}
			lastSent[event] = op.Sent
		}
	}
	for _, op := range calls {
		if op.Resend.IsRead && op.OK() {
			reads++
			v.checkResentCounts(op, firstAck, mayBeGone)
		}
	}
	v.require("resent events were counted", reads)
	v.require("a resent event was told of a delete", told)
	v.require("an event with an id came again after its key window", forgotten[history.Bulk])
	v.require("a batch without ids came again after its key window", forgotten[""])
	v.require("a writer looked in the blocks", int(v.counters()["ingest_lookups_total"]))
}

func (v *Verdict) checkResentCounts(read *history.Op, firstAck map[int]*history.Op, mayBeGone func(int, history.Time) bool) {
	found := read.Resend.Found
	for i := 1; i < len(found); i++ {
		if found[i] == found[i-1] {
			v.violate(history.Marks, fmt.Sprintf("event %d counts twice", found[i]), read)
			return
		}
	}
	for event, ack := range firstAck {
		if _, isThere := slices.BinarySearch(found, event); !isThere && ack.Returned < read.Sent && !mayBeGone(event, read.Returned) {
			v.violate(history.Marks, fmt.Sprintf("event %d was acknowledged, and is absent", event), read, ack)
			return
		}
	}
}
