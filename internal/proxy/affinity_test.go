package proxy

import (
	"io"
	"net/http"
	"testing"

	"github.com/lanternwatch/shardlog/client/affinity"
	"github.com/lanternwatch/shardlog/internal/cluster"
)

func TestCallsGoToTheHintedNodeWhileItIsReady(t *testing.T) {
	var members []cluster.Member
	for _, name := range []string{"a", "b", "c"} {
		members = append(members, cluster.Member{Name: name, Role: cluster.Ingest, HTTP: serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set(affinity.Header, affinity.Hint{To: "b", From: name, Parts: 1}.String())
			io.WriteString(w, name)
		}))})
	}
	p := New(members, nil, nil, quiet)
	url := "http://" + serve(t, p) + writePath
	first, err := http.Post(url, "", nil)
	if err != nil || first.Body.Close() != nil || first.Header.Get(affinity.Header) != "" {
		t.Fatalf("got %v, %v", first, err)
	}
	for _, state := range []health{ready, notReady, silent, ready} {
		p.pool(cluster.Ingest).backends[1].set(state)
		for range 20 {
			if _, node := post(t, url, nil); (node == "b") != (state == ready) {
				t.Fatalf("%s answered while b was in state %d", node, state)
			}
		}
	}
}
