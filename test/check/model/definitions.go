package model

import (
	"fmt"

	"github.com/lanternwatch/shardlog/test/check/history"
)

// weights are the fields that take turns at being the weight, and none.
var weights = [...]string{"", "rate", "kept"}

// weight returns how often an event counts by one of those.
func (e Event) weight(field string) int {
	switch {
	case field == "rate":
		return 1 + e.Tag*e.Tag*e.Tag
	case field == "kept" && e.Tag%4 != 0:
		return 2 + e.Tag%7
	}
	return 1
}

// weightFields has one weight as a number, and the other as text or not at all.
func (e Event) weightFields() string {
	fields := fmt.Sprintf(`"rate":%d,`, e.weight("rate"))
	if kept := e.weight("kept"); kept != 1 {
		fields += fmt.Sprintf(`"kept":"%d",`, kept)
	}
	return fields
}

// Definitions returns the settings of an edition. Editions count from 1, and each gives other answers than the last.
func (d *Dataset) Definitions(edition int) map[string]any {
	settings := map[string]any{}
	if d.Has(history.Derived) {
		settings["derived"] = map[string]string{
			"moved": fmt.Sprint("tag + ", edition),
			"third": "moved % 3 = 0",
		}
	}
	if d.Has(history.Weights) {
		settings["weight"] = weights[edition%len(weights)]
	}
	return settings
}

// measuredSQL has a tally's three columns, and then the two of Measure.
func (d *Dataset) measuredSQL(q *history.Query, where string) string {
	if d.Has(history.Summaries) && q.Measure == history.Weights { // No table has sum(DISTINCT).
		const byEvent = "SELECT batch, mask, count(*) AS n, sum(tag) AS tags FROM %s WHERE %s GROUP BY 1, 2"
		return fmt.Sprintf("SELECT batch, count(*), sum(mask), sum(n), sum(tags) FROM ("+byEvent+") e GROUP BY 1", d.Name, where)
	}
	columns := map[string]string{
		history.Derived: "count(*), sum(mask), sum(moved), count(*) FILTER (WHERE third)",
		history.Weights: "count(DISTINCT mask), sum(DISTINCT mask), count(*), sum(tag)",
	}
	return fmt.Sprintf("SELECT batch, %s FROM %s WHERE %s GROUP BY 1", columns[q.Measure], d.Name, where)
}

// Measure returns a feature's two aggregates over some of a batch's events, under an edition.
func Measure(feature string, edition int, events []Event, among Set) (sums [2]int) {
	for _, e := range events {
		switch {
		case e.Mask&among == 0:
		case feature == history.Weights:
			w := e.weight(weights[edition%len(weights)])
			sums[0], sums[1] = sums[0]+w, sums[1]+w*e.Tag
		case feature == history.Derived:
			sums[0] += e.Tag + edition
			if (e.Tag+edition)%3 == 0 {
				sums[1]++
			}
		}
	}
	return sums
}
