package rules

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// An Alertmanager believes the last call to reach it, and a "firing" can be overtaken by its end: its
// node was paused, or a proxy held it. Nobody may be left to know of that call. So an end that a target
// has taken stays owed to it, and is repeated, until every such call has lapsed. Neither later
// changes, nor erasure, nor the removal of the target or of the rule cut that short.

// longestRepeat is more than any sender asks for. What a wrong clock has dated is cut to that when time is rewound.
const longestRepeat = 24 * time.Hour

// End is the latest end of one alert, or of a rule's being unknown, that is to be repeated.
type End struct {
	Change
	// Seq is its number, and First that of the earliest end which it has replaced.
	First, Seq uint64
	// Now is that of its ChangeSet. Until is the latest that any target needs it.
	Now, Until logtypes.Time
}

func (e *End) size() uint64 { return uint64(2*itemBytes + len(e.Labels) + len(e.Values)) }

func (e *End) isOwedTo(t Target) bool {
	return t.FirstEnd != 0 && t.FirstEnd <= e.Seq && e.First <= t.Delivered && (len(t.Awaited) == 0 || e.First <= t.Until || t.awaited(e.Change) != nil)
}

func codeEnd(c *codec.Codec, e *End) {
	codeChange(c, &e.Change)
	codec.Number(c, &e.First)
	codec.Number(c, &e.Seq)
	codec.Signed(c, &e.Now)
	codec.Signed(c, &e.Until)
}

// OnlyOwedRepeats reports whether a target is owed no more changes, and stays only until RepeatUntil or for its Resolves.
func (t Target) OnlyOwedRepeats() bool {
	return t.hasTakenAll() && (t.RepeatUntil != 0 || len(t.Resolves) > 0)
}

func (r *Rule) owesEnds() bool {
	return slices.ContainsFunc(r.Targets, func(t Target) bool { return t.FirstEnd != 0 })
}

// oweEnds keeps the ends among the changes that a target has just taken.
func (r *ruleState) oweEnds(target *Target, through uint64, until logtypes.Time) {
	type subject struct {
		labels  string
		isAlert bool
	}
	taken := map[subject]End{}
	merge := func(e End) {
		key := subject{e.Labels, e.State == Resolved}
		if other, ok := taken[key]; ok {
			if other.Seq > e.Seq {
				e, other = other, e
			}
			e.First, e.Until = min(e.First, other.First), max(e.Until, other.Until)
		}
		taken[key] = e
	}
	for _, set := range r.changes {
		for seq := max(set.First, target.Delivered+1); seq <= min(set.Last(), through); seq++ {
			if change := set.Changes[seq-set.First]; change.State.IsEnd() && !change.Silenced && target.MayKnow(change.For) && (len(target.Awaited) == 0 || target.Gets(seq, change)) {
				merge(End{change, seq, seq, set.Now, until})
				target.FirstEnd, target.RepeatUntil = cmp.Or(target.FirstEnd, seq), max(target.RepeatUntil, until)
			}
		}
	}
	if len(taken) == 0 {
		return
	}
	r.dropEnds(func(e End) bool {
		_, replaced := taken[subject{e.Labels, e.State == Resolved}]
		if replaced {
			merge(e)
		}
		return replaced
	})
	from := len(r.ends)
	for _, e := range taken {
		from = endsAfter(r.ends[:from], e.Seq) // a faster target may have taken later ones
		r.ends, r.endBytes = append(r.ends, e), r.endBytes+e.size()
	}
	slices.SortFunc(r.ends[from:], func(a, b End) int { return cmp.Compare(a.Seq, b.Seq) })
}

// endsAfter returns the index of the first end above a number.
func endsAfter(ends []End, seq uint64) int {
	return sort.Search(len(ends), func(i int) bool { return ends[i].Seq > seq })
}

func (r *ruleState) dropEnds(goes func(End) bool) {
	r.ends = slices.DeleteFunc(r.ends, func(e End) bool {
		if !goes(e) {
			return false
		}
		r.endBytes -= e.size()
		return true
	})
	if len(r.ends) < cap(r.ends)/4 {
		r.ends = slices.Clone(r.ends)
	}
}

