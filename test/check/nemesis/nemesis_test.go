//go:build linux

package nemesis

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// fakeCluster has blob nodes that all answer through one handler.
func fakeCluster(t *testing.T, size int, handler http.HandlerFunc) *Cluster {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	c := &Cluster{Topology: Topology{Hurry: true}}
	for i := range size {
		c.admit(&node{process: new(os.Process), Member: Member{Name: fmt.Sprint("blob-", i), Role: "blob", HTTP: server.Listener.Addr().String()}})
	}
	return c
}

type served struct{ Clients }

func (served) AwaitService() error { return nil }

// One slow reply after another once used up the time for recovery, and the scrub got the blame.
func TestNoNodeIsAskedOnlyAfterAnotherHasAnswered(t *testing.T) {
	const size = 20
	var asked, passes atomic.Int64
	all := make(chan struct{})
	c := fakeCluster(t, size, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/metrics" {
			fmt.Fprintln(w, "shardlog_blob_scrub_passes_total", passes.Add(1))
			return
		}
		if asked.Add(1) == size {
			close(all)
		}
		select {
		case <-all:
			fmt.Fprint(w, `{"ready":true}`)
		case <-r.Context().Done():
		}
	})
	if err := c.recover(Schedule{Timeout: time.Minute, Clients: served{}}, nil, true); err != nil {
		t.Fatal(err)
	}
}

func TestRecoveryFails(t *testing.T) {
	var scrapes atomic.Int64
	stalled := func() string { return "shardlog_blob_scrub_passes_total 7" }
	moving := func() string { return fmt.Sprint("shardlog_blob_scrub_passes_total ", 2*scrapes.Add(1)) }
	var silentOnce atomic.Bool
	for name, x := range map[string]struct {
		metrics func() string
		damaged func() bool
		want    string
	}{
		"if a node is not whole": {moving, func() bool { return true }, `"damaged":1`},
		"if the scrub stalls":    {stalled, func() bool { return false }, "has not scrubbed"},
		"if the scrub stalls, and its first count was not seen": {func() string {
			if !silentOnce.Swap(true) {
				return ""
			}
			return stalled()
		}, func() bool { return false }, "has not scrubbed"},
		"if what the scrub finds is not repaired": {moving, func() bool { return scrapes.Load() > 0 }, `"damaged":1`},
	} {
		t.Run(name, func(t *testing.T) {
			scrapes.Store(0)
			c := fakeCluster(t, 1, func(w http.ResponseWriter, r *http.Request) {
				switch {
				case r.URL.Path == "/metrics":
					fmt.Fprintln(w, x.metrics())
				case x.damaged():
					fmt.Fprint(w, `{"ready":true,"detail":{"damaged":1}}`)
				default:
					fmt.Fprint(w, `{"ready":true}`)
				}
			})
			err := c.recover(Schedule{Timeout: 2 * time.Second, Clients: served{}}, nil, true)
			if err == nil || !strings.Contains(err.Error(), x.want) {
				t.Fatalf("got %v, want %s", err, x.want)
			}
		})
	}
}

// Otherwise partitions would miss the nodes that join.
func TestACallerIsToldByItsSocket(t *testing.T) {
	l, err := net.Listen("tcp4", anyCaller+":0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	dialled, err := net.Dial("tcp4", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer dialled.Close()
	conn, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	n := newNetwork()
	n.owners.set(3, os.Getppid())
	if got := n.callerOf(conn)(); got != -1 {
		t.Errorf("a stranger was taken for node %d", got)
	}
	n.owners.set(7, os.Getpid())
	if got := n.callerOf(conn)(); got != 7 {
		t.Errorf("node 7 was taken for %d", got)
	}
}

// NP16: a second fault may have the nodes down by the time that a full disk is healed.
func TestAFullDiskCountsIfANodeSaidSoAtAnyTime(t *testing.T) {
	for _, full := range []bool{true, false} {
		var asked atomic.Int64
		var down atomic.Bool
		c := fakeCluster(t, 1, func(w http.ResponseWriter, _ *http.Request) {
			if down.Load() {
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			// It takes a node a while to notice.
			fmt.Fprintf(w, `{"ready":true,"detail":{"disk_full":%v}}`, asked.Add(1) > 1 && full)
		})
		c.nodes[0].mounted = true
		heal := (&strike{Cluster: c}).fullDisk(func(*node) (func() error, error) { return func() error { return nil }, nil })
		for deadline := time.Now().Add(20 * time.Second); asked.Load() < 2 && time.Now().Before(deadline); {
			time.Sleep(pollEvery)
		}
		down.Store(true)
		if bit := heal(); bit != full {
			t.Errorf("the node said that its disk was full: %v; the fault took effect: %v", full, bit)
		}
	}
}

func TestCountersAreAskedForSideBySide(t *testing.T) {
	const size = 20
	var asked atomic.Int64
	all := make(chan struct{})
	c := fakeCluster(t, size, func(w http.ResponseWriter, r *http.Request) {
		if asked.Add(1) == size {
			close(all)
		}
		select {
		case <-all:
			fmt.Fprintln(w, "shardlog_checkpoints_total 1")
		case <-r.Context().Done():
		}
	})
	sums := map[string]float64{}
	c.Count(sums)
	if got := sums["checkpoints_total"]; got != size {
		t.Errorf("%v of %d nodes were counted", got, size)
	}
}
