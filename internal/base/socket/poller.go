package socket

import (
	"net"
	"syscall"
)

// TCP is what a server needs of a *net.TCPConn.
type TCP interface {
	net.Conn
	syscall.Conn
	CloseWrite() error
	SetLinger(seconds int) error
}

// Coalescer is a connection that a Poller has adopted.
type Coalescer interface {
	// SetCoalescing says whether a read that has found nothing may wait for the poller's next tick. It also acts on one that is waiting.
	SetCoalescing(on bool)
	// OnHangUp has a function called, which must not wait, once the peer has closed its half or both. Nil takes that back.
	OnHangUp(func())
}
