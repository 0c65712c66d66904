// Package api is the public HTTP interface. It checks tokens, turns requests
// into calls on a role, and turns faults into statuses. docs/reference/api.md is its contract.
package api

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"regexp"
	"runtime/debug"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lanternwatch/shardlog/internal/alert"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/export"
	"github.com/lanternwatch/shardlog/internal/flight"
	"github.com/lanternwatch/shardlog/internal/gateway/elastic"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/gateway/prom"
	"github.com/lanternwatch/shardlog/internal/httpserver"
	"github.com/lanternwatch/shardlog/internal/operator"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/signin"
	"github.com/lanternwatch/shardlog/internal/web"
)

// Config is one node, as its HTTP port shows it.
type Config struct {
	// Cordon, Stalled, Machine and Spare, if set, are for the node's Condition.
	Cordon  func() string
	Stalled func() float64
	Machine func() *operator.Machine
	Spare   func() int64

	// Yielding, if set, reports whether the node is unready only because it has left its work to others that have more processor time.
	Yielding func() bool

	Versions Versions
	Cluster  *cluster.File
	// ClusterPath is where Cluster was read from.
	ClusterPath string
	Name        string
	Role        cluster.Role
	View        *control.View
	Log         shard.Inspector
	Nodes       *operator.Nodes
	// MemoryBytes is the process's budget.
	MemoryBytes int64
	// LimitsWithin, if set, returns how an ingest node with some budget lowers a tenant's default limits.
	LimitsWithin func(budget int64) func(quota.Limits) quota.Limits
	// Ready returns nil once the node has started and caught up, or else why not.
	Ready func() error
	// Problem, if set, returns what keeps a node that has started from doing all of its job.
	Problem func() error
	// Flight returns the process's flight recording.
	Flight func() []flight.Sample
	// Warning, if set, returns what will become a problem unless an operator acts, or nothing.
	Warning func() string
	// Detail, if set, is the node's account of itself for operators.
	Detail func() any
	// Witness is set on the nodes that store nothing.
	Witness operator.Witness
	// Reconciler and Shards are set on ingest nodes.
	Reconciler operator.Reconciler
	Shards     operator.Shards
	// LogNode is set on log nodes, Writes on ingest nodes and Reads on query nodes.
	LogNode LogNode
	Writes  Writes
	Reads   Reads
	// DryRuns, Intake and Shedder go with Writes.
	Shedder Shedder
	DryRuns DryRunner
	Intake  *intake.Intake
	// Exports goes with Reads.
	Exports *export.Exporter
	// Alerts goes with Writes and with Reads.
	Alerts *alert.Store
	// SignIn is nil unless the cluster has an identity provider.
	SignIn *signin.Provider
}

type server struct {
	Config
	operator    *operator.Operator
	mux         *http.ServeMux
	admin       *control.Admin
	adminHashes []string
	bodies      *smallBodies
	log         *slog.Logger
	metrics     *prometheus.Registry
	requests    *prometheus.CounterVec
	durations   *prometheus.HistogramVec
}

// Handler is a node's calls.
type Handler struct {
	http.Handler
	// Door is nil unless the node takes batches.
	Door httpserver.Door
}

// NewHandler returns a node's calls, to be served by httpserver.New.
func NewHandler(cfg Config, log *slog.Logger, metrics *prometheus.Registry) Handler {
	s := newServer(cfg, log, metrics)
	h := Handler{Handler: s.route()}
	if cfg.Shedder != nil {
		h.Door = s.newDoor()
	}
	return h
}

func newServer(cfg Config, log *slog.Logger, metrics *prometheus.Registry) *server {
	s := &server{
		Config:      cfg,
		bodies:      newSmallBodies(cfg.MemoryBytes),
		mux:         http.NewServeMux(),
		admin:       control.NewAdmin(cfg.View, cfg.Cluster.Replicas),
		adminHashes: cfg.Cluster.AdminHashes(),
		log:         log,
		metrics:     metrics,
		requests: promauto.With(metrics).NewCounterVec(prometheus.CounterOpts{
			Name: "shardlog_http_requests_total", Help: "API calls answered, by route and error code.",
		}, []string{"route", "code"}),
		durations: promauto.With(metrics).NewHistogramVec(prometheus.HistogramOpts{
			Name: "shardlog_http_request_seconds", Help: "Time taken to answer API calls.",
			Buckets: []float64{.001, .005, .025, .1, .25, .5, 1, 2, 10},
		}, []string{"route"}),
	}
	s.operator = operator.New(operator.Config{
		Cluster: cfg.Cluster, View: cfg.View, Nodes: cfg.Nodes, Witness: cfg.Witness, Reconciler: cfg.Reconciler, Shards: cfg.Shards,
	}, s.admin)
	return s
}

