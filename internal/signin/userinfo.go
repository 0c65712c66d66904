package signin

import (
	"context"
	"fmt"
	"maps"
	"strings"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
)

// addUserInfo completes an identity whose ID token names no groups. Many providers give them only to the holder of the access token.
func (p *Provider) addUserInfo(ctx context.Context, provider *oidc.Provider, access *oauth2.Token, who *Identity, signed map[string]any) error {
	who.WhyNoGroups = fmt.Sprintf("the ID token has no groups in the claim %q", p.groupsClaim())
	if signed["_claim_names"] != nil || signed["hasgroups"] != nil { // Entra ID's
		who.WhyNoGroups += " (the provider says that they are too many to list)"
	}
	if access == nil || provider.UserInfoEndpoint() == "" {
		who.WhyNoGroups += ": have the provider put them there, or name their claim with --oidc-groups-claim"
		return nil
	}
	var claims map[string]any
	info, err := provider.UserInfo(oidc.ClientContext(ctx, p.http), oauth2.StaticTokenSource(access))
	if err == nil {
		err = info.Claims(&claims)
	}
	switch {
	case err != nil && strings.HasPrefix(err.Error(), "4") && !strings.HasPrefix(err.Error(), "429"): // The library gives a status only as text.
		who.WhyNoGroups += fmt.Sprintf(", and the provider's UserInfo endpoint refused to tell: %.200s", err.Error())
		return nil
	case err != nil:
		return apierr.New(apierr.Unavailable, "%s, and the provider's UserInfo endpoint failed: %.300s", who.WhyNoGroups, err.Error())
	case info.Subject != who.Subject: // OpenID Connect Core 5.3.2
		return apierr.New(apierr.Unauthorized, "the provider's UserInfo is about another subject than its ID token")
	}
	who.Groups = groupsOf(claims[p.groupsClaim()])
	who.WhyNoGroups += ", nor has the provider's UserInfo: have it give them, or name their claim with --oidc-groups-claim"
	if signed["email"] == nil {
		maps.Copy(claims, signed)
		who.Person = personOf(claims, who.Subject)
	}
	return nil
}
