package proxy

import (
	"net/http"
	"testing"

	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/httpserver"
)

func TestCallsReachANodeThatJoinedAfterTheProxyStarted(t *testing.T) {
	file := &cluster.File{Secret: "the cluster's secret"}
	node := http.NewServeMux()
	node.Handle(httpserver.ProofPath, httpserver.ServeProof(file.Secret, "ingest-2"))
	node.HandleFunc("/", func(http.ResponseWriter, *http.Request) {})
	p := New(nil, nil, nil, quiet).Of(file)
	p.SetMembers([]cluster.Member{{Name: "ingest-2", Role: cluster.Ingest, HTTP: serve(t, node)}})
	if status, text := post(t, "http://"+serve(t, p)+"/v1/datasets/d/events", nil); status != http.StatusOK {
		t.Errorf("%d %s", status, text)
	}
}

func TestAListenerThatCallsCannotUseIsNotReady(t *testing.T) {
	stranger := serve(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	p := New([]cluster.Member{{Name: "ingest-1", Role: cluster.Ingest, HTTP: stranger}}, nil, nil, quiet).Of(&cluster.File{Secret: "secret"})
	if p.checkWrites(t.Context()) == nil {
		t.Error("it passed its probe")
	}
}
