// Package api is the public HTTP interface. It checks tokens, turns requests
// into calls on a role, and turns faults into statuses. docs/api.md is its contract.
package api

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/lanternwatch/shardlog/internal/api/otlp"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/fault"
	"github.com/lanternwatch/shardlog/internal/web"
)

// Config is one node, as its HTTP port shows it.
type Config struct {
	Cluster *cluster.File
	Role    cluster.Role
	View    *control.View
	Nodes   *Nodes
	// Ready returns nil if the node can do its job, or else why not.
	Ready func() error
	// Detail, if set, is the node's account of itself for operators.
	Detail func() any
	// Vouch is set on log nodes, Writes on ingest nodes and Reads on query nodes.
	Vouch  func(context.Context) error
	Writes Writes
	Reads  Reads
	// OTLP goes with Writes.
	OTLP *otlp.Receiver
}

type server struct {
	Config
	mux       *http.ServeMux
	admin     *control.Admin
	adminHash [sha256.Size]byte
	log       *slog.Logger
	metrics   prometheus.Gatherer
	requests  *prometheus.CounterVec
	durations *prometheus.HistogramVec
}

// NewHandler returns a node's calls, to be served by NewHTTPServer.
func NewHandler(cfg Config, log *slog.Logger, metrics *prometheus.Registry) http.Handler {
	s := &server{
		Config:    cfg,
		mux:       http.NewServeMux(),
		admin:     control.NewAdmin(cfg.View, cfg.Cluster.Replicas),
		adminHash: sha256.Sum256([]byte(cfg.Cluster.AdminToken)),
		log:       log,
		metrics:   metrics,
		requests: promauto.With(metrics).NewCounterVec(prometheus.CounterOpts{
			Name: "shardlog_http_requests_total", Help: "API calls answered, by route and error code.",
		}, []string{"route", "code"}),
		durations: promauto.With(metrics).NewHistogramVec(prometheus.HistogramOpts{
			Name: "shardlog_http_request_seconds", Help: "Time taken to answer API calls.",
			Buckets: []float64{.001, .005, .025, .1, .25, .5, 1, 2, 10},
		}, []string{"route"}),
	}
	s.mux.Handle("GET /metrics", promhttp.HandlerFor(metrics, promhttp.HandlerOpts{DisableCompression: true}))
	s.routeNode()
	s.routeProfiles()
	if cfg.Writes != nil {
		s.routeWrites()
		s.routeOTLP()
		s.routeAdminWrites()
	}
	if cfg.Reads != nil {
		web.Route(s.mux)
		s.routeReads()
		s.routeAdminReads()
	}
	s.handle("/", func(r *http.Request) (any, error) {
		if role := RoleFor(r); role != cfg.Role {
			return nil, fault.New(fault.NotFound, "this is a %s node: if that call exists, %s nodes answer it", cfg.Role, role)
		}
		return nil, fault.New(fault.NotFound, "there is no call %s %.200s", r.Method, r.URL.Path)
	})
	return s.mux
}

// RoleFor returns the role that answers a call: query if it reads, ingest if it writes.
func RoleFor(r *http.Request) cluster.Role {
	if r.Method == http.MethodGet || r.Method == http.MethodHead || r.URL.Path == "/v1/query" {
		return cluster.Query
	}
	return cluster.Ingest
}

func (s *server) handle(route string, call func(*http.Request) (any, error)) {
	s.handleWith(route, call, func(w http.ResponseWriter, _ *http.Request, err error) { WriteError(w, err) })
}

// handleWith sends a call's reply as JSON, unless that is an http.Handler and so sends itself.
func (s *server) handleWith(route string, call func(*http.Request) (any, error), fail func(http.ResponseWriter, *http.Request, error)) {
	durations, succeeded := s.durations.WithLabelValues(route), s.requests.WithLabelValues(route, "ok")
	s.mux.HandleFunc(route, func(w http.ResponseWriter, r *http.Request) {
		began := time.Now()
		if reply, err := s.survive(route, call, r); err != nil {
			s.requests.WithLabelValues(route, string(fault.From(err).Code)).Inc()
			fail(w, r, err)
		} else if own, ok := reply.(http.Handler); ok {
			succeeded.Inc()
			own.ServeHTTP(w, r)
		} else {
			succeeded.Inc()
			writeJSON(w, http.StatusOK, reply)
		}
		durations.Observe(time.Since(began).Seconds())
	})
}

