package signin

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/test/standin"
)

func nodeOf(idp *standin.IdentityProvider, secret string, ahead time.Duration) *Provider {
	now := func() time.Time { return time.Now().Add(ahead) }
	return New(cluster.OIDC{Issuer: idp.URL, ClientID: standin.ClientID}, Secrets{Cluster: secret}, now)
}

func byCode(t *testing.T, idp *standin.IdentityProvider, inToken claims, userInfo any) (Identity, error) {
	idp.ExpectClaims(inToken, userInfo)
	code, verifier, back := idp.Code()
	return nodeOf(idp, "ours", 0).Identify(t.Context(), Proof{Code: code, CodeVerifier: verifier, RedirectURI: back})
}

var ops = []string{"ops"}

func TestSigningInByACode(t *testing.T) {
	idp := standin.NewIdentityProvider(t)
	for what, c := range map[string]struct {
		inToken  claims
		userInfo any
		want     string
		refusal  apierr.Code
	}{
		"groups only in UserInfo":   {nil, claims{"sub": "u1", "email": "ann@example.com", "groups": []string{"/ops"}}, "ann@example.com [ops]", ""},
		"an unverified address":     {nil, claims{"sub": "u1", "email": "ann@example.com", "email_verified": false, "groups": "ops"}, "u1 [ops]", ""},
		"the token's groups decide": {claims{"groups": ops}, claims{"sub": "u1", "groups": "admins"}, "u1 [ops]", ""},
		"groups nowhere":            {nil, claims{"sub": "u1"}, `u1 [] the ID token has no groups in the claim "groups", nor has`, ""},
		"UserInfo refuses":          {nil, http.StatusForbidden, "refused to tell: 403", ""},
		"UserInfo is down":          {nil, http.StatusBadGateway, "", apierr.Unavailable},
		"another's UserInfo":        {nil, claims{"sub": "u2", "groups": ops}, "", apierr.Unauthorized},
		"AD FS's, with scp":         {claims{"scp": "openid email", "appid": standin.ClientID, "groups": ops}, nil, "u1 [ops]", ""},
		"with scope":                {claims{"scope": "openid", "groups": ops}, nil, "u1 [ops]", ""},
		"another application's":     {claims{"scp": "openid", "appid": "wiki", "groups": ops}, nil, "", apierr.Unauthorized},
		"a declared access token":   {claims{"token_use": "access", "groups": ops}, nil, "", apierr.Unauthorized},
	} {
		who, err := byCode(t, idp, c.inToken, c.userInfo)
		if c.refusal != "" {
			if !apierr.Is(err, c.refusal) {
				t.Errorf("%s: got %v, want %s", what, err, c.refusal)
			}
		} else if got := fmt.Sprintf("%s %v %s", who.Person, who.Groups, who.WhyNoGroups); err != nil || !strings.Contains(got, c.want) {
			t.Errorf("%s: got %s (%v), want %s", what, got, err, c.want)
		}
	}
}

func TestARoleIsChosenAtAnyNodeOfTheCluster(t *testing.T) {
	idp := standin.NewIdentityProvider(t)
	proofOf := func(inToken claims) string {
		who, err := byCode(t, idp, inToken, claims{"sub": "u1", "groups": ops})
		if err != nil {
			t.Fatal(err)
		}
		proof, err := nodeOf(idp, "ours", 0).ProofForChoice(who, ops)
		if err != nil {
			t.Fatal(err)
		}
		return proof
	}
	if proof := proofOf(claims{"groups": ops}); strings.HasPrefix(proof, sealedPrefix) {
		t.Error("an ID token that suffices was sealed, so a node of the release before would refuse it")
	}
	for _, inToken := range []claims{nil, {"scp": "openid", "groups": ops}} {
		proof := Proof{IDToken: proofOf(inToken)}
		if who, err := nodeOf(idp, "ours", 0).Identify(t.Context(), proof); err != nil || !slices.Equal(who.Groups, ops) {
			t.Errorf("%v: the second call got %v (%v)", inToken, who.Groups, err)
		}
		for what, node := range map[string]*Provider{"another cluster": nodeOf(idp, "theirs", 0), "later": nodeOf(idp, "ours", 2*maxTokenAge)} {
			if _, err := node.Identify(t.Context(), proof); !apierr.Is(err, apierr.Unauthorized) {
				t.Errorf("%v, %s: %v", inToken, what, err)
			}
		}
	}
}
