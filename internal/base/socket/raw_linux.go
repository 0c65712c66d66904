//go:build !race

package socket

import (
	"net"
	"syscall"
	"unsafe"
)

const (
	hasRawCalls = true
	// maxCallBytes keeps a call short, since a garbage collection would have to wait for it.
	maxCallBytes = 1 << 20
	maxIovecs    = 64
)

// Read is syscall.Read for a non-blocking socket.
func Read(fd uintptr, p []byte) (int, error) {
	n, _, errno := syscall.RawSyscall(syscall.SYS_READ, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(min(len(p), maxCallBytes)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

func writev(fd uintptr, b net.Buffers) (int, error) {
	var iovecs [maxIovecs]syscall.Iovec
	count := 0
	for capacity := maxCallBytes; count < min(len(b), maxIovecs) && capacity > 0; count++ {
		iovecs[count].Base = unsafe.SliceData(b[count])
		iovecs[count].SetLen(min(len(b[count]), capacity))
		capacity -= len(b[count])
	}
	n, _, errno := syscall.RawSyscall(syscall.SYS_WRITEV, fd, uintptr(unsafe.Pointer(&iovecs)), uintptr(count))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
