package harness

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
)

// Command is a client command that keeps running, such as `shardlog kafka`. It is killed when the test ends.
type Command struct {
	t testing.TB
	*process
	// dir has what it prints.
	dir string
}

// Run starts shardlog with the arguments, as a tenant of the cluster. A race or a panic in it fails the test.
func (c *Cluster) Run(t testing.TB, token string, args ...string) *Command {
	t.Helper()
	dir := t.TempDir()
	command := []string{"env", "SHARDLOG_URL=" + c.URL, "SHARDLOG_TOKEN=" + token, "sh", "-c", `exec "$@" >"$0"`, filepath.Join(dir, "stdout"), Binary(t)}
	p, err := startProcess(append(command, args...), filepath.Join(dir, args[0]+".log"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() && p.ended() {
			t.Logf("%s had ended: %v", args[0], p.cmd.ProcessState)
		}
		_ = p.cmd.Process.Kill() // it may have ended already
		<-p.done
		CheckLogs(t, dir)
	})
	return &Command{t, p, dir}
}

// Signal does nothing to a command that has ended.
func (c *Command) Signal(s syscall.Signal) { _ = c.cmd.Process.Signal(s) }

// Stdout returns what it has printed so far.
func (c *Command) Stdout() []byte {
	printed, _ := os.ReadFile(filepath.Join(c.dir, "stdout")) // it may not have started yet
	return printed
}

// Stderr returns what it has said so far.
func (c *Command) Stderr() string {
	logs, _ := filepath.Glob(filepath.Join(c.dir, "*.log"))
	said, _ := os.ReadFile(logs[0])
	return string(said)
}

// Says waits until its standard error matches a pattern, and returns the last group.
func (c *Command) Says(pattern string) (group string) {
	c.t.Helper()
	Eventually(c.t, "the command says "+pattern, func() error {
		ended, said := c.ended(), c.Stderr()
		match := regexp.MustCompile(pattern).FindStringSubmatch(said)
		if match == nil && ended {
			c.t.Fatalf("the command has ended without saying %s:\n%s", pattern, said)
		} else if match == nil {
			return errors.New(said)
		}
		group = match[len(match)-1]
		return nil
	})
	return group
}

// Exits waits for it to end, and fails the test unless it has that status.
func (c *Command) Exits(status int) {
	c.t.Helper()
	Eventually(c.t, "the command ends", func() error {
		if !c.ended() {
			return errors.New(c.Stderr())
		}
		return nil
	})
	if got := c.cmd.ProcessState.ExitCode(); got != status {
		c.t.Fatalf("the command's status is %d, not %d:\n%s", got, status, c.Stderr())
	}
}
