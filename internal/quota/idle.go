package quota

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
)

// leastIdleBurst lets a tenant with a low limit still repeat its calls.
const leastIdleBurst = 100

// IdleCalls bounds, on one node, the calls that change nothing and yet are remembered: those with
// a key, and those that find nothing to delete. They have an allowance of their own, as large as
// DefinitionChangesPerMinute, so that repeats use up no room for changes. The zero value is ready.
type IdleCalls struct {
	mu      sync.Mutex
	tenants map[Tenant]*rate.Limiter
}

// Take counts one such call, or refuses it.
func (c *IdleCalls) Take(tenant Tenant, limits Limits) error {
	perMinute := limits.Get(DefinitionChangesPerMinute)
	perSecond, burst := rate.Limit(perMinute)/60, int(max(perMinute, leastIdleBurst))
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.tenants == nil {
		c.tenants = map[Tenant]*rate.Limiter{}
	}
	if l := c.tenants[tenant]; l == nil || l.Limit() != perSecond {
		c.tenants[tenant] = rate.NewLimiter(perSecond, burst)
	}
	if !c.tenants[tenant].Allow() {
		return apierr.New(apierr.OverLimit, "the tenant makes more calls that change nothing than definition_changes_per_minute allows").After(time.Second)
	}
	return nil
}
