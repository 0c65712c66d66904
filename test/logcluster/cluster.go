// Package logcluster runs the log alone as real processes, with a machine of
// the caller's choice. The nodes are the caller's own binary started again, so
// its main or TestMain must begin with RunIfNode.
package logcluster

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/launch"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logclient"
	"github.com/lanternwatch/shardlog/internal/log/logserver"
	"github.com/lanternwatch/shardlog/internal/rpc"
)

// Options is the shape of a cluster.
type Options struct {
	Dir                     string
	Nodes, Replicas, Shards int
	Hurry                   bool
	// Stderr takes the nodes' messages, if it is set.
	Stderr io.Writer
}

// Cluster is some log nodes. It is not safe for concurrent use.
type Cluster struct {
	Nodes        []*Node
	spec         log.Cluster
	releasePorts func()
}

// Node is one log node, running or not.
type Node struct {
	assignment
	stderr  io.Writer
	process *exec.Cmd
	ask     io.WriteCloser
	answers *json.Decoder
}

var credentials = rpc.Config{Cluster: "logcluster", Secret: "only for tests on loopback"}

// Start formats the nodes' folders and starts them.
func Start(o Options) (*Cluster, error) {
	c := &Cluster{spec: log.Cluster{Shards: o.Shards, Replicas: o.Replicas}}
	addrs, release, err := launch.ReserveAddresses(o.Nodes)
	if err != nil {
		return nil, err
	}
	c.releasePorts = release
	for i, addr := range addrs {
		name := fmt.Sprintf("log-%d", i+1)
		c.spec.Founders = append(c.spec.Founders, log.Member{Name: name, Host: name, Addr: addr})
	}
	for _, m := range c.spec.Founders {
		n := &Node{assignment: assignment{m, c.spec, filepath.Join(o.Dir, m.Name), o.Hurry}, stderr: o.Stderr}
		dir, err := disk.OpenDir(n.Dir)
		if err == nil {
			err = logserver.Format(dir, c.spec, m.Name)
		}
		if err == nil {
			err = n.Start()
		}
		if err != nil {
			c.Close()
			return nil, err
		}
		c.Nodes = append(c.Nodes, n)
	}
	return c, nil
}

// Client returns a new client, which the caller must close.
func (c *Cluster) Client() *logclient.Client {
	client := logclient.New(logclient.Config{Cluster: c.spec, RPC: credentials}, slog.New(slog.DiscardHandler), nil)
	client.UseWitnesses()
	return client
}

// AwaitReady waits for every node. All must be running.
func (c *Cluster) AwaitReady(ctx context.Context) error {
	for i := 0; i < len(c.Nodes); {
		report, err := c.Nodes[i].Report()
		switch {
		case err != nil:
			return err
		case report.NotReady == "":
			i++
		case ctx.Err() != nil:
			return fmt.Errorf("%s is not ready: %s", c.Nodes[i].Name, report.NotReady)
		default:
			time.Sleep(20 * time.Millisecond)
		}
	}
	return nil
}

// Close kills the nodes.
func (c *Cluster) Close() {
	for _, n := range c.Nodes {
		n.Kill()
	}
	c.releasePorts()
}

// Start runs the node on whatever its folder holds.
func (n *Node) Start() error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	spec, _ := json.Marshal(n.assignment)
	cmd := exec.Command(self)
	cmd.Env, cmd.Stderr = append(os.Environ(), assignmentVariable+"="+string(spec)), n.stderr
	n.ask, err = cmd.StdinPipe()
	if err != nil {
		return err
	}
	stdout, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	n.process, n.answers = cmd, json.NewDecoder(stdout)
	return nil
}

// Kill sends SIGKILL. It reports whether that is what ended the process.
func (n *Node) Kill() (wasRunning bool) {
	cmd := n.process
	if cmd == nil {
		return false
	}
	n.process = nil
	_ = cmd.Process.Kill()
	_ = cmd.Wait()
	return !cmd.ProcessState.Exited()
}

// Pause sends SIGSTOP.
func (n *Node) Pause() error { return n.process.Process.Signal(syscall.SIGSTOP) }

// Resume sends SIGCONT.
func (n *Node) Resume() error { return n.process.Process.Signal(syscall.SIGCONT) }

// Report asks a running node about itself.
func (n *Node) Report() (r Report, err error) {
	_, err = io.WriteString(n.ask, "\n")
	if err == nil {
		err = n.answers.Decode(&r)
	}
	if err != nil {
		return r, fmt.Errorf("%s does not answer: %w", n.Name, err)
	}
	return r, nil
}
