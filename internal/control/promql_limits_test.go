package control

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/quota"
)

// c1638c7 could not read a record that names them.
func TestTheLimitsOfPromQLAreRefusedUntilVersion4(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		for v, code := range map[version.Cluster]apierr.Code{version.V3: apierr.Conflict, version.V4: ""} {
			_, n := newLeapingCluster(t, v)
			_, err := n.PutTenant(t.Context(), "acme", quota.Change{quota.QuerySeries: 10})
			wantCode(t, err, code)
		}
	})
}
