// Package isolate runs a test in a process of its own, so that a crash, a hang or
// runaway memory fails that test and harms no other.
package isolate

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

// childOf names the test that this process was started to run.
const childOf = "SHARDLOG_ISOLATED_TEST"

// Limits bound the child. Memory is its own resident size, without the processes that it
// starts, and is enforced only where there is a /proc.
type Limits struct {
	Memory int64         // in bytes; 4 GiB if zero
	Time   time.Duration // 10 minutes if zero
}

// Run runs body in a child process, and fails the test if the child fails, crashes or
// passes its limits. The child runs the test from its start, so call Run first.
func Run(t *testing.T, limits Limits, body func(t *testing.T)) {
	t.Helper()
	if os.Getenv(childOf) == t.Name() {
		body(t)
		return
	}
	output, err := runChild(t, limits)
	if err != nil {
		t.Fatalf("%v:\n%s", err, output)
	}
	passOnSkip(t, output)
}

// ExpectFailure is Run for a test that shows an open bug, which the README's known issues
// must list. The body asserts the promise that the bug breaks. It always runs, and its
// failure is reported as a skip. A pass is only logged, since a race can hide a bug.
//
// With SHARDLOG_STRICT=1 the failure counts, which is the way to work on the bug.
func ExpectFailure(t *testing.T, bug string, limits Limits, body func(t *testing.T)) {
	t.Helper()
	if os.Getenv(childOf) == t.Name() || os.Getenv("SHARDLOG_STRICT") != "" {
		Run(t, limits, body)
		return
	}
	output, err := runChild(t, limits)
	if err != nil {
		t.Skipf("expected failure, since bug %s is open (%v):\n%s", bug, err, output)
	}
	passOnSkip(t, output)
	t.Logf("bug %s did not show. If it is fixed, make this an ordinary test and take it off the known issues", bug)
}

func passOnSkip(t *testing.T, output string) {
	t.Helper()
	if strings.Contains(output, "--- SKIP: "+t.Name()+" (") {
		t.Skip(output)
	}
}

// runChild returns what the child printed, and why it failed if it did.
func runChild(t *testing.T, limits Limits) (string, error) {
	t.Helper()
	if limits.Memory == 0 {
		limits.Memory = 4 << 30
	}
	if limits.Time == 0 {
		limits.Time = 10 * time.Minute
	}
	levels := strings.Split(t.Name(), "/")
	for i, level := range levels {
		levels[i] = "^" + regexp.QuoteMeta(level) + "$"
	}
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	var output bytes.Buffer
	child := exec.Command(self, "-test.v", "-test.run="+strings.Join(levels, "/"),
		fmt.Sprint("-test.timeout=", limits.Time), fmt.Sprint("-test.short=", testing.Short()))
	// A child that dies can't remove its files, so they go where this test will.
	child.Env = append(os.Environ(), childOf+"="+t.Name(), "TMPDIR="+scratch(t))
	child.Stdout, child.Stderr = &output, &output
	child.WaitDelay = 10 * time.Second
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	err = wait(child, limits.Memory)
	if err == nil && !strings.Contains(output.String(), "=== RUN   "+t.Name()+"\n") {
		t.Fatalf("the child did not reach this test, whose name must be the same in every run:\n%s", &output)
	}
	// The margin keeps tools that read `go test` from taking the child's verdicts for ours.
	return "| " + strings.ReplaceAll(strings.TrimSpace(output.String()), "\n", "\n| "), err
}

// scratch is t.TempDir with a short name, since the path of a Unix socket has a limit.
func scratch(t *testing.T) string {
	dir, err := os.MkdirTemp("", "t")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	return dir
}

// wait waits for the child, and kills it if it takes more than the given memory.
func wait(child *exec.Cmd, memory int64) error {
	ended := make(chan error, 1)
	go func() { ended <- child.Wait() }()
	for {
		select {
		case err := <-ended:
			return err
		case <-time.After(10 * time.Millisecond):
		}
		if used := resident(child.Process.Pid); used > memory {
			child.Process.Kill()
			<-ended
			return fmt.Errorf("killed at %d MiB of memory, with %d allowed", used>>20, memory>>20)
		}
	}
}

func resident(pid int) int64 {
	var size, pages int64
	statm, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid))
	fmt.Sscan(string(statm), &size, &pages)
	return pages * int64(os.Getpagesize())
}
