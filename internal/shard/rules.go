package shard

import (
	"context"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/rules"
)

// A directory shard's log also carries the records of its tenants' rules and dashboards.
// The shard judges whether their requests are repeats, and leaves the rest to package rules.

// RuleRecord is a record for the rules' machine. It is stored under the kind of its Change.
//
// Outcomes: those of its Change, and of its Call.
type RuleRecord struct {
	Change rules.Record
	// Call and Caller are stored only with a PutRule, a PutSilence or a PutDashboard.
	Call Call
	// Caller is as in an AuditEntry.
	Caller string
}

func (r *RuleRecord) code(c *codec.Codec) {
	r.Change.Code(c, append([]codec.Section{callerSection(&r.Caller)}, callSections(&r.Call)...))
	if erase, ok := r.Change.(*rules.EraseLabels); ok {
		c.Require(erase.Within >= MinEraseWithin)
	}
}

// apply has retention checkpoint and trim a shard that holds no dataset. Readers take the verdict on trust.
func (r *RuleRecord) apply(c *Catalog) Verdict {
	if erase, ok := r.Change.(*rules.EraseLabels); ok {
		bound := erase.Within
		if c.textDropped > c.Floor {
			bound = min(bound, c.textBound) // the log has yet to act on that deadline
		}
		c.noteTextDropped()
		c.textBound = min(c.textBound, bound)
	}
	c.Changed, c.ChangedAt = c.Position, c.Time
	return Verdict{}
}

var ruleOutcomes = [...]Outcome{rules.Applied: Applied, rules.Stale: Stale, rules.Late: Late, rules.OverQuota: OverQuota}

func (m *Machine) judgeRuleRecord(r *RuleRecord) Verdict {
	return m.judgeCall(&r.Call, func() Verdict {
		at := rules.Entry{Position: m.catalog.Position, Time: m.catalog.Time, Overtaken: m.yields(&r.Call), Caller: r.Caller, Arrived: r.Call.Latest}
		if outcome := ruleOutcomes[m.rules.Apply(r.Change, at)]; outcome != Applied {
			return void(outcome)
		}
		return r.apply(m.catalog)
	})
}

// AskRules puts a question to the rules' machine of a directory shard.
func AskRules(ctx context.Context, log Inspector, directory logtypes.Shard, q rules.Question) (logtypes.Position, error) {
	return Ask(ctx, log, directory, &ruleQuestion{q})
}

type ruleQuestion struct{ rules.Question }

func (q *ruleQuestion) ask(c *codec.Codec)   { q.CodeQuestion(c) }
func (q *ruleQuestion) answer(m *Machine)    { m.rules.Answer(q.Question) }
func (q *ruleQuestion) reply(c *codec.Codec) { q.CodeAnswer(c) }

// unwrapped returns what a message's kind goes by.
func unwrapped(message any) any {
	switch m := message.(type) {
	case *RuleRecord:
		return m.Change
	case *ruleQuestion:
		return m.Question
	}
	return message
}

// wrapped undoes unwrapped.
func wrapped(message any) any {
	switch m := message.(type) {
	case rules.Record:
		return &RuleRecord{Change: m}
	case rules.Question:
		return &ruleQuestion{m}
	}
	return message
}
