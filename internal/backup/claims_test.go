package backup

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// tailOf follows records that all took effect in a cluster's only shard.
func tailOf(t *testing.T, held int, records ...shard.Record) *tail {
	layout := shard.Layout{Shards: 1}
	applied, err := shard.NewMachine(layout, 0).Apply(1, 1, shard.Encode(&shard.RequireList{}))
	out := newTail(layout, 0, shard.NewCatalog(layout, 0), 0)
	for i := 0; i < len(records) && err == nil; i++ {
		err = out.follow(logtypes.Entry{Position: logtypes.Position(i + 1), Record: shard.Encode(records[i]), Verdict: applied}, 0)
	}
	if err != nil || len(out.steps) < len(records) {
		t.Fatalf("%d records make %d steps: %v", len(records), len(out.steps), err)
	}
	out.held = held
	return out
}

// IDS2. The home was read before the claim, and the batch's shard after its receipt.
func TestAReceiptBringsItsClaim(t *testing.T) {
	by := func(key byte, blob shard.BlobID) shard.Record {
		return &shard.Claim{KeyWindow: 1, Batches: []shard.BatchClaim{{Claimant: shard.Claimant{Key: shard.Key{key}, Blob: blob}}}}
	}
	var none, first, later shard.BlobID
	first.Unique[0], later.Unique[0] = 1, 2
	for i, receipt := range []shard.Record{
		&shard.Data{Batches: make([]shard.Batch, 1), Block: shard.Upload{Blob: first, Rows: 1}, KeyWindow: 1},
		&shard.AbortKey{Key: shard.Key{2}, KeyWindow: 1},
	} {
		home := tailOf(t, 0, by(1, first), by(2, none), by(1, later))
		for extend([]*tail{home, tailOf(t, 1, receipt)}) {
		}
		if home.held != i+1 {
			t.Errorf("%T brings %d claims, want %d", receipt, home.held, i+1)
		}
	}
}
