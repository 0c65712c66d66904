package scenario

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

const fenced = "another cluster has used the blob store"

// clone copies a stopped cluster so that `up` can't tell, as with a whole disk. The blob nodes' folders are shared.
func (l *ledger) clone() string {
	dir := l.TempDir()
	l.ok(os.CopyFS(dir, os.DirFS(l.Dir)))
	l.ok(os.Remove(filepath.Join(dir, "folder.json")))
	topology, err := os.ReadFile(filepath.Join(dir, "topology.json"))
	l.ok(err)
	l.ok(os.WriteFile(filepath.Join(dir, "topology.json"), bytes.ReplaceAll(topology, []byte(l.Dir), []byte(dir)), 0o600))
	for _, n := range l.Role("blob") {
		l.ok(os.RemoveAll(filepath.Join(dir, n.Name)))
		l.ok(os.Symlink(n.Dir, filepath.Join(dir, n.Name)))
	}
	return dir
}

// A7.
func TestACloneDeletesNothingInSharedFolders(t *testing.T) {
	t.Parallel()
	testClone(t, false)
}

func TestACloneDeletesNothingInS3(t *testing.T) {
	testClone(t, true, "--blob-store="+harness.StartS3(t).URL("data"))
}

func testClone(t *testing.T, together bool, flags ...string) {
	l := start(t, client.Settings{Autoscale: fixed}, append(flags, "--shards=1", "--query=1")...)
	l.Node("compactor-1").Kill()
	l.send(10, time.Now)
	l.Stop()
	dir := l.clone()
	l.Up()
	l.Node("compactor-1").Kill() // so that it still needs the block which the clone knows
	l.client = l.Client(l.token)
	l.send(10, time.Now)
	if !together {
		l.Kill()
	}

	clone := &ledger{T: t, Cluster: harness.StartIn(t, dir, "--hurry")}
	clone.refusesRemovals(l.token)
	l.ok(clone.Admin().DropTenant(t.Context(), "tenant"))
	harness.Eventually(t, "the clone tries to collect", func() error {
		said, _ := os.ReadFile(clone.LogPath("retention-1"))
		return above(float64(bytes.Count(said, []byte("deleting blobs")))+clone.Metric("shardlog_blobs_collected_total"), 0)
	})
	if n := clone.Metric("shardlog_blobs_collected_total"); n > 0 {
		t.Fatalf("the clone has deleted %.0f blobs", n)
	}
	impatient, err := client.New(client.Config{URLs: []string{clone.URL}, Token: clone.Tenant("new"), RetryFor: 3 * time.Second})
	l.ok(err)
	if _, err := impatient.Send(t.Context(), "d", client.Batch{Body: []byte(`{"n": 1}`)}); err == nil {
		t.Error("the clone has acknowledged a batch, which the original would delete")
	}
	clone.operate(false, "status", fenced)
	clone.Stop()

	if together {
		l.Stop()
	}
	l.Up()
	l.client = l.Client(l.token)
	l.send(10, time.Now)
	l.await("shardlog_blobs_collected_total", 0)
	l.check()
	l.Stop()

	if together {
		clone.Up()
		clone.operate(true, "recover --original-is-gone")
	} else {
		clone.Cluster = harness.StartIn(t, dir, "--hurry", "--original-is-gone")
	}
	clone.await("shardlog_orphans_collected_total", 0)
}

// refusesRemovals is for FNC6.
func (l *ledger) refusesRemovals(token string) {
	harness.Eventually(l.T, "the clone's ingest nodes have looked at the store", func() error {
		status, err := l.Admin().Status(l.Context())
		if err != nil {
			return err
		}
		for _, n := range status.Nodes {
			if n.Role == "ingest" && !strings.Contains(n.Problem, fenced) {
				return fmt.Errorf("%s says %q", n.Name, n.Problem)
			}
		}
		return nil
	})
	impatient, err := client.New(client.Config{URLs: []string{l.URL}, Token: token, RetryFor: 3 * time.Second})
	l.ok(err)
	harness.Eventually(l.T, "the clone says why it refuses", func() error {
		_, deleted := impatient.Delete(l.Context(), name, "tag = 1", "")
		for _, err := range []error{deleted, impatient.DropDataset(l.Context(), name)} {
			if err == nil {
				l.Fatal("the clone has acknowledged a removal, which the original lacks")
			} else if !strings.Contains(err.Error(), fenced) {
				return err
			}
		}
		return nil
	})
}
