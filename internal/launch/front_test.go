package launch

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/httpserver"
	"github.com/lanternwatch/shardlog/internal/operator"
	"github.com/lanternwatch/shardlog/internal/proxy"
)

// The joiner is in the control log, but not in the file of a host that was away when it joined.
func TestAFrontUsesAMemberThatItsFileLacks(t *testing.T) {
	file := &cluster.File{Secret: "the cluster's secret", AdminToken: "token"}
	serve := func(name string, role cluster.Role, reply any) cluster.Member {
		node := http.NewServeMux()
		node.Handle(httpserver.ProofPath, httpserver.ServeProof(file.Secret, name))
		node.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(reply) })
		server := httptest.NewServer(node)
		t.Cleanup(server.Close)
		return cluster.Member{Name: name, Role: role, Host: name, HTTP: server.Listener.Addr().String()}
	}
	joiner := serve("ingest-2", cluster.Ingest, nil)
	file.Nodes = []cluster.Node{{Member: serve("blob-1", cluster.Blob, map[string]any{"members": []cluster.Member{joiner}})}}

	p := proxy.New(nil, nil, nil, slog.New(slog.DiscardHandler)).Of(file)
	go followMembers(t.Context(), p, filepath.Join(t.TempDir(), "unreadable.json"), file, file.Nodes, operator.NewNodes(nil).Of(file))
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		reply := httptest.NewRecorder()
		p.ServeHTTP(reply, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/datasets/d/events", nil))
		if reply.Code == http.StatusOK {
			return
		}
		if time.Now().After(deadline) {
			t.Fatal(reply.Body)
		}
	}
}
