package api

import (
	"errors"
	"net/http"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/httpserver"
	"github.com/lanternwatch/shardlog/internal/operator"
)

// routeNode adds the calls that every node answers about itself.
func (s *server) routeNode() {
	ok := map[string]string{"status": "ok"}
	s.handle("GET /healthz", func(*http.Request) (any, error) { return ok, nil })
	s.handleWith("GET /readyz", func(*http.Request) (any, error) { return ok, s.health() }, func(w http.ResponseWriter, _ *http.Request, err error) {
		if errors.Is(err, operator.ErrDegraded) {
			w.Header().Set(operator.DegradedHeader, "true")
		}
		WriteError(w, err)
	})
	s.handle("GET "+httpserver.ProofPath, func(*http.Request) (any, error) { return httpserver.ServeProof(s.Cluster.Secret, s.Name), nil })
	s.handleAdmin("GET /v1/node", func(*http.Request) (any, error) {
		status := operator.NodeStatus{Ready: true}
		if err := s.health(); err != nil {
			status = operator.NodeStatus{Problem: apierr.From(err).Message}
		}
		if s.Warning != nil {
			status.Warning = s.Warning()
		}
		if s.Yielding != nil && s.Yielding() {
			status = operator.NodeStatus{Ready: true, Warning: "much of its machine's processor time is stolen, so other nodes do its work while they have room"}
		}
		if s.Detail != nil {
			status.Detail = s.Detail()
		}
		status.ViewAgeSeconds = s.View.Age().Truncate(time.Second).Seconds()
		if s.Versions != nil {
			status.Versions = s.Versions.Spoken()
		}
		status.Vitals = s.vitals()
		return status, nil
	})
	s.handleAdmin("GET "+httpserver.ConditionPath, s.condition)
	s.handleAdmin("PUT /v1/node/version", s.raiseFloor)
	s.handleAdmin("PUT /v1/node/listed", s.listNodes)
	s.handleAdmin("GET "+operator.ZonesPath, func(*http.Request) (any, error) { return s.View.Zones(), nil })
	s.handleAdmin("GET "+operator.MembersPath, func(*http.Request) (any, error) { return operator.KnownTo(s.View), nil })
	s.handleAdmin("GET /v1/node/control", s.lendControl)
	if s.Witness != nil {
		s.routeWitness()
	}
	if s.LogNode != nil {
		s.routeLogNode()
	}
}

// health returns nil if the node can do all of its job.
func (s *server) health() error {
	err := s.Ready()
	if err != nil || s.Problem == nil {
		return err
	}
	err = s.Problem()
	if err != nil {
		return apierr.New(apierr.Unavailable, "%w: %v", operator.ErrDegraded, err)
	}
	return nil
}

// vitalMetrics are the metrics that a node's status carries, by their names there.
var vitalMetrics = map[string]string{
	"shardlog_ingest_events_total":    "events",
	"shardlog_query_requests_total":   "queries",
	"shardlog_replay_lag_seconds":     "replay_lag_seconds",
	"shardlog_compaction_debt_blocks": "compaction_debt_blocks",
	"process_cpu_seconds_total":       "cpu_seconds",
	"process_resident_memory_bytes":   "memory_bytes",
}

func (s *server) vitals() map[string]float64 {
	families, _ := s.metrics.Gather() // what failed is left out
	vitals := map[string]float64{}
	for _, f := range families {
		if name, ok := vitalMetrics[f.GetName()]; ok {
			for _, m := range f.Metric {
				vitals[name] += m.GetCounter().GetValue() + m.GetGauge().GetValue()
			}
		}
	}
	return vitals
}

// refuseMisdirected keeps a node from answering for a dead one whose address has come to lead here.
func refuseMisdirected(name string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if wanted := r.Header.Get(operator.WantedHeader); wanted != "" && name != "" && wanted != name {
			WriteError(w, apierr.New(apierr.Unavailable, "the address of %.63s leads to another node: correct the cluster file, or what the address leads to", wanted))
			return
		}
		next.ServeHTTP(w, r)
	})
}
