//go:build !linux || race

package socket

import (
	"net"
	"syscall"
)

// The race detector needs ordinary calls, from which it learns that a write comes before its read.
const hasRawCalls = false

// Read is syscall.Read for a non-blocking socket.
func Read(fd uintptr, p []byte) (int, error) {
	n, err := syscall.Read(int(fd), p)
	return max(n, 0), err
}

func writev(fd uintptr, b net.Buffers) (int, error) {
	n, err := syscall.Write(int(fd), b[0])
	return max(n, 0), err
}
