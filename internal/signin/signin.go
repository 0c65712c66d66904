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
	config cluster.OIDC
	secret string
	now    func() time.Time
	http   *http.Client
	slots  chan struct{}

	discovering singleflight.Group
	discovered  atomic.Pointer[discovery]
}

type discovery struct {
	oauth    oauth2.Config
	provider *oidc.Provider
}

// New takes the client's secret, which is empty for a public client, and the clock by which ID tokens expire.
func New(config cluster.OIDC, secret string, now func() time.Time) *Provider {
	return &Provider{config: config, secret: secret, now: now, http: &http.Client{Timeout: callTimeout}, slots: make(chan struct{}, maxSignIns)}
}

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
			oauth:    oauth2.Config{ClientID: p.config.ClientID, ClientSecret: p.secret, Endpoint: provider.Endpoint(), Scopes: scopes},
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

// Proof is the code that the browser came back with, or else an ID token for the cluster's client id.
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

	Groups  []string
	IDToken string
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
	if err == nil && proof.Code != "" {
		proof.IDToken, err = p.exchange(ctx, d.oauth, proof)
	}
	if err != nil {
		return Identity{}, err
	}
	token, claims, err := p.verify(ctx, d.provider, proof.IDToken)
	if err != nil {
		return Identity{}, err
	}
	return Identity{
		Issuer: p.config.Issuer, Subject: token.Subject, Person: personOf(claims, token.Subject),
		Groups: groupsOf(claims[cmp.Or(p.config.GroupsClaim, "groups")]), IDToken: proof.IDToken,
	}, nil
}

func (p *Provider) exchange(ctx context.Context, oauth oauth2.Config, proof Proof) (idToken string, err error) {
	oauth.RedirectURL = proof.RedirectURI
	if p.secret == "" {
		oauth.Endpoint.AuthStyle = oauth2.AuthStyleInParams
	}
	reply, err := oauth.Exchange(oidc.ClientContext(ctx, p.http), proof.Code, oauth2.VerifierOption(proof.CodeVerifier))
	if refusal, ok := errors.AsType[*oauth2.RetrieveError](err); ok && refusal.Response.StatusCode < http.StatusInternalServerError {
		return "", apierr.New(apierr.Unauthorized, "the identity provider refused the code: %.100s %.200s", refusal.ErrorCode, refusal.ErrorDescription)
	}
	if err != nil {
		return "", apierr.New(apierr.Unavailable, "the identity provider does not answer: %.300s", err.Error())
	}
	idToken, _ = reply.Extra("id_token").(string)
	return idToken, nil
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