func (s *server) route() http.Handler {
	cfg := s.Config
	s.mux.Handle("GET /metrics", &metricsPage{from: s.metrics})
	s.routeNode()
	s.routeProfiles()
	if cfg.Writes != nil {
		s.routeWrites()
		s.routeShippers()
		s.routeRemoteWrite()
		s.routeAlertWrites()
		s.routeAdminWrites()
		s.routePeopleWrites()
	}
	if cfg.Reads != nil {
		web.Route(s.mux)
		s.routeReads()
		s.routePromQL(s.metrics)
		s.routeAlertReads()
		s.routeAdminReads()
		s.routePeopleReads()
	}
	s.handleWith("/", func(r *http.Request) (any, error) {
		if role := RoleFor(r); role != cfg.Role {
			return nil, apierr.New(apierr.NotFound, "this node's role is %s: if that call exists, %s nodes answer it", cfg.Role, role)
		}
		return nil, apierr.New(apierr.NotFound, "there is no call %s %.200s", r.Method, r.URL.Path)
	}, writeNoSuchCall)
	if cfg.Writes == nil && cfg.Reads == nil {
		return refuseMisdirected(cfg.Name, refuseUncleanPaths(s.mux))
	}
	s.routeLokiProbe()
	s.routeSourceReads()
	return refuseMisdirected(cfg.Name, refuseUncleanPaths(elastic.RouteProbes(s.mux)))
}

var cancelPath = regexp.MustCompile(`^/v1/(tenants/[^/]+/)?queries/`)

// RoleFor returns the role that answers a call: query if it reads, ingest if it writes.
func RoleFor(r *http.Request) cluster.Role {
	cancels := r.Method == http.MethodDelete && cancelPath.MatchString(r.URL.Path)
	if r.Method == http.MethodGet || r.Method == http.MethodHead || r.URL.Path == "/v1/query" || r.URL.Path == exportPath || isTail(r) || cancels || prom.IsQuery(r.URL.Path) {
		return cluster.Query
	}
	return cluster.Ingest
}

func (s *server) handle(route string, call func(*http.Request) (any, error)) {
	s.handleWith(route, call, writeErrorOf)
}

func writeErrorOf(w http.ResponseWriter, _ *http.Request, err error) { WriteError(w, err) }

func (s *server) handleWith(pattern string, call func(*http.Request) (any, error), fail func(http.ResponseWriter, *http.Request, error)) {
	route := s.meter(strings.Replace(pattern, "...}", "}", 1))
	s.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) { route.serve(w, withEpoch(r), call, fail) })
}

// meteredRoute counts and times a route's calls.
type meteredRoute struct {
	of        *server
	name      string
	durations prometheus.Observer
	succeeded prometheus.Counter
}

func (s *server) meter(route string) meteredRoute {
	for _, code := range apierr.Codes {
		s.requests.WithLabelValues(route, string(code))
	}
	return meteredRoute{s, route, s.durations.WithLabelValues(route), s.requests.WithLabelValues(route, "ok")}
}

// serve sends a call's reply as JSON, unless that is an http.Handler and so sends itself.
func (m *meteredRoute) serve(w http.ResponseWriter, r *http.Request, call func(*http.Request) (any, error), fail func(http.ResponseWriter, *http.Request, error)) {
	began := time.Now()
	if reply, err := m.of.survive(m.name, call, r); err != nil {
		m.of.requests.WithLabelValues(m.name, string(apierr.From(err).Code)).Inc()
		fail(w, r, err)
	} else if own, ok := reply.(http.Handler); ok {
		m.succeeded.Inc()
		own.ServeHTTP(w, r)
	} else {
		m.succeeded.Inc()
		writeJSON(w, http.StatusOK, reply)
	}
	m.durations.Observe(time.Since(began).Seconds())
}

// survive turns a panic into a reply, where net/http would only hang up.
func (s *server) survive(route string, call func(*http.Request) (any, error), r *http.Request) (reply any, err error) {
	defer func() {
		if p := recover(); p != nil {
			s.log.Error("panic in a call", "route", route, "panic", p, "stack", string(debug.Stack()))
			err = apierr.New(apierr.Internal, "the node met a bug, and has logged it")
		}
	}()
	return call(r)
}

func (s *server) routeProfiles() {
	for route, serve := range map[string]http.HandlerFunc{
		"GET /debug/pprof/":        pprof.Index,
		"GET /debug/pprof/profile": pprof.Profile,
		"GET /debug/pprof/trace":   pprof.Trace,
		"GET /debug/flight":        func(w http.ResponseWriter, _ *http.Request) { writeJSON(w, http.StatusOK, s.Flight()) },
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

// settingsReply is a dataset's settings as the API writes them.
type settingsReply struct {
	Name          string          `json:"name"`
	Partitions    int             `json:"partitions"`
	Retention     string          `json:"retention"`
	Autoscale     bool            `json:"autoscale"`
	EraseWithin   string          `json:"erase_within"`
	EqualRequests string          `json:"equal_requests,omitempty"`
	Derived       json.RawMessage `json:"derived,omitempty"`
	Weight        string          `json:"weight,omitempty"`
}
