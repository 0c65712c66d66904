package control

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/access"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/lazymap"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// A tenant gives rights to groups of the identity provider. Signing in makes a session, which is an ordinary
// token with those rights. So every port takes it, checking it costs what any token does, and it can be revoked.

const (
	maxGroupsPerTenant = 100
	// SessionLifetime bounds how long someone who has left a group keeps its rights.
	SessionLifetime = 12 * time.Hour
)

// Group is what a tenant has given to one of the identity provider's.
type Group struct {
	access.Rights
	// End, if set, is when the rights of whoever gave them end.
	End
	// Afterwards are those that it keeps then, since it had them with no end.
	Afterwards access.Rights `json:"afterwards,omitzero"`
}

// at returns the group as it is at a time. It has no scopes once all have ended.
func (g Group) at(now moment) Group {
	if !g.hasCome(now) {
		return g
	}
	return Group{Rights: g.Afterwards}
}

func (g Group) lasting() access.Rights { return g.at(moment{date: g.Expires}).Rights }

// PutGroup gives a group some rights in place of those it had, and ends the sessions that rest on those.
func (a *Admin) PutGroup(ctx context.Context, by Grant, name string, rights access.Rights) error {
	if name == "" {
		return apierr.New(apierr.BadRequest, "the path names no group")
	}
	if err := cmp.Or(checkName("group", name), checkTenantName(by.Name), by.checkGiving(rights)); err != nil {
		return err
	}
	r := by.record(opPutGroup)
	r.Group = name
	r.setRights(rights.Sorted())
	return a.submit(ctx, r)
}

// DropGroup takes a group's rights away, and ends the sessions that rest on them.
func (a *Admin) DropGroup(ctx context.Context, by Grant, name string) error {
	if err := cmp.Or(checkName("group", name), checkTenantName(by.Name)); err != nil {
		return err
	}
	r := by.record(opDropGroup)
	r.Group = name
	return a.submit(ctx, r)
}

// groupAfter returns what a record makes of its group. Rights that the group already had last no less long.
func (m *Machine) groupAfter(r *record) Group {
	g := Group{Rights: r.rights()}
	if r.Op == opPutGroup && r.isV3() {
		g.End = m.endOfGift(m.Tokens[r.CallerHash], g.Rights)
		old := m.Groups[r.Tenant][r.Group]
		if old.lasting().Cover(g.Rights) || g.Expires == 0 {
			return Group{Rights: g.Rights}
		}
		if old.Cover(g.Rights) {
			g.End = later(g.End, old.End)
		}
		g.Afterwards = g.Meet(old.lasting())
	}
	return g
}

func (g Group) sameRights(other Group) bool {
	return slices.Equal(g.Scopes, other.Scopes) && slices.Equal(g.Datasets, other.Datasets)
}

func (m *Machine) changesGroup(r *record) bool {
	old, next := m.Groups[r.Tenant][r.Group], m.groupAfter(r)
	return !old.sameRights(next) || old.End != next.End
}

func (m *Machine) setGroup(r record) verdict {
	groups := m.Groups[r.Tenant]
	old, exists := groups[r.Group]
	next := m.groupAfter(&r)
	hidden := exists && !m.Tokens[r.CallerHash].Datasets.Cover(old.Datasets)
	switch {
	case r.Op == opDropGroup && (!exists || hidden):
		return refuse(apierr.NotFound, "tenant %q has no such group", r.Tenant)
	case hidden:
		return refuse(apierr.Forbidden, "the group has datasets that the token lacks")
	case !exists && len(groups) >= maxGroupsPerTenant:
		return refuse(apierr.Conflict, "tenant %q has %d groups: remove some", r.Tenant, maxGroupsPerTenant)
	case !m.changesGroup(&r):
		return verdict{}
	case r.Op == opDropGroup:
		delete(groups, r.Group)
	default:
		lazymap.Put(&groups, r.Group, next)
		lazymap.Put(&m.Groups, r.Tenant, groups)
		m.accessBytes += next.snapshotBytes(r.Group)
	}
	if exists {
		m.accessBytes -= old.snapshotBytes(r.Group)
	}
	if !old.sameRights(next) {
		m.endTokens(r.Tenant, func(t Token) bool { return slices.Contains(t.Groups, r.Group) })
	}
	return verdict{}
}

