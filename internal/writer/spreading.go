package writer

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// When a dataset grows wide, thousands of blocks at once bring the same fields to their new shards.
// They add no name to the dataset, so far from the limits they need not take turns at the account.

// spreading is what such blocks are checked against. It is immutable.
type spreading struct {
	dataset string
	names   map[shard.FieldHash]bool
	limits  quota.Limits
	survey  *survey
}

// noteSpreading follows an addition that was admitted, with the account locked.
func (a *account) noteSpreading(adding *addition, limits quota.Limits) {
	set, old := a.fields[adding.dataset], a.spreading.Load()
	switch {
	case adding.creates:
		a.spreading.Store(nil)
	case set == nil || a.survey.spans[adding.dataset] < WideShards:
	case old == nil || old.survey != a.survey || old.limits != limits:
		a.spreading.Store(&spreading{adding.dataset, maps.Clone(set.names), limits, a.survey})
	}
}

// admitIfSpreading admits an addition that has only known names, and leaves half of each limit on their bytes.
func (c *Client) admitIfSpreading(a *account, adding *addition, limits quota.Limits) bool {
	s := a.spreading.Load()
	if s == nil || s.dataset != adding.dataset || s.limits != limits || adding.creates || adding.span > 1 {
		return false
	}
	lasts := surveyLasts
	if len(a.lock) > 0 { // another addition may be renewing it
		lasts *= 2
	}
	half := limits.Get(quota.FieldBytes) / 2
	isNew := func(f shard.FieldHash) bool { return !s.names[f] }
	if time.Since(s.survey.began.time) > lasts || adding.shardBytes+adding.fieldBytes > half || slices.ContainsFunc(adding.fields, isNew) {
		return false
	}
	if (s.survey.fieldBytes+a.addedByOthers(quota.FieldBytes, &s.survey.heard)+unseenNodes*a.spreadBytes.Add(adding.fieldBytes))/c.fieldLimitFactor() > half {
		a.spreadBytes.Add(-adding.fieldBytes)
		return false
	}
	return true
}
