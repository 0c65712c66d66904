package rpc

import (
	"crypto/tls"
	"net"
	"sync/atomic"

	"github.com/lanternwatch/shardlog/internal/base/socket"
)

// TLS writes each of its records by itself, and a record has at most 16 KiB of one buffer. So a frame's header
// would get a system call and a packet of its own, and a large frame one for each record.

const (
	recordBytes, recordOverhead = 16 << 10, 32
	// corkBytes holds a stream's chunk.
	corkBytes = chunkBytes + chunkBytes/4
)

// corkedConn lies under TLS, which makes one call of Write at a time.
type corkedConn struct {
	net.Conn
	// cork is how many bytes to hold back at most. The first write after it is zero sends them.
	cork atomic.Int64
	held *Buffer
}

func (c *corkedConn) Write(p []byte) (int, error) {
	cork := int(c.cork.Load())
	if c.held == nil && cork == 0 {
		return c.Conn.Write(p)
	}
	if c.held == nil {
		c.held = NewBuffer(cork + recordBytes + recordOverhead)
		c.held.Bytes = c.held.Bytes[:0]
	}
	c.held.Bytes = append(c.held.Bytes, p...)
	if len(c.held.Bytes) < cork {
		return len(p), nil
	}
	_, err := c.Conn.Write(c.held.Bytes)
	c.held.Release()
	c.held = nil
	return len(p), err
}

// writeBuffers consumes some buffers, of which the last is not empty, in as few system calls as it can.
func writeBuffers(nc net.Conn, buffers *net.Buffers) error {
	secured, ok := nc.(*tls.Conn)
	if !ok || len(*buffers) == 0 {
		_, err := socket.WriteBuffers(nc, buffers)
		return err
	}
	if err := secured.Handshake(); err != nil { // whose writes must not be held
		return err
	}
	// Everything is sent from within a write of TLS, since its Close would wait for any other.
	corked, size, last := secured.NetConn().(*corkedConn), sizeOf(*buffers), &(*buffers)[len(*buffers)-1]
	split := (len(*last) - 1) / recordBytes * recordBytes
	lastRecord := (*last)[split:]
	*last = (*last)[:split]
	corked.cork.Store(int64(min(size+(size/recordBytes+len(*buffers))*recordOverhead, corkBytes)))
	_, err := buffers.WriteTo(secured)
	corked.cork.Store(0)
	if err == nil {
		_, err = secured.Write(lastRecord)
	}
	return err
}
