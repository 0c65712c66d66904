package contract

import (
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
	"github.com/lanternwatch/shardlog/test/standin"
)

func TestChoosingARoleWithGroupsFromUserInfo(t *testing.T) {
	t.Parallel()
	idp, ctx := standin.NewIdentityProvider(t), t.Context()
	c := harness.Start(t, append(idp.Flags(), "--replicas", "1", "--log", "1", "--blob", "1", "--shards", "2")...)
	for _, tenant := range []string{"acme", "beta"} {
		c.Tenant(tenant)
		if err := c.Client(c.AdminToken).PutGroup(ctx, tenant, client.Group{Name: tenant + "-ops", Scopes: []string{"query"}}); err != nil {
			t.Fatal(err)
		}
	}
	byCode := func(groups ...string) (client.Session, error) {
		idp.ExpectClaims(map[string]any{"scp": "openid"}, map[string]any{"sub": "u1", "email": "ann@example.com", "groups": groups})
		code, verifier, back := idp.Code()
		return c.Client("").SignIn(ctx, client.SignIn{Code: code, CodeVerifier: verifier, RedirectURI: back})
	}
	if _, err := byCode(); err == nil || !strings.Contains(err.Error(), `no groups in the claim "groups"`) {
		t.Errorf("without groups: %v", err)
	}
	choice, err := byCode("acme-ops", "beta-ops")
	if err != nil || len(choice.Roles) != 2 {
		t.Fatalf("got %+v (%v), want two roles", choice, err)
	}
	session, err := c.Client("").SignIn(ctx, client.SignIn{IDToken: choice.IDToken, Tenant: "beta"})
	if err != nil || session.Tenant != "beta" || session.Person != "ann@example.com" {
		t.Errorf("got %+v (%v)", session, err)
	}
}
