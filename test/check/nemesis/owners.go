//go:build linux

package nemesis

import (
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"syscall"
)

// owners tells which node has a socket. A fault asks about all connections at once,
// and each is held up meanwhile, so one look at the nodes' files has to serve many.
type owners struct {
	mu    sync.Mutex
	pids  map[int]int    // by node
	files map[string]int // the node that had each open, at the last look
}

func (o *owners) set(node, pid int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.pids == nil {
		o.pids = map[int]int{}
	}
	o.pids[node], o.files = pid, nil
}

// of returns the node that has the socket with these ends, or -1.
func (o *owners) of(local, remote *net.TCPAddr) int {
	inode := inodeOf(local, remote)
	if inode == 0 {
		return -1
	}
	name := fmt.Sprintf("socket:[%d]", inode)
	o.mu.Lock()
	defer o.mu.Unlock()
	if _, ok := o.files[name]; !ok {
		o.files = map[string]int{name: -1}
		for node, pid := range o.pids {
			paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid)) // the pattern is good
			for _, path := range paths {
				if target, err := os.Readlink(path); err == nil {
					o.files[target] = node
				}
			}
		}
	}
	return o.files[name]
}

// inodeOf asks the kernel about one socket, as sock_diag(7) describes, and returns zero if it is gone.
// /proc/net/tcp has the same, but lists every socket of the machine to give it.
func inodeOf(local, remote *net.TCPAddr) uint32 {
	const (
		netlinkSockDiag, byFamily = 4, 20
		requestSize, inodeAt      = syscall.NLMSG_HDRLEN + 56, syscall.NLMSG_HDRLEN + 68
	)
	fd, err := syscall.Socket(syscall.AF_NETLINK, syscall.SOCK_DGRAM|syscall.SOCK_CLOEXEC, netlinkSockDiag)
	if err != nil {
		return 0
	}
	defer syscall.Close(fd)
	request, host := make([]byte, requestSize), binary.NativeEndian
	host.PutUint32(request, requestSize)
	host.PutUint16(request[4:], byFamily)
	host.PutUint16(request[6:], syscall.NLM_F_REQUEST)
	body := request[syscall.NLMSG_HDRLEN:]
	body[0], body[1] = syscall.AF_INET, syscall.IPPROTO_TCP
	binary.BigEndian.PutUint16(body[8:], uint16(local.Port))
	binary.BigEndian.PutUint16(body[10:], uint16(remote.Port))
	copy(body[12:], local.IP.To4())
	copy(body[28:], remote.IP.To4())
	host.PutUint64(body[48:], ^uint64(0)) // any cookie
	if _, err := syscall.Write(fd, request); err != nil {
		return 0
	}
	reply := make([]byte, 1024)
	if n, _ := syscall.Read(fd, reply); n < inodeAt+4 || host.Uint16(reply[4:]) != byFamily {
		return 0
	}
	return host.Uint32(reply[inodeAt:])
}
