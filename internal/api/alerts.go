package api

import (
	"context"
	"net/http"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/lanternwatch/shardlog/internal/alert"
	"github.com/lanternwatch/shardlog/internal/base/access"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/shard"
)

func (s *server) routeAlertWrites() {
	s.handleGrant("PUT /v1/alerts/{rule}", access.Edit, s.putRule)
	s.handleGrant("DELETE /v1/alerts/{rule}", access.Edit, func(r *http.Request, g control.Grant) (any, error) {
		return done{}, s.Alerts.DeleteRule(ifRevision(r), g, r.PathValue("rule"))
	})
	s.handleGrant("PUT /v1/silences/{name}", access.Edit, func(r *http.Request, g control.Grant) (any, error) {
		var silence alert.Silence
		if err := readJSON(r, &silence); err != nil {
			return nil, err
		}
		return s.Alerts.PutSilence(r.Context(), g, r.PathValue("name"), silence)
	})
	s.handleGrant("DELETE /v1/silences/{name}", access.Edit, func(r *http.Request, g control.Grant) (any, error) {
		return done{}, s.Alerts.DeleteSilence(r.Context(), g, r.PathValue("name"))
	})
	s.handleGrant("PUT /v1/dashboards/{name}", access.Edit, s.putDashboard)
	s.handleGrant("DELETE /v1/dashboards/{name}", access.Edit, func(r *http.Request, g control.Grant) (any, error) {
		return done{}, s.Alerts.DeleteDashboard(ifRevision(r), g, r.PathValue("name"))
	})
}

func (s *server) putRule(r *http.Request, g control.Grant) (any, error) {
	var definition alert.Definition
	if err := readJSON(r, &definition); err != nil {
		return nil, err
	}
	dryRun := r.URL.Query().Get("dry_run")
	if r.URL.Query().Has("dry_run") && dryRun != "true" && dryRun != "false" {
		return nil, apierr.New(apierr.BadRequest, "dry_run must be true or false")
	}
	return s.Alerts.PutRule(ifRevision(r), g, r.PathValue("rule"), definition, dryRun == "true")
}

func (s *server) putDashboard(r *http.Request, g control.Grant) (any, error) {
	document, err := readCharged(r)
	if err != nil {
		return nil, err
	}
	return done{}, s.Alerts.PutDashboard(ifRevision(r), g, r.PathValue("name"), document)
}

func (s *server) routeAlertReads() {
	limiter := &reportLimiter{tenants: map[shard.TenantID]*semaphore.Weighted{}}
	s.handleGrant("GET /v1/alerts", access.Query, limiter.limit(listWeight, func(r *http.Request, g control.Grant) (any, error) {
		rules, err := s.Alerts.Rules(r.Context(), g)
		return map[string]any{"rules": rules}, err
	}))
	s.handleGrant("GET /v1/alerts/{rule}", access.Query, limiter.limit(1, func(r *http.Request, g control.Grant) (any, error) {
		report, err := s.Alerts.Rule(r.Context(), g, r.PathValue("rule"))
		return revised{report, report.Revision}, err
	}))
	s.handleGrant("GET /v1/alerts/{rule}/history", access.Query, limiter.limit(1, func(r *http.Request, g control.Grant) (any, error) {
		changes, err := s.Alerts.History(r.Context(), g, r.PathValue("rule"))
		return map[string]any{"changes": changes}, err
	}))
	s.handleGrant("GET /v1/silences", access.Query, func(r *http.Request, g control.Grant) (any, error) {
		silences, err := s.Alerts.Silences(r.Context(), g)
		return map[string]any{"silences": silences}, err
	})
	s.handleGrant("GET /v1/silences/{name}", access.Query, func(r *http.Request, g control.Grant) (any, error) {
		return s.Alerts.Silence(r.Context(), g, r.PathValue("name"))
	})
	s.handleGrant("GET /v1/dashboards", access.Query, limiter.limit(1, func(r *http.Request, g control.Grant) (any, error) {
		dashboards, err := s.Alerts.Dashboards(r.Context(), g)
		return map[string]any{"dashboards": dashboards}, err
	}))
	s.handleGrant("GET /v1/dashboards/{name}", access.Query, func(r *http.Request, g control.Grant) (any, error) {
		document, err := s.Alerts.Dashboard(r.Context(), g, r.PathValue("name"))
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

// limit returns a call that counts against its tenant until its reply has been written.
func (limiter *reportLimiter) limit(weight int64, call grantCall) grantCall {
	return func(r *http.Request, g control.Grant) (any, error) {
		limiter.mu.Lock()
		if limiter.tenants[g.Tenant.ID] == nil {
			limiter.tenants[g.Tenant.ID] = semaphore.NewWeighted(reportsPerTenant)
		}
		own := limiter.tenants[g.Tenant.ID]
		limiter.mu.Unlock()
		err := own.Acquire(r.Context(), weight)
		if err != nil {
			return nil, apierr.New(apierr.OverLimit, "the tenant has too many reports on rules in progress: try again shortly")
		}
		// The request's context ends once the reply has been written.
		context.AfterFunc(r.Context(), func() { own.Release(weight) })
		return call(r, g)
	}
}
