package api

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lanternwatch/shardlog/internal/base/access"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/gateway/prom"
)

func (s *server) routeRemoteWrite() {
	s.handleShipper("POST "+prom.WritePath, prom.WriteError, func(r *http.Request, t control.Grant) (any, error) {
		return prom.Write(s.Intake, r, ingestTenant(t))
	})
}

func (s *server) routePromQL(metrics prometheus.Registerer) {
	const stepsShare, seriesShare = 50, 100
	engine := prom.NewEngine(s.Reads)
	engine.Keep(int(s.MemoryBytes/stepsShare), int(s.MemoryBytes/seriesShare))
	promauto.With(metrics).NewCounterFunc(prometheus.CounterOpts{
		Name: "shardlog_query_recalled_series_total", Help: "Series of PromQL queries whose labels were taken from an earlier query.",
	}, func() float64 { return float64(engine.RecalledSeries()) })
	promauto.With(metrics).NewCounterFunc(prometheus.CounterOpts{
		Name: "shardlog_query_reused_steps_total", Help: "Steps of PromQL range queries that were taken from an earlier answer.",
	}, func() float64 { return float64(engine.ReusedSteps()) })
	for path, call := range prom.Calls {
		for _, method := range []string{http.MethodGet, http.MethodPost} {
			s.handleWith(method+" "+path, func(r *http.Request) (any, error) {
				if _, password, isBasic := r.BasicAuth(); isBasic {
					r.Header.Set("Authorization", "Bearer "+password)
				}
				grant, err := s.authorize(r, access.Query)
				if unverified(r.Context(), err) {
					s.Reads.CountUnverified()
				}
				if err != nil {
					return nil, err
				}
				defer s.bodies.charge(r, grant.Tenant.ID).close()
				return call(engine, r, reader(grant))
			}, prom.WriteQueryError)
		}
	}
}
