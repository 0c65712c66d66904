// Package traffic counts the bytes that pass between zones, which clouds charge for. It asks the
// kernel what each connection has carried, so sending and receiving cost nothing more.
package traffic

import (
	"context"
	"net"
	"sync"
)

// Meter counts both directions of the connections that it dials, so a sum over all
// processes has each byte once. It is safe for concurrent use.
type Meter struct {
	far func() map[string]bool

	mu    sync.Mutex
	conns map[*conn]struct{}
	total uint64
}

// NewMeter takes a function that says which addresses are in other zones at present.
func NewMeter(far func() map[string]bool) *Meter {
	return &Meter{far: far, conns: map[*conn]struct{}{}}
}

type conn struct {
	*net.TCPConn
	meter   *Meter
	addr    string
	counted uint64 // guarded by meter.mu
}

// Dial makes a TCP connection.
func (m *Meter) Dial(ctx context.Context, addr string) (net.Conn, error) {
	nc, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	return m.Track(nc, addr), err
}

// Track returns what to use in place of a TCP connection that was dialled to addr. It returns any other as it is.
func (m *Meter) Track(nc net.Conn, addr string) net.Conn {
	tcp, ok := nc.(*net.TCPConn)
	if !ok {
		return nc
	}
	c := &conn{TCPConn: tcp, meter: m, addr: addr}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.conns[c] = struct{}{}
	return c
}

func (c *conn) Close() error {
	m, far := c.meter, c.meter.far()
	m.mu.Lock()
	c.count(far)
	delete(m.conns, c)
	m.mu.Unlock()
	return c.TCPConn.Close()
}

func (c *conn) count(far map[string]bool) {
	now := max(carried(c.TCPConn), c.counted)
	if far[c.addr] {
		c.meter.total += now - c.counted
	}
	c.counted = now
}

// Bytes returns the count so far.
func (m *Meter) Bytes() float64 {
	far := m.far()
	m.mu.Lock()
	defer m.mu.Unlock()
	for c := range m.conns {
		c.count(far)
	}
	return float64(m.total)
}
