// Package cluster is how a benchmark reaches a Shardlog cluster: it starts one or
// reads its cluster.json, sends calls straight to its nodes, and reads their metrics.
// It uses the public API only.
package cluster

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

// A Cluster is what cluster.json says.
type Cluster struct {
	Path       string `json:"-"`
	AdminToken string `json:"admin_token"`
	Nodes      []Node `json:"nodes"`
	// With TLS, `up` names the authority's file, and a cluster file its folder.
	CA     string `json:"ca"`
	TLSDir string `json:"tls_dir"`

	// Hosts is set if Start has run the cluster as several hosts.
	Hosts *Hosts `json:"-"`

	dir string // has all of its files, if Start has run it
	tls *tls.Config
}

// A Node is one process.
type Node struct {
	Name string `json:"name"`
	Role string `json:"role"`
	Host string `json:"host"`
	PID  int    `json:"pid"`
	HTTP string `json:"http"`
}

// Load reads a cluster.json, or the file that describes a cluster on several hosts.
func Load(path string) (*Cluster, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	c := &Cluster{Path: path}
	if err := json.Unmarshal(text, c); err != nil {
		return nil, fmt.Errorf("reading %s: %w", path, err)
	}
	scheme := "http://"
	if c.CA != "" || c.TLSDir != "" {
		if err := c.trustAuthority(); err != nil {
			return nil, err
		}
		scheme = "https://"
	}
	for i, n := range c.Nodes {
		if !strings.Contains(n.HTTP, "://") {
			c.Nodes[i].HTTP = scheme + n.HTTP
		}
	}
	if len(c.Find("ingest")) == 0 || len(c.Find("query")) == 0 {
		return nil, fmt.Errorf("%s must name an ingest node and a query node", path)
	}
	return c, nil
}

func (c *Cluster) trustAuthority() error {
	path := cmp.Or(c.CA, filepath.Join(c.TLSDir, "ca.crt"))
	if !filepath.IsAbs(path) {
		path = filepath.Join(filepath.Dir(c.Path), path)
	}
	pem, err := os.ReadFile(path)
	c.tls = &tls.Config{RootCAs: x509.NewCertPool()}
	c.tls.RootCAs.AppendCertsFromPEM(pem)
	return err
}

// Find returns the nodes that have a role or a name.
func (c *Cluster) Find(roleOrName string) (nodes []Node) {
	for _, n := range c.Nodes {
		if n.Role == roleOrName || n.Name == roleOrName {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// Process returns a node's current process, which must be on this machine.
func (c *Cluster) Process(name string) (*os.Process, error) {
	if c.Hosts != nil {
		return c.Hosts.process(name)
	}
	current, err := Load(c.Path) // a restart changes the pid
	if err != nil {
		return nil, err
	}
	nodes := current.Find(name)
	if len(nodes) == 0 || nodes[0].PID <= 0 {
		return nil, fmt.Errorf("%s gives no pid for %s", c.Path, name)
	}
	// The file may be from another machine, where the pid is someone else's.
	command, err := exec.Command("ps", "-ww", "-o", "args=", "-p", fmt.Sprint(nodes[0].PID)).Output()
	if err != nil || !strings.Contains(string(command), name) {
		return nil, fmt.Errorf("pid %d on this machine is not %s", nodes[0].PID, name)
	}
	return os.FindProcess(nodes[0].PID)
}

// Options says how to start a cluster.
type Options struct {
	Binary string   // empty builds the one in this module
	Dir    string   // for the data and for up.log
	Cores  string   // as taskset takes them; empty for any
	Flags  []string // more flags for `shardlog up`, or with Hosts for `shardlog plan`
	// Hosts, if set, is how many `shardlog host` to run in place of `up`, each with HostFlags.
	Hosts     int
	HostFlags []string
	// Zones plans them in three zones. Partitioned lets the first be cut off, and needs EnterOwnNetwork.
	Zones, Partitioned bool
}

const startWithin, stopWithin = 5 * time.Minute, 20 * time.Second

// StartIn is Start in a folder that it makes. If o.Dir is empty, that is a temporary one, which stop removes.
func StartIn(ctx context.Context, o Options) (c *Cluster, stop func(), err error) {
	remove := func() {}
	if o.Dir != "" {
		err = os.MkdirAll(o.Dir, 0o700)
	} else {
		o.Dir, err = os.MkdirTemp("", "shardlog-bench-")
		remove = func() { os.RemoveAll(o.Dir) }
	}
	if err != nil {
		return nil, nil, err
	}
	log.Printf("starting a cluster in %s", o.Dir)
	c, down, err := Start(ctx, o)
	if err != nil {
		remove()
		return nil, nil, err
	}
	return c, func() { down(); remove() }, nil
}

// Start runs a cluster and waits until it serves. Stop ends it, and leaves Dir.
func Start(ctx context.Context, o Options) (c *Cluster, stop func(), err error) {
	if o.Binary == "" {
		o.Binary = filepath.Join(o.Dir, "shardlog")
		build := exec.CommandContext(ctx, "go", "build", "-o", o.Binary, "github.com/lanternwatch/shardlog/cmd/shardlog")
		if out, err := build.CombinedOutput(); err != nil {
			return nil, nil, fmt.Errorf("building shardlog (outside the repository, name a binary): %w\n%s", err, out)
		}
	}
	start := startUp
	if o.Hosts > 0 {
		start = startHosts
	}
	c, stop, err = start(ctx, o)
	if err == nil {
		c.dir = o.Dir
	}
	return c, stop, err
}

func startUp(ctx context.Context, o Options) (c *Cluster, stop func(), err error) {
	data := filepath.Join(o.Dir, "cluster")
	path := filepath.Join(data, "cluster.json")
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, err
	}
	up := Pinned(o.Cores, o.Binary, append([]string{"up", "--dir", data, "--listen", "127.0.0.1:0"}, o.Flags...)...)
	stop, err = Background(ctx, up, filepath.Join(o.Dir, "up.log"), func() bool {
		c, _ = Load(path) // it appears once the cluster serves
		return c != nil
	})
	return c, stop, err
}

// Pinned returns a command that runs on the given cores, or on any if there are none.
func Pinned(cores, name string, args ...string) *exec.Cmd {
	if cores == "" {
		return exec.Command(name, args...)
	}
	return exec.Command("taskset", append([]string{"-c", cores, name}, args...)...)
}

// Background starts a server with its output in a file, and waits until it is ready.
func Background(ctx context.Context, cmd *exec.Cmd, logPath string, ready func() bool) (stop func(), err error) {
	log, err := os.Create(logPath)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	var exit error
	exited := make(chan struct{})
	go func() { exit = cmd.Wait(); close(exited) }()
	stop = func() {
		_ = cmd.Process.Signal(syscall.SIGTERM) // fails only if it is gone already
		defer time.AfterFunc(stopWithin, func() { _ = cmd.Process.Kill() }).Stop()
		<-exited
	}
	ctx, cancel := context.WithTimeout(ctx, startWithin)
	defer cancel()
	for !ready() {
		select {
		case <-exited:
			out, _ := os.ReadFile(logPath)
			return nil, fmt.Errorf("%s ended before it served (%v):\n%s", cmd, exit, out[max(0, len(out)-2000):])
		case <-ctx.Done():
			stop()
			return nil, fmt.Errorf("waiting for %s: %w", cmd, ctx.Err())
		case <-time.After(50 * time.Millisecond):
		}
	}
	return stop, nil
}
