package driver

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/lanternwatch/shardlog/bench/cluster"
)

// PaceCollector makes this process's collections rare until ctx ends, since they would show up as waits.
// Garbage may be four times the live heap while that is small, and less as the ledgers grow.
func PaceCollector(ctx context.Context) {
	const garbageBytes, leastPercent, mostPercent = 1 << 30, 30, 400
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for more := true; more; more = cluster.Sleep(ctx.Done(), time.Now().Add(time.Second)) {
		metrics.Read(live)
		debug.SetGCPercent(int(min(max(100*garbageBytes/(1+live[0].Value.Uint64()), leastPercent), mostPercent)))
	}
}
