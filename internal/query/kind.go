package query

import (
	"math/bits"
	"time"

	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// queryKind is shared by queries that should take about as long as each other.
type queryKind struct {
	dataset     shard.DatasetID
	fingerprint sql.Fingerprint
	windowBits  int
	uncached    bool
}

func kindOf(tenant TenantID, plan *sql.Plan, uncached bool) queryKind {
	window := max(min(plan.Range.Max, plan.Now), 0) - max(plan.Range.Min, 0)
	return queryKind{shard.DatasetID{Tenant: tenant, Name: plan.Dataset}, plan.Fingerprint, bits.Len64(uint64(max(window, 0))), uncached}
}

// nextUsual falls fast, since a first run is cold, and rises slowly, so that a
// slow node is not taken for the new normal.
func nextUsual(usual, took time.Duration) time.Duration {
	if usual == 0 {
		return took
	}
	return min((usual+3*took)/4, usual+usual/4)
}
