package rpc

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// limitUnsent keeps the kernel from queueing megabytes of a large message,
// which a small one could then not overtake. It is only an optimisation.
func limitUnsent(nc net.Conn) {
	tcp, ok := nc.(syscall.Conn)
	if !ok {
		return
	}
	if raw, err := tcp.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) {
			unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 2*chunkBytes)
		})
	}
}
