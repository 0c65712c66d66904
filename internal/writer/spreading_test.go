package writer

import (
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
)

func TestFieldsThatSpreadOverAWideDatasetKeepToTheQuotas(t *testing.T) {
	const shards, limit = 128, 64 << 10
	c, _ := newClient(shards)
	c.Limits = func(shard.TenantID) quota.Limits { return quota.Limits{quota.FieldBytes: limit, quota.FieldNames: 4} }
	widen(t.Context(), c, shards)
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
