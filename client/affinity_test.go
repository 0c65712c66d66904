package client

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/lanternwatch/shardlog/client/affinity"
)

func TestBatchesGoToTheirGathererUnlessItFails(t *testing.T) {
	const nodes = 4
	var forwarded, failed, failing atomic.Int32
	failing.Store(-1)
	var urls []string
	for node := range nodes {
		urls = append(urls, serve(t, func(w http.ResponseWriter, r *http.Request) {
			if int(failing.Load()) == node {
				failed.Add(1)
				refuse(w, http.StatusServiceUnavailable, "unavailable")
				return
			}
			gatherer := int(sha256.Sum256([]byte(r.Header.Get("Idempotency-Key")))[0] % nodes)
			if gatherer != node {
				forwarded.Add(1)
			}
			w.Header().Set(affinity.Header, fmt.Sprintf("n%d n%d %d", gatherer, node, nodes))
			fmt.Fprint(w, `{"events": 1}`)
		}))
	}
	c := connect(t, urls...)
	send := func() {
		for key := range 100 {
			if _, err := c.Send(t.Context(), "d", Batch{Body: []byte("{}"), Key: fmt.Sprint(key)}); err != nil {
				t.Fatal(err)
			}
		}
	}
	send()
	if forwarded.Load() > 2*nodes {
		t.Errorf("%d batches missed their gatherer", forwarded.Load())
	}
	usual := c.writes.current.Load()
	failing.Store(int32(usual+1) % nodes)
	send()
	if failed.Load() != 1 || c.writes.current.Load() != usual {
		t.Errorf("a failing gatherer got %d tries, or the usual address has changed", failed.Load())
	}
}
