package notify

import (
	"cmp"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/rules"
)

func (m Message) isOfAnAlert() bool {
	return m.change.State == rules.Firing || m.change.State == rules.Resolved
}

// Subject is the same for two of a rule's messages if, for a type of target, the later replaces the earlier.
func (m Message) Subject(targetType string) string {
	switch {
	case targetType == PagerDuty:
		return m.dedupKey()
	case m.isOfAnAlert():
		return m.change.Labels
	}
	return ""
}

// End returns an end for what the message began. It is not a recorded change, so its Seq is 0.
func (m Message) End(now logtypes.Time) Message {
	end := Message{Recorded: now, rule: m.rule, set: &rules.ChangeSet{Now: now, Annotations: m.set.Annotations}, change: m.change}
	end.change.State, end.change.Start, end.change.Released = rules.Known, cmp.Or(m.change.Start, m.set.Now), false
	if m.isOfAnAlert() {
		end.change.State = rules.Resolved
	}
	return end
}

// Beliefs are what a target believes if one sender's calls were the last to reach it: the last message on each Subject.
type Beliefs map[string]Message

// Add takes in a call.
func (b Beliefs) Add(targetType string, batch ...Message) {
	for _, m := range batch {
		b[m.Subject(targetType)] = m
	}
}

// Check drops those that a later reading of the rule bears out, and returns what would put the rest right. The rule may be nil.
func (b Beliefs) Check(targetType string, rule *rules.Rule, now logtypes.Time) (corrections []Message) {
	holding := Beliefs{}
	if rule != nil && len(b) > 0 {
		holding.Add(targetType, Active(rule, rule.Alerts, "")...)
	}
	for subject, m := range b {
		truth, holds := holding[subject]
		isLatest := rule != nil && m.Seq != 0 && m.Seq == rule.Seq
		switch {
		case isLatest || holds != m.IsEnd():
			delete(b, subject)
		case holds:
			truth.Recorded, truth.set.Now, truth.set.Annotations = now, cmp.Or(truth.set.Now, now), m.set.Annotations
			corrections = append(corrections, truth)
		default:
			corrections = append(corrections, m.End(now))
		}
	}
	return corrections
}
