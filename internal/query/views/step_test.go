package views

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/query/views/policy"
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

func TestATableViewsDeletedRowsGoWithinTheHour(t *testing.T) {
	const upkeep = 30 * value.Second // until the next advance that drops panes
	z, asked := policy.Normal(), time.Now()
	v := &view{View: policy.View{Window: policy.TableWindow(asked.UnixNano()), Now: asked.UnixNano(), Seen: asked}}
	v.MarkTable()
	for _, idle := range []time.Duration{0, 30 * time.Minute} {
		now := asked.Add(idle)
		d := v.demand(now)
		oldest := z.KeepPanes(&d.View, policy.Site{Cutoff: now.UnixNano()}).Min - z.TableCell()
		if age := now.UnixNano() - oldest + upkeep; age > value.Hour {
			t.Errorf("%v after the last query, a pane may have rows that are %v old", idle, time.Duration(age))
		}
	}
}
