package api

import (
	"encoding/base64"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/access"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/gateway/elastic"
	"github.com/lanternwatch/shardlog/internal/gateway/loki"
	"github.com/lanternwatch/shardlog/internal/gateway/otlp"
	"github.com/lanternwatch/shardlog/internal/gateway/prom"
)

type errorWriter = func(http.ResponseWriter, *http.Request, error)

// routeShippers adds the protocols by which others' clients send events.
func (s *server) routeShippers() {
	for _, signal := range otlp.Signals {
		for _, route := range signal.Routes {
			s.handleShipper(route, otlp.WriteError, func(r *http.Request, t control.Grant) (any, error) {
				return otlp.Export(s.Intake, signal, r, ingestTenant(t), t.Limits)
			})
		}
	}
	for _, route := range elastic.BulkRoutes {
		s.handleShipper(route, elastic.WriteError, func(r *http.Request, t control.Grant) (any, error) {
			return elastic.Bulk(s.Intake, r, ingestTenant(t), t.Limits)
		})
	}
	s.handleShipper("POST "+loki.PushPath, loki.WriteError, func(r *http.Request, t control.Grant) (any, error) {
		return loki.Push(s.Intake, r, ingestTenant(t), t.Limits)
	})
	s.mux.Handle("GET /{$}", elastic.Info)
}

// routeLokiProbe goes on query nodes too, since that is where a proxy sends a GET.
func (s *server) routeLokiProbe() {
	s.mux.HandleFunc("GET /ready", func(w http.ResponseWriter, r *http.Request) {
		if err := s.Ready(); err != nil {
			loki.WriteError(w, r, err)
			return
		}
		_, _ = io.WriteString(w, "ready\n") // the client has left
	})
}

func (s *server) handleShipper(route string, fail errorWriter, call func(*http.Request, control.Grant) (any, error)) {
	s.handleWith(route, func(r *http.Request) (any, error) {
		if token, ok := passwordOf(r); ok {
			r.Header.Set("Authorization", "Bearer "+token)
		}
		grant, err := s.authorize(r, access.Ingest)
		if err != nil {
			return nil, err
		}
		return call(r, grant)
	}, fail)
}

// passwordOf finds a token that was sent as a Basic password, or as an Elasticsearch API key.
func passwordOf(r *http.Request) (token string, ok bool) {
	if _, password, ok := r.BasicAuth(); ok {
		return password, true
	}
	scheme, key, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	// Clients send a key as it is, or else encode "id:key".
	decoded, err := base64.StdEncoding.DecodeString(key)
	if _, secret, hasID := strings.Cut(string(decoded), ":"); err == nil && hasID {
		key = secret
	}
	return key, strings.EqualFold(scheme, "ApiKey")
}

func isRsyslogsDocument(r *http.Request) bool {
	return r.Method == http.MethodPost && elastic.IsRsyslog(r) && !strings.HasPrefix(r.URL.Path, "/v1/") && strings.Count(r.URL.Path, "/") <= 3
}

// writeNoSuchCall answers a call that no route takes.
func writeNoSuchCall(w http.ResponseWriter, r *http.Request, err error) {
	if isRsyslogsDocument(r) {
		elastic.WriteError(w, r, apierr.New(apierr.UnsupportedMediaType, `documents are taken only by _bulk: set bulkmode="on"`))
		return
	}
	WriteError(w, err)
}

// shipperErrorWriter returns nil unless the request is in a shipper's protocol.
func shipperErrorWriter(r *http.Request) errorWriter {
	for _, signal := range otlp.Signals {
		if slices.Contains(signal.Routes, r.Method+" "+r.URL.Path) {
			return otlp.WriteError
		}
	}
	switch {
	case elastic.IsBulk(r.URL.Path) || isRsyslogsDocument(r):
		return elastic.WriteError
	case r.URL.Path == loki.PushPath:
		return loki.WriteError
	case r.URL.Path == prom.WritePath:
		return prom.WriteError
	case prom.IsQuery(r.URL.Path):
		return prom.WriteQueryError
	}
	return nil
}
