package model

import (
	"fmt"
	"strings"

	"github.com/lanternwatch/shardlog/test/check/history"
)

// The ways to ask for a Period in several scans. Each gives the same counts as
// one scan would, just if all of them read each shard at one position.
const (
	ByParts       = 1 + iota // each scan has a quarter of every batch
	BySubquery               // one scan lists the batches, and the next counts them
	BesideSibling            // ByParts, and then a scan of the Sibling, which shares shards
)

func (d *Dataset) inSeveralScans(q *history.Query, where string) string {
	const counts = "SELECT batch, count(*), sum(mask) FROM %s WHERE %s AND %s GROUP BY 1"
	if q.Scans == BySubquery {
		return fmt.Sprintf(counts, d.Name, where, fmt.Sprintf("batch IN (SELECT batch FROM %s WHERE %s)", d.Name, where))
	}
	var parts []string
	for part := range 4 {
		parts = append(parts, fmt.Sprintf(counts, d.Name, where, fmt.Sprint("tag % 4 = ", part)))
	}
	if q.Scans == BesideSibling {
		parts = append(parts, fmt.Sprintf(counts, d.Sibling, where, "batch < 0"))
	}
	return strings.Join(parts, " UNION ALL ")
}
