package api

import (
	"context"
	"net/http"
	"time"

	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/fault"
	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/query"
)

// Reads is what a query node does.
type Reads interface {
	Query(context.Context, query.Tenant, query.Request) (*query.Answer, error)
	Describe(ctx context.Context, tenant query.Tenant, dataset string) (*query.Description, error)
	Datasets(context.Context, query.Tenant) ([]string, error)
}

func (s *server) routeReads() {
	s.handleTenant("POST /v1/query", control.ScopeQuery, s.query)
	s.handleTenant("GET /v1/datasets/{dataset}", control.ScopeQuery, s.describe)
	s.handleTenant("GET /v1/datasets", control.ScopeQuery, func(r *http.Request, t control.Tenant) (any, error) {
		names, err := s.Reads.Datasets(r.Context(), reader(t))
		return map[string]any{"datasets": orEmpty(names)}, err
	})
}

func reader(t control.Tenant) query.Tenant {
	return query.Tenant{ID: t.ID, Limits: query.Limits{
		ConcurrentQueries: int(t.Limits.ConcurrentQueries),
		QueryMemoryBytes:  t.Limits.QueryMemoryBytes,
	}}
}

func (s *server) query(r *http.Request, t control.Tenant) (any, error) {
	var body struct {
		SQL          string `json:"sql"`
		AllowPartial bool   `json:"allow_partial"`
		Timeout      string `json:"timeout"`
		ResultCache  *bool  `json:"result_cache"`
	}
	if err := readJSON(r, &body); err != nil {
		return nil, err
	}
	req := query.Request{SQL: body.SQL, AllowPartial: body.AllowPartial, NoResultCache: body.ResultCache != nil && !*body.ResultCache}
	if body.Timeout != "" {
		var err error
		if req.Timeout, err = time.ParseDuration(body.Timeout); err != nil || req.Timeout <= 0 {
			return nil, fault.New(fault.BadRequest, `timeout must be a positive duration such as "30s"`)
		}
	}
	answer, err := s.Reads.Query(r.Context(), reader(t), req)
	if err != nil {
		return nil, err
	}
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		defer answer.Release()
		writeJSON(w, http.StatusOK, answer)
	}), nil
}

func (s *server) describe(r *http.Request, t control.Tenant) (any, error) {
	name := r.PathValue("dataset")
	if err := dataset.CheckName(name); err != nil {
		return nil, err
	}
	d, err := s.Reads.Describe(r.Context(), reader(t), name)
	if err != nil {
		return nil, err
	}
	return struct {
		settingsReply
		Shards []order.Shard `json:"shards"`
		Fields []query.Field `json:"fields"`
		Blocks int64         `json:"blocks"`
		Bytes  int64         `json:"bytes"`
	}{
		settingsReply{name, d.Partitions, formatRetention(d.Retention), d.Autoscale},
		orEmpty(d.Shards), orEmpty(d.Fields), d.Blocks, d.Bytes,
	}, nil
}
