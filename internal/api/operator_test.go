package api

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/operator"
)

// A restored cluster has the original's admin token, and one of the original's nodes still runs at one of its addresses.
func TestANodeTakesNoEvidenceFromAnotherClusters(t *testing.T) {
	original := &cluster.File{ID: "original", AdminToken: "shared"}
	cfg := Config{Cluster: original, Role: cluster.Compactor, View: unreadView(original), Witness: witness{0: logtypes.StartOfHistory(5)}}
	handler := NewHandler(cfg, slog.New(slog.DiscardHandler), prometheus.NewRegistry())
	server := httptest.NewServer(handler)
	defer server.Close()
	peer := cluster.Member{Name: "compactor-1", Role: cluster.Compactor, HTTP: server.Listener.Addr().String()}
	for id, want := range map[string]uint64{"original": 5, "restored": 0} {
		nodes := operator.NewNodes(nil)
		nodes.Cluster = id
		if got := nodes.Histories(t.Context(), &cluster.File{AdminToken: "shared", Nodes: []cluster.Node{{Member: peer}}}, ""); got[0] != want {
			t.Errorf("a node of the %s cluster hears of the histories %v", id, got)
		}
	}
}

func TestANodeDoesNotAnswerForAnother(t *testing.T) {
	server := httptest.NewServer(refuseMisdirected("blob-1", http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})))
	defer server.Close()
	for name, want := range map[string]bool{"blob-1": true, "blob-3": false} {
		err := operator.NewNodes(nil).Probe(t.Context(), cluster.Member{Name: name, HTTP: server.Listener.Addr().String()})
		if (err == nil) != want {
			t.Errorf("as %s: %v", name, err)
		}
	}
}

// unreadView has never read the control log.
func unreadView(file *cluster.File) *control.View {
	logs := logtest.New(logtest.NewChain)
	logs.SetHook(func(context.Context, logtest.Call) error { return log.ErrUnavailable })
	return control.NewView(logs, file.Founders(), slog.New(slog.DiscardHandler))
}

type witness map[logtypes.Shard]logtypes.Position

func (w witness) Positions() map[logtypes.Shard]logtypes.Position { return w }
func (witness) Histories() map[logtypes.Shard]uint64              { return nil }
func (witness) Raise(map[logtypes.Shard]uint64)                   {}
