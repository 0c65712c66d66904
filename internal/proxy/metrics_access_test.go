package proxy

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/httpserver"
)

// KN27. The callers' addresses are only labels on requests that are made in memory.
func TestMetricsNeedATokenBeyondLoopback(t *testing.T) {
	var tenantsStatus atomic.Int32
	node := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch status := int(tenantsStatus.Load()); {
		case r.URL.Path != "/v1/me":
			fmt.Fprintln(w, "shardlog_events_total 7")
		case r.Header.Get("Authorization") != "Bearer tenant" && status != http.StatusServiceUnavailable:
			w.WriteHeader(http.StatusUnauthorized)
		case status == http.StatusOK:
			w.Header().Set(httpserver.AuthenticatedHeader, "1")
		default:
			w.WriteHeader(status)
		}
	}))
	members := []cluster.Member{{Name: "query-1", Role: cluster.Query, HTTP: node}}
	p := New(members, members, nil, quiet)
	p.adminHashes = []string{cluster.HashToken("admin")}
	const far = "192.0.2.1:1234"
	for _, c := range []struct {
		from, token string
		node, want  int
	}{
		{"127.0.0.1:1234", "", 200, 200},
		{"[::1]:1234", "", 200, 200},
		{far, "", 200, 401},
		{far, "wrong", 200, 401},
		{far, "admin", 503, 200},
		{far, "tenant", 503, 503},
		{far, "tenant", 200, 200},
		{far, "tenant", 503, 200}, // an outage
		{far, "tenant", 401, 401}, // a revocation
		{far, "tenant", 503, 503},
	} {
		tenantsStatus.Store(int32(c.node))
		r, reply := httptest.NewRequest(http.MethodGet, "/metrics", nil), httptest.NewRecorder()
		r.RemoteAddr = c.from
		r.Header.Set("X-Forwarded-For", "127.0.0.1")
		if c.token != "" {
			r.Header.Set("Authorization", "Bearer "+c.token)
		}
		p.ServeHTTP(reply, r)
		if reply.Code != c.want || strings.Contains(reply.Body.String(), "shardlog_events_total") != (c.want == http.StatusOK) {
			t.Errorf("%+v: got %d, %s", c, reply.Code, reply.Body)
		}
	}
}
