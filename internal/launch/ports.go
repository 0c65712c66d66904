package launch

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"

	"github.com/lanternwatch/shardlog/internal/cluster"
)

// A dead node's port must still be free when the node starts again. So ports
// come from below the range that kernels use for outgoing connections, and
// clusters on one machine stay out of each other's by claiming whole blocks.
// The claim is a UDP socket on the block's first port: it does not get in the
// way of TCP, needs no shared folder, and ends with its process.
const (
	firstPort  = 10240
	blockPorts = 32
	portBlocks = (32768 - firstPort) / blockPorts
	loopback   = "127.0.0.1"
)

// portClaims is the blocks that one cluster holds, by their first port.
type portClaims map[int]net.PacketConn

func (c portClaims) claim(port int) error {
	block := port - port%blockPorts
	if c[block] != nil {
		return nil
	}
	conn, err := net.ListenPacket("udp", net.JoinHostPort(loopback, strconv.Itoa(block)))
	if err != nil {
		return fmt.Errorf("port %d belongs to another cluster: %w", port, err)
	}
	c[block] = conn
	return nil
}

func (c portClaims) release() {
	for block, conn := range c {
		conn.Close()
		delete(c, block)
	}
}

// assign gives every node new addresses.
func (c portClaims) assign(f *cluster.File) error {
	var wanted []*string
	for i := range f.Nodes {
		wanted = append(wanted, f.Nodes[i].Addresses()...)
	}
	for _, block := range rand.Perm(portBlocks) {
		first := firstPort + block*blockPorts
		if c.claim(first) != nil {
			continue
		}
		for port := first; port < first+blockPorts && len(wanted) > 0; port++ {
			if addr := net.JoinHostPort(loopback, strconv.Itoa(port)); checkFree(addr) == nil {
				*wanted[0], wanted = addr, wanted[1:]
			}
		}
		if len(wanted) == 0 {
			return nil
		}
	}
	return errors.New("this machine has too few free ports for so many nodes")
}

// reclaim takes back the addresses that the nodes had before.
func (c portClaims) reclaim(f *cluster.File) error {
	for i := range f.Nodes {
		for _, addr := range f.Nodes[i].Addresses() {
			tcp, err := net.ResolveTCPAddr("tcp", *addr)
			if err != nil {
				return err
			}
			if err := errors.Join(c.claim(tcp.Port), checkFree(*addr)); err != nil {
				return err
			}
		}
	}
	return nil
}

func checkFree(addr string) error {
	l, err := net.Listen("tcp", addr)
	if err != nil {
		return err
	}
	return l.Close()
}
