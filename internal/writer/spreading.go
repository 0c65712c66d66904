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

// noteSpreading follows a claim that was admitted, with the account locked.
func (a *account) noteSpreading(cl *claim, limits quota.Limits) {
	set, old := a.fields[cl.dataset], a.spreading.Load()
	switch {
	case cl.creates:
		a.spreading.Store(nil)
	case set == nil || a.survey.spans[cl.dataset] < WideShards:
	case old == nil || old.survey != a.survey || old.limits != limits:
		a.spreading.Store(&spreading{cl.dataset, maps.Clone(set.names), limits, a.survey})
	}
}

// admitIfSpreading admits a claim that has only known names, and leaves half of each limit on their bytes.
func (c *Client) admitIfSpreading(a *account, cl *claim, limits quota.Limits) bool {
	s := a.spreading.Load()
	if s == nil || s.dataset != cl.dataset || s.limits != limits || cl.creates || cl.span > 1 {
		return false
	}
	lasts := surveyLasts
	if len(a.lock) > 0 { // another claim may be renewing it
		lasts *= 2
	}
	half := limits.Get(quota.FieldBytes) / 2
	isNew := func(f shard.FieldHash) bool { return !s.names[f] }
	if time.Since(s.survey.began.time) > lasts || cl.shardBytes+cl.fieldBytes > half || slices.ContainsFunc(cl.fields, isNew) {
		return false
	}
	if (s.survey.fieldBytes+a.addedByOthers(quota.FieldBytes, &s.survey.heard)+unseenNodes*a.spreadBytes.Add(cl.fieldBytes))/c.fieldLimitFactor() > half {
		a.spreadBytes.Add(-cl.fieldBytes)
		return false
	}
	return true
}
