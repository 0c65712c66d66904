// Package signin finds out who someone is from an OpenID Connect provider, by the authorization code flow with PKCE.
// It keeps nothing between the steps, so any node can take each.
package signin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
	"golang.org/x/sync/singleflight"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/cluster"
)

const (
	callTimeout = 10 * time.Second
	// maxSignIns bounds those in progress, which strangers can begin.
	maxSignIns = 64
)

// Provider is safe for concurrent use. It is first called when someone signs in, so a node starts without it.
type Provider struct {
	config  cluster.OIDC
	secrets Secrets
	now     func() time.Time
	http    *http.Client
	slots   chan struct{}

	discovering singleflight.Group
	discovered  atomic.Pointer[discovery]
}

type discovery struct {
	oauth    oauth2.Config
	provider *oidc.Provider
}

// Secrets are what a node proves itself with.
type Secrets struct {
	// Client is the client's secret at the provider, and is empty for a public client.
	Client string
	// Cluster is known to all nodes, and to nobody else.
	Cluster string
}

// New takes the clock by which ID tokens expire.
func New(config cluster.OIDC, secrets Secrets, now func() time.Time) *Provider {
	return &Provider{config: config, secrets: secrets, now: now, http: &http.Client{Timeout: callTimeout}, slots: make(chan struct{}, maxSignIns)}
}

func (p *Provider) groupsClaim() string { return cmp.Or(p.config.GroupsClaim, "groups") }

func (p *Provider) discover(ctx context.Context) (*discovery, error) {
	if d := p.discovered.Load(); d != nil {
		return d, nil
	}
	_, err, _ := p.discovering.Do("", func() (any, error) {
		provider, err := oidc.NewProvider(oidc.ClientContext(context.WithoutCancel(ctx), p.http), p.config.Issuer)
		if err != nil {
			return nil, apierr.New(apierr.Unavailable, "the identity provider cannot be used: %.300s", err.Error())
		}
		// Some providers name groups only if asked by that scope, and others refuse it.
		var supported struct {
			Scopes []string `json:"scopes_supported"`
		}
		_ = provider.Claims(&supported) // the list is optional
		scopes := []string{oidc.ScopeOpenID, "email", "profile"}
		if slices.Contains(supported.Scopes, "groups") {
			scopes = append(scopes, "groups")
		}
		p.discovered.Store(&discovery{
			oauth:    oauth2.Config{ClientID: p.config.ClientID, ClientSecret: p.secrets.Client, Endpoint: provider.Endpoint(), Scopes: scopes},
			provider: provider,
		})
		return nil, nil
	})
	return p.discovered.Load(), err
}

// AuthorizationURL is where a browser goes, once its client has added redirect_uri, state and a code_challenge.
func (p *Provider) AuthorizationURL(ctx context.Context) (string, error) {
	d, err := p.discover(ctx)
	if err != nil {
		return "", err
	}
	return d.oauth.AuthCodeURL(""), nil
}

// Proof is the code that the browser came back with, or else an ID token for the cluster's client id, or what ProofForChoice returned.
type Proof struct {
	Code         string `json:"code"`
	CodeVerifier string `json:"code_verifier"`
	RedirectURI  string `json:"redirect_uri"`
	IDToken      string `json:"id_token"`
}

// Identity is whom the provider vouches for.
type Identity struct {
	// Subject is who they are to the issuer. Person is only what to call them, and may be another's name too.
	Issuer, Subject, Person string

	Groups []string
	// WhyNoGroups tells the person where their groups were looked for, if none was found.
	WhyNoGroups string

	idToken string
	// tokenSuffices says that idToken alone would give the same identity.
	tokenSuffices bool
}

// Identify checks a proof. Its errors are fit for the client.
func (p *Provider) Identify(ctx context.Context, proof Proof) (Identity, error) {
	if (proof.IDToken == "") == (proof.Code == "") || proof.Code != "" && (proof.CodeVerifier == "" || proof.RedirectURI == "") {
		return Identity{}, apierr.New(apierr.BadRequest, `give "code", "code_verifier" and "redirect_uri", or else "id_token"`)
	}
	select {
	case p.slots <- struct{}{}:
		defer func() { <-p.slots }()
	default:
		return Identity{}, apierr.New(apierr.OverLimit, "too many people are signing in: try again shortly")
	}
	d, err := p.discover(ctx)
	if err != nil {
		return Identity{}, err
	}
	raw := proof.IDToken
	var exchanged *oauth2.Token
	earlier, err := p.unseal(raw)
	if earlier != nil {
		raw = earlier.IDToken
	} else if proof.Code != "" {
		exchanged, raw, err = p.exchange(ctx, d.oauth, proof)
	}
	if err != nil {
		return Identity{}, err
	}
	token, claims, err := p.verify(ctx, d.provider, raw)
	if err != nil {
		return Identity{}, err
	}
	// What the token endpoint gives as an ID token is one, whatever it looks like.
	isAmbiguous := couldBeAccessToken(claims)
	if isAmbiguous && exchanged == nil && earlier == nil {
		return Identity{}, apierr.New(apierr.Unauthorized,
			"the ID token is not accepted: it has scopes, so it can't be told from an access token: sign in through a browser")
	}
	who := Identity{
		Issuer: p.config.Issuer, Subject: token.Subject, Person: personOf(claims, token.Subject),
		Groups: groupsOf(claims[p.groupsClaim()]), idToken: raw,
	}
	switch {
	case earlier != nil:
		who.Person, who.Groups = earlier.Person, earlier.Groups
	case len(who.Groups) == 0:
		err = p.addUserInfo(ctx, d.provider, exchanged, &who, claims)
	default:
		who.tokenSuffices = !isAmbiguous
	}
	return who, err
}

func (p *Provider) exchange(ctx context.Context, oauth oauth2.Config, proof Proof) (reply *oauth2.Token, idToken string, err error) {
	oauth.RedirectURL = proof.RedirectURI
	if p.secrets.Client == "" {
		oauth.Endpoint.AuthStyle = oauth2.AuthStyleInParams
	}
	reply, err = oauth.Exchange(oidc.ClientContext(ctx, p.http), proof.Code, oauth2.VerifierOption(proof.CodeVerifier))
	if refusal, ok := errors.AsType[*oauth2.RetrieveError](err); ok && refusal.Response.StatusCode < http.StatusInternalServerError {
		return nil, "", apierr.New(apierr.Unauthorized, "the identity provider refused the code: %.100s %.200s", refusal.ErrorCode, refusal.ErrorDescription)
	}
	if err != nil {
		return nil, "", apierr.New(apierr.Unavailable, "the identity provider does not answer: %.300s", err.Error())
	}
	idToken, _ = reply.Extra("id_token").(string)
	return reply, idToken, nil
}

// personOf takes no name that the provider says people may have chosen for themselves.
func personOf(claims map[string]any, subject string) string {
	email, _ := claims["email"].(string)
	for _, claim := range []string{"email_verified", "xms_edov"} { // The second is Entra ID's.
		if verified := fmt.Sprint(claims[claim]); strings.EqualFold(verified, "false") || verified == "0" {
			return subject
		}
	}
	return cmp.Or(email, subject)
}

// groupsOf reads a claim that is a list, or a single name. Some providers write groups as paths, whose first slash no URL of the API could hold.
func groupsOf(claim any) (all []string) {
	list, isList := claim.([]any)
	if !isList {
		list = []any{claim}
	}
	for _, item := range list {
		if name, ok := item.(string); ok {
			all = append(all, strings.TrimPrefix(name, "/"))
		}
	}
	return all
}
