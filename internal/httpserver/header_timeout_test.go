package httpserver

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"
)

// KN72.
func TestAHeaderThatIsLateInMidLineGetsNo400(t *testing.T) {
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	conns := map[string]net.Conn{}
	for _, start := range []string{"POST /v1/da", "POST / HTTP/1.1\r\nHos"} {
		conn, err := net.Dial("tcp", tcp.Addr().String())
		if err == nil {
			defer conn.Close()
			_, err = io.WriteString(conn, start)
		}
		if err != nil {
			t.Fatal(err)
		}
		conns[start] = conn
	}
	server := New(http.NotFoundHandler(), 0, nil, slog.New(slog.DiscardHandler))
	server.ReadHeaderTimeout = 200 * time.Millisecond
	defer server.Close()
	go func() { _ = server.Serve(NewListener(tcp, nil)) }() // which ends with Close
	for start, conn := range conns {
		if reply, _ := io.ReadAll(conn); len(reply) > 0 {
			t.Errorf("after %q came %q", start, reply)
		}
	}
}
