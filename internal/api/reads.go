package api

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/access"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/duration"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/gateway/prom"
	"github.com/lanternwatch/shardlog/internal/httpserver"
	"github.com/lanternwatch/shardlog/internal/query"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// Reads is what a query node does.
type Reads interface {
	prom.Store
	Query(context.Context, query.Tenant, query.Request) (*query.Answer, error)
	Describe(ctx context.Context, tenant query.Tenant, dataset string) (*query.Description, error)
	Datasets(context.Context, query.Tenant) ([]string, error)
	Queries(context.Context, query.Tenant) (query.QueryList, error)
	Cancel(ctx context.Context, tenant query.Tenant, id string) error
	Usage(context.Context, query.Tenant) (query.Usage, error)
	Unerased(ctx context.Context, tenant query.Tenant, dataset string) ([]shard.Predicate, error)
	// CountUnverified counts a query that was refused because its token could not be checked.
	CountUnverified()
}

const queryRoute = "POST /v1/query"

// unverified reports whether a token's check failed for want of the control log, and not
// because the token is wrong, or because the caller hung up, as any stranger can.
func unverified(ctx context.Context, err error) bool {
	return err != nil && apierr.From(err).Code == apierr.Unavailable && ctx.Err() != context.Canceled
}

func (s *server) routeReads() {
	s.handle(queryRoute, s.authorizeAndQuery)
	s.handleGrant("POST "+exportPath, access.Query, s.export)
	s.handleGrant(tailRoute, access.Query, s.tail)
	s.handleGrant("GET /v1/datasets/{dataset}", access.Query, s.describe)
	s.handleGrant("GET /v1/datasets/{dataset}/deletes", access.Manage, s.listDeletes)
	s.handleGrant("GET /v1/queries", access.Query, s.listQueries)
	s.handleGrant("DELETE /v1/queries/{id}", access.Query, s.cancelQuery)
	s.handleAdmin("GET /v1/tenants/{tenant}/queries", s.forNamedTenant(s.listQueries))
	s.handleAdmin("DELETE /v1/tenants/{tenant}/queries/{id}", s.forNamedTenant(s.cancelQuery))
	s.handleTenantAdmin("GET /v1/tenants/{tenant}/usage", s.usage)
	s.handleGrant("GET /v1/datasets", access.Query, func(r *http.Request, t control.Grant) (any, error) {
		names, err := s.Reads.Datasets(r.Context(), reader(t))
		return map[string]any{"datasets": orEmpty(names)}, err
	})
}

func (s *server) listQueries(r *http.Request, t control.Grant) (any, error) {
	return s.Reads.Queries(r.Context(), reader(t))
}

func (s *server) cancelQuery(r *http.Request, t control.Grant) (any, error) {
	return done{}, s.Reads.Cancel(r.Context(), reader(t), r.PathValue("id"))
}

func (s *server) usage(r *http.Request, t control.Grant) (any, error) {
	return s.Reads.Usage(r.Context(), reader(t))
}

// forNamedTenant lets the admin make a call for the tenant in its path.
func (s *server) forNamedTenant(call grantCall) func(*http.Request) (any, error) {
	return func(r *http.Request) (any, error) {
		name := r.PathValue("tenant")
		if name == "" || RoleFor(r) == cluster.Ingest { // the control log judges whether there is one to change
			return call(r, control.AdminOf(control.Tenant{Name: name}))
		}
		err := s.View.Sync(r.Context())
		if tenant, known := s.View.Tenant(name); known {
			return call(r, control.AdminOf(tenant))
		}
		return nil, cmp.Or(err, error(apierr.New(apierr.NotFound, "there is no tenant %.63q", name)))
	}
}

func reader(t control.Grant) query.Tenant {
	return query.Tenant{ID: t.ID, Name: t.Name, Limits: t.Limits, Datasets: t.Datasets}
}

func parseUnknownFields(word *string) (query.UnknownFields, error) {
	if word == nil {
		return query.MisspeltIsError, nil
	}
	mode, ok := query.ParseUnknownFields(*word)
	if !ok {
		return mode, apierr.New(apierr.BadRequest, `unknown_fields must be "null" or "error"`)
	}
	return mode, nil
}

