package scenario

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

const smallDiskVariable = "SHARDLOG_TEST_SMALL_DISK"

// onSmallDisk reports whether the test's temporary folders are on a disk of 128 MiB. If they are not,
// it has run the test again in a mount namespace of its own, so that no mount can outlive it.
func onSmallDisk(t *testing.T) bool {
	if dir := os.Getenv(smallDiskVariable); dir != "" {
		if err := syscall.Mount("tmpfs", dir, "tmpfs", 0, "size=128m"); err != nil {
			t.Skip("it needs to mount: ", err)
		}
		t.Setenv("TMPDIR", dir)
		t.Setenv("GOTMPDIR", dir)
		return true
	}
	t.Parallel()
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+strings.ReplaceAll(t.Name(), "/", "$/^")+"$")
	cmd.Env = append(os.Environ(), smallDiskVariable+"="+t.TempDir(), "SHARDLOG_BINARY="+harness.Binary(t))
	cmd.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	out, err := cmd.CombinedOutput()
	if cmd.Process == nil || err == nil && bytes.Contains(out, []byte("--- SKIP")) {
		t.Skip("it needs root, to mount a small disk")
	}
	t.Logf("%s", out)
	if err != nil {
		t.Fail()
	}
	return false
}

func (l *ledger) freeBytes() int64 {
	var stat syscall.Statfs_t
	l.ok(syscall.Statfs(l.Dir, &stat))
	return int64(stat.Bavail) * stat.Bsize
}

// sendBulk sends about 100 KB that do not compress, from ten minutes ago.
func sendBulk(l *ledger, c *client.Client) error {
	var body bytes.Buffer
	for range 1500 {
		fmt.Fprintf(&body, `{"time":%d,"text":"%s"}`+"\n", time.Now().Add(-10*time.Minute).UnixNano(), rand.Text()+rand.Text()+rand.Text())
	}
	_, err := c.Send(l.Context(), "bulk", client.Batch{Body: body.Bytes(), Key: client.NewKey()})
	return err
}

// Every node shares the one disk, and a small producer keeps trying throughout.
func TestAFullDiskIsFreedWithNoOtherHelp(t *testing.T) {
	drop := func(l *ledger) error { return l.client.DropDataset(l.Context(), "bulk") }
	for name, c := range map[string]struct {
		free func(*ledger) error
		// left is what another program leaves free once writes are refused, if it is set.
		left  int64
		flags []string
	}{
		"retention": {free: func(l *ledger) error {
			_, err := l.client.Configure(l.Context(), "bulk", client.Settings{Retention: "1m"})
			return err
		}},
		"drop":                    {free: drop, flags: []string{"--hurry"}},
		"drop with the logs full": {free: drop, flags: []string{"--hurry"}, left: 7 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			if !onSmallDisk(t) {
				return
			}
			l := newLedger(t, harness.Start(t, append(c.flags, "--no-restart", "--shards=4", "--query=1")...), client.Settings{Autoscale: fixed})
			l.send(10, time.Now)
			producer := l.newLoad()
			producer.every(1, 50*time.Millisecond, func() { l.send(1, time.Now) })

			// A refusal that lasts this long is not just a wait for the garbage of compaction to be collected.
			impatient, err := client.New(client.Config{URLs: []string{l.URL}, Token: l.token, RetryFor: 10 * time.Second})
			l.ok(err)
			warned := false
			for err == nil {
				warned = warned || l.Metric("shardlog_disk_nearly_full") > 0
				err = sendBulk(l, impatient)
			}
			if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Status != 503 || !strings.Contains(refusal.Message, "full") {
				t.Fatalf("a write to full disks got %v", err)
			}
			t.Logf("refused with %d bytes free: %v", l.freeBytes(), err)
			if !warned {
				t.Error("no warning came before")
			}
			if c.left > 0 {
				harness.Eventually(t, "the logs are full", func() error {
					// Garbage may still be collected, and the other program takes that room too.
					if excess := l.freeBytes() - c.left; excess > 0 {
						l.ok(os.WriteFile(filepath.Join(l.Dir, "ballast-"+rand.Text()), make([]byte, excess), 0o600))
					}
					if err := l.Node("log-1").Ready(); err == nil || !strings.Contains(err.Error(), "disk is full") {
						return fmt.Errorf("log-1 says %v", err)
					}
					return nil
				})
			}
			l.operate(false, "status", "nearly full")
			l.restartStorageNodes()
			l.restartQueryNode()

			began := time.Now()
			l.ok(c.free(l))
			harness.Eventually(t, "half of the disk is free", func() error { return above(float64(l.freeBytes()), 64<<20) })
			l.ok(sendBulk(l, l.client))
			t.Logf("writes were taken again after %v", time.Since(began))
			producer.stop()
			l.restartQueryNode()
			l.check()
		})
	}
}

// restartQueryNode checks that reads go on from a cold start.
func (l *ledger) restartQueryNode() {
	l.Node("query-1").Kill()
	l.Node("query-1").Start()
	l.ask(l.client)
}

// restartStorageNodes checks that they start on a full disk, and finish starting, as `up` requires.
func (l *ledger) restartStorageNodes() {
	nodes := append(l.Role("log"), l.Role("blob")...)
	for _, n := range nodes {
		n.Kill()
		n.Start()
	}
	for _, n := range nodes {
		harness.Eventually(l.T, n.Name+" has started", func() error {
			if err := n.Ready(); err != nil && !strings.Contains(err.Error(), "degraded") {
				return err
			}
			return nil
		})
	}
}
