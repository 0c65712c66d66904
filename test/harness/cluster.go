package harness

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
)

// Patience bounds every wait. It is far above what a healthy cluster needs,
// since it must hold on a small, busy machine under the race detector.
const Patience = 2 * time.Minute

// Cluster is a running `shardlog up`. It is stopped when the test ends.
type Cluster struct {
	Dir        string
	URL        string  `json:"url"`
	AdminToken string  `json:"admin_token"`
	CA         string  `json:"ca"`
	Nodes      []*Node `json:"nodes"`

	t       testing.TB
	command []string
	up      *process
}

// Start runs `shardlog up` with the flags, and returns once every node has started. To kill
// and restart nodes, pass --no-restart.
func Start(t testing.TB, flags ...string) *Cluster {
	t.Helper()
	c := StartIn(t, t.TempDir(), flags...)
	for _, n := range c.Nodes { // `up` does not wait for a node that is slow to start
		Eventually(t, n.Name+" has started", func() error {
			if err := n.Ready(); err != nil && !strings.Contains(err.Error(), "degraded") {
				return err
			}
			return nil
		})
	}
	return c
}

// StartIn runs `shardlog up` in a given folder, which may hold a stopped cluster, and returns once it serves.
func StartIn(t testing.TB, dir string, flags ...string) *Cluster {
	t.Helper()
	return StartBuildIn(t, Binary(t), dir, flags...)
}

// StartBuildIn is StartIn with another program, such as a Release.
func StartBuildIn(t testing.TB, binary, dir string, flags ...string) *Cluster {
	t.Helper()
	c := &Cluster{t: t, Dir: dir}
	c.command = append([]string{binary, "up", "--dir", c.Dir, "--listen", "127.0.0.1:0"}, flags...)
	t.Cleanup(func() {
		c.Kill()
		CheckLogs(t, filepath.Join(c.Dir, "logs"))
	})
	c.Up()
	return c
}

// Up brings a stopped cluster back. Its URL and Nodes are new.
func (c *Cluster) Up() {
	c.t.Helper()
	os.Remove(c.manifestPath())
	var err error
	c.up, err = startProcess(c.command, c.LogPath("up"))
	if err != nil {
		c.t.Fatal(err)
	}
	Eventually(c.t, "the cluster serves", func() error {
		if c.up.ended() {
			c.t.Fatalf("up ended: %v", c.up.cmd.ProcessState)
		}
		return c.Reload()
	})
}

// Reload reads cluster.json again, for the pids of nodes that `up` restarted.
func (c *Cluster) Reload() error {
	data, err := os.ReadFile(c.manifestPath())
	if err != nil {
		return err
	}
	c.Nodes = nil
	if err := json.Unmarshal(data, c); err != nil {
		return err
	}
	for _, n := range c.Nodes {
		n.cluster = c
	}
	return nil
}

func (c *Cluster) manifestPath() string { return filepath.Join(c.Dir, "cluster.json") }

// LogPath returns the file that a node's output goes to.
func (c *Cluster) LogPath(name string) string { return filepath.Join(c.Dir, "logs", name+".log") }

// Stop ends the cluster with SIGTERM, and fails the test unless `up` exits cleanly.
func (c *Cluster) Stop() {
	c.t.Helper()
	c.end(syscall.SIGTERM)
	if !c.up.cmd.ProcessState.Success() {
		c.t.Errorf("up ended with %v", c.up.cmd.ProcessState)
	}
}

// Kill ends `up` with SIGKILL, and waits for its nodes to die with it.
func (c *Cluster) Kill() { c.end(syscall.SIGKILL) }

func (c *Cluster) end(sig syscall.Signal) {
	if c.up == nil {
		return
	}
	_ = c.up.cmd.Process.Signal(sig) // it may have ended already
	<-c.up.done
	for _, n := range c.Nodes {
		if n.own != nil {
			n.Kill()
		}
		n.awaitDeath()
	}
}

// Role returns the nodes of a role.
func (c *Cluster) Role(role string) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return n.Role != role })
}

// Node finds a node by a name such as "log-1".
func (c *Cluster) Node(name string) *Node {
	c.t.Helper()
	i := slices.IndexFunc(c.Nodes, func(n *Node) bool { return n.Name == name })
	if i < 0 {
		c.t.Fatalf("there is no node %s", name)
	}
	return c.Nodes[i]
}

