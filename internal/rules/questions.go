package rules

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"github.com/lanternwatch/shardlog/internal/base/lazymap"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// rulePageBytes is about the most that one answer on rules holds, since a log node
// serves nothing else while it encodes one.
const rulePageBytes = 1 << 20

// AskRules asks a directory shard what has happened to its rules after a position.
type AskRules struct {
	After logtypes.Position
	// Tenant, unless zero, leaves out the other tenants.
	Tenant logtypes.TenantID
	// CountOnly leaves Rules, Remaining and Silences empty.
	CountOnly bool

	// Tenants are those that have had rules or dashboards here, and Count their rules.
	Tenants []logtypes.TenantID
	Count   uint64
	// Rules were touched after After, and are ordered by Touched. If More is set, ask
	// again after the last of them.
	Rules []Rule
	More  bool
	// Remaining has all the rules' names for each tenant that may have lost one.
	Remaining map[logtypes.TenantID][]string
	// Silences has all those of each tenant that has changed any.
	Silences map[logtypes.TenantID]Silences
}

// AskRule asks for one rule, and some of its changes.
type AskRule struct {
	ID ID
	// The changes are the first Limit of those above After that are still kept, or
	// fewer if they are large.
	After, Limit uint64

	// Rule is nil if there is none. It may be a deleted one.
	Rule    *Rule
	Changes []ChangeSet
	Usage   Usage
	// StateBytes is what all the tenant's rules count against Evaluation.MaxBytes, deleted ones too.
	StateBytes uint64
}

// AskDashboards asks for the list of a tenant's dashboards, or else for the one with a Name.
type AskDashboards struct {
	Tenant logtypes.TenantID
	Name   string

	Listed   []ListedDashboard
	Document string
	Count    uint64
}

// ListedDashboard describes a dashboard.
type ListedDashboard struct {
	Name    string
	Bytes   uint64
	Updated logtypes.Time
}

func (q *AskRules) answer(m *Machine) {
	var touched []*ruleState
	for _, id := range slices.Sorted(maps.Keys(m.tenants)) {
		if q.Tenant != 0 && id != q.Tenant {
			continue
		}
		t := m.tenants[id]
		q.Tenants = append(q.Tenants, id)
		q.Count += uint64(len(t.rules))
		if !q.CountOnly && t.silencesTouched > q.After {
			lazymap.Put(&q.Silences, id, t.silences)
		}
		if q.CountOnly || t.touched <= q.After {
			continue
		}
		if t.removed > q.After {
			lazymap.Put(&q.Remaining, id, slices.Sorted(maps.Keys(t.rules)))
		}
		for _, rule := range t.rules {
			if rule.Touched > q.After {
				touched = append(touched, rule)
			}
		}
	}
	slices.SortFunc(touched, func(a, b *ruleState) int { return cmp.Compare(a.Touched, b.Touched) })
	var bytes uint64
	for _, rule := range touched {
		if bytes >= rulePageBytes {
			q.More = true
			return
		}
		q.Rules = append(q.Rules, rule.Rule)
		bytes += rule.size() - rule.changeBytes - rule.endBytes
	}
}

func (q *AskRule) answer(m *Machine) {
	t := m.tenant(q.ID.Tenant)
	q.Usage, q.StateBytes = t.usage, t.ruleBytes
	rule := t.rules[q.ID.Name]
	if rule == nil {
		return
	}
	q.Rule = &rule.Rule
	first := sort.Search(len(rule.changes), func(i int) bool { return rule.changes[i].Last() > q.After })
	capacity, bytes := q.Limit, uint64(0)
	for _, set := range rule.changes[first:] {
		if capacity == 0 || bytes >= rulePageBytes {
			return
		}
		set = set.after(q.After)
		set.Changes = set.Changes[:min(capacity, uint64(len(set.Changes)))]
		q.Changes = append(q.Changes, set)
		capacity -= uint64(len(set.Changes))
		bytes += set.size()
	}
}

func (q *AskDashboards) answer(m *Machine) {
	dashboards := m.tenant(q.Tenant).dashboards
	q.Count = uint64(len(dashboards))
	if q.Name != "" {
		q.Document = dashboards[q.Name].Document
		return
	}
	for _, name := range slices.Sorted(maps.Keys(dashboards)) {
		d := dashboards[name]
		q.Listed = append(q.Listed, ListedDashboard{name, uint64(len(d.Document)), d.DefinedAt})
	}
}
