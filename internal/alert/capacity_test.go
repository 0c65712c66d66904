package alert

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/clock/clocktest"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/rules"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// RE1.
func TestTenantsTogetherCannotFillALogNodeWithDefinitions(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		const budget, each = 12 << 20, 10
		ctx, layout, ledger := t.Context(), shard.Layout{Shards: 4}, shard.NewLedger(budget)
		s := Store{
			Log:    logtest.New(func(s logtypes.Shard) log.Machine { return ledger.NewMachine(layout, s) }),
			Layout: layout, Clock: clocktest.Run(t, 0), Charge: func(control.Tenant) error { return nil },
		}
		large := `{"a":"` + strings.Repeat("x", 100<<10) + `"}`
		put := func(tenant shard.TenantID, name, key, document string) error {
			return s.PutDashboard(clocktest.Arrive(ctx, key), control.Grant{Tenant: control.Tenant{ID: tenant}}, name, []byte(document))
		}
		if err := errors.Join(put(1, "gone", "key", large), s.DeleteDashboard(ctx, control.Grant{Tenant: control.Tenant{ID: 1}}, "gone")); err != nil {
			t.Fatal(err)
		}
		var err error
		for i := 0; i < budget/len(large) && err == nil; i++ {
			err = put(shard.TenantID(1+i/each), fmt.Sprint("d", i%each), "", large)
		}
		if !apierr.Is(err, apierr.OverLimit) || !apierr.Is(put(1, "new", "", large), apierr.OverLimit) {
			t.Fatalf("with a whole budget of dashboards: %v", err)
		}
		if _, err := s.Dashboard(ctx, control.Grant{Tenant: control.Tenant{ID: 1}}, "new"); !apierr.Is(err, apierr.NotFound) {
			t.Errorf("a refused dashboard: %v", err)
		}
		if repeat, small := put(1, "gone", "key", large), put(100, "d", "", "{}"); repeat != nil || small != nil {
			t.Errorf("a repeat got %v, and a small tenant %v", repeat, small)
		}

		evaluate := func(record rules.Evaluation) error {
			record.Rule.Tenant = 1
			return checkCapacityForAlerts(ctx, s.Log, layout.Directory(1), &record)
		}
		many, one := []rules.Alert{{Labels: large, Values: large}}, []rules.Alert{{Labels: "{}"}}
		if err := evaluate(rules.Evaluation{Set: many}); !errors.Is(err, shard.ErrNoCapacity) {
			t.Errorf("large alerts: %v", err)
		}
		if err := errors.Join(evaluate(rules.Evaluation{Set: one}), evaluate(rules.Evaluation{Gone: []string{large}})); err != nil {
			t.Errorf("a tenant's dashboards keep its few alerts from changing: %v", err)
		}

		err = put(1, "d0", "", "{}")
		for i := 1; i < each; i++ {
			err = errors.Join(err, s.DeleteDashboard(ctx, control.Grant{Tenant: control.Tenant{ID: 1}}, fmt.Sprint("d", i)))
		}
		if err := errors.Join(err, put(1, "new", "", large)); err != nil {
			t.Errorf("making room: %v", err)
		}
	})
}
