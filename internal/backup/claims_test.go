package backup

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/shard"
)

// IDS2. The home was read before the claim, and the batch's shard after its receipt.
func TestAReceiptBringsItsClaim(t *testing.T) {
	tailOf := func(held int, records ...shard.Record) *tail {
		out := &tail{held: held}
		for _, r := range records {
			if _, isStep, _ := datasetOf(r); !isStep {
				t.Fatalf("%T is no step", r)
			}
			makes, uses := claimsOf(r)
			out.steps = append(out.steps, step{makes: makes, uses: uses})
		}
		return out
	}
	by := func(key byte, blob shard.BlobID) shard.Record {
		return &shard.Claim{Batches: []shard.BatchClaim{{Claimant: shard.Claimant{Key: shard.Key{key}, Blob: blob}}}}
	}
	var none, first, later shard.BlobID
	first.Unique[0], later.Unique[0] = 1, 2
	for i, receipt := range []shard.Record{&shard.Data{Block: shard.Upload{Blob: first}}, &shard.AbortKey{Key: shard.Key{2}}} {
		home := tailOf(0, by(1, first), by(2, none), by(1, later))
		for extend([]*tail{home, tailOf(1, receipt)}) {
		}
		if home.held != i+1 {
			t.Errorf("%T brings %d claims, want %d", receipt, home.held, i+1)
		}
	}
}
