package judge

import (
	"fmt"
	"slices"

	"github.com/lanternwatch/shardlog/test/check/history"
	"github.com/lanternwatch/shardlog/test/check/model"
)

// A reading is a number that never falls, as one reply showed it.
type reading struct {
	value int
	op    *history.Op
}

// highestBefore returns the highest that had returned by some time.
func highestBefore(all []reading, t history.Time) (most reading) {
	for _, r := range all {
		if r.op.Returned < t && r.value > most.value {
			most = r
		}
	}
	return most
}

// checkMeasures checks that all of an answer goes by one edition of the definitions, which is no older than any that
// had been acknowledged or shown when it was sent. checkTally has judged which events it has.
func (v *Verdict) checkMeasures(d *dataset, feature string) {
	var known []reading
	for _, op := range d.settings {
		if op.Kind == history.Define && op.OK() {
			known = append(known, reading{op.ID, op})
		}
	}
	shown := map[int]bool{}
	for _, op := range d.reads {
		if op.Query.Measure != feature {
			continue
		}
		rows, least, most := rowsOf(op), highestBefore(known, op.Sent), 0
		for _, put := range d.settings {
			if put.Kind == history.Define && put.Sent < op.Returned && !put.Refused() {
				most = max(most, put.ID)
			}
		}
		edition := least.value
		differs := func(row [5]int) bool {
			b := v.changes[row[0]]
			return b == nil || model.Measure(feature, edition, b.events, model.Set(row[2])) != [2]int(row[3:])
		}
		for edition <= most && slices.ContainsFunc(rows, differs) {
			edition++
		}
		if edition > most {
			v.violate(history.Promise(feature), fmt.Sprintf("no edition from %d to %d gives %.200s", least.value, most, op.Answer.Rows), op, least.op)
		} else if len(rows) > 0 {
			known, shown[edition] = append(known, reading{edition, op}), true
		}
	}
	v.require("answers followed a change of "+feature, max(0, len(shown)-1))
}
