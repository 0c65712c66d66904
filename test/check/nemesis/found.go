//go:build linux

package nemesis

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
)

func (c *Cluster) found() error {
	for r, role := range Roles {
		for i := range c.cfg.Nodes[r] {
			n, err := c.newNode(role, i, false)
			if err != nil {
				return err
			}
			c.admit(n)
		}
	}
	if c.cfg.TLS {
		c.TLSDir = "tls"
	}
	if err := c.writeFiles(); err != nil {
		return err
	}
	if err := c.certify(); err != nil {
		return err
	}
	for _, n := range c.nodes {
		if n.stores() {
			if err := c.command("init", "--cluster", n.Dir+".json", "--host", n.Host); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *Cluster) command(args ...string) error {
	if out, err := exec.Command(c.cfg.Binary, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("shardlog %s: %w: %s", args[0], err, out)
	}
	return nil
}

// certify makes the one machine's certificate, which has to cover every address of the proxies.
func (c *Cluster) certify() error {
	if !c.cfg.TLS {
		return nil
	}
	args := []string{"certs", "--cluster", c.nodes[0].Dir + ".json", "--also", anyCaller}
	for _, n := range c.nodes {
		args = append(args, "--also", callerAddress(n.number))
	}
	if err := c.command(args...); err != nil {
		return err
	}
	return c.loadAuthority(c.cfg.Dir)
}

func (c *Cluster) freeAddress(machine int) (address string) {
	host := fmt.Sprint(c.subnet, 1+(c.address+machine)%250)
	for c.port++; c.port < 30_000; c.port++ {
		address = net.JoinHostPort(host, strconv.Itoa(c.port))
		if l, err := net.Listen("tcp4", address); err == nil {
			l.Close()
			break
		}
	}
	return address
}

// newNode gives a node its addresses, its proxy and its folder.
func (c *Cluster) newNode(role string, inRole int, joins bool) (*node, error) {
	serial := 1
	for _, other := range c.all {
		if other.Role == role {
			serial++
		}
	}
	name, machine := fmt.Sprint(role, "-", serial), 0
	if c.cfg.Machines {
		machine = inRole
		if err := c.addMachine(machine); err != nil {
			return nil, err
		}
	}
	n := &node{number: len(c.all), inRole: inRole, hasProxies: c.cfg.Alike || inRole < proxiedPerRole, Member: Member{
		Name: name, Role: role, Host: name, HTTP: c.freeAddress(machine), Dir: filepath.Join(c.cfg.Dir, name), Joins: joins,
	}}
	if role == "query" {
		n.Postgres = c.freeAddress(machine)
	}
	if n.hasDisk() || role == "ingest" {
		proxy, err := net.Listen("tcp4", ":0")
		if err != nil {
			return nil, err
		}
		c.proxies, n.RPCListen, n.RPC = append(c.proxies, proxy), c.freeAddress(machine), proxy.Addr().String()
		go c.net.serve(proxy, known(n.number), n.RPCListen)
	}
	c.all = append(c.all, n)
	return n, c.makeDisk(n)
}

// admit counts a node among those that faults may hit, and that must recover.
func (c *Cluster) admit(n *node) { c.nodes, c.Nodes = append(c.nodes, n), append(c.Nodes, n.Member) }

func (c *Cluster) dismiss(n *node) {
	if i := slices.Index(c.nodes, n); i >= 0 {
		c.nodes, c.Nodes = slices.Concat(c.nodes[:i], c.nodes[i+1:]), slices.Concat(c.Nodes[:i], c.Nodes[i+1:])
	}
}

func (n *node) proxied() bool { return n.hasProxies }
func (n *node) stores() bool  { return n.Role == "log" || n.Role == "blob" }
func (n *node) hasDisk() bool { return n.stores() || n.Role == "query" }

// seenBy returns a node as another's cluster file has it, with the address by which that one calls it.
func (c *Cluster) seenBy(caller, n *node) Member {
	m := n.Member
	_, port, err := net.SplitHostPort(n.RPC)
	switch {
	case err != nil: // it has none
	case n.Joins && c.crowded(), !n.Joins && !(caller.proxied() && n.proxied()):
		m.RPC = n.RPCListen
	case n.Joins, caller.Joins:
		m.RPC = net.JoinHostPort(anyCaller, port)
	default:
		m.RPC = net.JoinHostPort(callerAddress(caller.number), port)
	}
	return m
}

func (c *Cluster) crowded() bool {
	size := 0
	for _, count := range c.cfg.Nodes {
		size += count
	}
	return size > crowd && !c.cfg.Alike
}

// writeFiles gives each node its own copy of the cluster file. Those that are running don't read it again.
func (c *Cluster) writeFiles() error {
	for _, n := range c.all {
		file := c.Topology
		file.Nodes = nil
		for _, peer := range c.all {
			file.Nodes = append(file.Nodes, c.seenBy(n, peer))
		}
		text, err := json.Marshal(file)
		if err != nil {
			return err
		}
		if err := os.WriteFile(n.Dir+".new", text, 0o600); err != nil {
			return err
		}
		if err := os.Rename(n.Dir+".new", n.Dir+".json"); err != nil {
			return err
		}
	}
	return nil
}