// ForgetEnds drops the ends that are owed only until Now or earlier, and the removed targets that stayed for them.
// A late copy does no harm, since whatever has been taken since is owed for longer.
//
// Outcomes: Applied, Stale.
type ForgetEnds struct {
	Rule ID
	Now  logtypes.Time
	// Untold sets the rule's, and Retold clears it. Both are of cluster version 3.
	Untold, Retold bool
}

func (r *ForgetEnds) Code(c *codec.Codec, _ []codec.Section) {
	r.Rule.code(c)
	codec.Signed(c, &r.Now)
	c.Sections(codec.FlagSection(tagUntold, &r.Untold), codec.FlagSection(tagRetold, &r.Retold))
}

func (r *ForgetEnds) judge(m *Machine, at Entry) Outcome {
	t := m.tenant(r.Rule.Tenant)
	rule := t.rules[r.Rule.Name]
	if rule == nil {
		return Stale
	}
	m.update(at, t, rule, func() {
		rule.Untold = r.Untold || rule.Untold && !r.Retold
		rule.dropEnds(func(e End) bool { return e.Until <= r.Now })
		for i := range rule.Targets {
			if target := &rule.Targets[i]; target.RepeatUntil <= r.Now {
				target.RepeatUntil, target.FirstEnd = 0, 0
			}
		}
	})
	return Applied
}

// endsPerPage bounds a call that repeats ends, each of which gets the rule's annotations.
const endsPerPage = 1000

// AskEnds asks for a page of the ends that one target is owed, of those above After.
type AskEnds struct {
	ID      ID
	Address Address
	After   uint64

	// Rule is nil if there is none. It tells which of the alerts fire again.
	Rule *Rule
	Ends []End
	More bool
}

func (q *AskEnds) CodeQuestion(c *codec.Codec) {
	q.ID.code(c)
	codeAddress(c, &q.Address)
	codec.Number(c, &q.After)
}

func (q *AskEnds) answer(m *Machine) {
	rule := m.tenant(q.ID.Tenant).rules[q.ID.Name]
	if rule == nil {
		return
	}
	q.Rule = &rule.Rule
	target := rule.target(q.Address)
	if target == nil {
		return
	}
	var bytes uint64
	for _, e := range rule.ends[endsAfter(rule.ends, q.After):] {
		if len(q.Ends) == endsPerPage || bytes >= rulePageBytes {
			q.More = true
			return
		}
		if e.isOwedTo(*target) {
			q.Ends, bytes = append(q.Ends, e), bytes+e.size()
		}
	}
}

func (q *AskEnds) CodeAnswer(c *codec.Codec) {
	codeOptionalRule(c, &q.Rule)
	codec.List(c, &q.Ends, codeEnd)
	c.Flag(&q.More)
}

// Watch is only replayed. Earlier builds kept a target with it, but no ends, until its calls had lapsed.
//
// Outcomes: Applied, or Stale if there is no such target or it can't be released.
type Watch struct {
	Rule    ID
	Address Address
	Until   logtypes.Time
	// Release says that Until has passed.
	Release bool
}

func (r *Watch) Code(c *codec.Codec, _ []codec.Section) {
	r.Rule.code(c)
	codeAddress(c, &r.Address)
	codec.Signed(c, &r.Until)
	c.Flag(&r.Release)
	c.Require(r.Until > 0)
}

func (r *Watch) judge(m *Machine, at Entry) Outcome {
	t := m.tenant(r.Rule.Tenant)
	rule := t.rules[r.Rule.Name]
	if rule == nil {
		return Stale
	}
	target := rule.target(r.Address)
	if target == nil {
		return Stale
	}
	until := max(target.RepeatUntil, r.Until)
	if r.Release {
		if until > r.Until {
			return Stale
		}
		until = 0
	}
	m.update(at, t, rule, func() { target.RepeatUntil = until })
	return Applied
}
