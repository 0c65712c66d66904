package signin

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/test/standin"
)

type claims = map[string]any

// start returns a provider, and a function that wants a token to be refused with a code, or taken if that is empty.
func start(t *testing.T) (*standin.IdentityProvider, func(what, token string, want apierr.Code)) {
	idp := standin.NewIdentityProvider(t)
	p := New(cluster.OIDC{Issuer: idp.URL, ClientID: standin.ClientID}, Secrets{}, time.Now)
	return idp, func(what, token string, want apierr.Code) {
		t.Helper()
		_, err := p.Identify(t.Context(), Proof{IDToken: token})
		if refusal, ok := errors.AsType[*apierr.Error](err); ok && refusal.Code == want || err == nil && want == "" {
			return
		}
		t.Errorf("%s: %v, want %q", what, err, want)
	}
}

func TestOnlyAnIDTokenOfThisClientSignsIn(t *testing.T) {
	idp, expect := start(t)
	both := []string{"wiki", standin.ClientID}
	for what, c := range map[string]claims{
		"a plain one":                         {},
		"Keycloak's":                          {"azp": standin.ClientID, "typ": "ID"},
		"with scopes, and the hash of a code": {"scp": "openid", "c_hash": "h"},
		"Cognito's":                           {"token_use": "id"},
		"ours, which another may read too":    {"aud": both, "azp": standin.ClientID},
	} {
		expect(what, idp.IDToken(c), "")
	}
	for what, c := range map[string]claims{
		"another's ID token":                        {"aud": both, "azp": "wiki"},
		"another's, for our audience alone":         {"azp": "wiki"},
		"two audiences and no party":                {"aud": both},
		"a party that is no string":                 {"azp": both},
		"Keycloak's access token":                   {"typ": "Bearer", "azp": standin.ClientID},
		"Cognito's access token":                    {"token_use": "access"},
		"our own access token from Entra":           {"scp": "read", "azp": standin.ClientID},
		"an access token with scopes":               {"scp": "read"},
		"an access token with a scope and no party": {"scope": "read"},
		"another's access token of RFC 9068":        {"client_id": "wiki"},
		"another's access token from Entra":         {"appid": "wiki"},
		"another's access token from Okta":          {"cid": "wiki"},
		"a logout token":                            {"events": claims{}},
		"one without a subject":                     {"sub": nil},
	} {
		expect(what, idp.IDToken(c), apierr.Unauthorized)
	}
	expect("a token of the type at+jwt", idp.Token("at+jwt", nil), apierr.Unauthorized)
	expect("the same, with a space that the verifier ignores", " "+idp.Token("application/AT+JWT", nil), apierr.Unauthorized)
}

func TestAWithdrawnKeySignsNobodyIn(t *testing.T) {
	idp, expect := start(t)
	token := idp.IDToken(nil)
	expect("while its key is published", token, "")
	idp.KeysDown.Store(true)
	expect("while the keys can't be read", token, apierr.Unavailable)
	idp.KeysDown.Store(false)
	idp.ReplaceKey()
	expect("once its key is withdrawn", token, apierr.Unauthorized)
	expect("under the new key", idp.IDToken(nil), "")
}

func TestAnOldIDTokenSignsNobodyIn(t *testing.T) {
	idp, expect := start(t)
	issued := func(ago time.Duration) string { return idp.IDToken(claims{"iat": time.Now().Add(-ago).Unix()}) }
	expect("a minute old", issued(time.Minute), "")
	expect("from a clock that is a minute ahead", issued(-time.Minute), "")
	expect("ten minutes old", issued(10*time.Minute), apierr.Unauthorized)
	expect("from the future", issued(-time.Hour), apierr.Unauthorized)
	expect("undated", idp.IDToken(claims{"iat": nil}), apierr.Unauthorized)
}
