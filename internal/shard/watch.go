package shard

import (
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// longestWatch is more than any sender asks for. A watch that a wrong clock has dated is cut to that when time is rewound.
const longestWatch = 24 * time.Hour

// Watch says until when a call to one of a rule's targets can have an effect there, however late
// it arrives. A target that is watched stays in the log when it is removed or its rule is deleted,
// so that any node can undo such a call. That keeps the address, and none of the rule's changes.
//
// A watch only grows, and is released only if it has not grown past Until. So a late copy does no harm.
//
// Outcomes: Applied, or Stale if there is no such target or it can't be released.
type Watch struct {
	Rule    RuleID
	Address Address
	Until   logtypes.Time
	// Release says that Until has passed.
	Release bool
}

// OnlyWatched reports whether a target is owed nothing more, and stays only until its watch is released.
func (t Target) OnlyWatched() bool { return t.Removed && t.Delivered >= t.Until && t.WatchUntil != 0 }

func (*Watch) apply(c *Catalog) Verdict { return c.noteChange() }

func (r *Watch) code(c *codec.Codec) {
	r.Rule.code(c)
	codeAddress(c, &r.Address)
	codec.Signed(c, &r.Until)
	c.Flag(&r.Release)
	c.Require(r.Until > 0)
}

func (r *Watch) judge(m *Machine) Outcome {
	t := m.tenant(r.Rule.Tenant)
	rule := t.rules[r.Rule.Name]
	if rule == nil {
		return Stale
	}
	i := slices.IndexFunc(rule.Targets, func(t Target) bool { return t.Address == r.Address })
	if i < 0 {
		return Stale
	}
	until := max(rule.Targets[i].WatchUntil, r.Until)
	if r.Release {
		if until > r.Until {
			return Stale
		}
		until = 0
	}
	m.update(t, rule, func() { rule.Targets[i].WatchUntil = until })
	return Applied
}
