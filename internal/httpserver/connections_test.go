package httpserver

import (
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/ingest/memory"
	"github.com/lanternwatch/shardlog/internal/shard"
)

func TestIdleConnectionsMakeWayAndBusyOnesDoNot(t *testing.T) {
	cs := newConnections(2)
	connect := func() net.Conn {
		c, _ := net.Pipe()
		cs.track(c, http.StateNew)
		return c
	}
	withToken := func(ended bool) net.Conn {
		c := connect()
		r := cs.begin(c)
		r.setAuthenticated(true)
		if ended {
			r.end()
		}
		return c
	}
	wantClosed := func(what string, c net.Conn) {
		t.Helper()
		c.SetReadDeadline(time.Now().Add(time.Minute))
		if _, err := c.Read(make([]byte, 1)); err != io.ErrClosedPipe {
			t.Fatalf("%s: %v", what, err)
		}
		cs.track(c, http.StateClosed)
	}
	busy, idle := withToken(false), withToken(true)
	silent := connect()
	wantClosed("the idle one", idle)
	second := withToken(false)
	wantClosed("the silent one", silent)
	wantClosed("one too many", connect())
	cs.track(second, http.StateClosed)
	last := connect()
	for _, c := range []net.Conn{busy, last} {
		if _, open := cs.open[c]; !open || c.SetDeadline(time.Time{}) != nil {
			t.Error("a connection within the bound was closed")
		}
	}
}

func TestACrowdIsReadBeforeItIsEvicted(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		cs := newConnections(10)
		var served sync.WaitGroup
		for range 100 {
			c, _ := net.Pipe()
			cs.track(c, http.StateNew)
			served.Go(func() {
				time.Sleep(capacityWait / 2) // the process is busy
				cs.track(c, http.StateActive)
				if c.SetDeadline(time.Time{}) != nil {
					t.Error("a connection was closed with its request unread")
				}
				cs.track(c, http.StateClosed)
			})
		}
		served.Wait()
	})
}

func TestConnectionsFitTheBudget(t *testing.T) {
	const budget = 256 << 20
	if int64(ConnectionLimit(budget))*connectionBytes > budget/4 {
		t.Errorf("%d connections are allowed", ConnectionLimit(budget))
	}
}

func TestOnlyConnectionsInUseMakeACrowd(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		cs := newConnections(10)
		for range 10 {
			if cs.crowded() {
				t.Fatal("crowded with room to spare")
			}
			c, _ := net.Pipe()
			cs.track(c, http.StateNew)
		}
		fresh := cs.crowded()
		time.Sleep(minIdle)
		if !fresh || cs.crowded() {
			t.Errorf("crowded is %v at first, and %v once they have rested", fresh, cs.crowded())
		}
	})
}

func TestRequestsWithoutATokenHoldNothing(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		cs := newConnections(100)
		connect := func() (net.Conn, *request) {
			c, _ := net.Pipe()
			cs.track(c, http.StateNew)
			return c, cs.begin(c)
		}
		kept, r := connect()
		r.setAuthenticated(true)
		r.end()
		for range 1000 {
			connect() // and the request never ends
		}
		newcomer, _ := connect()
		if cs.open[kept] == nil || cs.open[newcomer] == nil || len(cs.open) > 100 {
			t.Errorf("%d are open, the idle client's is %v, and the newcomer's %v", len(cs.open), cs.open[kept], cs.open[newcomer])
		}
		cs.begin(newcomer)
		if cs.open[newcomer] != nil {
			t.Error("a stranger may go on opening streams")
		}
	})
}

func TestATenantLeavesPlacesForOthers(t *testing.T) {
	cs := newConnections(12)
	var requests []*request
	admitted := func(tenant shard.TenantID) (n int) {
		for range 20 {
			r := cs.begin(nil)
			requests = append(requests, r)
			if r.setTenant(tenant) {
				n++
			}
		}
		return n
	}
	if first, second, third := admitted(1), admitted(2), admitted(3); first != 6 || second != 3 || third != 2 {
		t.Errorf("three tenants got %d, %d and %d of 12 places", first, second, third)
	}
	for _, r := range requests {
		r.end()
	}
	if len(cs.byTenant) != 0 || admitted(3) != 6 {
		t.Error("requests that have ended still count")
	}
}

func TestStrangersGiveWayToALargeRequest(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		const budget, largest = 512 << 20, 448 << 20
		ceiling := memory.NewCeiling(largest)
		cs := connectionsBeside(ceiling, budget)
		connect := func(n int) (last net.Conn) {
			for range n {
				last, _ = net.Pipe()
				cs.track(last, http.StateNew)
			}
			return last
		}
		client := connect(1)
		cs.begin(client).setAuthenticated(true)
		connect(cs.limit - 1)
		if len(cs.open) != cs.limit {
			t.Fatalf("with memory to spare, %d of %d connections are open", len(cs.open), cs.limit)
		}
		held := memory.NewBudget(memory.Limits{Total: largest, Ceiling: ceiling}).Reserve(1)
		if err := held.Grow(largest); err != nil {
			t.Fatal(err)
		}
		for _, more := range []int{0, cs.limit} {
			connect(more)
			if len(cs.open) > minConnections+2 || cs.open[client] == nil {
				t.Errorf("after %d more, %d connections are open, and the client's is %v", more, len(cs.open), cs.open[client])
			}
		}
	})
}

func TestTheLargestBatchFitsBesideATenantsConnections(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		const budget, largest, buffer = 512 << 20, 448 << 20, 462 << 20
		ceiling := memory.NewCeiling(largest).Within(buffer)
		cs := connectionsBeside(ceiling, budget)
		// send begins as many of n requests as the tenant is allowed, each on a new connection.
		send := func(tenant shard.TenantID, n int) (begun []*request) {
			for range n {
				conn, _ := net.Pipe()
				cs.track(conn, http.StateNew)
				r := cs.begin(conn)
				r.setAuthenticated(true)
				if !r.setTenant(tenant) {
					r.end()
					break
				}
				begun = append(begun, r)
			}
			return begun
		}
		batch := memory.NewBudget(memory.Limits{Total: budget / 2, Ceiling: ceiling}).Reserve(1)
		slow := send(2, 1000)
		if err := batch.Grow(largest); err != memory.ErrExhausted {
			t.Fatalf("beside %d requests in progress, the largest batch gets: %v", len(slow), err)
		}
		for _, r := range slow {
			r.end()
		}
		if err := batch.Grow(largest); err != nil || len(cs.open) > minConnections {
			t.Fatalf("once they are idle, %d connections are left, and the largest batch gets: %v", len(cs.open), err)
		}
		slow = send(2, 1000)
		if largest+len(slow)*connectionBytes > buffer {
			t.Errorf("%d requests began beside the largest batch", len(slow))
		}
		if len(send(3, 1)) == 0 {
			t.Error("a tenant that holds nothing is shut out")
		}
	})
}

func TestOnlyTenantsGetAnIngestNodesExtraConnections(t *testing.T) {
	for _, withToken := range []bool{false, true} {
		simtime.Test(t, func(t *testing.T) {
			cs, want := newConnections(20), 20
			cs.capacity = 40
			for range 100 {
				c, _ := net.Pipe()
				cs.track(c, http.StateNew)
				r := cs.begin(c)
				r.setAuthenticated(withToken)
				r.end()
			}
			if withToken {
				want = 40
			}
			if len(cs.open) != want {
				t.Errorf("%d connections are open, want %d", len(cs.open), want)
			}
		})
	}
}
