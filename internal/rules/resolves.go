package rules

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/codec"
)

// An alert stays open at PagerDuty until it is resolved, so a resolve is never given up. It needs only the alert's key.
// So when its change is given up, the target keeps that key, and the change can leave the backlog and lose its labels.
// That takes cluster version 4.

// DedupKey is the part of a PagerDuty alert's key that follows the rule's name.
type DedupKey [16]byte

func codeDedupKeys(c *codec.Codec, keys *[]DedupKey) {
	codec.List(c, keys, func(c *codec.Codec, key *DedupKey) { c.Raw(key[:]) })
}

// ResolvesTaken says that an address has taken some of the resolves that it was owed. A late copy does no harm.
//
// Outcomes: Applied, Stale.
type ResolvesTaken struct {
	Rule    ID
	Address Address
	Keys    []DedupKey
}

func (r *ResolvesTaken) Code(c *codec.Codec, _ []codec.Section) {
	r.Rule.code(c)
	codeAddress(c, &r.Address)
	codeDedupKeys(c, &r.Keys)
}

func (r *ResolvesTaken) judge(m *Machine, at Entry) Outcome {
	t := m.tenant(r.Rule.Tenant)
	rule := t.rules[r.Rule.Name]
	if rule == nil || rule.target(r.Address) == nil {
		return Stale
	}
	target := rule.target(r.Address)
	m.update(at, t, rule, func() {
		target.Resolves = slices.DeleteFunc(target.Resolves, func(key DedupKey) bool { return slices.Contains(r.Keys, key) })
	})
	return Applied
}
