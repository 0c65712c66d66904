package signin

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
)

// maxTokenAge leaves time to choose a role, and for the provider's clock to differ. An ID token may
// be valid for a day, in which a revoked person could otherwise sign in again without the provider.
const maxTokenAge = 5 * time.Minute

// maxSubjectBytes is the standard's limit.
const maxSubjectBytes = 255

// verify takes only a fresh ID token that was issued to this client, under a key that the provider
// publishes now (OpenID Connect Core 3.1.3.7).
func (p *Provider) verify(ctx context.Context, provider *oidc.Provider, raw string) (token *oidc.IDToken, claims map[string]any, err error) {
	// A verifier keeps its keys for good, withdrawn ones too, so each sign-in has its own.
	verifier := provider.VerifierContext(oidc.ClientContext(ctx, p.http), &oidc.Config{ClientID: p.config.ClientID, Now: p.now})
	token, err = verifier.Verify(ctx, raw)
	if err != nil && strings.HasPrefix(err.Error(), "failed to verify signature: fetching keys") { // The library wraps no error.
		return nil, nil, apierr.New(apierr.Unavailable, "the identity provider's keys cannot be read: %.300s", err.Error())
	}
	if err == nil {
		err = token.Claims(&claims)
	}
	if err == nil {
		err = cmp.Or(checkKind(raw, claims), p.checkParty(token, claims), p.checkAge(token))
	}
	if err != nil {
		return nil, nil, apierr.New(apierr.Unauthorized, "the ID token is not accepted: %.300s", err.Error())
	}
	return token, claims, nil
}

// checkKind refuses the access, refresh and logout tokens that providers sign with the same keys, if they say what they are.
func checkKind(raw string, claims map[string]any) error {
	var header struct {
		Type string `json:"typ"`
	}
	encoded, _, _ := strings.Cut(raw, ".")
	decoded, err := base64.RawURLEncoding.DecodeString(encoded)
	if err != nil || json.Unmarshal(decoded, &header) != nil {
		return errors.New("it is not in the compact form")
	}
	if kind := strings.TrimPrefix(strings.ToLower(header.Type), "application/"); !slices.Contains([]string{"", "jwt", "jose", "id_token+jwt"}, kind) {
		return fmt.Errorf("its type is %q", header.Type)
	}
	for _, claim := range []string{"typ", "token_use"} { // Keycloak's and Cognito's
		if kind, has := claims[claim]; has && !strings.EqualFold(fmt.Sprint(kind), "id") {
			return fmt.Errorf("its %s is %q", claim, fmt.Sprint(kind))
		}
	}
	switch subject, _ := claims["sub"].(string); {
	case claims["events"] != nil:
		return errors.New("it is a logout token")
	case subject == "" || len(subject) > maxSubjectBytes:
		return fmt.Errorf("it must have a subject of 1 to %d bytes", maxSubjectBytes)
	}
	return nil
}

// couldBeAccessToken reports whether a token has the claims of an access token, and none that only an ID token has.
// Entra ID's and Okta's access tokens have scp, but so have some ID tokens of AD FS.
func couldBeAccessToken(claims map[string]any) bool {
	if claims["at_hash"] != nil || claims["c_hash"] != nil {
		return false
	}
	return claims["scp"] != nil || (claims["scope"] != nil || claims["token_type"] != nil) && claims["azp"] == nil
}

// checkParty refuses a token that names this client as an audience, but was handed to another.
func (p *Provider) checkParty(token *oidc.IDToken, claims map[string]any) error {
	for _, claim := range []string{"azp", "client_id", "cid", "appid"} {
		if party, has := claims[claim]; has && party != p.config.ClientID {
			return fmt.Errorf("it was issued to %q", fmt.Sprint(party))
		}
	}
	if len(token.Audience) > 1 && claims["azp"] == nil {
		return errors.New("it has several audiences, and no azp to say which it was issued to")
	}
	return nil
}

func (p *Provider) checkAge(token *oidc.IDToken) error {
	if token.IssuedAt.IsZero() {
		return errors.New("it has no iat")
	}
	if p.now().Sub(token.IssuedAt).Abs() > maxTokenAge {
		return fmt.Errorf("it was issued at %s, which is not within %v of now: sign in again", token.IssuedAt.UTC().Format(time.RFC3339), maxTokenAge)
	}
	return nil
}
