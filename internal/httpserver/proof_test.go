package httpserver

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/lanternwatch/shardlog/internal/cluster"
)

func TestOnlyTheNodeThatWasMeantIsSentAToken(t *testing.T) {
	const secret = "the cluster's secret"
	for listener, proof := range map[string]http.HandlerFunc{
		"the node":                    ServeProof(secret, "query-1"),
		"one that takes anything":     func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) },
		"another cluster's node":      ServeProof("another secret", "query-1"),
		"one that asks a node nearby": ServeProof(secret, "query-2"),
	} {
		var tokens atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Header.Get("Authorization") == "" {
				proof(w, r)
			} else {
				tokens.Add(1)
			}
		}))
		defer server.Close()
		node := cluster.Member{Name: "query-1", HTTP: server.Listener.Addr().String()}
		file := &cluster.File{Secret: secret}
		send := func(ctx context.Context) {
			request, _ := http.NewRequestWithContext(ctx, http.MethodGet, server.URL, nil)
			request.Header.Set("Authorization", "Bearer token")
			if reply, err := ClientOf(file).Do(request); err == nil {
				reply.Body.Close()
			}
		}
		send(WithAddressee(t.Context(), node.Name))
		file.Nodes = []cluster.Node{{Member: node}}
		send(t.Context())
		if want := map[bool]int32{true: 2}[listener == "the node"]; tokens.Load() != want {
			t.Errorf("%s was sent %d tokens", listener, tokens.Load())
		}
	}
}
