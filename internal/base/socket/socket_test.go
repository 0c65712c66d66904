package socket

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"syscall"
	"testing"
	"time"
)

func tcpPair(t *testing.T) (near, far *net.TCPConn) {
	t.Helper()
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	far, err = net.DialTCP("tcp", nil, l.Addr().(*net.TCPAddr))
	if err == nil {
		near, err = l.AcceptTCP()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { near.Close(); far.Close() })
	return near, far
}

func TestAWrappedConnectionActsAsTheOriginal(t *testing.T) {
	testConn(t, func(c *net.TCPConn) net.Conn { return Wrap(c) })
}

func testConn(t *testing.T, wrap func(*net.TCPConn) net.Conn) {
	run := func(name string, test func(t *testing.T, c net.Conn, far *net.TCPConn)) {
		t.Run(name, func(t *testing.T) {
			near, far := tcpPair(t)
			c := wrap(near)
			defer c.Close()
			test(t, c, far)
		})
	}
	// blocked starts a read and a write that can't finish.
	blocked := func(c net.Conn) <-chan error {
		errs := make(chan error, 2)
		go func() { _, err := c.Read(make([]byte, 1)); errs <- err }()
		go func() { _, err := c.Write(make([]byte, 64<<20)); errs <- err }()
		time.Sleep(rand.N(5 * time.Millisecond)) // They may be waiting by now, or not.
		return errs
	}
	run("echo", func(t *testing.T, c net.Conn, far *net.TCPConn) {
		sent := make([]byte, 8<<20)
		rand.NewChaCha8([32]byte{}).Read(sent)
		parts := net.Buffers{nil, sent[:3<<20]}
		for rest := sent[3<<20:]; len(rest) > 0; {
			n := min(rand.N(1<<rand.N(17)), len(rest))
			parts, rest = append(parts, rest[:n]), rest[n:]
		}
		go func() { io.CopyN(far, far, int64(len(sent))); far.Close() }()
		echo := make(chan []byte)
		go func() { got, _ := io.ReadAll(c); echo <- got }()
		if n, err := WriteBuffers(c, &parts); err != nil || n != int64(len(sent)) || !bytes.Equal(<-echo, sent) {
			t.Errorf("wrote %d bytes with error %v, or others came back", n, err)
		}
	})
	run("deadline", func(t *testing.T, c net.Conn, far *net.TCPConn) {
		for _, left := range []time.Duration{-time.Hour, 5 * time.Millisecond} {
			c.SetDeadline(time.Now().Add(time.Hour))
			errs := blocked(c)
			c.SetDeadline(time.Now().Add(left))
			for range 2 {
				if err := <-errs; !errors.Is(err, os.ErrDeadlineExceeded) || !err.(net.Error).Timeout() {
					t.Errorf("got %v", err)
				}
			}
		}
		far.Write([]byte("a"))
		if n, err := c.Read(make([]byte, 1)); n != 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("past its deadline, a read got %d, %v", n, err)
		}
		c.SetReadDeadline(time.Time{})
		if n, err := c.Read(make([]byte, 1)); n != 1 || err != nil {
			t.Errorf("without a deadline, a read got %d, %v", n, err)
		}
	})
	run("close", func(t *testing.T, c net.Conn, far *net.TCPConn) {
		errs := blocked(c)
		c.Close()
		for _, err := range []error{<-errs, <-errs, c.Close(), c.SetDeadline(time.Time{})} {
			if !errors.Is(err, net.ErrClosed) {
				t.Errorf("got %v", err)
			}
		}
		if _, err := io.Copy(io.Discard, far); err != nil {
			t.Errorf("the other end got %v", err)
		}
	})
	run("reset", func(t *testing.T, c net.Conn, far *net.TCPConn) {
		far.SetLinger(0)
		time.AfterFunc(rand.N(5*time.Millisecond), func() { far.Close() })
		_, err := c.Read(make([]byte, 1))
		if op, ok := errors.AsType[*net.OpError](err); !ok || op.Op != "read" || !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("a read got %v", err)
		}
		if _, err := c.Write([]byte("a")); !errors.Is(err, syscall.EPIPE) {
			t.Errorf("a write got %v", err)
		}
	})
}

func TestAListenersBacklogAndAPeerThatHasLeftAreSeen(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells")
	}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	for Backlog(listener) != 1 { // The kernel may finish the handshake later.
		time.Sleep(time.Millisecond)
	}
	far, err := listener.AcceptTCP()
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()
	if _, left := Silence(far); Backlog(listener) != 0 || left {
		t.Error("a connection that is accepted and open counts as waiting, or as left")
	}
	near.Close()
	_, err = far.Read(make([]byte, 1))
	if lasted, left := Silence(far); err != io.EOF || !left || lasted >= time.Hour {
		t.Errorf("after its peer has left, a read gives %v, and Silence %v and %v", err, lasted, left)
	}
}