// A queryCall is the body of one.
type queryCall struct {
	query.Request
	inInstalments bool
}

func readQuery(r *http.Request) (queryCall, error) {
	var body struct {
		SQL           string    `json:"sql"`
		AllowPartial  bool      `json:"allow_partial"`
		Timeout       string    `json:"timeout"`
		ResultCache   *bool     `json:"result_cache"`
		UnknownFields *string   `json:"unknown_fields"`
		Now           time.Time `json:"now"`
		UntilNow      bool      `json:"until_now"`
		Priority      *string   `json:"priority"`
		Weighted      *bool     `json:"weighted"`
		Instalments   bool      `json:"instalments"`
	}
	if err := readJSON(r, &body); err != nil {
		return queryCall{}, err
	}
	req := query.Request{SQL: body.SQL, AllowPartial: body.AllowPartial, NoResultCache: body.ResultCache != nil && !*body.ResultCache}
	var err error
	req.Timeout, err = parseTimeout(body.Timeout)
	if err != nil {
		return queryCall{}, err
	}
	req.Now, req.UntilNow, req.Unweighted = body.Now, body.UntilNow, body.Weighted != nil && !*body.Weighted
	if year := req.Now.Year(); !req.Now.IsZero() && (year < 1970 || year > 2261) {
		return queryCall{}, apierr.New(apierr.BadRequest, "now must be a time from 1970 to 2261")
	}
	if body.Priority != nil {
		req.AlertPriority = *body.Priority == "alert"
		if !req.AlertPriority && *body.Priority != "normal" {
			return queryCall{}, apierr.New(apierr.BadRequest, `priority must be "normal" or "alert"`)
		}
	}
	req.UnknownFields, err = parseUnknownFields(body.UnknownFields)
	if body.Instalments && req.AlertPriority {
		return queryCall{}, apierr.New(apierr.BadRequest, "an alert must not decide on a part of its window: leave out instalments, or the priority")
	}
	return queryCall{req, body.Instalments}, err
}

func (s *server) query(ctx context.Context, t control.Grant, call queryCall) (any, error) {
	if call.inInstalments {
		return s.queryInInstalments(ctx, t, call.Request)
	}
	answer, err := s.Reads.Query(ctx, reader(t), call.Request)
	if err != nil {
		return nil, err
	}
	return replyWith(ctx, answer), nil
}

func replyWith(ctx context.Context, answer *query.Answer) http.HandlerFunc {
	httpserver.SetAffinity(ctx, answer.Affinity)
	return func(w http.ResponseWriter, _ *http.Request) {
		defer answer.Release()
		writeAnswer(w, answer)
	}
}

// parseTimeout gives zero, the default, for no text.
func parseTimeout(text string) (time.Duration, error) {
	if text == "" {
		return 0, nil
	}
	timeout, err := duration.Parse(text)
	if err != nil || timeout <= 0 {
		return 0, apierr.New(apierr.BadRequest, `timeout must be a positive duration such as "30s"`)
	}
	return timeout, nil
}

func (s *server) describe(r *http.Request, t control.Grant) (any, error) {
	name := r.PathValue("dataset")
	if err := writer.CheckName(name); err != nil {
		return nil, err
	}
	d, err := s.Reads.Describe(r.Context(), reader(t), name)
	if err != nil {
		return nil, err
	}
	return struct {
		settingsReply
		Shards []logtypes.Shard `json:"shards"`
		Fields []query.Field    `json:"fields"`
		Blocks int64            `json:"blocks"`
		Bytes  int64            `json:"bytes"`
	}{
		settingsReply{name, d.Partitions, duration.FormatLimit(d.Retention), d.Autoscale, duration.FormatLimit(d.EraseWithin), equalRequests[d.KeepsEqual],
			json.RawMessage(d.Definitions.Derived), d.Definitions.Weight},
		orEmpty(d.Shards), orEmpty(d.Fields), d.Blocks, d.Bytes,
	}, nil
}
