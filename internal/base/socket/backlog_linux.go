package socket

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func infoOf(socket syscall.Conn) (info unix.TCPInfo) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // A closed one has the zero info.
			if got, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				info = *got
			}
		})
	}
	return info
}

// Backlog returns how many connections wait for a TCP listener to accept them, or zero if that is unknown.
func Backlog(listener syscall.Conn) int { return int(infoOf(listener).Unacked) }

// Unread returns how many bytes a connection's reader would get without waiting, or zero if that is unknown.
func Unread(conn syscall.Conn) (bytes int) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // A closed one has none.
			var count int32
			if _, _, errno := unix.RawSyscall(unix.SYS_IOCTL, fd, unix.SIOCINQ, uintptr(unsafe.Pointer(&count))); errno == 0 {
				bytes = int(count)
			}
		})
	}
	return bytes
}

// Silence returns how long a TCP connection's peer has sent nothing, and whether it has closed its side.
func Silence(conn syscall.Conn) (lasted time.Duration, peerLeft bool) {
	info := infoOf(conn)
	return time.Duration(info.Last_data_recv) * time.Millisecond, info.State == unix.BPF_TCP_CLOSE_WAIT || info.State == unix.BPF_TCP_CLOSE
}
