package export

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/lazymap"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// A node pins the end of each shard that it is tailing this often, and retention evicts those pins once they are some
// minutes old. So the shard keeps that much for all of its tails, on whichever node they go on, and no tail can hold it for longer.
const tailPinEvery, hurriedTailPinEvery = time.Minute, 2 * time.Second

// pinForTails can fail, as on a full disk. A tail that then falls behind counts what it misses.
func (x *Exporter) pinForTails(ctx context.Context, t *shardTail) {
	every := tailPinEvery
	if x.Hurry {
		every = hurriedTailPinEvery
	}
	x.mu.Lock()
	due := time.Since(x.pinnedForTails[t.shard]) > every
	if due {
		lazymap.Put(&x.pinnedForTails, t.shard, time.Now())
	}
	x.mu.Unlock()
	if !due {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, unpinTimeout)
	defer cancel()
	if _, err := x.Log.Append(ctx, t.shard, shard.Encode(&shard.Pin{Reader: shard.TailPinPrefix + rand.Text(), Position: t.end.position})); err != nil {
		x.mu.Lock()
		defer x.mu.Unlock()
		delete(x.pinnedForTails, t.shard)
	}
}
