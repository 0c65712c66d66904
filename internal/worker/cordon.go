package worker

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// evictionsAtOnce bounds the appends of a worker that gives its shards up.
const evictionsAtOnce = 64

// SetCordoned has the worker give its shards up, or take them back. It evicts its own pins,
// so that the stand-bys need not first wait for it to be late. Jobs under way may still finish.
func (w *Worker) SetCordoned(ctx context.Context, cordoned bool) {
	evictions := map[logtypes.Shard]*shard.Evict{}
	for _, s := range w.Reader.Following() {
		w.Reader.Peek(s, func(c *shard.Catalog) {
			if i := slices.IndexFunc(c.Pins, func(h shard.Hold) bool { return h.Reader == w.cfg.Name }); i >= 0 && cordoned {
				evictions[s] = &shard.Evict{Reader: w.cfg.Name, Renewed: c.Pins[i].Renewed}
			}
		})
	}
	w.mu.Lock()
	w.cordoned = cordoned
	w.mu.Unlock()
	w.reassignAll()
	var appends errgroup.Group
	appends.SetLimit(evictionsAtOnce)
	for s, evict := range evictions {
		appends.Go(func() error {
			_, err := w.cfg.Log.Append(ctx, s, shard.Encode(evict))
			return err
		})
	}
	_ = appends.Wait() // A pin that stays only makes the stand-by wait.
}
