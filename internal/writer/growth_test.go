package writer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/quota"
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

func TestFieldsThatSpreadOverAWideDatasetKeepToTheQuotas(t *testing.T) {
	const shards, limit = 128, 64 << 10
	c, _ := newClient(shards)
	c.Limits = func(shard.TenantID) quota.Limits { return quota.Limits{quota.FieldBytes: limit, quota.FieldNames: 4} }
	must(c.Configure(t.Context(), id, Change{Partitions: new(shard.Width(shards))}))
	c = New(c.Config)
	var fields []shard.Field
	for _, letter := range strings.Split("abcde", "") {
		fields = append(fields, shard.Field{Name: strings.Repeat(letter, 200), Types: shard.Number})
	}
	save := func(partition uint32, fields []shard.Field) error {
		_, err := c.Save(t.Context(), id, c.Layout.Partition(id, partition),
			Block{Bytes: []byte("x"), Upload: shard.Upload{Rows: 1}, Batches: []shard.Batch{{Key: shard.Key{byte(partition)}}}, Fields: fields})
		return err
	}
	if save(0, fields[:4]) != nil || save(1, fields[:4]) != nil || c.account(id.Tenant).spreadBytes.Load() == 0 {
		t.Fatal("the second shard's fields were not taken to be spreading")
	}
	if err := save(2, fields); !apierr.Is(err, apierr.QuotaExceeded) {
		t.Errorf("a fifth name gave %v", err)
	}
	saved := uint32(2)
	for saved < shards && save(saved, fields[:4]) == nil {
		saved++
	}
	if fit := limit / (4 * fields[0].Bytes()); int64(saved) != fit {
		t.Errorf("%d shards took the fields, and %d fit", saved, fit)
	}
}
