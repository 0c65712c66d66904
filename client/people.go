package client

import (
	"context"
	"net/http"
	"net/url"
	"strings"
	"time"
)

// Me describes the client's own token.
func (c *Client) Me(ctx context.Context) (Token, error) {
	var me Token
	err := c.callJSON(ctx, call{method: http.MethodGet, path: "/v1/me"}, nil, &me)
	return me, err
}

// Group is one of the identity provider's, with what its members may do in a tenant.
type Group struct {
	Name   string   `json:"name,omitempty"`
	Scopes []string `json:"scopes"`
	// Datasets, unless nil, are the only ones that exist for them.
	Datasets []string `json:"datasets,omitzero"`
	// Expires is set by Groups, if whoever gave the rights has an end.
	Expires time.Time `json:"expires,omitzero"`
}

func groupPath(tenant, name string) string {
	return tenantPath(tenant) + "/groups/" + url.PathEscape(strings.TrimPrefix(name, "/"))
}

// PutGroup sets a group's rights. If they change, its members must sign in again. It may return ErrUnconfirmed.
func (c *Client) PutGroup(ctx context.Context, tenant string, g Group) error {
	_, err := c.endTokens(ctx, call{method: http.MethodPut, path: groupPath(tenant, g.Name)}, Group{Scopes: g.Scopes, Datasets: g.Datasets})
	return err
}

// Groups lists those that have rights in a tenant, by name.
func (c *Client) Groups(ctx context.Context, tenant string) ([]Group, error) {
	var reply struct{ Groups []Group }
	err := c.callJSON(ctx, call{method: http.MethodGet, path: tenantPath(tenant) + "/groups"}, nil, &reply)
	return reply.Groups, err
}

// DeleteGroup takes a group's rights away, and signs its members out. It may return ErrUnconfirmed.
func (c *Client) DeleteGroup(ctx context.Context, tenant, name string) error {
	return c.revoke(ctx, groupPath(tenant, name))
}

// AuthorizationURL is where a browser signs in, once redirect_uri, state and a PKCE code_challenge are added.
// It is empty if the cluster has no identity provider.
func (c *Client) AuthorizationURL(ctx context.Context) (string, error) {
	var reply struct {
		URL string `json:"authorization_url"`
	}
	err := c.callJSON(ctx, call{method: http.MethodGet, path: "/v1/sign-in"}, nil, &reply)
	return reply.URL, err
}

// SignIn has the code that a browser came back with, or else an ID token.
type SignIn struct {
	Code         string `json:"code,omitempty"`
	CodeVerifier string `json:"code_verifier,omitempty"`
	RedirectURI  string `json:"redirect_uri,omitempty"`
	IDToken      string `json:"id_token,omitempty"`
	// Tenant and Group choose among a person's roles.
	Tenant string `json:"tenant,omitempty"`
	Group  string `json:"group,omitempty"`
}

// Session has a token, or else the Roles to choose from and the IDToken to do that with.
type Session struct {
	Token
	Roles   []Role `json:"roles"`
	IDToken string `json:"id_token"`
}

// Role is what some of a person's groups allow together in one tenant.
type Role struct {
	Tenant   string   `json:"tenant"`
	Groups   []string `json:"groups"`
	Scopes   []string `json:"scopes"`
	Datasets []string `json:"datasets"`
}

// SignIn needs no token.
func (c *Client) SignIn(ctx context.Context, request SignIn) (Session, error) {
	var session Session
	err := c.callJSON(ctx, call{method: http.MethodPost, path: "/v1/sign-in"}, request, &session)
	return session, err
}

// SignOut ends the client's token, which must come from SignIn. It may return ErrUnconfirmed.
func (c *Client) SignOut(ctx context.Context) error { return c.revoke(ctx, "/v1/me") }