// Groups returns a tenant's, by name.
func (v *View) Groups(tenant string) map[string]Group {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return maps.Clone(v.machine.Groups[tenant])
}

// A Role is what some of a person's groups allow together in one tenant.
type Role struct {
	Tenant string   `json:"tenant"`
	Groups []string `json:"groups"`
	access.Rights
}

// Roles returns those that a member of some groups has now, by tenant. A tenant has several if no one token could be all of them.
func (v *View) Roles(groups []string, now logtypes.Time) (roles []Role) {
	member := map[string]bool{}
	for _, name := range groups {
		member[name] = true
	}
	v.mu.RLock()
	defer v.mu.RUnlock()
	for tenant := range v.machine.Groups {
		own := v.machine.rolesIn(tenant, moment{now, v.ran()}, func(name string) bool { return member[name] })
		if sum, isExact := sumOf(own); isExact {
			own = []Role{sum}
		}
		roles = append(roles, own...)
	}
	slices.SortStableFunc(roles, func(a, b Role) int { return cmp.Compare(a.Tenant, b.Tenant) })
	return roles
}

// sumOf returns the least role that has all of some roles, and whether it allows no more than they do.
func sumOf(roles []Role) (sum Role, isExact bool) {
	if len(roles) == 0 {
		return sum, false
	}
	sum = Role{Tenant: roles[0].Tenant, Rights: roles[0].Rights}
	var parts []access.Rights
	for _, role := range roles {
		sum.Rights, _ = sum.Join(role.Rights)
		sum.Groups, parts = append(sum.Groups, role.Groups...), append(parts, role.Rights)
	}
	slices.Sort(sum.Groups)
	return sum, sum.WithinSum(parts)
}

// rolesIn joins each group to the first role that it fits.
func (m *Machine) rolesIn(tenant string, now moment, isMember func(group string) bool) (roles []Role) {
	var names []string
	for name, g := range m.Groups[tenant] {
		if isMember(name) && g.at(now).Scopes != nil {
			names = append(names, name)
		}
	}
	slices.Sort(names)
next:
	for _, name := range names {
		rights := m.Groups[tenant][name].at(now).Rights
		for i, role := range roles {
			if joined, ok := role.Join(rights); ok {
				roles[i].Rights, roles[i].Groups = joined, append(role.Groups, name)
				continue next
			}
		}
		roles = append(roles, Role{tenant, []string{name}, rights})
	}
	return roles
}

// SignIn makes a session for a person whom the identity provider has put in a role's groups. account is as in Token.
func (a *Admin) SignIn(ctx context.Context, person, account string, role Role) (id, token string, err error) {
	if err := checkName("person", person); err != nil {
		return "", "", err
	}
	return a.addToken(ctx, record{Op: opAddToken, Tenant: role.Tenant, Person: person, Account: account, Groups: role.Groups}, TokenSpec{Rights: role.Rights, Lifetime: SessionLifetime})
}

// admitSession refuses one whose groups have changed since they were read. Otherwise it makes room for it.
func (m *Machine) admitSession(session Token, takesSums bool) verdict {
	now := moment{session.Created, m.Running.Total}
	roles := m.rolesIn(session.Tenant, now, func(name string) bool { return slices.Contains(session.Groups, name) })
	if sum, isExact := sumOf(roles); !isExact || !sum.Cover(session.Rights) || len(roles) > 1 && !takesSums {
		return refuse(apierr.Unavailable, "the tenant's groups changed meanwhile: sign in again")
	}
	ending, own, all := map[string]bool{}, 1, 1
	for _, t := range slices.Backward(m.sessionsOf(session.Tenant)) {
		switch {
		case t.Expires < now.date, t.ranOut(now.ran), all == maxSessionsPerTenant, t.samePerson(session) && own == maxSessionsPerPerson:
			ending[t.ID] = true
		case t.samePerson(session):
			own, all = own+1, all+1
		default:
			all++
		}
	}
	m.endTokens(session.Tenant, func(t Token) bool { return ending[t.ID] })
	return verdict{}
}

func (m *Machine) sessionsOf(tenant string) []Token {
	return slices.DeleteFunc(m.tokensOf(tenant), func(t Token) bool { return t.Person == "" })
}
