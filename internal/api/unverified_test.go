package api

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
)

type countingReads struct {
	Reads
	unverified int
}

func (r *countingReads) CountUnverified() { r.unverified++ }

func TestAQueryWhoseTokenCannotBeVerifiedIsCounted(t *testing.T) {
	logs, quiet := logtest.New(func(logtypes.Shard) log.Machine { return control.NewMachine() }), slog.New(slog.DiscardHandler)
	logs.SetHook(func(context.Context, logtest.Call) error { return errors.New("no log node can be reached") })
	reads := new(countingReads)
	handler := NewHandler(Config{Cluster: &cluster.File{AdminToken: "admin"}, View: control.NewView(logs, nil, quiet), Reads: reads}, quiet, prometheus.NewRegistry())
	hungUp, cancel := context.WithCancel(t.Context())
	cancel()
	for _, c := range []struct {
		ctx                 context.Context
		method, path, token string
		status, counted     int
	}{
		{t.Context(), "POST", "/v1/query", "some", http.StatusServiceUnavailable, 1},
		{t.Context(), "POST", "/v1/query", "", http.StatusUnauthorized, 0},
		{t.Context(), "GET", "/v1/datasets", "some", http.StatusServiceUnavailable, 0},
		{hungUp, "POST", "/v1/query", "some", http.StatusServiceUnavailable, 0},
	} {
		reads.unverified = 0
		r, w := httptest.NewRequestWithContext(c.ctx, c.method, c.path, nil), httptest.NewRecorder()
		r.Header.Set("Authorization", "Bearer "+c.token)
		handler.ServeHTTP(w, r)
		if w.Code != c.status || reads.unverified != c.counted {
			t.Errorf("%+v: got %d, and %d were counted", c, w.Code, reads.unverified)
		}
	}
}

func TestAQuerysTimeoutBoundsTheCheckOfItsToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		logs, quiet := logtest.New(func(logtypes.Shard) log.Machine { return control.NewMachine() }), slog.New(slog.DiscardHandler)
		logs.SetHook(func(ctx context.Context, _ logtest.Call) error {
			<-ctx.Done()
			return ctx.Err()
		})
		reads := new(countingReads)
		handler := NewHandler(Config{Cluster: &cluster.File{AdminToken: "admin"}, View: control.NewView(logs, nil, quiet), Reads: reads}, quiet, prometheus.NewRegistry())
		r, w := httptest.NewRequest("POST", "/v1/query", strings.NewReader(`{"sql": "SELECT 1", "timeout": "500ms"}`)), httptest.NewRecorder()
		r.Header.Set("Authorization", "Bearer some")
		began := time.Now()
		handler.ServeHTTP(w, r)
		if took := time.Since(began); w.Code != http.StatusServiceUnavailable || took != 500*time.Millisecond || reads.unverified != 1 {
			t.Errorf("got %d after %v, and %d were counted", w.Code, took, reads.unverified)
		}
	})
}

func TestADryRunsTimeoutBoundsTheCheckOfItsToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		logs, quiet := logtest.New(func(logtypes.Shard) log.Machine { return control.NewMachine() }), slog.New(slog.DiscardHandler)
		logs.SetHook(func(ctx context.Context, _ logtest.Call) error {
			<-ctx.Done()
			return ctx.Err()
		})
		handler := NewHandler(Config{Cluster: &cluster.File{AdminToken: "admin"}, View: control.NewView(logs, nil, quiet), Writes: new(ingest.Node)}, quiet, prometheus.NewRegistry())
		r, w := httptest.NewRequest("POST", "/v1/datasets/d/deletes", strings.NewReader(`{"where": "true", "dry_run": true, "timeout": "500ms"}`)), httptest.NewRecorder()
		r.Header.Set("Authorization", "Bearer some")
		began := time.Now()
		handler.ServeHTTP(w, r)
		if took := time.Since(began); w.Code != http.StatusServiceUnavailable || took != 500*time.Millisecond {
			t.Errorf("got %d after %v", w.Code, took)
		}
	})
}
