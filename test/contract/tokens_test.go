package contract

import (
	"errors"
	"net/http"
	"testing"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

func TestTokensHaveNamesAndExpire(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--replicas", "1", "--log", "1", "--blob", "1", "--shards", "2")
	me := newTenant(t, c, "acme")
	issue := func(expiresIn string) caller {
		token, err := c.Admin().IssueToken(t.Context(), "acme", client.TokenSpec{Scopes: []string{client.ScopeQuery}, Name: "for " + expiresIn, ExpiresIn: expiresIn})
		if err != nil {
			t.Fatal(err)
		}
		return me.as(token.Token)
	}
	brief, lasting := issue("1s"), issue("24h")
	harness.Eventually(t, "the token expires", func() error {
		if brief.call("GET", "/v1/datasets", "").status != http.StatusUnauthorized {
			return errors.New("it is still taken")
		}
		return nil
	})
	lasting.call("GET", "/v1/datasets", "").ok()
	me.as(c.AdminToken).call("POST", "/v1/tenants/acme/tokens", `{"scopes": ["query"], "expires_in": "0s"}`).refused(400, "bad_request")

	tokens, err := c.Admin().Tokens(t.Context(), "acme")
	lifetimes := map[string]string{}
	for _, token := range tokens {
		lifetimes[token.Name] = token.Expires.Sub(token.Created).String()
	}
	if lifetimes["for 24h"] != "24h0m0s" {
		t.Errorf("the list has %+v, %v", tokens, err)
	}
}
