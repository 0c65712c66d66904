package judge

import (
	"encoding/json"

	"github.com/lanternwatch/shardlog/test/check/history"
	"github.com/lanternwatch/shardlog/test/check/model"
)

func (v *Verdict) checkFeatures(d *dataset) {
	for _, name := range d.Features {
		switch name {
		case history.Search:
			v.requireSearches(d)
		case history.Derived, history.Weights:
			v.checkMeasures(d, name)
		case history.Tails:
			v.checkTails(d)
		case history.Sources:
			v.checkSources(d)
		case history.Replacements:
			v.checkReplacements(d)
		case history.Marks:
			v.checkMarks()
		case history.Summaries:
			v.requireSummaries()
		case history.Samples:
			v.checkSamples()
		}
	}
}

// require fails a run in which a path was taken no times.
func (v *Verdict) require(path string, times int) {
	v.paths[path] = times
	if times == 0 {
		v.violate(history.Valid, "it never happened that "+path)
	}
}

func countOf[T any](all []T, test func(T) bool) (n int) {
	for _, x := range all {
		if test(x) {
			n++
		}
	}
	return n
}

// rowsOf returns the rows of a tally dataset's answer. readCounts objects to those that are unreadable.
func rowsOf(op *history.Op) (rows [][5]int) {
	_ = json.Unmarshal(op.Answer.Rows, &rows)
	return rows
}

// requireSearches is all that searches need beyond checkTally.
func (v *Verdict) requireSearches(d *dataset) {
	for form, name := range model.SearchForms {
		v.require("a search found "+name, countOf(d.reads, func(op *history.Op) bool {
			return op.Query.Search != nil && op.Query.Search.Form == form && len(rowsOf(op)) > 0
		}))
	}
}
