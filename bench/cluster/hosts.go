package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

var everyRole = []string{"log", "blob", "ingest", "query", "compactor", "retention"}

// Hosts runs a cluster as an operator would, with a `shardlog host` on each of several loopback
// addresses. Each has a node of every role. It is safe for concurrent use.
type Hosts struct {
	// Founders are the hosts that the cluster was planned for.
	Founders []string

	options   Options
	network   string
	partition *partition // nil unless the options ask for one

	mu      sync.Mutex
	joined  int
	running map[string]*exec.Cmd
}

// startHosts founds a cluster in a folder, and waits until it serves.
func startHosts(ctx context.Context, o Options) (c *Cluster, stop func(), err error) {
	h := &Hosts{options: o, network: fmt.Sprintf("127.%d.%d.", 100+rand.N(100), rand.N(256)), running: map[string]*exec.Cmd{}}
	for i := range o.Hosts {
		h.Founders = append(h.Founders, fmt.Sprint(h.network, i+1))
	}
	if o.Partitioned {
		h.partition, err = newPartition()
	}
	if err != nil {
		return nil, nil, err
	}
	stop = func() { h.Kill(h.Running()...) }
	if err := h.found(ctx); err != nil {
		stop()
		return nil, nil, err
	}
	c, err = Load(h.file())
	if err != nil {
		stop()
		return nil, nil, err
	}
	c.Hosts = h
	return c, stop, nil
}

func (h *Hosts) found(ctx context.Context) error {
	planned := filepath.Join(h.options.Dir, "planned.json")
	args := []string{"plan", "--cluster", planned, "--hosts", strings.Join(h.Founders, ",")}
	for _, role := range everyRole {
		args = append(args, fmt.Sprintf("--%s=%d", role, len(h.Founders)))
	}
	if h.options.Zones {
		args = append(args, h.zonesFlag())
	}
	if err := h.run(ctx, append(args, h.options.Flags...)...); err != nil {
		return err
	}
	file, err := h.withOwnFolders(planned)
	for _, host := range h.Founders {
		err = errors.Join(err, h.install(host, file), h.run(ctx, "init", "--cluster", h.fileOf(host), "--host", host))
	}
	if err != nil {
		return err
	}
	if err := h.Start(h.Founders...); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startWithin)
	defer cancel()
	return h.AwaitStatus(ctx)
}

// withOwnFolders returns a planned cluster file, with each host's data in a folder of its own.
func (h *Hosts) withOwnFolders(path string) ([]byte, error) {
	var file map[string]json.RawMessage
	var nodes []map[string]any
	text, err := os.ReadFile(path)
	if err := errors.Join(err, json.Unmarshal(text, &file), json.Unmarshal(file["nodes"], &nodes)); err != nil {
		return nil, err
	}
	for _, n := range nodes {
		n["dir"] = filepath.Join(h.dirOf(fmt.Sprint(n["host"])), fmt.Sprint(n["name"]))
	}
	file["nodes"], err = json.Marshal(nodes)
	if err != nil {
		return nil, err
	}
	return json.Marshal(file)
}

func (h *Hosts) install(host string, file []byte) error {
	return errors.Join(os.MkdirAll(h.dirOf(host), 0o700), os.WriteFile(h.fileOf(host), file, 0o600))
}

func (h *Hosts) dirOf(host string) string  { return filepath.Join(h.options.Dir, host) }
func (h *Hosts) fileOf(host string) string { return filepath.Join(h.dirOf(host), "cluster.json") }

// file is the copy of the cluster file that commands use.
func (h *Hosts) file() string { return h.fileOf(h.Founders[len(h.Founders)-1]) }

func (h *Hosts) run(ctx context.Context, args ...string) error {
	if out, err := exec.CommandContext(ctx, h.options.Binary, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("shardlog %s: %w\n%s", args[0], err, out)
	}
	return nil
}

// Command runs one of shardlog's commands on the cluster.
func (h *Hosts) Command(ctx context.Context, args ...string) error {
	return h.run(ctx, append(args, "--cluster", h.file())...)
}

// AwaitStatus returns once `shardlog status` succeeds.
func (h *Hosts) AwaitStatus(ctx context.Context) error {
	for {
		err := h.Command(context.WithoutCancel(ctx), "status")
		if err == nil || !Sleep(ctx.Done(), time.Now().Add(time.Second)) {
			return err
		}
	}
}

// Running lists the hosts that run.
func (h *Hosts) Running() (hosts []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for host := range h.running {
		hosts = append(hosts, host)
	}
	slices.Sort(hosts)
	return hosts
}

// Start starts hosts that have run before, or were founded.
func (h *Hosts) Start(hosts ...string) (err error) {
	for _, host := range hosts {
		err = errors.Join(err, h.start(host))
	}
	return err
}

