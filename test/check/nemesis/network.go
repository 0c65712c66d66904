//go:build linux

package nemesis

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A trouble is a fault of the network. Nodes are given by their numbers.
type trouble struct {
	affects func(from, to int) bool
	// cut holds bytes back until it is healed, as TCP does, so that old messages turn up late.
	cut   bool
	delay time.Duration // the most that is added
	loss  float64       // the share of reads that wait for a retransmission; a tenth of those end the connection

	hits atomic.Int64
}

// network carries the traffic between nodes. Each node has one proxy in front of
// it, and each caller is given its own loopback address to reach the proxies by,
// which tells them who is calling. A node that joins has one address for all its
// callers, in the control log. Those are told by which process has the socket.
type network struct {
	owners owners

	mu       sync.Mutex
	troubles map[*trouble]bool
	closed   bool
	changed  chan struct{}
}

func newNetwork() *network {
	return &network{troubles: map[*trouble]bool{}, changed: make(chan struct{})}
}

func callerAddress(node int) string { return fmt.Sprintf("127.1.%d.%d", node/250, 1+node%250) }

// anyCaller is the address of the proxies for callers that have none of their own.
const anyCaller = "127.1.255.1"

// A party gives the number of the node at one end of a connection, or -1. It is asked only while there is trouble.
type party func() int

func known(node int) party { return func() int { return node } }

func (n *network) callerOf(conn net.Conn) party {
	ip := conn.LocalAddr().(*net.TCPAddr).IP.To4()
	if ip.String() != anyCaller {
		return known(int(ip[2])*250 + int(ip[3]) - 1)
	}
	return sync.OnceValue(func() int { return n.owners.of(conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr)) })
}

func (n *network) change(edit func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	edit()
	close(n.changed)
	n.changed = make(chan struct{})
}

// add puts a trouble in force. Healing it reports whether any traffic met it.
func (n *network) add(t *trouble) (heal func() bool) {
	n.change(func() { n.troubles[t] = true })
	return func() bool {
		n.change(func() { delete(n.troubles, t) })
		return t.hits.Load() > 0
	}
}

func (n *network) close() { n.change(func() { n.closed = true }) }

// cross waits until bytes may go from one node to another, and returns false if the connection is to break.
func (n *network) cross(from, to party, sent time.Time) bool {
	for {
		var cut, broken bool
		var wait time.Duration
		n.mu.Lock()
		troubles, changed, closed := slices.Collect(maps.Keys(n.troubles)), n.changed, n.closed
		n.mu.Unlock()
		for _, t := range troubles {
			if !t.affects(from(), to()) {
				continue
			}
			t.hits.Add(1)
			cut, wait = cut || t.cut, wait+rand.N(t.delay+1)
			if roll := rand.Float64(); roll < t.loss {
				wait, broken = wait+200*time.Millisecond<<rand.IntN(3), roll < t.loss/10
			}
		}
		if closed || !cut {
			time.Sleep(time.Until(sent.Add(wait)))
			return !closed && !broken
		}
		<-changed
	}
}

// serve passes connections on to a node until the listener is closed.
func (n *network) serve(l net.Listener, node party, address string) {
	for {
		caller, err := l.Accept()
		if err != nil {
			return
		}
		go func() {
			defer caller.Close()
			ip := caller.LocalAddr().(*net.TCPAddr).IP
			if !ip.IsLoopback() || ip.To4() == nil {
				return
			}
			from := n.callerOf(caller)
			if !n.cross(from, node, time.Now()) {
				return
			}
			callee, err := net.Dial("tcp", address)
			if err != nil {
				return
			}
			go n.relay(callee, caller, node, from)
			n.relay(caller, callee, from, node)
		}()
	}
}

// relay copies one direction of a connection. Its end has to cross the network too.
func (n *network) relay(src, dst net.Conn, from, to party) {
	defer dst.Close()
	defer src.Close()
	buf := make([]byte, 4<<10)
	for {
		size, err := src.Read(buf)
		if !n.cross(from, to, time.Now()) || err != nil {
			return
		}
		if _, err := dst.Write(buf[:size]); err != nil {
			return
		}
		if size == len(buf) && size < 256<<10 {
			buf = make([]byte, 4*size)
		}
	}
}
