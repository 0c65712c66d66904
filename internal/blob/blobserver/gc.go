package blobserver

import (
	"context"
	"os"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
)

// A large heap is mostly the index, which has no pointers and so is cheap to
// mark: collecting it sooner than usual saves memory for little. A small heap is
// mostly recycled buffers, which every collection throws away.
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
		garbage := max((heap-s.recent.size())*leastGCPercent/100, leastGarbageBytes)
		percent := int(100*garbage/heap) + 1
		if percent != current {
			current = percent
			debug.SetGCPercent(percent)
		}
	}
}
