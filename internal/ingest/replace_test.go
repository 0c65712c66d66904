package ingest

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/clock/clocktest"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// CON15.
func TestAReplacementsRepeatIsNeverOverQuota(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		c, limits := newCluster(t), quota.Limits{}
		n := c.node(Config{Clock: clocktest.Run(t, 0), Limits: func(shard.TenantID) quota.Limits { return limits }})
		replace := func(key string) (Receipt, error) {
			r := request(key, `{"s":"more than ten bytes"}`)
			r.Replaces = true
			return n.Ingest(clocktest.Arrive(t.Context(), key), acme, r)
		}
		first, err := replace("k")
		c.must(err)
		limits[quota.ValueBytes], first.Duplicate = 10, true
		if again, err := replace("k"); err != nil || again != first {
			t.Errorf("the repeat got %+v, %v", again, err)
		}
		if _, err := replace("other"); !apierr.Is(err, apierr.QuotaExceeded) {
			t.Errorf("a new one got %v", err)
		}
	})
}
