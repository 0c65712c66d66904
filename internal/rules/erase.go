package rules

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/codec"
)

// erasedValues stands in the Values of a change whose labels were erased. It is not JSON.
const erasedValues = "erased"

// Erased reports whether some of a change's labels, and all of its values, were erased.
func (c Change) Erased() bool { return c.Values == erasedValues }

// EraseLabels takes what came from deleted events out of a rule's history. It also has log
// nodes rewrite their files, whose old records and snapshots hold every label that any rule
// has had. For that alone it may have no changes and no rule's name.
//
// Outcomes: Applied, Stale.
type EraseLabels struct {
	Rule ID
	// Changes are ordered by Seq. Those that some target has yet to take are left as they are.
	Changes []ErasedChange
	// Within is the erase_within of the dataset whose events were deleted.
	Within time.Duration
}

// ErasedChange gives a change the labels that it is to keep.
type ErasedChange struct {
	Seq    uint64
	Labels string
}

// TakenByAll returns the last change that no target is owed any more.
func (r *Rule) TakenByAll() uint64 { return r.takenByAllBut(Target.OnlyOwedRepeats) }

func (r *Rule) takenByAllBut(excepted func(Target) bool) uint64 {
	taken := r.Seq
	for _, target := range r.Targets {
		if !excepted(target) {
			taken = min(taken, target.Delivered)
		}
	}
	return taken
}

func (r *EraseLabels) Code(c *codec.Codec, _ []codec.Section) {
	r.Rule.code(c)
	codec.List(c, &r.Changes, func(c *codec.Codec, change *ErasedChange) {
		codec.Number(c, &change.Seq)
		c.Text(&change.Labels)
	})
	codec.Signed(c, &r.Within)
}

func (r *EraseLabels) judge(m *Machine, at Entry) Outcome {
	t := m.tenants[r.Rule.Tenant]
	if t == nil {
		return Stale
	}
	rule := t.rules[r.Rule.Name]
	if rule != nil {
		m.update(at, t, rule, func() { rule.erase(r.Changes) })
	}
	return Applied
}

func (r *ruleState) erase(changes []ErasedChange) {
	for _, erased := range changes {
		i, _ := slices.BinarySearchFunc(r.changes, erased.Seq, func(set ChangeSet, seq uint64) int { return cmp.Compare(set.Last(), seq) })
		if i == len(r.changes) || erased.Seq < r.changes[i].First {
			continue
		}
		set := &r.changes[i]
		change := &set.Changes[erased.Seq-set.First]
		if r.Owes(erased.Seq, *change) {
			continue
		}
		r.changeBytes -= set.size()
		change.Labels, change.Values = erased.Labels, erasedValues
		r.changeBytes += set.size()
	}
}
