package model

import (
	"fmt"

	"github.com/lanternwatch/shardlog/test/check/history"
)

// Definitions returns the settings of an edition. Editions count from 1, and each gives other answers than the last.
func (d *Dataset) Definitions(edition int) map[string]any {
	settings := map[string]any{}
	if d.Has(history.Derived) {
		settings["derived"] = map[string]string{
			"moved": fmt.Sprint("tag + ", edition),
			"third": "moved % 3 = 0",
		}
	}
	return settings
}

// measuredSQL has a tally's three columns, and then the two of Measure.
func (d *Dataset) measuredSQL(q *history.Query, where string) string {
	columns := map[string]string{
		history.Derived: "count(*), sum(mask), sum(moved), count(*) FILTER (WHERE third)",
	}
	return fmt.Sprintf("SELECT batch, %s FROM %s WHERE %s GROUP BY 1", columns[q.Measure], d.Name, where)
}

// Measure returns a feature's two aggregates over some of a batch's events, under an edition.
func Measure(feature string, edition int, events []Event, among Set) (sums [2]int) {
	for _, e := range events {
		switch {
		case e.Mask&among == 0:
		case feature == history.Derived:
			sums[0] += e.Tag + edition
			if (e.Tag+edition)%3 == 0 {
				sums[1]++
			}
		}
	}
	return sums
}
