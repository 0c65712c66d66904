//go:build !linux

package socket

import (
	"syscall"
	"time"
)

// Backlog is unknown here.
func Backlog(syscall.Conn) int { return 0 }

// Unread is unknown here.
func Unread(syscall.Conn) int { return 0 }

// Silence is never known here.
func Silence(syscall.Conn) (lasted time.Duration, peerLeft bool) { return 0, false }