func (h *Hosts) start(host string, flags ...string) error {
	log, err := os.OpenFile(filepath.Join(h.dirOf(host), "host.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	args := slices.Concat([]string{"host", "--cluster", h.fileOf(host), "--host", host, "--notify-allow=127.0.0.1"}, h.options.HostFlags, flags)
	cmd := Pinned(h.options.Cores, h.options.Binary, args...)
	if h.partition != nil {
		side := 1
		if slices.Contains(h.FirstZone(), host) {
			side = 0
		}
		cmd, err = h.partition.place(side, host, cmd)
	}
	if err != nil {
		return err
	}
	cmd.Stdout, cmd.Stderr = log, log
	if err := cmd.Start(); err != nil {
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.running[host] = cmd
	return nil
}

// Stop sends a host SIGTERM, and waits for its end.
func (h *Hosts) Stop(host string) error {
	cmd := h.forget(host)
	if cmd == nil {
		return fmt.Errorf("%s does not run", host)
	}
	return errors.Join(cmd.Process.Signal(syscall.SIGTERM), cmd.Wait())
}

// Kill ends hosts and their nodes at once.
func (h *Hosts) Kill(hosts ...string) {
	h.Signaller(hosts...)(syscall.SIGKILL)
	for _, host := range hosts {
		if cmd := h.forget(host); cmd != nil {
			_ = cmd.Wait() // It says "killed".
		}
	}
}

func (h *Hosts) forget(host string) *exec.Cmd {
	h.mu.Lock()
	defer h.mu.Unlock()
	defer delete(h.running, host)
	return h.running[host]
}

// Signaller returns a function that signals every process which the hosts have now.
func (h *Hosts) Signaller(hosts ...string) func(syscall.Signal) {
	var pids []int
	for _, host := range hosts {
		if own, nodes := h.processes(host); own != 0 {
			pids = append(pids, own) // first, so that it restarts nothing
			for _, pid := range nodes {
				pids = append(pids, pid)
			}
		}
	}
	return func(signal syscall.Signal) {
		for _, pid := range pids {
			_ = syscall.Kill(pid, signal) // fails only if it is gone
		}
	}
}

// processes returns a host's pid, or zero, and those of its nodes by name.
func (h *Hosts) processes(host string) (own int, nodes map[string]int) {
	h.mu.Lock()
	cmd := h.running[host]
	h.mu.Unlock()
	if cmd == nil {
		return 0, nil
	}
	nodes = map[string]int{}
	out, _ := exec.Command("ps", "-ww", "-o", "pid=,args=", "--ppid", strconv.Itoa(cmd.Process.Pid)).Output() // fails if there are none
	for line := range strings.Lines(string(out)) {
		words := strings.Fields(line)
		if i := slices.Index(words, "--node"); i > 0 {
			nodes[words[i+1]], _ = strconv.Atoi(words[0])
		}
	}
	return cmd.Process.Pid, nodes
}

// process finds a node on any host.
func (h *Hosts) process(node string) (*os.Process, error) {
	for _, host := range h.Running() {
		if _, nodes := h.processes(host); nodes[node] > 0 {
			return os.FindProcess(nodes[node])
		}
	}
	return nil, fmt.Errorf("%s does not run", node)
}

// Join adds a host, and returns its nodes once `status` succeeds with them.
func (h *Hosts) Join(ctx context.Context, flags ...string) ([]Node, error) {
	h.mu.Lock()
	h.joined++
	host := fmt.Sprint(h.network, len(h.Founders)+h.joined)
	h.mu.Unlock()
	file, err := os.ReadFile(h.file())
	if err := errors.Join(err, h.install(host, file)); err != nil {
		return nil, err
	}
	if err := h.start(host, append(flags, "--join", strings.Join(everyRole, ","), "--dir", h.dirOf(host))...); err != nil {
		return nil, err
	}
	for members := 0; members < len(everyRole); {
		if !Sleep(ctx.Done(), time.Now().Add(time.Second)) {
			return nil, fmt.Errorf("%s has not joined", host)
		}
		log, _ := os.ReadFile(filepath.Join(h.dirOf(host), "host.log"))
		members = strings.Count(string(log), "joined the cluster")
	}
	if err := h.AwaitStatus(ctx); err != nil {
		return nil, err
	}
	return h.nodesOn(host)
}

// Drain drains and removes a host's nodes one at a time, and stops it.
func (h *Hosts) Drain(ctx context.Context, host string) error {
	nodes, err := h.nodesOn(host)
	if err != nil {
		return err
	}
	for _, n := range nodes {
		if err := h.Command(ctx, "node", "drain", n.Name); err != nil {
			return err
		}
		if err := h.AwaitStatus(ctx); err != nil {
			return err
		}
		if err := h.Command(ctx, "node", "remove", n.Name); err != nil {
			return err
		}
	}
	return h.Stop(host)
}

func (h *Hosts) nodesOn(host string) ([]Node, error) {
	c, err := Load(h.fileOf(host))
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(c.Nodes, func(n Node) bool { return n.Host != host }), nil
}
