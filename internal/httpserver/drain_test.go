package httpserver

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestALameDuckRefusesNewConnectionsAndFinishesItsCalls(t *testing.T) {
	var duck LameDuck
	entered, release, drained := make(chan struct{}), make(chan struct{}), make(chan struct{})
	server := httptest.NewServer(duck.Wrap(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/long" {
			close(entered)
			<-release
		}
	})))
	defer server.Close()
	long := make(chan error, 1)
	go func() {
		_, err := server.Client().Head(server.URL + "/long")
		long <- err
	}()
	<-entered

	duck.Begin()
	reply, err := server.Client().Head(server.URL)
	if err != nil || !reply.Close || reply.Header.Get(CordonHeader) != CordonStopping {
		t.Errorf("a caller was not served and told to leave: %+v, %v", reply, err)
	}
	go func() {
		defer close(drained)
		duck.Drain(t.Context(), server.Listener.(*net.TCPListener), time.Now())
	}()
	for {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			break
		}
		conn.Close()
		time.Sleep(time.Millisecond)
	}
	select {
	case <-drained:
		t.Error("it was done while a call was under way")
	default:
	}
	close(release)
	<-drained
	if err := <-long; err != nil {
		t.Error(err)
	}
}
