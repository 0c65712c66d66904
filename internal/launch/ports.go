package launch

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"

	"github.com/lanternwatch/shardlog/internal/cluster"
)

// A dead node's port must still be free when the node starts again. So ports
// come from below the range that kernels use for outgoing connections, and
// clusters on one machine stay out of each other's by reserving whole blocks.
// A reservation is a UDP socket on the block's first port: it does not get in the
// way of TCP, needs no shared folder, and ends with its process.
const (
	firstPort  = 10240
	blockPorts = 32
	portBlocks = (32768 - firstPort) / blockPorts
	loopback   = "127.0.0.1"
)

// portReservations is the blocks that one cluster holds, by their first port.
type portReservations map[int]net.PacketConn

func (c portReservations) reserve(port int) error {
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

func (c portReservations) release() {
	for block, conn := range c {
		conn.Close()
		delete(c, block)
	}
}

// assign gives every node new addresses.
func (c portReservations) assign(f *cluster.File) error {
	var wanted []*string
	for i := range f.Nodes {
		wanted = append(wanted, f.Nodes[i].Addresses()...)
	}
	return c.fill(wanted)
}

// ReserveAddresses returns free loopback addresses, which no cluster on this machine takes until release is called.
func ReserveAddresses(count int) (addrs []string, release func(), err error) {
	addrs = make([]string, count)
	wanted := make([]*string, count)
	for i := range addrs {
		wanted[i] = &addrs[i]
	}
	reserved := portReservations{}
	err = reserved.fill(wanted)
	if err != nil {
		reserved.release()
		return nil, nil, err
	}
	return addrs, reserved.release, nil
}

func (c portReservations) fill(wanted []*string) error {
	for _, first := range blockOrder(outgoingPorts()) {
		if c.reserve(first) != nil {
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

// outgoingPorts returns the first port that this kernel uses for outgoing
// connections. Some machines set it far below the usual.
func outgoingPorts() int {
	first := 32768
	if text, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range"); err == nil {
		_, _ = fmt.Sscan(string(text), &first)
	}
	return first
}

// blockOrder returns each block's first port, shuffled, with the blocks that
// reach into the outgoing ports as a last resort.
func blockOrder(outgoing int) []int {
	var safe, risky []int
	for _, block := range rand.Perm(portBlocks) {
		if first := firstPort + block*blockPorts; first+blockPorts <= outgoing {
			safe = append(safe, first)
		} else {
			risky = append(risky, first)
		}
	}
	return append(safe, risky...)
}

// reclaim takes back the addresses that the nodes had before.
func (c portReservations) reclaim(f *cluster.File) error {
	for i := range f.Nodes {
		for _, addr := range f.Nodes[i].Addresses() {
			tcp, err := net.ResolveTCPAddr("tcp", *addr)
			if err != nil {
				return err
			}
			if err := errors.Join(c.reserve(tcp.Port), checkFree(*addr)); err != nil {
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
