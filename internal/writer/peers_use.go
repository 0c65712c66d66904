package writer

import (
	"sync/atomic"

	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// A survey is used for as long as the tenant seems far from its limits, while other nodes may be taking the room.
// So each node tells the others once it has admitted a part of what is left. That only ever calls for a new survey.

const (
	// tellShare is that part.
	tellShare = 16
	// heardWeight allows for what the others have admitted since they last told.
	heardWeight = 2
	// maxUntold bounds the uses that wait for DrainUse.
	maxUntold = 1 << 12
)

type amounts [len(quota.Limits{})]atomic.Int64

// noteUse is for an amount that was admitted, and left about that much room.
func (c *Client) noteUse(tenant shard.TenantID, a *account, limit quota.Limit, amount, room int64) {
	if amount <= 0 || a.untold[limit].Add(amount) < room/tellShare {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.untold) < maxUntold {
		c.untold = append(c.untold, quota.Use{Tenant: quota.Tenant(tenant), Limit: limit, Amount: float64(a.untold[limit].Swap(0))})
	}
}

// DrainUse returns what the other nodes' clients should hear.
func (c *Client) DrainUse() (report []quota.Use) {
	c.mu.Lock()
	defer c.mu.Unlock()
	report, c.untold = c.untold, nil
	return report
}

// HearUse takes an item of another node's report, and says whether it was from DrainUse.
func (c *Client) HearUse(use quota.Use) bool {
	switch use.Limit {
	case quota.StoredBytes, quota.RememberedKeys, quota.Sources, quota.FieldNames, quota.FieldBytes, quota.Partitions:
		c.account(shard.TenantID(use.Tenant)).heard[use.Limit].Add(int64(use.Amount))
		return true
	}
	return false
}

// heardSoFar is taken before a survey begins.
func (a *account) heardSoFar() (sums quota.Limits) {
	for limit := range sums {
		sums[limit] = a.heard[limit].Load()
	}
	return sums
}

// addedByOthers estimates what a survey does not show.
func (a *account) addedByOthers(limit quota.Limit, heardBefore *quota.Limits) int64 {
	return heardWeight * (a.heard[limit].Load() - heardBefore[limit])
}
