package client

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

// ListedQuery is a query that is running, or was slow.
type ListedQuery struct {
	ID        string    `json:"id"`
	SQL       string    `json:"sql"`
	Running   bool      `json:"running"`
	Started   time.Time `json:"started"`
	ElapsedMS float64   `json:"elapsed_ms"`
	// Error is the code that it failed with, if any.
	Error string `json:"error"`
}

// Queries lists the tenant's running and recent slow queries.
func (c *Client) Queries(ctx context.Context) ([]ListedQuery, error) {
	var reply struct{ Queries []ListedQuery }
	err := c.callJSON(ctx, call{method: http.MethodGet, path: "/v1/queries"}, nil, &reply)
	return reply.Queries, err
}

// CancelQuery ends a query that Queries has listed. Query nodes take this call, as they do reads.
func (c *Client) CancelQuery(ctx context.Context, id string) error {
	return c.callJSON(ctx, call{method: http.MethodDelete, path: "/v1/queries/" + url.PathEscape(id), isRead: true}, nil, nil)
}

// QueriesOf is Queries for the admin.
func (c *Client) QueriesOf(ctx context.Context, tenant string) ([]ListedQuery, error) {
	var reply struct{ Queries []ListedQuery }
	err := c.callJSON(ctx, call{method: http.MethodGet, path: queriesPath(tenant)}, nil, &reply)
	return reply.Queries, err
}

// CancelQueryOf is CancelQuery for the admin.
func (c *Client) CancelQueryOf(ctx context.Context, tenant, id string) error {
	return c.callJSON(ctx, call{method: http.MethodDelete, path: queriesPath(tenant) + "/" + url.PathEscape(id), isRead: true}, nil, nil)
}

func queriesPath(tenant string) string { return "/v1/tenants/" + url.PathEscape(tenant) + "/queries" }
