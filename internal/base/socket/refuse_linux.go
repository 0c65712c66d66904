package socket

import (
	"errors"
	"math"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// RefuseConnections has the kernel refuse new connections to a listener, as if it were closed.
// Those in its queue, and those whose handshake has begun, can still be accepted.
func RefuseConnections(listener syscall.Conn) error {
	raw, err := listener.SyscallConn()
	if err != nil {
		return err
	}
	// No packet comes from a device that does not exist. Since Linux 5.7 this takes no privilege.
	const noDevice = math.MaxInt32
	closedErr := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX, noDevice) })
	return errors.Join(closedErr, os.NewSyscallError("setsockopt", err))
}
