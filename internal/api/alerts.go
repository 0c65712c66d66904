package api

import (
	"context"
	"net/http"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/lanternwatch/shardlog/internal/alert"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/shard"
)

func (s *server) routeAlertWrites() {
	s.handleTenant("PUT /v1/alerts/{rule}", control.ScopeManage, func(r *http.Request, t control.Tenant) (any, error) {
		var definition alert.Definition
		if err := readJSON(r, &definition); err != nil {
			return nil, err
		}
		return s.Alerts.PutRule(ifRevision(r), t, r.PathValue("rule"), definition)
	})
	s.handleTenant("DELETE /v1/alerts/{rule}", control.ScopeManage, func(r *http.Request, t control.Tenant) (any, error) {
		return done{}, s.Alerts.DeleteRule(r.Context(), t, r.PathValue("rule"))
	})
	s.handleTenant("PUT /v1/dashboards/{name}", control.ScopeManage, s.putDashboard)
	s.handleTenant("DELETE /v1/dashboards/{name}", control.ScopeManage, func(r *http.Request, t control.Tenant) (any, error) {
		return done{}, s.Alerts.DeleteDashboard(r.Context(), t, r.PathValue("name"))
	})
}

func (s *server) putDashboard(r *http.Request, t control.Tenant) (any, error) {
	document, err := readCharged(r)
	if err != nil {
		return nil, err
	}
	return done{}, s.Alerts.PutDashboard(ifRevision(r), t, r.PathValue("name"), document)
}

func (s *server) routeAlertReads() {
	limiter := &reportLimiter{tenants: map[shard.TenantID]*semaphore.Weighted{}}
	s.handleTenant("GET /v1/alerts", control.ScopeQuery, limiter.limit(listWeight, func(r *http.Request, t control.Tenant) (any, error) {
		rules, err := s.Alerts.Rules(r.Context(), t)
		return map[string]any{"rules": rules}, err
	}))
	s.handleTenant("GET /v1/alerts/{rule}", control.ScopeQuery, limiter.limit(1, func(r *http.Request, t control.Tenant) (any, error) {
		report, err := s.Alerts.Rule(r.Context(), t, r.PathValue("rule"))
		return revised{report, report.Revision}, err
	}))
	s.handleTenant("GET /v1/alerts/{rule}/history", control.ScopeQuery, limiter.limit(1, func(r *http.Request, t control.Tenant) (any, error) {
		changes, err := s.Alerts.History(r.Context(), t, r.PathValue("rule"))
		return map[string]any{"changes": changes}, err
	}))
	s.handleTenant("GET /v1/dashboards", control.ScopeQuery, func(r *http.Request, t control.Tenant) (any, error) {
		dashboards, err := s.Alerts.Dashboards(r.Context(), t)
		return map[string]any{"dashboards": dashboards}, err
	})
	s.handleTenant("GET /v1/dashboards/{name}", control.ScopeQuery, func(r *http.Request, t control.Tenant) (any, error) {
		document, err := s.Alerts.Dashboard(r.Context(), t, r.PathValue("name"))
		return revised{document, alert.DashboardRevision(string(document))}, err
	})
}

// A tenant may have reportsPerTenant reports on rules in a node's memory at once. A list counts as listWeight.
const reportsPerTenant, listWeight = 16, 8

// reportLimiter makes a tenant's further reports wait, since each can take megabytes.
type reportLimiter struct {
	mu      sync.Mutex
	tenants map[shard.TenantID]*semaphore.Weighted
}

type tenantCall = func(*http.Request, control.Tenant) (any, error)

// limit returns a call that counts against its tenant until its reply has been written.
func (limiter *reportLimiter) limit(weight int64, call tenantCall) tenantCall {
	return func(r *http.Request, t control.Tenant) (any, error) {
		limiter.mu.Lock()
		if limiter.tenants[t.ID] == nil {
			limiter.tenants[t.ID] = semaphore.NewWeighted(reportsPerTenant)
		}
		own := limiter.tenants[t.ID]
		limiter.mu.Unlock()
		err := own.Acquire(r.Context(), weight)
		if err != nil {
			return nil, apierr.New(apierr.OverLimit, "the tenant has too many reports on rules in progress: try again shortly")
		}
		// The request's context ends once the reply has been written.
		context.AfterFunc(r.Context(), func() { own.Release(weight) })
		return call(r, t)
	}
}
