// Package rules is the state machine of tenants' alert rules, silences and dashboards. It reads no clock and does no I/O.
//
// It runs on the log of each tenant's directory shard, inside a shard.Machine, and knows nothing of datasets.
// Its state is on the log's replicas only, so readers of the shard do not hold it and checkpoints do not
// rewrite it. Whoever needs it asks the log a [Question]. Package alert evaluates the rules.
package rules

import (
	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// Machine is the state. Its zero value is that before the first record.
type Machine struct {
	// tenants has those that have had a rule or a dashboard, until they are purged.
	tenants map[logtypes.TenantID]*tenantState
}

// Entry is what the log and the shard say of a record.
type Entry struct {
	Position logtypes.Position
	Time     logtypes.Time
	// Overtaken says that the record's request may have been repeated, and then followed by another.
	Overtaken bool
	// Caller, if set, says for the audit trail who sent that request, and Arrived when.
	Caller  string
	Arrived logtypes.Time
}

// Outcome is the verdict on a record. Only Applied changes the state.
type Outcome uint8

// The outcomes.
const (
	Applied Outcome = iota
	// Stale tells the writer to read the state again.
	Stale
	// Late is for an overtaken record that would otherwise have been applied.
	Late
	// OverQuota is for an Evaluation that does not fit its MaxBytes.
	OverQuota
)

// Question is answered from the state, in its own fields. The answer shares memory with the state until it is encoded.
type Question interface {
	CodeQuestion(*codec.Codec)
	CodeAnswer(*codec.Codec)
	answer(*Machine)
}

// Apply judges the next record.
func (m *Machine) Apply(r Record, at Entry) Outcome { return r.judge(m, at) }

// Answer fills in a question.
func (m *Machine) Answer(q Question) { q.answer(m) }

// IsEmpty reports whether there is nothing to encode.
func (m *Machine) IsEmpty() bool { return len(m.tenants) == 0 }

// Size is about the memory that a tenant takes. Its silences and audit trail count as dashboards.
type Size struct{ Rules, Dashboards int64 }

// Sizes yields each tenant's.
func (m *Machine) Sizes(yield func(logtypes.TenantID, Size) bool) {
	for id, t := range m.tenants {
		size := Size{Rules: int64(t.ruleBytes)}
		for name, d := range t.dashboards {
			size.Dashboards += int64(itemBytes + len(name) + len(d.Document))
		}
		for _, s := range t.silences {
			size.Dashboards += int64(s.Size())
		}
		for _, e := range t.trail {
			size.Dashboards += int64(itemBytes + len(e.Name) + len(e.Caller))
		}
		if !yield(id, size) {
			return
		}
	}
}

// LastRemoval returns the last record that took a rule or a dashboard out of the state.
func (m *Machine) LastRemoval() (last logtypes.Position) {
	for _, t := range m.tenants {
		last = max(last, t.removed)
	}
	return last
}

// Rewind is for a state that a wrong clock has dated. back moves some times to now, if they are later.
func (m *Machine) Rewind(now logtypes.Time, back func(...*logtypes.Time)) {
	for _, t := range m.tenants {
		for i := range t.trail {
			back(&t.trail[i].Time)
		}
		for name, d := range t.dashboards {
			back(&d.DefinedAt)
			t.dashboards[name] = d
		}
		for _, rule := range t.rules {
			back(&rule.DefinedAt, &rule.Now)
			for i := range rule.Targets {
				rule.Targets[i].RepeatUntil = min(rule.Targets[i].RepeatUntil, now.Add(longestRepeat))
			}
			for i := range rule.changes {
				rule.changes[i].rewind(now)
			}
			for i := range rule.ends {
				back(&rule.ends[i].Now)
				rule.ends[i].Until = min(rule.ends[i].Until, now.Add(longestRepeat))
			}
			for i := range rule.Alerts {
				back(&rule.Alerts[i].Since)
			}
		}
	}
}
