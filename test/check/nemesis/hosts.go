//go:build linux

package nemesis

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/test/harness"
)

// The hosts' network exists only in the caller's network namespace.
const (
	subnet = "192.0.2."
	// ClientAddress is the caller's own address there, which the hosts may notify.
	ClientAddress = subnet + "1"
	frontPort     = "7400"
	foundingHosts = 3
)

// HostsConfig gives a cluster of hosts its shape.
type HostsConfig struct {
	Binary, Dir   string
	Shards        int
	Memory        string
	Hurry         bool
	PartitionRate float64
}

// Hosts is a cluster of `shardlog host` processes. Each has a node of every role, a network namespace, and a
// file system for everything that it writes. The caller must be root, in mount and network namespaces of its own.
type Hosts struct {
	Topology
	cfg   HostsConfig
	hosts []*host
}

type host struct {
	address string
	// disk is where its file system is mounted.
	disk string
	// keeper holds the network namespace. It thaws the disk once its input is closed, and so also if the caller is killed.
	keeper      *exec.Cmd
	keeperInput io.Closer
	process     *exec.Cmd
}

func (h *host) clusterFile() string { return filepath.Join(h.disk, "cluster.json") }

// command returns a command that runs in the host's network namespace.
func (h *host) command(args ...string) *exec.Cmd {
	return exec.Command("nsenter", append([]string{"--net", "--target", strconv.Itoa(h.keeper.Process.Pid)}, args...)...)
}

func runAll(commands ...*exec.Cmd) error {
	for _, cmd := range commands {
		if out, err := cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("%v: %w: %s", cmd.Args, err, out)
		}
	}
	return nil
}

// StartHosts formats a new cluster and starts its hosts.
func StartHosts(cfg HostsConfig) (*Hosts, error) {
	c := &Hosts{cfg: cfg, Topology: Topology{
		Version: 1, ID: rand.Text(), Secret: rand.Text() + rand.Text(), ClusterVersion: version.Latest(), AdminToken: "sla_" + rand.Text(),
		Shards: cfg.Shards, Replicas: 3, KeyWindow: Duration(time.Hour), Hurry: cfg.Hurry, PartitionRate: cfg.PartitionRate,
	}}
	if err := c.found(); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *Hosts) found() error {
	err := runAll(
		exec.Command("ip", "link", "set", "lo", "up"),
		exec.Command("ip", "link", "add", "hosts", "up", "type", "bridge"),
		exec.Command("ip", "address", "add", ClientAddress+"/24", "dev", "hosts"))
	if err != nil {
		return err
	}
	for i := range foundingHosts {
		h, err := c.newHost()
		if err != nil {
			return err
		}
		c.Nodes = append(c.Nodes, h.foundingNodes(i+1)...)
	}
	file, err := json.Marshal(c.Topology)
	if err != nil {
		return err
	}
	for _, h := range c.hosts {
		if err := os.WriteFile(h.clusterFile(), file, 0o600); err != nil {
			return err
		}
		if err := runAll(h.command(c.cfg.Binary, "init", "--cluster", h.clusterFile(), "--host", h.address)); err != nil {
			return err
		}
	}
	for _, h := range c.hosts {
		if err := c.start(h); err != nil {
			return err
		}
	}
	return nil
}

func (h *host) foundingNodes(serial int) (nodes []Member) {
	port := 7400
	next := func() string {
		port++
		return net.JoinHostPort(h.address, strconv.Itoa(port))
	}
	for _, role := range Roles {
		name := fmt.Sprint(role, "-", serial)
		m := Member{Name: name, Role: role, Host: h.address, HTTP: next(), Dir: filepath.Join(h.disk, name)}
		if slices.Contains(rolesWithRPC, role) {
			m.RPC = next()
		}
		if role == "query" {
			m.Postgres = next()
		}
		nodes = append(nodes, m)
	}
	return nodes
}

var rolesWithRPC = []string{"log", "blob", "ingest", "query"}