// survive turns a panic into a reply, where net/http would only hang up.
func (s *server) survive(route string, call func(*http.Request) (any, error), r *http.Request) (reply any, err error) {
	defer func() {
		if p := recover(); p != nil {
			s.log.Error("panic in a call", "route", route, "panic", p, "stack", string(debug.Stack()))
			err = fault.New(fault.Internal, "the node met a bug, and has logged it")
		}
	}()
	return call(r)
}

// handleTenant registers a call for a tenant's token with the scope.
func (s *server) handleTenant(route string, scope control.Scope, call func(*http.Request, control.Tenant) (any, error)) {
	s.handle(route, func(r *http.Request) (any, error) {
		tenant, err := s.authorize(r, scope)
		if err != nil {
			return nil, err
		}
		return call(r, tenant)
	})
}

func (s *server) authorize(r *http.Request, scope control.Scope) (control.Tenant, error) {
	token, err := bearer(r)
	if err != nil {
		return control.Tenant{}, err
	}
	if s.isAdmin(token) {
		return control.Tenant{}, fault.New(fault.Forbidden, "the admin token belongs to no tenant: use a tenant's token")
	}
	grant, err := s.View.Authenticate(r.Context(), token)
	if err == nil && !slices.Contains(grant.Scopes, scope) {
		err = fault.New(fault.Forbidden, "the token lacks the %s scope", scope)
	}
	return grant.Tenant, err
}

// handleAdmin registers a call for the admin token.
func (s *server) handleAdmin(route string, call func(*http.Request) (any, error)) {
	s.handle(route, func(r *http.Request) (any, error) {
		if err := s.checkAdmin(r); err != nil {
			return nil, err
		}
		return call(r)
	})
}

func (s *server) checkAdmin(r *http.Request) error {
	token, err := bearer(r)
	if err != nil || s.isAdmin(token) {
		return err
	}
	if _, err := s.View.Authenticate(r.Context(), token); err != nil {
		return err
	}
	return fault.New(fault.Forbidden, "this call needs the admin token")
}

func (s *server) isAdmin(token string) bool {
	hash := sha256.Sum256([]byte(token))
	return subtle.ConstantTimeCompare(hash[:], s.adminHash[:]) == 1
}

func bearer(r *http.Request) (string, error) {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if token = strings.TrimSpace(token); token == "" || !strings.EqualFold(scheme, "Bearer") {
		return "", fault.New(fault.Unauthorized, "send the header Authorization: Bearer TOKEN")
	}
	return token, nil
}

func (s *server) routeProfiles() {
	for route, serve := range map[string]http.HandlerFunc{
		"GET /debug/pprof/":        pprof.Index,
		"GET /debug/pprof/profile": pprof.Profile,
		"GET /debug/pprof/trace":   pprof.Trace,
	} {
		s.mux.HandleFunc(route, func(w http.ResponseWriter, r *http.Request) {
			if err := s.checkAdmin(r); err != nil {
				WriteError(w, err)
				return
			}
			serve(w, r)
		})
	}
}

// forever is the retention of a dataset that has none.
const forever = "forever"

// settingsReply is a dataset's settings as the API writes them.
type settingsReply struct {
	Name       string `json:"name"`
	Partitions int    `json:"partitions"`
	Retention  string `json:"retention"`
	Autoscale  bool   `json:"autoscale"`
}

// formatRetention writes "336h", as people do, and not "336h0m0s".
func formatRetention(d time.Duration) string {
	switch {
	case d == 0:
		return forever
	case d%time.Hour == 0:
		return strconv.Itoa(int(d/time.Hour)) + "h"
	case d%time.Minute == 0:
		return strings.TrimSuffix(d.String(), "0s")
	}
	return d.String()
}
