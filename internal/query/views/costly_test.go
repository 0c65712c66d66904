package views

import (
	"errors"
	"testing"

	"github.com/lanternwatch/shardlog/internal/shard"
)

func TestStepsTogetherAddOnlyHalfOfWhatViewsMayKeep(t *testing.T) {
	const fragment = 1 << 20
	m := &Manager{cfg: Config{KeepBytes: 20 * fragment}}
	m.unpublished.tenants = map[shard.TenantID]int64{}
	stepOf := func(tenant shard.TenantID) *step {
		return &step{maintainer: &maintainer{Manager: m, set: &viewSet{setKey: setKey{dataset: shard.DatasetID{Tenant: tenant}}}}}
	}
	for i := range 10 {
		err := stepOf(1).grow(fragment)
		if err != nil {
			t.Fatalf("piece %d: %v", i, err)
		}
	}
	err := stepOf(1).grow(fragment)
	if !errors.Is(err, errNoCapacity) {
		t.Errorf("past the limit: %v", err)
	}
	err = stepOf(2).grow(fragment)
	if err != nil {
		t.Errorf("another tenant, with less than its share: %v", err)
	}
}
