package node

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// OPR2. Tenant 1 is created a year ahead. A shard has purged that id just before, for an earlier owner, or just after.
func TestARewindKeepsTheOrderOfATenantAndItsPurges(t *testing.T) {
	const now = logtypes.Time(1.8e18)
	created := now.Add(8760 * time.Hour)
	for _, purged := range []logtypes.Time{created - 1, created + 1} {
		tenants, m := control.NewMachine(), shard.NewMachine(shard.Layout{Shards: 1}, 0)
		_, err := tenants.Apply(1, created, []byte(`{"version":1,"request":"1","op":"put_tenant","tenant":"acme","audit":{"action":"put_tenant"}}`))
		if err != nil {
			t.Fatal(err)
		}
		dataset := shard.DatasetID{Tenant: 1, Name: "d"}
		m.EnlistInSnapshot(dataset)
		if _, err := m.Apply(1, purged, shard.Encode(&shard.Purge{Dataset: dataset, Noted: true})); err != nil || m.Catalog().PurgedAt(1) != purged {
			t.Fatalf("the purge was not noted: %v", err)
		}

		rewind(now, control.NewMachine(), tenants, []*shard.Machine{m})
		if lost := tenants.IsLostDrop(1, m.Catalog().PurgedAt(1)); lost != (purged > created) {
			t.Errorf("a purge %d ns after the tenant's creation shows a lost drop: %v", purged-created, lost)
		}
		if !tenants.IsLostDrop(1, now.Add(time.Second)) {
			t.Error("a purge after the rewind shows no lost drop")
		}
	}
}
