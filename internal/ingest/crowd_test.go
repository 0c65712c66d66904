package ingest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/test/isolate"
)

// datasetInShardZero returns a name whose home, for that tenant, is the first shard.
func datasetInShardZero(tenant Tenant) string {
	for i := 0; ; i++ {
		if name := fmt.Sprint("d", i); (shard.Layout{Shards: testShards}).Home(shard.DatasetID{Tenant: tenant.ID, Name: name}) == 0 {
			return name
		}
	}
}

func sendToShardZero(t *testing.T, n *Node, tenant Tenant, body string) error {
	r := request("", body)
	r.Dataset = datasetInShardZero(tenant)
	_, err := n.Ingest(t.Context(), tenant, r)
	return err
}

func TestTenantsTogetherCannotFillAShardWithFieldNames(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		const budget, fields, nameBytes = 16 << 20, 1000, 232
		c := newCluster(t)
		n := c.node(Config{MemoryBytes: budget, Limits: func(shard.TenantID) quota.Limits { return quota.Limits{quota.FieldBytes: 1 << 20} }})
		var members []string
		for i := range fields {
			members = append(members, fmt.Sprintf(`"f%0*d":1`, nameBytes-1, i))
		}
		wide, each := "{"+strings.Join(members, ",")+"}", fields*shard.Field{Name: strings.Repeat("f", nameBytes)}.Bytes()
		fit := shard.TenantID(budget / 8 / each)
		for id := range fit {
			c.must(sendToShardZero(t, n, Tenant{ID: 1 + id}, wide))
		}
		late := Tenant{ID: 1 + fit}
		if err := sendToShardZero(t, n, late, wide); !apierr.Is(err, apierr.QuotaExceeded) {
			t.Fatalf("with %d KiB of names in the shard: %v", int64(fit)*each>>10, err)
		}
		c.must(sendToShardZero(t, n, Tenant{ID: 1}, wide)) // no name is new
		c.must(sendToShardZero(t, n, Tenant{ID: 2 + fit}, eventWith(0, 1000)))
		c.must(sendToShardZero(t, n, Tenant{ID: 3 + fit}, eventWith(0, 1000))) // past the bound, but few
		for id := range shard.TenantID(2) {
			c.must(n.Drop(t.Context(), Tenant{ID: 1 + id}, datasetInShardZero(Tenant{ID: 1 + id})))
		}
		c.must(sendToShardZero(t, n, late, wide))
	})
}

// Deletes stand for all else that is limited only by tenant: keys, alert rules and dashboards.
func TestTenantsTogetherCannotFillAShardWithDeletes(t *testing.T) {
	isolate.ExpectFailure(t, "RE1", isolate.Limits{}, func(t *testing.T) {
		simtime.Test(t, func(t *testing.T) {
			const budget, conditionBytes, each = 8 << 20, 30 << 10, 10
			c := newCluster(t)
			n := c.node(Config{MemoryBytes: budget})
			for id := range shard.TenantID(budget/conditionBytes/each + 1) {
				tenant := Tenant{ID: 1 + id}
				c.must(sendToShardZero(t, n, tenant, `{"n":-1}`))
				for i := range each {
					where := fmt.Sprintf("n = %d --%s", i, strings.Repeat("x", conditionBytes))
					_, err := n.Delete(t.Context(), tenant, Deletion{Dataset: datasetInShardZero(tenant), Where: where})
					if apierr.Is(err, apierr.OverLimit) || apierr.Is(err, apierr.QuotaExceeded) {
						return
					}
					c.must(err)
				}
			}
			t.Error("one shard keeps more bytes of conditions than a node's whole budget, and no delete was refused")
		})
	})
}
