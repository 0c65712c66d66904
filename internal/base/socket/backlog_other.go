//go:build !linux

package socket

import (
	"syscall"
	"time"
)

// Backlog is unknown here.
func Backlog(syscall.Conn) int { return 0 }

// PeerLeft is never known here.
func PeerLeft(syscall.Conn, time.Duration) bool { return false }
