package dataset

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/shard"
)

func TestABatchWaitsOnlyForItsOwnHandover(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		ctx := t.Context()
		c, _ := newClient(4)
		s := must(c.Configure(ctx, id, Change{Partitions: new(shard.Width(2))}))
		s.Settings.Version++
		must(c.Append(ctx, c.Layout.Home(id), &shard.Configure{Dataset: id, Settings: s.Settings, Width: 4})) // which fences only the home
		keyOf := func(partition uint32) string {
			for i := 0; ; i++ {
				if key := fmt.Sprint(i); c.Layout.Owner(id, shard.KeyOf(key), 4) == c.Layout.Partition(id, partition) {
					return key
				}
			}
		}
		began := time.Now()
		send(ctx, c, keyOf(2))
		if waited := time.Since(began); waited < helpAfter || waited > 2*helpAfter {
			t.Errorf("a fenced key was moved after %v", waited)
		}
		began = time.Now()
		first, _ := send(ctx, c, keyOf(3))
		if to := must(c.Route(ctx, id, shard.KeyOf(keyOf(3)))); time.Since(began) > 0 || to != c.Layout.Partition(id, 1) {
			t.Errorf("after %v, a key that is not fenced went to shard %d", time.Since(began), to)
		}
		must(c.Converge(ctx, id))
		if again, duplicate := send(ctx, c, keyOf(3)); !duplicate || again != first {
			t.Errorf("its receipt was %v, and after the change %v", first, again)
		}
	})
}
