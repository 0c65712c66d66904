package rules

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/lazymap"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// A named target is an address that several rules list. The record that changes it also gives each of those rules the new address,
// just as an edit of the rule would. The machine applies no record that would leave a rule with a name that stands for nothing,
// so whichever of two racing calls comes second is refused. All of this takes cluster version 4.

// NamedTarget is an address under a tenant's name for it.
type NamedTarget struct {
	Name string
	Address
	Defined logtypes.Position
}

// Size is about the memory that it takes.
func (n NamedTarget) Size() uint64 { return uint64(len(n.Name)) + n.Address.size() }

// Listing is a target that a rule's definition lists. Name is empty if the address is the rule's own.
type Listing struct {
	Name string
	Address
}

// NameOf returns the name under which the rule lists an address, if it has one.
func (r *Rule) NameOf(address Address) string {
	for _, l := range r.Listed {
		if l.Name != "" && l.Address == address {
			return l.Name
		}
	}
	return ""
}

func addressesOf(listed []Listing) (addresses []Address) {
	for _, l := range listed {
		addresses = append(addresses, l.Address)
	}
	return addresses
}

// listings returns a rule's Listed, and whether all of the names exist.
func (t *tenantState) listings(own []Address, names []string) (listed []Listing, exist bool) {
	if len(names) == 0 {
		return nil, true
	}
	for _, address := range own {
		listed = append(listed, Listing{Address: address})
	}
	for _, name := range names {
		target, exists := t.targets[name]
		if !exists {
			return nil, false
		}
		listed = append(listed, Listing{name, target.Address})
	}
	return listed, true
}

// users returns the rules that list each named target, by name.
func (t *tenantState) users() map[string][]*ruleState {
	users := map[string][]*ruleState{}
	for _, name := range slices.Sorted(maps.Keys(t.rules)) {
		for _, l := range t.rules[name].Listed {
			users[l.Name] = append(users[l.Name], t.rules[name])
		}
	}
	return users
}

// crowded returns the name of a rule that has no room for an address, if there is one.
func crowded(rules []*ruleState, address Address) string {
	for _, rule := range rules {
		if !rule.HasRoomFor([]Address{address}) {
			return rule.ID.Name
		}
	}
	return ""
}

// PutTarget creates or replaces a named target, or deletes it if Address is empty.
// It is void if it deletes one that a rule lists, or if such a rule has no room for the new address.
//
// Outcomes: Applied, Stale.
type PutTarget struct {
	Tenant logtypes.TenantID
	Name   string
	// Seen is as in PutRule.
	Seen    logtypes.Position
	Address Address
}

// Deletes reports whether the record takes the target away.
func (r *PutTarget) Deletes() bool { return r.Address == Address{} }

func (r *PutTarget) Code(c *codec.Codec, call []codec.Section) {
	codec.Number(c, &r.Tenant)
	c.Text(&r.Name)
	codec.Number(c, &r.Seen)
	codeAddress(c, &r.Address)
	c.Require(r.Name != "")
	c.Sections(call...)
}

func (r *PutTarget) judge(m *Machine, at Entry) Outcome {
	t := m.tenant(r.Tenant)
	old, exists := t.targets[r.Name]
	if !exists {
		old.Defined = t.removed
	}
	users := t.users()[r.Name]
	if old.Defined > r.Seen || old.Address == r.Address || r.Deletes() && len(users) > 0 || crowded(users, r.Address) != "" {
		return Stale
	}
	if at.Overtaken {
		return Late
	}
	t.audit(at, TargetObject, r.Name, r.Deletes())
	if exists {
		t.ruleBytes -= old.Size()
	}
	if r.Deletes() {
		delete(t.targets, r.Name)
		t.removed = at.Position
		return Applied
	}
	lazymap.Put(&t.targets, r.Name, NamedTarget{r.Name, r.Address, at.Position})
	t.ruleBytes += t.targets[r.Name].Size()
	lazymap.Put(&m.tenants, r.Tenant, t)
	for _, rule := range users {
		m.update(at, t, rule, func() {
			rule.NoteRollback(at.Position)
			rule.Version = at.Position
			rule.Listed[slices.IndexFunc(rule.Listed, func(l Listing) bool { return l.Name == r.Name })].Address = r.Address
			rule.tell(rule.retarget(addressesOf(rule.Listed), true), at.Position)
		})
	}
	return Applied
}

