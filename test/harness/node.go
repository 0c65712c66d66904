package harness

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// Node is one process of a cluster. Call its methods from one goroutine at a time.
type Node struct {
	Name     string   `json:"name"`
	Role     string   `json:"role"`
	PID      int      `json:"pid"`
	HTTP     string   `json:"http"`
	Postgres string   `json:"postgres"`
	Dir      string   `json:"dir"`
	Command  []string `json:"command"`

	cluster *Cluster
	// own is set if the test started the process, and not `up`.
	own *process
	// dead keeps signals away from a pid that may be another's by now.
	dead bool
}

func (n *Node) signal(sig syscall.Signal) {
	if !n.dead && (n.own == nil || !n.own.ended()) {
		_ = syscall.Kill(n.PID, sig) // it may have died by itself
	}
}

// Kill is kill -9. It returns once the process has gone.
func (n *Node) Kill() {
	n.signal(syscall.SIGKILL)
	n.awaitDeath()
}

// Pause is SIGSTOP. It returns once every thread has stopped: on a busy machine
// a process can answer calls for a while after the signal was sent.
func (n *Node) Pause() {
	deadline := time.Now().Add(Patience)
	for n.signal(syscall.SIGSTOP); n.Alive() && n.hasRunningThread(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			n.cluster.t.Errorf("%s (pid %d) does not stop", n.Name, n.PID)
			return
		}
	}
}

// hasRunningThread is always false where there is no /proc.
func (n *Node) hasRunningThread() bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", n.PID))
	for _, thread := range threads {
		if status, err := os.ReadFile(thread); err == nil && !bytes.Contains(status, []byte("(stopped)")) {
			return true
		}
	}
	return false
}

// Resume is SIGCONT.
func (n *Node) Resume() { n.signal(syscall.SIGCONT) }

func (n *Node) awaitDeath() {
	if n.own != nil {
		<-n.own.done
	}
	for deadline := time.Now().Add(Patience); n.Alive(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			n.cluster.t.Errorf("%s (pid %d) does not die", n.Name, n.PID)
			return
		}
	}
	n.dead = true
}

// Alive reports whether the process exists, paused or not.
func (n *Node) Alive() bool {
	if n.dead || syscall.Kill(n.PID, 0) != nil {
		return false
	}
	// An orphan may stay a zombie. It has let go of its files once its last thread has ended.
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID))
	return !bytes.Contains(status, []byte("(zombie)")) || !bytes.Contains(status, []byte("Threads:\t1\n"))
}

// Start runs a dead node's command, with more flags such as --clock-offset=2h.
// It does not wait for the node to be ready.
func (n *Node) Start(flags ...string) {
	p, err := startProcess(slices.Concat(n.Command, flags), n.cluster.LogPath(n.Name))
	if err != nil {
		n.cluster.t.Error(err)
		return
	}
	n.own, n.PID, n.dead = p, p.cmd.Process.Pid, false
}

// Wipe empties a dead node's folder.
func (n *Node) Wipe() {
	if err := errors.Join(os.RemoveAll(n.Dir), os.Mkdir(n.Dir, 0o700)); err != nil {
		n.cluster.t.Error(err)
	}
}

// CopyDisk copies a dead or paused node's folder, and returns a function that
// rolls the node back to the copy while it is dead.
func (n *Node) CopyDisk() (rollBack func()) {
	t := n.cluster.t
	saved := t.TempDir()
	if err := os.CopyFS(saved, os.DirFS(n.Dir)); err != nil {
		t.Error(err)
	}
	return func() {
		n.Wipe()
		if err := os.CopyFS(n.Dir, os.DirFS(saved)); err != nil {
			t.Error(err)
		}
	}
}

func (n *Node) get(path string) (string, error) {
	transport := &http.Transport{DisableKeepAlives: true}
	if n.cluster != nil && n.cluster.CA != "" { // a test may probe a node that it started itself
		ca, err := os.ReadFile(n.cluster.CA)
		if err != nil {
			return "", err
		}
		transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(ca)
	}
	// A node that `status` would wait for is waited for here too.
	probes := &http.Client{Timeout: 10 * time.Second, Transport: transport}
	resp, err := probes.Get(n.HTTP + path)
	if err != nil {
		return "", err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err == nil && resp.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", resp.Status, bytes.TrimSpace(body))
	}
	return string(body), err
}

// Ready returns nil if the node's /readyz says so.
func (n *Node) Ready() error {
	_, err := n.get("/readyz")
	return err
}

// AwaitReady fails the test unless the node becomes ready.
func (n *Node) AwaitReady() {
	n.cluster.t.Helper()
	Eventually(n.cluster.t, n.Name+" is ready", n.Ready)
}

// Metric adds up the series of a name that have all the labels, each written as
// `outcome="committed"`.
func (n *Node) Metric(name string, labels ...string) (float64, error) {
	text, err := n.get("/metrics")
	if err != nil {
		return 0, err
	}
	var sum float64
	for line := range strings.Lines(text) {
		rest, ok := strings.CutPrefix(line, name)
		lacks := func(label string) bool { return !strings.Contains(rest, label) }
		if !ok || rest[0] != ' ' && rest[0] != '{' || slices.ContainsFunc(labels, lacks) {
			continue
		}
		v, err := strconv.ParseFloat(strings.TrimSpace(rest[strings.LastIndexByte(rest, ' '):]), 64)
		if err != nil {
			return 0, err
		}
		sum += v
	}
	return sum, nil
}
