// Package socket reads and writes sockets without waking the Go runtime's monitor thread.
//
// That thread sleeps while a process is idle. Any ordinary system call wakes it, in case the call
// blocks, and it then naps for 20 µs at a time until the process is idle again. In a node that
// handles short messages, that was two thirds of all context switches. A call on a non-blocking
// socket never blocks, so it need not tell the runtime. Waits and deadlines stay the runtime's.
package socket

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
)

// Wrap returns a connection that reads and writes conn's socket, if it has one, and is otherwise conn.
func Wrap(conn net.Conn) net.Conn {
	if s, ok := conn.(syscall.Conn); ok && hasRawCalls {
		if raw, err := s.SyscallConn(); err == nil {
			return &rawConn{conn, raw}
		}
	}
	return conn
}

// WriteBuffers is buffers.WriteTo, which gathers its writes only for the standard library's own connections.
func WriteBuffers(conn net.Conn, buffers *net.Buffers) (int64, error) {
	if c, ok := conn.(*rawConn); ok {
		return c.writeBuffers(buffers)
	}
	return buffers.WriteTo(conn)
}

type rawConn struct {
	net.Conn
	raw syscall.RawConn
}

func (c *rawConn) Read(p []byte) (n int, err error) {
	if len(p) == 0 {
		return 0, nil
	}
	waitErr := c.raw.Read(func(fd uintptr) bool {
		for err = syscall.EINTR; err == syscall.EINTR; {
			n, err = Read(fd, p)
		}
		return err != syscall.EAGAIN
	})
	if n == 0 && err == nil && waitErr == nil {
		return 0, io.EOF
	}
	return n, c.failure("read", waitErr, err)
}

func (c *rawConn) Write(p []byte) (int, error) {
	n, err := c.writeBuffers(&net.Buffers{p})
	return int(n), err
}

func (c *rawConn) writeBuffers(buffers *net.Buffers) (written int64, err error) {
	waitErr := c.raw.Write(func(fd uintptr) bool {
		for err = nil; len(*buffers) > 0 && (err == nil || err == syscall.EINTR); {
			var n int
			n, err = writev(fd, *buffers)
			*buffers, written = skip(*buffers, n), written+int64(n)
		}
		return err != syscall.EAGAIN
	})
	return written, c.failure("write", waitErr, err)
}

func skip(b net.Buffers, bytes int) net.Buffers {
	for len(b) > 0 && len(b[0]) <= bytes {
		b, bytes = b[1:], bytes-len(b[0])
	}
	if bytes > 0 {
		b[0] = b[0][bytes:]
	}
	return b
}

// failure words an error as package net would.
func (c *rawConn) failure(op string, waitErr, callErr error) error {
	if waitErr == nil && callErr == nil {
		return nil
	}
	if e, ok := errors.AsType[*net.OpError](waitErr); ok {
		waitErr = e.Err
	} else if waitErr == nil {
		waitErr = os.NewSyscallError(op, callErr)
	}
	return &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: waitErr}
}
