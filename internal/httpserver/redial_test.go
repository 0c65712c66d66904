package httpserver

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/lanternwatch/shardlog/internal/cluster"
)

func TestANodeThatHangsUpAfterAStallIsDialedAgain(t *testing.T) {
	const secret, name = "the cluster's secret", "ingest-1"
	var stalled atomic.Bool
	stalled.Store(true)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if stalled.Swap(false) {
			w.Header().Set("Connection", "close")
		}
		w.Header().Set(proofHeader, proofOf(secret, name, r.URL.Query().Get("nonce")))
		w.WriteHeader(http.StatusNoContent)
	}))
	defer node.Close()
	ctx := context.WithValue(t.Context(), addresseeKey{}, name)
	conn, err := DialNodes(&cluster.File{Secret: secret})(ctx, "tcp", node.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()
}
