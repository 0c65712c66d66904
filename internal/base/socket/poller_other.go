//go:build !linux

package socket

import (
	"net"
	"time"
)

// Poller coalesces wake-ups only on Linux.
type Poller struct{}

// NewPoller returns one that does nothing.
func NewPoller(time.Duration) (*Poller, error) { return new(Poller), nil }

// Adopt returns conn.
func (*Poller) Adopt(conn *net.TCPConn) TCP { return conn }

// StopCoalescing does nothing.
func (*Poller) StopCoalescing() {}

// Close does nothing.
func (*Poller) Close() {}
