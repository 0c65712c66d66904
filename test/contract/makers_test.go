package contract

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
	"github.com/lanternwatch/shardlog/test/standin"
)

// people is a tenant whose members sign in.
type people struct {
	team
	provider *standin.IdentityProvider
}

const adminRights = `{"scopes": ["admin", "query"]}`

func (p people) signIn(name string, groups ...any) client.Token {
	p.t.Helper()
	idToken := p.provider.IDToken(map[string]any{"sub": name, "email": name + "@example.com", "groups": groups})
	return decode[client.Token](p.as("").call("POST", "/v1/sign-in", fmt.Sprintf(`{"id_token": %q, "tenant": %q}`, idToken, p.name)))
}

func (p people) make(by, spec string) client.Token {
	p.t.Helper()
	return decode[client.Token](p.as(by).call("POST", "/v1/tenants/"+p.name+"/tokens", spec))
}

func (p people) setGroup(by, group, rights string) {
	p.t.Helper()
	p.as(by).call("PUT", "/v1/tenants/"+p.name+"/groups/"+group, rights, "Idempotency-Key", client.NewKey()).ok()
}

func (p people) describe(token client.Token) client.Token {
	p.t.Helper()
	return decode[client.Token](p.as(token.Token).call("GET", "/v1/me", ""))
}

// revoke checks which other tokens the reply names, and that just the ended ones are refused.
func (p people) revoke(token client.Token, withMade bool, made, ended []client.Token) {
	p.t.Helper()
	got, err := p.cluster.Admin().Revoke(p.t.Context(), p.name, token.ID, withMade)
	ids := func(tokens []client.Token) (ids []string) {
		for _, t := range tokens {
			ids = append(ids, t.ID)
		}
		return slices.Sorted(slices.Values(ids))
	}
	if err != nil || !slices.Equal(got.Made, ids(made)) || !slices.Equal(got.Ended, ids(ended)) {
		p.t.Errorf("got %+v and %v, want %v to work and %v to end", got, err, ids(made), ids(ended))
	}
	for _, t := range made {
		p.describe(t)
	}
	for _, t := range append(ended, token) {
		p.as(t.Token).call("GET", "/v1/me", "").refused(http.StatusUnauthorized, "unauthorized")
	}
}

func TestGivenRights(t *testing.T) {
	t.Parallel()
	provider := standin.NewIdentityProvider(t)
	c := harness.Start(t, append(provider.Flags(), "--replicas", "1", "--log", "1", "--blob", "1", "--shards", "2")...)
	for name, test := range map[string]func(*testing.T, people){
		"person": testRevokingAPerson, "token": testRevokingAMaker, "expiry": testAGroupEndsWithItsGiver, "sum": testGroupsAddUpInAnyOrder, "repeat": testARepeatIsNotAudited,
	} {
		t.Run(name, func(t *testing.T) {
			test(t, people{team{caller: newTenant(t, c, name), cluster: c, name: name}, provider})
		})
	}
}

func testRevokingAPerson(_ *testing.T, p people) {
	p.setGroup(p.cluster.AdminToken, "leads", adminRights)
	yesterday := p.signIn("eve", "leads")
	first := p.make(yesterday.Token, adminRights)
	second := p.make(first.Token, adminRights)
	p.as(yesterday.Token).call("DELETE", "/v1/me", "").ok()
	p.revoke(first, false, []client.Token{second}, nil)

	colleagues := p.make(p.signIn("ada", "leads").Token, adminRights)
	p.revoke(p.signIn("eve", "leads"), false, nil, []client.Token{second, p.signIn("eve", "leads")})
	p.describe(colleagues)
}

func testRevokingAMaker(_ *testing.T, p people) {
	stolen, other := p.make(p.cluster.AdminToken, adminRights), p.make(p.cluster.AdminToken, adminRights)
	between := p.make(stolen.Token, adminRights)
	child := p.make(between.Token, adminRights)
	last := []client.Token{child, p.make(child.Token, adminRights)}
	p.revoke(between, false, last, nil)
	p.revoke(stolen, true, nil, last)
	p.describe(other)
}

func testAGroupEndsWithItsGiver(t *testing.T, p people) {
	guest := p.make(p.cluster.AdminToken, `{"scopes": ["admin", "query"], "expires_in": "1h"}`)
	end := p.describe(guest).Expires
	p.setGroup(guest.Token, "guests", adminRights)
	session := p.signIn("eve", "guests")
	p.setGroup(session.Token, "friends", adminRights)
	for _, heir := range []client.Token{session, p.make(session.Token, adminRights), p.signIn("bob", "friends")} {
		if got := p.describe(heir); !got.Expires.Equal(end) {
			t.Errorf("%+v should end at %v", got, end)
		}
	}

	p.setGroup(p.cluster.AdminToken, "guests", adminRights)
	p.setGroup(guest.Token, "guests", `{"scopes": ["query"]}`)
	groups, err := p.cluster.Admin().Groups(t.Context(), p.name)
	if err != nil || len(groups) != 2 || !groups[0].Expires.Equal(end) || !groups[1].Expires.IsZero() {
		t.Errorf("once a lasting token has given the rights, the groups are %+v (%v)", groups, err)
	}
}

func testGroupsAddUpInAnyOrder(t *testing.T, p people) {
	p.setGroup(p.cluster.AdminToken, "a", `{"scopes": ["query"], "datasets": ["logs"]}`)
	p.setGroup(p.cluster.AdminToken, "b", `{"scopes": ["edit"], "datasets": ["logs", "traces"]}`)
	p.setGroup(p.cluster.AdminToken, "c", `{"scopes": ["query"], "datasets": ["traces"]}`)
	if all := p.signIn("ann", "a", "b", "c"); fmt.Sprint(all.Scopes, all.Datasets) != "[edit query] [logs traces]" {
		t.Errorf("all three give %+v", all)
	}
	if two := p.signIn("ann", "a", "b"); two.Token != "" {
		t.Errorf("two that no token can be give %+v", two)
	}
}

func testARepeatIsNotAudited(t *testing.T, p people) {
	for range 3 {
		p.setGroup(p.cluster.AdminToken, "leads", adminRights)
		p.as(p.cluster.AdminToken).call("PUT", "/v1/tenants/"+p.name, `{}`, "Idempotency-Key", client.NewKey()).ok()
	}
	log, err := p.cluster.Admin().Audit(t.Context(), p.name)
	counts := map[string]int{}
	for _, e := range log.Entries {
		counts[e.Action]++
	}
	if err != nil || counts["put_group"] != 1 || counts["put_tenant"] != 1 {
		t.Errorf("the entries are %v (%v)", counts, err)
	}
}
