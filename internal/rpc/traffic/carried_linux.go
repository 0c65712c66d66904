package traffic

import (
	"net"

	"golang.org/x/sys/unix"
)

// carried returns the bytes that have passed both ways, or zero if the connection is closed.
func carried(c *net.TCPConn) (bytes uint64) {
	raw, err := c.SyscallConn()
	if err != nil {
		return 0
	}
	_ = raw.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			bytes = info.Bytes_acked + info.Bytes_received
		}
	})
	return bytes
}
