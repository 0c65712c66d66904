package shard

import (
	"fmt"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// LateExpiry returns the record that expires one shard's events before a time, while neither an Expire nor a
// Reexpire can. To readers it is a delete. It counts only if retention keeps none of those events.
func LateExpiry(id DatasetID, before, witnessed logtypes.Time) *Delete {
	limit := before.Std().UTC().Truncate(time.Second)
	return &Delete{
		Dataset: id, Where: fmt.Sprintf("time < TIMESTAMP '%s'", limit.Format(time.DateTime)),
		Covers: Interval{Always.From, logtypes.TimeOf(limit)}, ExpiresAsOf: witnessed,
	}
}

func (r *Delete) applyAsExpiry(c *Catalog) Verdict {
	d := c.lookup(r.Dataset)
	if d.Settings.RetentionInForce() == 0 || d.Settings.Dropping || r.Covers.To > c.expiryTime(r.ExpiresAsOf).Add(-d.Settings.Retention) {
		return void(Stale)
	}
	d.keepsFields, d.Deletes = true, append(d.Deletes, r.Predicate(c.Position, c.Time))
	c.removeHidden(d, func(b *Block) bool { return r.Covers.covers(&b.Upload) })
	return c.commit(r.Dataset, d)
}
