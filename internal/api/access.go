package api

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/access"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/gateway/elastic"
	"github.com/lanternwatch/shardlog/internal/httpserver"
	"github.com/lanternwatch/shardlog/internal/operator"
	"github.com/lanternwatch/shardlog/internal/query"
)

// Every tenant's call, on every port, passes permit. A dataset that only its body names is checked where that is
// read, against the same grant: by the coordinator for each scan, and by intake for each shipper's batch.

// permit finds a token's grant, and refuses it unless it has one of some scopes.
func permit(ctx context.Context, view *control.View, token string, anyOf ...access.Scope) (control.Grant, error) {
	grant, err := view.Authenticate(ctx, token)
	if err == nil {
		err = grant.Check(anyOf...)
	}
	return grant, err
}

// AuthorizeReader checks a PostgreSQL client's user and password.
func AuthorizeReader(view *control.View) func(ctx context.Context, user, token string) (query.Tenant, error) {
	return func(ctx context.Context, user, token string) (query.Tenant, error) {
		grant, err := permit(ctx, view, token, access.Query)
		if grant.TokenID != "" && grant.Name != user {
			err = apierr.New(apierr.Unauthorized, "the user must be the tenant that the token belongs to")
		}
		if err != nil {
			return query.Tenant{}, err
		}
		return reader(grant), nil
	}
}

// checkDataset refuses a call whose path names a dataset that does not exist for the grant.
func checkDataset(r *http.Request, within access.Datasets) error {
	if within == nil {
		return nil
	}
	switch name := r.PathValue("dataset"); {
	case name == "":
		return nil
	case r.Method == http.MethodPut || r.Method == http.MethodPost && (r.Pattern == ingestRoute || elastic.IsBulk(r.URL.Path)):
		return within.CheckWrite(name)
	default:
		return within.CheckRead(name)
	}
}

type grantCall = func(*http.Request, control.Grant) (any, error)

// handleGrant registers a call for a tenant's token with the scope.
func (s *server) handleGrant(route string, scope access.Scope, call func(*http.Request, control.Grant) (any, error)) {
	s.handleGrantOfAny(route, []access.Scope{scope}, call)
}

// handleGrantOfAny is handleGrant for a call that each of several scopes allows.
func (s *server) handleGrantOfAny(route string, scopes []access.Scope, call func(*http.Request, control.Grant) (any, error)) {
	s.handle(route, s.asTenant(route, scopes, call))
}

// handleTenantAdmin registers a call on a tenant for the admin token, and for that tenant's own with the admin scope.
// If the path names no tenant, the admin's grant has none.
func (s *server) handleTenantAdmin(route string, call grantCall) {
	forAdmin := s.asAdmin(s.forNamedTenant(call))
	forTenant := s.asTenant(route, []access.Scope{access.Admin}, func(r *http.Request, g control.Grant) (any, error) {
		if named := r.PathValue("tenant"); named != "" && named != g.Name {
			return nil, errOtherTenant
		}
		return call(r, g)
	})
	s.handle(route, func(r *http.Request) (any, error) {
		if token, _ := Bearer(r); s.isAdmin(token) {
			return forAdmin(r)
		}
		return forTenant(r)
	})
}

var errOtherTenant = apierr.New(apierr.Forbidden, "the token belongs to another tenant")

func (s *server) asTenant(route string, scopes []access.Scope, call grantCall) func(*http.Request) (any, error) {
	return func(r *http.Request) (any, error) {
		grant, err := s.authorize(r, scopes...)
		if slices.Contains([]string{configureRoute, dropRoute, replaceRoute, forgetRoute}, route) {
			err = shedUnread(err)
		}
		if err != nil {
			return nil, err
		}
		defer s.bodies.charge(r, grant.Tenant.ID).close()
		if err := refuseUnasked(r); err != nil {
			return nil, err
		}
		return call(r, grant)
	}
}

func (s *server) authorize(r *http.Request, anyOf ...access.Scope) (control.Grant, error) {
	token, err := Bearer(r)
	if err == nil && s.Reads != nil { // An ingest node has its door for that.
		err = httpserver.RefuseLate(r.Context())
	}
	if err != nil {
		return control.Grant{}, err
	}
	grant, err := s.authorizeToken(r.Context(), token, func(within access.Datasets) error { return checkDataset(r, within) }, anyOf...)
	if body := httpserver.BodyOf(r); body != nil && err == nil {
		body.CheckAtEnd(func() error {
			_, err := s.View.Authenticate(r.Context(), token)
			return err
		})
	}
	return grant, err
}

// authorizeToken also counts the request against its tenant. mayName checks the dataset that it names.
func (s *server) authorizeToken(ctx context.Context, token string, mayName func(access.Datasets) error, anyOf ...access.Scope) (control.Grant, error) {
	if s.isAdmin(token) {
		return control.Grant{}, apierr.New(apierr.Forbidden, "the admin token belongs to no tenant: use a tenant's token")
	}
	grant, err := permit(ctx, s.View, token, anyOf...)
	if grant.TokenID != "" {
		httpserver.NoteValidToken(ctx)
	}
	if err == nil {
		err = mayName(grant.Datasets)
	}
	if err == nil {
		err = httpserver.CountRequest(ctx, grant.Tenant.ID)
	}
	return grant, err
}

// handleAdmin registers a call for the admin token.
func (s *server) handleAdmin(route string, call func(*http.Request) (any, error)) {
	s.handle(route, s.asAdmin(call))
}

func (s *server) asAdmin(call func(*http.Request) (any, error)) func(*http.Request) (any, error) {
	return func(r *http.Request) (any, error) {
		if err := s.checkAdmin(r); err != nil {
			return nil, err
		}
		if wanted := r.Header.Get(operator.ClusterHeader); wanted != "" && wanted != s.Cluster.Lineage() {
			return nil, apierr.New(apierr.Conflict, "a node of another cluster answers at this address")
		}
		if err := refuseUnasked(r); err != nil {
			return nil, err
		}
		return call(r)
	}
}

func (s *server) checkAdmin(r *http.Request) error {
	token, err := Bearer(r)
	if err != nil {
		return err
	}
	if s.isAdmin(token) {
		httpserver.NoteValidToken(r.Context())
		return nil
	}
	if _, err := s.View.Authenticate(r.Context(), token); err != nil {
		return err
	}
	return apierr.New(apierr.Forbidden, "this call needs the admin token")
}

// isAdmin compares hashes, so its timing tells nothing of the token.
func (s *server) isAdmin(token string) bool {
	return slices.Contains(s.adminHashes, cluster.HashToken(token))
}

// Bearer returns the token in a request's Authorization header.
func Bearer(r *http.Request) (string, error) {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	token = strings.TrimSpace(token)
	if token == "" || !strings.EqualFold(scheme, "Bearer") {
		return "", apierr.New(apierr.Unauthorized, "send the header Authorization: Bearer TOKEN")
	}
	return token, nil
}
