package node

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/api"
	"github.com/lanternwatch/shardlog/test/isolate"
)

// Strangers' connections give way to a large batch, but those with a tenant's request in progress don't.
// One tenant may have half of the connections, and many tenants nearly all.
func TestTheLargestBatchFitsBesideATenantsConnections(t *testing.T) {
	isolate.ExpectFailure(t, "NA9", isolate.Limits{}, func(t *testing.T) {
		const connectionBytes = 40 << 10 // the least that one with a request takes
		n := &node{memory: 512 << 20}
		connections := int64(api.ConnectionLimit(n.memory)) * connectionBytes
		if sum := restingBytes + n.largestBatchBytes() + connections; sum > n.memory {
			t.Errorf("an ingest node admits %d MiB on a budget of %d", sum>>20, n.memory>>20)
		}
	})
}
