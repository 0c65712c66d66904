package blobserver

import (
	"context"
	"os"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
)

// The heap is mostly the index, cached objects and buffers. Those have no pointers and
// so are cheap to mark: collecting sooner than usual saves memory for little.
const (
	leastGCPercent    = 40
	leastGarbageBytes = 32 << 20
)

func (c Config) tunesGC() bool { return c.OwnsProcess && os.Getenv("GOGC") == "" }

func (s *Server) tuneGC(ctx context.Context) {
	live := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for current := leastGCPercent; beat.Next(ctx, time.Second); {
		runtimemetrics.Read(live)
		heap := max(int64(live[0].Value.Uint64()), 4<<20)
		garbage := max(heap*leastGCPercent/100, leastGarbageBytes)
		percent := int(100*garbage/heap) + 1
		if percent != current {
			current = percent
			debug.SetGCPercent(percent)
		}
	}
}
