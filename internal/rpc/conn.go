package rpc

import (
	"fmt"
	"net"
	"slices"
	"sync"
	"time"
)

// Conn is an authenticated connection that carries frames in order. After any
// error but ErrTooLarge it is closed. It sends no pings: a protocol on top of
// it notices silence itself, or sets deadlines.
type Conn struct {
	nc net.Conn
	in frameReader

	sendMu sync.Mutex
	out    batch
}

func newConn(nc net.Conn) *Conn { return &Conn{nc: nc, in: newFrameReader(nc)} }

// Send writes the parts as one frame, with one system call and without copying
// large ones. It blocks while the peer is not reading, and is done with the
// parts when it returns. It is safe for concurrent use.
func (c *Conn) Send(parts ...[]byte) error {
	if sizeOf(parts) > MaxMessageBytes {
		return ErrTooLarge
	}
	h := header{kind: kindRaw}
	h.describe(parts)
	c.sendMu.Lock()
	defer c.sendMu.Unlock()
	c.out.add(h, parts)
	return c.closeOn(c.out.flush(c.nc))
}

// Recv returns the next frame in a slice that the caller owns. Only one
// goroutine may receive at a time.
func (c *Conn) Recv() ([]byte, error) { return c.recv(nil, MaxMessageBytes) }

// RecvInto is like Recv, but reuses buf if the frame fits.
func (c *Conn) RecvInto(buf []byte) ([]byte, error) { return c.recv(buf, MaxMessageBytes) }

func (c *Conn) recv(buf []byte, limit uint32) ([]byte, error) {
	h, err := c.in.header(limit)
	if err == nil && h.kind != kindRaw {
		err = fmt.Errorf("%w: kind %d", ErrBadFrame, h.kind)
	}
	if err == nil {
		buf = slices.Grow(buf[:0], int(h.size))[:h.size]
		err = c.in.body(h, buf)
	}
	if err != nil {
		return nil, c.closeOn(err)
	}
	return buf, nil
}

func (c *Conn) closeOn(err error) error {
	if err != nil {
		c.nc.Close()
	}
	return err
}

// SetReadDeadline makes Recv fail after t. The zero time means never.
func (c *Conn) SetReadDeadline(t time.Time) error { return c.nc.SetReadDeadline(t) }

// SetWriteDeadline makes Send fail after t. The zero time means never.
func (c *Conn) SetWriteDeadline(t time.Time) error { return c.nc.SetWriteDeadline(t) }

// RemoteAddr is for log messages.
func (c *Conn) RemoteAddr() net.Addr { return c.nc.RemoteAddr() }

// Close wakes any Send or Recv that is blocked.
func (c *Conn) Close() error { return c.nc.Close() }
