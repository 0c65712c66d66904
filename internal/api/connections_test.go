package api

import (
	"io"
	"net"
	"net/http"
	"testing"
	"time"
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