// Client returns a client that calls through `up` with the token.
func (c *Cluster) Client(token string) *client.Client {
	c.t.Helper()
	api, err := client.New(client.Config{URLs: []string{c.URL}, Token: token, CAFile: c.CA, RetryFor: Patience, TryTimeout: Patience})
	if err != nil {
		c.t.Fatal(err)
	}
	return api
}

// Admin returns a client with the admin token.
func (c *Cluster) Admin() *client.Client { return c.Client(c.AdminToken) }

// Tenant creates a tenant, and returns a token with every scope.
func (c *Cluster) Tenant(name string) string {
	c.t.Helper()
	if _, err := c.Admin().PutTenant(c.t.Context(), name, client.Limits{}); err != nil {
		c.t.Fatal(err)
	}
	token, err := c.Admin().CreateToken(c.t.Context(), name, client.ScopeIngest, client.ScopeQuery, client.ScopeManage)
	if err != nil {
		c.t.Fatal(err)
	}
	return token.Token
}

// Metric adds Node.Metric up over the nodes that answer.
func (c *Cluster) Metric(name string, labels ...string) (sum float64) {
	for _, n := range c.Nodes {
		v, _ := n.Metric(name, labels...)
		sum += v
	}
	return sum
}

// Eventually fails the test unless check returns nil within Patience.
func Eventually(t testing.TB, what string, check func() error) {
	t.Helper()
	deadline := time.Now().Add(Patience)
	for pause := 5 * time.Millisecond; ; pause = min(2*pause, 100*time.Millisecond) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s: %v", what, err)
		}
		time.Sleep(pause)
	}
}

// secret matches a tenant's token or an admin token.
var secret = regexp.MustCompile(`sl[at]_[A-Z2-7]{26}`)

// CheckLogs fails the test if a process that logged into dir panicked, raced
// or logged a token.
// If the test has failed, it shows the last complaints in each log.
func CheckLogs(t testing.TB, dir string) {
	paths, _ := filepath.Glob(filepath.Join(dir, "*.log"))
	logs := make([][]byte, len(paths))
	for i, path := range paths {
		logs[i], _ = os.ReadFile(path)
		if report := FirstCrash(logs[i]); report != nil {
			t.Errorf("%s:\n%s", filepath.Base(path), report)
		}
		// The demo prints its token for the user, and that is not a line of a log.
		for line := range bytes.Lines(logs[i]) {
			if bytes.Contains(line, []byte(" level=")) && secret.Match(line) {
				t.Errorf("%s has a token: %s", filepath.Base(path), line)
			}
		}
	}
	for i := 0; t.Failed() && i < min(len(paths), 30); i++ {
		lines := slices.DeleteFunc(slices.Collect(bytes.Lines(logs[i])), func(line []byte) bool { return bytes.Contains(line, []byte(" level=INFO ")) })
		if len(lines) > 0 {
			t.Logf("the end of %s:\n%s", filepath.Base(paths[i]), bytes.Join(lines[max(0, len(lines)-8):], nil))
		}
	}
}

// process is a child of the test.
type process struct {
	cmd  *exec.Cmd
	done chan struct{}
}

func startProcess(command []string, logPath string) (*process, error) {
	if err := os.MkdirAll(filepath.Dir(logPath), 0o700); err != nil {
		return nil, err
	}
	out, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer out.Close()
	p := &process{cmd: exec.Command(command[0], command[1:]...), done: make(chan struct{})}
	p.cmd.Stdout, p.cmd.Stderr, p.cmd.SysProcAttr = out, out, dieWithTest()
	if err := p.cmd.Start(); err != nil {
		return nil, fmt.Errorf("start %v: %w", command, err)
	}
	go func() {
		_ = p.cmd.Wait() // ProcessState has it
		close(p.done)
	}()
	return p, nil
}

func (p *process) ended() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

// Background runs shardlog with the arguments until stop is called or the test
// ends, with its output in logPath.
func Background(t testing.TB, logPath string, args ...string) (stop func()) {
	t.Helper()
	return BackgroundProgram(t, logPath, append([]string{Binary(t)}, args...)...)
}

// BackgroundProgram is Background for any program.
func BackgroundProgram(t testing.TB, logPath string, command ...string) (stop func()) {
	t.Helper()
	p, err := startProcess(command, logPath)
	if err != nil {
		t.Fatal(err)
	}
	stop = func() {
		_ = p.cmd.Process.Signal(syscall.SIGTERM) // it may have ended already
		<-p.done
	}
	t.Cleanup(stop)
	return stop
}
