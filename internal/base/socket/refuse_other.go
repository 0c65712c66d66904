//go:build !linux

package socket

import (
	"errors"
	"syscall"
)

// RefuseConnections works only on Linux.
func RefuseConnections(syscall.Conn) error { return errors.ErrUnsupported }
