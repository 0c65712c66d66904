package contract

import (
	"errors"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

// RQ1.
func TestARevocationNamesTheNodesThatMayHaveMissedIt(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "1", "--query", "2", "--replicas", "1", "--log", "1", "--blob", "1", "--no-restart")
	c.Tenant("acme")
	revoke := func() error {
		token, err := c.Admin().CreateToken(t.Context(), "acme", client.ScopeQuery)
		if err != nil {
			t.Fatal(err)
		}
		if err := c.Admin().RevokeToken(t.Context(), "acme", token.ID); err != nil {
			return err
		}
		_, err = c.Client(token.Token).Datasets(t.Context())
		if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Status != 401 {
			t.Errorf("the revoked token got %v", err)
		}
		return nil
	}
	harness.Eventually(t, "every node confirms a revocation", revoke)
	c.Node("query-2").Kill()
	for _, err := range []error{revoke(), c.Admin().DropTenant(t.Context(), "acme")} {
		if err == nil || !strings.Contains(err.Error(), "query-2.") {
			t.Errorf("while query-2 is dead, got %v", err)
		}
	}
}