// AskTargets asks for a tenant's named targets.
type AskTargets struct {
	Tenant logtypes.TenantID
	// Names, if there are any, leave out the others.
	Names []string
	// Proposed, if set, is an address that those may get.
	Proposed Address

	// Targets are ordered by name.
	Targets []UsedTarget
	// Count is of all the tenant's named targets, and StateBytes is as in AskRule.
	Count, StateBytes uint64
}

// UsedTarget is a named target, with the rules that list it.
type UsedTarget struct {
	NamedTarget
	Rules []string
	// Crowded is one of those that has no room for the proposed address.
	Crowded string
}

// Find returns the target of a name. Its Name is empty if there is none.
func (q *AskTargets) Find(name string) UsedTarget {
	if i := slices.IndexFunc(q.Targets, func(t UsedTarget) bool { return t.Name == name }); i >= 0 {
		return q.Targets[i]
	}
	return UsedTarget{}
}

func (q *AskTargets) CodeQuestion(c *codec.Codec) {
	codec.Number(c, &q.Tenant)
	codec.List(c, &q.Names, (*codec.Codec).Text)
	codeAddress(c, &q.Proposed)
}

func (q *AskTargets) answer(m *Machine) {
	t := m.tenant(q.Tenant)
	q.Count, q.StateBytes = uint64(len(t.targets)), t.ruleBytes
	users := t.users()
	for _, name := range slices.Sorted(maps.Keys(t.targets)) {
		if len(q.Names) > 0 && !slices.Contains(q.Names, name) {
			continue
		}
		target := UsedTarget{NamedTarget: t.targets[name]}
		for _, rule := range users[name] {
			target.Rules = append(target.Rules, rule.ID.Name)
		}
		if q.Proposed != (Address{}) {
			target.Crowded = crowded(users[name], q.Proposed)
		}
		q.Targets = append(q.Targets, target)
	}
}

func (q *AskTargets) CodeAnswer(c *codec.Codec) {
	codec.List(c, &q.Targets, func(c *codec.Codec, t *UsedTarget) {
		t.NamedTarget.code(c)
		codec.List(c, &t.Rules, (*codec.Codec).Text)
		c.Text(&t.Crowded)
	})
	codec.Number(c, &q.Count)
	codec.Number(c, &q.StateBytes)
}

func (n *NamedTarget) code(c *codec.Codec) {
	c.Text(&n.Name)
	codeAddress(c, &n.Address)
	codec.Number(c, &n.Defined)
}

func codeListings(c *codec.Codec, listed *[]Listing) {
	codec.List(c, listed, func(c *codec.Codec, l *Listing) {
		c.Text(&l.Name)
		codeAddress(c, &l.Address)
	})
}

// NamedTargets is the section of a snapshot that has them, and what each of their tenants' rules lists. It follows what Code covers.
func (m *Machine) NamedTargets() codec.Section {
	tenants := slices.DeleteFunc(slices.Sorted(maps.Keys(m.tenants)), func(id logtypes.TenantID) bool { return len(m.tenants[id].targets) == 0 })
	return codec.Optional(tagNamedTargets, len(tenants) > 0, func(c *codec.Codec) {
		codec.List(c, &tenants, func(c *codec.Codec, id *logtypes.TenantID) {
			codec.Number(c, id)
			c.Require(m.tenants[*id] != nil)
			t := m.tenant(*id)
			codec.Table(c, &t.targets, cmp.Compare, func(c *codec.Codec, name *string, target *NamedTarget) {
				target.code(c)
				if c.Decoding() {
					*name, t.ruleBytes = target.Name, t.ruleBytes+target.Size()
				}
			})
			for _, name := range slices.Sorted(maps.Keys(t.rules)) {
				codeListings(c, &t.rules[name].Listed)
				if c.Decoding() {
					t.ruleBytes += t.rules[name].listedBytes()
				}
			}
		})
	})
}

func (r *Rule) listedBytes() (bytes uint64) {
	for _, l := range r.Listed {
		bytes += uint64(len(l.Name)) + l.size()
	}
	return bytes
}
