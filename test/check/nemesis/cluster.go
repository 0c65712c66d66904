//go:build linux

// Package nemesis runs a cluster of real processes, and makes things go wrong in it.
// It needs Linux, and for two kinds of fault, root.
package nemesis

import (
	"bytes"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/test/harness"
)

// Roles lists the roles, in the order of Config.Nodes.
var Roles = [...]string{"log", "blob", "ingest", "query", "compactor", "retention"}

// proxiedPerRole is how many of a role's nodes have proxies on the links between
// them. One process could not carry all the traffic of hundreds.
const proxiedPerRole = 12

// crowd is the size past which the nodes that store nothing give way to the others,
// and to the proxies, which on real machines would not have to share their processors.
const crowd = 50

// Config gives a cluster its shape.
type Config struct {
	Binary, Dir      string
	Nodes            [len(Roles)]int
	Shards, Replicas int
	KeyWindow        time.Duration
	Memory           string
	Hurry, TLS       bool
	ErasureCoding    *bool
	PartitionRate    float64
	// BlobStore is an s3:// URL in place of blob nodes, and BlobFiles is where its server keeps objects.
	BlobStore, BlobFiles string
	// NextBinary is a build of the next cluster version, for the fault mixed-versions.
	NextBinary string
	// Mounts allows small file systems to be mounted. The caller should have a mount namespace of its own.
	Mounts bool
	// Alike treats a large cluster as a small one: every link has a proxy, and no node gives way to another.
	Alike bool
	// Machines has the nodes seem to be on several, as machines.go describes. It needs root.
	Machines bool
}

// A Cluster is running processes. Its methods are for one goroutine.
type Cluster struct {
	Topology
	cfg Config
	// nodes are the members, and all has those that were removed too, by number.
	nodes, all []*node
	subnet     string // of the loopback addresses that they listen on
	address    int    // the first machine's in it
	port       int    // the last that was given out
	net        *network
	proxies    []net.Listener
	// zones has each host's, from the first fault of a zone on.
	zones map[string]string
	// counters holds what the processes that were killed had counted.
	counters map[string]float64
	// budget is each process's, in bytes, once it is known.
	budget float64
	// machines are by the number that their nodes have in their roles. loaded marks those that a fault has hit.
	machines map[int]*machine
	loaded   map[int]bool
	closed   chan struct{}
}

type node struct {
	Member
	number, inRole int
	mounted        bool
	hasProxies     bool
	offset         time.Duration // of its clock
	mayExit        bool          // its disk is failing, so it may give up
	upgraded       bool          // it runs NextBinary
	paused         bool

	process *os.Process
	exited  chan struct{}
	ending  error // may be read once exited is closed
}

// Start formats a new cluster and starts its nodes.
func Start(cfg Config) (*Cluster, error) {
	c := &Cluster{cfg: cfg, net: newNetwork(), counters: map[string]float64{}, closed: make(chan struct{}), Topology: Topology{
		Version: 1, ID: rand.Text(), Secret: rand.Text() + rand.Text(), ClusterVersion: version.Latest(), AdminToken: "sla_" + rand.Text(),
		Shards: cfg.Shards, Replicas: cfg.Replicas, KeyWindow: Duration(cfg.KeyWindow), Hurry: cfg.Hurry, PartitionRate: cfg.PartitionRate,
		BlobStore: cfg.BlobStore, ErasureCoding: cfg.ErasureCoding,
	}}
	// The nodes listen on loopback addresses that nothing else uses, so no port can be taken while one is down.
	c.subnet, c.address, c.port = fmt.Sprintf("127.%d.%d.", 2+mathrand.IntN(250), mathrand.IntN(250)), mathrand.IntN(250), 10_000
	if err := c.found(); err != nil {
		c.Close()
		return nil, err
	}
	for _, n := range c.nodes {
		c.start(n)
	}
	return c, nil
}

func (n *node) alive() bool {
	select {
	case <-n.exited:
		return false
	default:
		return n.process != nil
	}
}

// isStopped asks the kernel whether the node is paused.
func (n *node) isStopped() bool {
	if !n.alive() {
		return false
	}
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.process.Pid)) // it may have ended since
	return bytes.Contains(status, []byte("State:\tT"))
}

// start runs a node unless it is running. One that can't be started shows as one that never gets ready.
func (c *Cluster) start(n *node) {
	if n.alive() {
		return
	}
	out, err := os.OpenFile(n.Dir+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return
	}
	defer out.Close()
	args := []string{c.cfg.Binary, n.Role, "--cluster", n.Dir + ".json", "--node", n.Name, "--memory=" + c.cfg.Memory, "--clock-offset=" + n.offset.String(), "--notify-allow=127.0.0.1"}
	if n.upgraded {
		args[0] = c.cfg.NextBinary
	}
	if c.crowded() && !n.stores() {
		args = append([]string{"env", "GOMAXPROCS=2", "nice", "-n", "10"}, args...)
	}
	attributes := &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if m := c.machines[n.inRole]; m != nil {
		args, attributes.Unshareflags = m.wrap(args), syscall.CLONE_NEWNS
	}
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = out, out, attributes
	if err := cmd.Start(); err != nil {
		fmt.Fprintln(out, err)
		return
	}
	exited := make(chan struct{})
	n.process, n.exited, n.paused = cmd.Process, exited, false
	if n.proxied() {
		c.net.owners.set(n.number, cmd.Process.Pid)
	}
	go func() {
		n.ending = cmd.Wait()
		close(exited)
	}()
}

// stop signals nodes, all at once, and waits for them to end. It reports whether any was running.
func (c *Cluster) stop(signal syscall.Signal, nodes ...*node) (any bool) {
	var running []Member
	for _, n := range nodes {
		if n.alive() && !n.paused && slices.Contains(c.nodes, n) {
			running = append(running, n.Member)
		}
	}
	c.count(c.counters, running)
	for _, n := range nodes {
		if n.alive() {
			any = true
			_ = n.process.Signal(signal) // it may have ended since
			_ = n.process.Signal(syscall.SIGCONT)
		}
	}
	for _, n := range nodes {
		if n.process != nil {
			<-n.exited
			n.process = nil
		}
	}
	return any
}

// Counters returns the background work of all processes so far. Call it once.
func (c *Cluster) Counters() map[string]float64 {
	c.Count(c.counters)
	return c.counters
}

// Crashes returns the first panic or data race in each node's log.
func (c *Cluster) Crashes() (found []string) {
	for _, n := range c.all {
		text, _ := os.ReadFile(n.Dir + ".log") // no log, no panic
		if report := harness.FirstCrash(text); report != nil {
			found = append(found, fmt.Sprintf("%s: %s", n.Name, report))
		}
	}
	return found
}

// Close kills the nodes, and removes their data. Their logs stay.
func (c *Cluster) Close() {
	for _, n := range c.all {
		n.paused = true // not worth asking for its counters
	}
	c.stop(syscall.SIGKILL, c.all...)
	close(c.closed)
	c.net.close()
	for _, proxy := range c.proxies {
		proxy.Close()
	}
	for _, n := range c.all {
		if n.mounted {
			_ = syscall.Unmount(n.Dir, syscall.MNT_DETACH) // it goes with the namespace anyway
		}
		for _, suffix := range []string{"", ".json", ".old", ".trace"} {
			os.RemoveAll(n.Dir + suffix)
		}
	}
}
