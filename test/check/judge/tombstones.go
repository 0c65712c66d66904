package judge

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/test/check/history"
)

// windowError is how much sooner than by the checker's clock a key window may seem to have ended.
const windowError = 2 * time.Second

// checkRemovals checks that a removed document which comes again within the key window is told so and stays away,
// and that the new one beside it is saved. calls has those of each dataset that drive/tombstones.go fills and empties.
func (v *Verdict) checkRemovals(calls map[string][]*history.Op) {
	told := 0
	for _, ops := range calls {
		first := slices.IndexFunc(ops, func(op *history.Op) bool { return op.Resend.DeletesBelow != 0 && !op.Refused() })
		if first >= 0 {
			told += v.checkAfterRemoval(ops[first], ops[first+1:])
		}
	}
	v.require("a document came again after its claim and its removal", told)
	v.require("a writer found a mark in a tombstone", int(v.counters()["ingest_tombstone_matches_total"]))
	v.require("a tombstone was stripped", int(v.counters()["tombstones_stripped_total"]))
}

// checkAfterRemoval is given the calls that followed the first try of a removal. They came one at a time.
func (v *Verdict) checkAfterRemoval(removal *history.Op, later []*history.Op) (told int) {
	isRemoved := func(event int) bool { return event >= 0 && event%2 == 0 && event < removal.Resend.DeletesBelow }
	var mayBeBack, saved []int
	for _, op := range later {
		isInTime := op.OK() && op.Returned < removal.Sent.Add(v.keyWindow-windowError)
		for _, event := range op.Resend.Sent {
			switch isRefused := slices.Contains(op.Resend.Refused, event); {
			case !isRemoved(event) && isRefused:
				v.violate(history.Marks, fmt.Sprintf("event %d is new, and was refused", event), op)
			case !isRemoved(event) && op.OK():
				saved = append(saved, event)
			case isRefused:
				told++
			case isInTime:
				v.violate(history.Marks, fmt.Sprintf("event %d was removed within the key window, and its repeat was not told", event), op, removal)
			default:
				mayBeBack = append(mayBeBack, event)
			}
		}
		if !op.Resend.IsRead || !op.OK() {
			continue
		}
		if i := slices.IndexFunc(op.Resend.Found, func(e int) bool { return isRemoved(e) && !slices.Contains(mayBeBack, e) }); i >= 0 {
			v.violate(history.Marks, fmt.Sprintf("event %d was removed, and is back", op.Resend.Found[i]), op, removal)
		}
		if i := slices.IndexFunc(saved, func(e int) bool { return !slices.Contains(op.Resend.Found, e) }); i >= 0 {
			v.violate(history.Marks, fmt.Sprintf("event %d was acknowledged, and is absent", saved[i]), op)
		}
	}
	return told
}
