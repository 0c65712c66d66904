package proxy

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/cluster"
)

func TestPatienceLastsOnlyWhileANodeIsStarved(t *testing.T) {
	for starvedFor, want := range map[time.Duration]time.Duration{0: abandonAfter, 10 * time.Second: 10 * time.Second, time.Hour: starvedTimeout} {
		simtime.Test(t, func(t *testing.T) {
			began := time.Now()
			ctx, cancel := withStarvedTimeout(t.Context(), abandonAfter, began.Add(starvedTimeout), func() bool { return time.Since(began) < starvedFor })
			defer cancel()
			<-ctx.Done()
			if took := time.Since(began); took != want || context.Cause(ctx) != errSilent {
				t.Errorf("starved for %v: gave up after %v, with %v", starvedFor, took, context.Cause(ctx))
			}
		})
	}
}

// stalledFront returns a proxy to an ingest node that answers nothing until the proxy has twice asked whether it is starved.
func stalledFront(t *testing.T, starved bool) (p *Proxy, url string) {
	awake := make(chan struct{})
	members := []cluster.Member{{Name: "a", Role: cluster.Ingest, HTTP: serve(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		select {
		case <-awake:
		case <-t.Context().Done():
		}
	}))}}
	asked, wake := make(chan struct{}, 1), sync.OnceFunc(func() { close(awake) })
	p = New(members, members, nil, quiet).WaitingFor(func(cluster.Member) bool {
		select {
		case asked <- struct{}{}:
		default:
			wake()
		}
		return starved
	})
	return p, "http://" + serve(t, p)
}

// ND5
func TestAWriteWaitsForAStarvedNodeAndNotForAPausedOne(t *testing.T) {
	t.Parallel()
	for starved, want := range map[bool]int{true: http.StatusOK, false: http.StatusServiceUnavailable} {
		p, url := stalledFront(t, starved)
		go func() {
			b := p.pool(cluster.Ingest).backends[0]
			for b.inFlight.Load() == 0 && beat.Sleep(t.Context(), time.Millisecond) {
			}
			b.probe(t.Context(), 10*time.Millisecond, p.starved)
		}()
		if status, reply := post(t, url+writePath, nil); status != want {
			t.Errorf("starved is %v: got %d %s", starved, status, reply)
		}
	}
}

// LIM2: a late probe had every waiting call sent again, though the node was answering them.
func TestCallsStayWithANodeThatAnswersSomeThoughItsProbeIsLate(t *testing.T) {
	t.Parallel()
	held, probed := make(chan struct{}), make(chan struct{})
	members := []cluster.Member{{Name: "a", Role: cluster.Query, HTTP: serve(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/readyz":
			<-r.Context().Done()
		case "/v1/query":
			close(held)
			<-probed
		}
	}))}}
	p := New(members, members, nil, quiet)
	url := "http://" + serve(t, p)
	go func() {
		defer close(probed)
		<-held
		p.pool(cluster.Query).backends[0].probe(t.Context(), time.Millisecond, func(cluster.Member) bool {
			if reply, err := http.Get(url + "/v1/datasets"); err == nil {
				reply.Body.Close()
			}
			return false
		})
		time.Sleep(50 * time.Millisecond) // in which the call would be given up
	}()
	if status, reply := post(t, url+"/v1/query", nil); status != http.StatusOK {
		t.Errorf("got %d %s", status, reply)
	}
}

// ND5
func TestAScrapeWaitsForAStarvedNodeUnlessItsCallerCannot(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		starved      bool
		deadline, up string
	}{"starved": {true, "", "1"}, "paused": {false, "", "0"}, "starved, for Prometheus": {true, "10", "0"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, url := stalledFront(t, c.starved)
			req, _ := http.NewRequest(http.MethodGet, url+"/metrics", nil)
			req.Header.Set(deadlineHeader, c.deadline)
			reply, err := http.DefaultClient.Do(req)
			if err != nil {
				t.Fatal(err)
			}
			defer reply.Body.Close()
			if page, _ := io.ReadAll(reply.Body); !strings.Contains(string(page), `shardlog_node_up{node="a",role="ingest"} `+c.up) {
				t.Errorf("got %s", page)
			}
		})
	}
}
