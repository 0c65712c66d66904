package api

import (
	"context"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/query"
)

// AuthorizeReader checks a PostgreSQL client's user and password.
func AuthorizeReader(view *control.View) func(ctx context.Context, user, token string) (query.Tenant, error) {
	return func(ctx context.Context, user, token string) (query.Tenant, error) {
		grant, err := view.Authenticate(ctx, token)
		switch {
		case err != nil:
			return query.Tenant{}, err
		case grant.Tenant.Name != user:
			return query.Tenant{}, apierr.New(apierr.Unauthorized, "the user must be the tenant that the token belongs to")
		case !slices.Contains(grant.Scopes, control.ScopeQuery):
			return query.Tenant{}, apierr.New(apierr.Forbidden, "the token lacks the %s scope", control.ScopeQuery)
		}
		return reader(grant.Tenant), nil
	}
}
