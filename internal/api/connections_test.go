package api

import (
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/bubble"
)

func TestIdleConnectionsMakeWayAndBusyOnesDoNot(t *testing.T) {
	cs := newConnections(2)
	connect := func(states ...http.ConnState) net.Conn {
		c, _ := net.Pipe()
		for _, s := range append([]http.ConnState{http.StateNew}, states...) {
			cs.track(c, s)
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
	busy, idle := connect(http.StateActive), connect(http.StateActive, http.StateIdle)
	silent := connect()
	wantClosed("the idle one", idle)
	second := connect(http.StateActive)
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
	bubble.Test(t, func(t *testing.T) {
		cs := newConnections(10)
		var served sync.WaitGroup
		for range 100 {
			c, _ := net.Pipe()
			cs.track(c, http.StateNew)
			served.Go(func() {
				time.Sleep(roomWait / 2) // the process is busy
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
	bubble.Test(t, func(t *testing.T) {
		cs := newConnections(10)
		for range 10 {
			if cs.crowded() {
				t.Fatal("crowded with room to spare")
			}
			c, _ := net.Pipe()
			cs.track(c, http.StateNew)
		}
		fresh := cs.crowded()
		if time.Sleep(minRest); !fresh || cs.crowded() {
			t.Errorf("crowded is %v at first, and %v once they have rested", fresh, cs.crowded())
		}
	})
}
