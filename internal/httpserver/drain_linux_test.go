package httpserver

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"syscall"
	"testing"
	"time"
)

// The server accepts nothing until connections are refused, as if it had had no processor.
func TestALameDuckAnswersTheCallsInItsListenersQueue(t *testing.T) {
	port, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer port.Close()
	var queued []net.Conn
	call := func() error {
		conn, err := net.Dial("tcp", port.Addr().String())
		if err == nil {
			t.Cleanup(func() { conn.Close() })
			queued = append(queued, conn)
			_, err = io.WriteString(conn, "GET / HTTP/1.1\r\nHost: h\r\n\r\n")
		}
		return err
	}
	if err := call(); err != nil {
		t.Fatal(err)
	}

	var duck LameDuck
	duck.Begin()
	drained := make(chan struct{})
	go func() {
		defer close(drained)
		duck.Drain(t.Context(), port, time.Now())
	}()
	for err = call(); err == nil; err = call() {
		time.Sleep(20 * time.Millisecond)
	}
	if !errors.Is(err, syscall.ECONNREFUSED) {
		t.Fatalf("a late caller got %v", err)
	}

	server := &http.Server{Handler: duck.Wrap(http.NotFoundHandler())}
	defer server.Close()
	go server.Serve(port)
	for _, conn := range queued {
		if _, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil {
			t.Errorf("a call that had been sent got %v", err)
		}
	}
	<-drained
}

func TestAListenerThatCannotKeepItsQueueIsClosedOnceThatIsEmpty(t *testing.T) {
	port, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	queued, err := net.Dial("tcp", port.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer queued.Close()
	for isEmpty(port) {
		time.Sleep(time.Millisecond)
	}
	accepted := make(chan error)
	time.AfterFunc(50*time.Millisecond, func() {
		conn, err := port.Accept()
		if err == nil {
			conn.Close()
		}
		accepted <- err
	})
	closeWhenEmpty(t.Context(), port)
	if err := <-accepted; err != nil {
		t.Errorf("the queued connection was lost: %v", err)
	}
	if _, err := port.Accept(); !errors.Is(err, net.ErrClosed) {
		t.Errorf("the listener gives %v", err)
	}
}