// newHost makes a host's disk and its link to the others.
func (c *Hosts) newHost() (*host, error) {
	address := fmt.Sprint(subnet, 11+len(c.hosts))
	h := &host{address: address, disk: filepath.Join(c.cfg.Dir, address)}
	image := h.disk + ".img"
	defer os.Remove(image) // The loop device keeps it until it is unmounted.
	err := runAll(
		exec.Command("truncate", "--size=4G", image),
		exec.Command("mkfs.ext4", "-q", image),
		exec.Command("mount", "--mkdir", "-o", "loop", image, h.disk))
	if err != nil {
		return nil, err
	}
	c.hosts = append(c.hosts, h)

	h.keeper = exec.Command("sh", "-c", `read -r _; fsfreeze --unfreeze "$0"`, h.disk)
	h.keeper.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Setsid: true}
	h.keeperInput, err = h.keeper.StdinPipe()
	if err != nil {
		return nil, err
	}
	if err := h.keeper.Start(); err != nil {
		return nil, err
	}
	link := fmt.Sprint("host", len(c.hosts))
	return h, runAll(
		exec.Command("ip", "link", "add", link, "type", "veth", "peer", "name", "eth0", "netns", strconv.Itoa(h.keeper.Process.Pid)),
		exec.Command("ip", "link", "set", link, "master", "hosts", "up"),
		h.command("ip", "address", "add", address+"/24", "dev", "eth0"),
		h.command("ip", "link", "set", "eth0", "up"),
		h.command("ip", "link", "set", "lo", "up"))
}

func (c *Hosts) start(h *host, flags ...string) error {
	out, err := os.Create(filepath.Join(h.disk, "host.log"))
	if err != nil {
		return err
	}
	defer out.Close()
	cmd := h.command(append([]string{
		c.cfg.Binary, "host", "--cluster", h.clusterFile(), "--host", h.address, "--listen", net.JoinHostPort(h.address, frontPort),
		"--memory", c.cfg.Memory, "--insecure-network", "--notify-allow", ClientAddress,
	}, flags...)...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = out, out, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); err != nil {
		return err
	}
	h.process = cmd
	return nil
}

// A Front is what clients call on one host.
type Front struct{ Host, URL, Postgres string }

// Fronts returns those of the hosts that are members.
func (c *Hosts) Fronts() (fronts []Front) {
	for _, m := range c.Nodes {
		if m.Role == "query" {
			fronts = append(fronts, Front{m.Host, "http://" + net.JoinHostPort(m.Host, frontPort), m.Postgres})
		}
	}
	return fronts
}

func (h *host) logFiles() []string {
	paths, _ := filepath.Glob(filepath.Join(h.disk, "logs", "*.log")) // The pattern is well formed.
	return append(paths, filepath.Join(h.disk, "host.log"))
}

// Crashes returns the first panic or data race in each log, and the nodes that their hosts have seen end.
func (c *Hosts) Crashes() (found []string) {
	for _, h := range c.hosts {
		for _, path := range h.logFiles() {
			text, _ := os.ReadFile(path) // no log, no panic
			if report := harness.FirstCrash(text); report != nil {
				found = append(found, fmt.Sprintf("%s: %s", path, report))
			}
			for line := range strings.Lines(string(text)) {
				if strings.Contains(line, `msg="node ended"`) {
					found = append(found, line)
				}
			}
		}
	}
	return found
}

// Close stops the hosts, and removes their disks and networks. Copies of their logs stay.
func (c *Hosts) Close() (err error) {
	for _, h := range c.hosts {
		if h.keeperInput != nil {
			h.keeperInput.Close()
			_ = h.keeper.Wait() // It fails if the disk was not frozen.
		}
		if h.process != nil {
			_ = h.process.Process.Signal(os.Interrupt) // It may have ended.
		}
	}
	for _, h := range c.hosts {
		if h.process != nil {
			_ = h.process.Wait() // Crashes has told how it went.
		}
		for _, path := range h.logFiles() {
			if text, unread := os.ReadFile(path); unread == nil {
				err = errors.Join(err, os.WriteFile(h.disk+"-"+filepath.Base(path), text, 0o600))
			}
		}
		err = errors.Join(err, syscall.Unmount(h.disk, syscall.MNT_DETACH), os.Remove(h.disk))
	}
	return err
}
