package rules

import (
	"cmp"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/codec"
)

// UpcomingOutage names the stretch for which the rule would be unknown next. All nodes that have read the rule agree,
// so a notice is about the same as the record that follows. The time tells clusters apart.
//
// From cluster version 4 the name is stored, and counts up only when it is used or skipped. So a node can tell
// under which names another may have given notice, however old that node's reading is.
func (r *Rule) UpcomingOutage() uint64 {
	if r.NextOutage != 0 {
		return r.NextOutage
	}
	return xxh3.HashString(fmt.Sprintln(r.TenantName, cmp.Or(r.Now, r.DefinedAt), r.Seq))
}

// SkipOutage makes sure that no later outage has a name, so that a notice under that name can be resolved.
// It takes cluster version 4.
//
// Outcomes: Applied, or Stale if the name is not the upcoming one.
type SkipOutage struct {
	Rule ID
	Name uint64
}

func (r *SkipOutage) Code(c *codec.Codec, _ []codec.Section) {
	r.Rule.code(c)
	codec.Number(c, &r.Name)
}

func (r *SkipOutage) judge(m *Machine, at Entry) Outcome {
	t := m.tenant(r.Rule.Tenant)
	rule := t.rules[r.Rule.Name]
	if rule == nil || rule.UpcomingOutage() != r.Name {
		return Stale
	}
	m.update(at, t, rule, func() {
		rule.NoteRollback(at.Position)
		rule.NextOutage, rule.Version = r.Name+1, at.Position // which voids an evaluation that would use the name
	})
	return Applied
}

// RollCall asks whether any query node evaluates a rule, or answers that one does. An evaluation that changes nothing leaves
// no trace, so a node that can reach the log and no query node has no other way to tell. It takes cluster version 4.
//
// Outcomes: Applied, or Stale if it would change nothing.
type RollCall struct {
	Rule     ID
	IsAnswer bool
}

// IsCalled reports whether a roll call awaits its answer.
func (r *Rule) IsCalled() bool { return r.RollCalls%2 == 1 }

func (r *RollCall) Code(c *codec.Codec, _ []codec.Section) {
	r.Rule.code(c)
	c.Flag(&r.IsAnswer)
}

func (r *RollCall) judge(m *Machine, at Entry) Outcome {
	t := m.tenant(r.Rule.Tenant)
	rule := t.rules[r.Rule.Name]
	if rule == nil || rule.IsCalled() != r.IsAnswer {
		return Stale
	}
	m.update(at, t, rule, func() { rule.RollCalls++ })
	return Applied
}
