package control

import (
	"cmp"
	"context"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/shard"
)

func (c *leapingCluster) tenant(n leapingNode, name string) shard.TenantID {
	c.Helper()
	tenant, err := n.PutTenant(c.Context(), name, nil)
	wantCode(c.T, err, "")
	return tenant.ID
}

// BAK3, BCK4. A tenant is created while the clocks are briefly ahead. It is dropped and purged, and the log loses the drop. Then again.
func TestAPurgedTenantIsNeverBack(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		c, n := newLeapingCluster(t, version.V4)
		ctx, live, purged := t.Context(), c.token(n, "", 0), map[shard.TenantID]logtypes.Time{}
		for range 2 {
			c.leap(year)
			id := c.tenant(n, "leaver")
			c.leap(0)
			_, token, err := n.CreateToken(ctx, AdminOf(Tenant{Name: "leaver"}), TokenSpec{Rights: reading})
			wantCode(t, cmp.Or(err, n.view.Sync(ctx)), "")
			beforeDrop := n.view.Position()
			wantCode(t, n.DropTenant(ctx, "leaver"), "")
			purged[id] = logtypes.TimeOf(time.Now())
			c.rollBack(n, beforeDrop)
			c.wantTokens(n, apierr.Unavailable, token, live)
			c.wantTokens(c.start(), apierr.Unavailable, token, live)
			c.wantTokens(n, apierr.Unauthorized, "unknown")

			// A reading that a further loss has overtaken admits nobody.
			wantCode(t, n.FinishLostDrops(ctx, func(ctx context.Context) (map[shard.TenantID]logtypes.Time, error) {
				c.rollBack(n, n.view.Position())
				return noPurges(ctx)
			}), "")
			c.wantTokens(n, apierr.Unavailable, token, live)

			wantCode(t, n.FinishLostDrops(ctx, func(context.Context) (map[shard.TenantID]logtypes.Time, error) { return purged, nil }), "")
			c.wantTokens(n, apierr.Unauthorized, token)
			c.wantTokens(n, "", live)
		}
	})
}

// The log comes back on old disks, in the same history, and counts the same tenant twice.
func TestAPurgeOfAForgottenTenantDropsNoOther(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		var ids []shard.TenantID
		for range 2 {
			c, n := newLeapingCluster(t, version.V4)
			ids = append(ids, c.tenant(n, "second"))
			purged := map[shard.TenantID]logtypes.Time{ids[0]: logtypes.TimeOf(time.Now().Add(year))}
			wantCode(t, n.GiveUpTenants(t.Context(), purged), "")
			if _, lives := n.view.Tenant("second"); lives != (len(ids) == 2) {
				t.Errorf("of the tenants %v, the last lives: %v", ids, lives)
			}
			if third := c.tenant(n, "third"); third.Seed() != 3 || third >= 1<<53 {
				t.Errorf("the third tenant is %d, and is placed as %d", third, third.Seed())
			}
		}
	})
}

func TestALossFromBeforeVersion4LocksNobodyOutAfterAFullStop(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		c, n := newLeapingCluster(t, version.V3)
		token := c.token(n, "", day)
		time.Sleep(time.Minute)
		c.rollBack(n, n.view.Position())
		c.writesV3.Store(false)
		c.wantTokens(n, "", token)
		wantCode(t, cmp.Or(n.RaiseClusterVersion(t.Context(), version.Latest()), n.view.Sync(t.Context())), "")
		c.wantTokens(n, "", token)
	})
}
