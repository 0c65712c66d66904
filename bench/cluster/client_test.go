package cluster

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func clientOf(t *testing.T, handlers ...http.HandlerFunc) *Client {
	var c Cluster
	for _, h := range handlers {
		server := httptest.NewServer(h)
		t.Cleanup(server.Close)
		c.Nodes = append(c.Nodes, Node{Role: "ingest", HTTP: server.URL + "/prefix"}) // as bench/peers has it
	}
	client := NewClient(&c)
	t.Cleanup(client.Close)
	return client
}

func TestCallsLeaveAPausedNode(t *testing.T) {
	paused := func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }
	client := clientOf(t, paused, func(http.ResponseWriter, *http.Request) {})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var calls sync.WaitGroup
	for i := range 60 {
		calls.Go(func() {
			if _, err := client.Call(ctx, &Request{Method: http.MethodPost, Path: "/", Lean: i%2 == 0}); err != nil {
				t.Error(err)
			}
		})
	}
	calls.Wait()
}

func TestInsistGivesUpOnlyWhenNothingWasSaved(t *testing.T) {
	for status, wantSaved := range map[int]bool{http.StatusTooManyRequests: false, http.StatusInternalServerError: true} {
		var tries atomic.Int64
		client := clientOf(t, func(w http.ResponseWriter, _ *http.Request) {
			if tries.Add(1) == 1 {
				w.WriteHeader(status)
			}
		})
		reply, err := client.Insist(t.Context(), &Request{Method: http.MethodPost, Path: "/"}, time.Now())
		if (err == nil) != wantSaved || reply.Unsure != wantSaved || reply.Refusal == nil {
			t.Errorf("after a %d: %+v, %v", status, reply, err)
		}
	}
}

func TestMeterKeepsTheCPUOfARestartedNode(t *testing.T) {
	var reads atomic.Int64
	meter := NewMeter(clientOf(t, func(w http.ResponseWriter, _ *http.Request) {
		n := reads.Add(1)
		fmt.Fprintf(w, "# HELP x\n%s %d\n%s %d\nx{a=\"b c\"} 1\nx{a=\"d\"} 2e0\n", metricCPU, 5*n, metricStarted, 100*n)
	}), "x")
	meter.Read(t.Context())
	if u := meter.Read(t.Context()); u.Roles["ingest"].CPUSeconds != 15 || u.Sums["x"] != 3 {
		t.Errorf("got %+v", u)
	}
}

func TestALeanTryWithNoReplyIsUnsure(t *testing.T) {
	var tries atomic.Int64
	client := clientOf(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost && tries.Add(1) == 1 {
			panic(http.ErrAbortHandler)
		}
		w.Header().Set("Shardlog-Shard", r.Header.Get("Idempotency-Key"))
	})
	reply, err := client.Call(t.Context(), &Request{Method: http.MethodPost, Path: "/", Key: "7", Lean: true})
	if err != nil || !reply.Unsure || client.Dropped() != 1 || reply.Header.Get("Shardlog-Shard") != "7" {
		t.Errorf("%+v, %v, %d dropped", reply, err, client.Dropped())
	}
}
