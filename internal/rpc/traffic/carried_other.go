//go:build !linux

package traffic

import "net"

func carried(*net.TCPConn) uint64 { return 0 }
