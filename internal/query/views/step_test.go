package views

import (
	"errors"
	"testing"

	"github.com/lanternwatch/shardlog/internal/shard"
)

func TestStepsTogetherAddOnlyHalfOfWhatViewsMayKeep(t *testing.T) {
	const fragment = 1 << 20
	m := &Manager{budget: 20 * fragment}
	m.unpublished.tenants = map[shard.TenantID]int64{}
	taskOf := func(tenant shard.TenantID) *taskContext {
		set := &viewSet{setKey: setKey{dataset: shard.DatasetID{Tenant: tenant}}}
		return &taskContext{step: &step{maintainer: &maintainer{Manager: m, set: set}}}
	}
	for i := range 10 {
		err := taskOf(1).Charge(fragment)
		if err != nil {
			t.Fatalf("fragment %d: %v", i, err)
		}
	}
	err := taskOf(1).Charge(fragment)
	if !errors.Is(err, errNoCapacity) {
		t.Errorf("past the limit: %v", err)
	}
	err = taskOf(2).Charge(fragment)
	if err != nil {
		t.Errorf("another tenant, with less than its share: %v", err)
	}
}
