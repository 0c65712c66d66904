package backup

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

// heldBackup is a run that has taken its snapshots, and copies no block until it is released.
type heldBackup struct {
	command *exec.Cmd
	out     bytes.Buffer
	release chan struct{}
}

func (b *heldBackup) finish() error {
	close(b.release)
	return b.command.Wait()
}

// A run pins what it has yet to copy. If it stops for long enough to be evicted, it fails, and harms no earlier backup.
func TestCollectionWaitsForABackupUntilItIsEvicted(t *testing.T) {
	t.Parallel()
	backend := s3mem.New()
	must(t, backend.CreateBucket("bucket"))
	store := gofakes3.New(backend).Server()
	var current atomic.Pointer[heldBackup]
	var held atomic.Bool
	s3 := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, "-control") { // the last of a run's snapshots
			held.Store(true)
			select {
			case <-current.Load().release:
			case <-t.Context().Done():
			}
		}
		store.ServeHTTP(w, r)
	}))
	t.Cleanup(s3.Close)
	to := "s3://bucket/backups?region=test&endpoint=" + s3.URL
	c := harness.Start(t, "--hurry", "--shards", "1", "--replicas", "1", "--log", "1", "--blob", "1", "--query", "1")
	token := c.Tenant("acme")
	api := c.Client(token)
	_, err := c.Admin().PutTenant(t.Context(), "acme", client.Limits{"definition_changes_per_minute": 1 << 20})
	must(t, err)

	// holdAndDrop starts a run that needs a batch's block, and then makes that block garbage.
	holdAndDrop := func(id int, paused bool) *heldBackup {
		_, err := api.Send(t.Context(), "d", (&batch{id: id}).request())
		must(t, err)
		b := &heldBackup{command: exec.CommandContext(t.Context(), harness.Binary(t), "backup", "--cluster", c.Dir, "--to", to), release: make(chan struct{})}
		b.command.Stdout, b.command.Stderr = &b.out, &b.out
		current.Store(b)
		held.Store(false)
		must(t, b.command.Start())
		harness.Eventually(t, "the run has taken its snapshots", func() error {
			if !held.Load() {
				return errors.New("not yet")
			}
			return nil
		})
		if paused {
			must(t, b.command.Process.Signal(syscall.SIGSTOP))
		}
		must(t, api.DropDataset(t.Context(), "d"))
		return b
	}
	changes := 0
	// awaitCheckpoints keeps the shard changing for more rounds than collection takes.
	awaitCheckpoints := func() {
		const rounds = 6
		goal := c.Metric("shardlog_checkpoints_total") + rounds
		harness.Eventually(t, "the shard has had its checkpoints", func() error {
			for range 8 { // A busy shard has its rounds sooner.
				changes++
				must(t, api.PutDashboard(t.Context(), "changing", fmt.Appendf(nil, `{"n": %d}`, changes)))
			}
			if c.Metric("shardlog_checkpoints_total") < goal {
				return errors.New("not yet")
			}
			return nil
		})
	}

	// On a machine that is busy enough, a live run can be evicted too. That try shows nothing, and another is made.
	id := 0
	for finished := false; !finished; {
		id++
		evictions := c.Metric("shardlog_readers_evicted_total")
		b := holdAndDrop(id, false)
		awaitCheckpoints()
		err := b.finish()
		finished = err == nil
		if !finished && (c.Metric("shardlog_readers_evicted_total") == evictions || id == 10) {
			t.Fatalf("a live run failed: %v\n%s", err, &b.out)
		}
	}

	// A paused run is evicted when its pin has long been in the way, and its block goes some rounds later.
	for try := 1; ; try++ {
		b := holdAndDrop(id+1, true)
		for range try + 1 {
			awaitCheckpoints()
		}
		must(t, b.command.Process.Signal(syscall.SIGCONT))
		err := b.finish()
		if err != nil && strings.Contains(b.out.String(), "evicted") {
			break
		}
		if err != nil || try == 4 {
			t.Fatalf("a run that was paused ended with %v\n%s", err, &b.out)
		}
		id++ // It was in time after all, and is now the latest backup.
	}

	dir := t.TempDir()
	succeed(t, "restore", "--from", to, "--dir", dir)
	counts := countByBatch(t, harness.StartIn(t, dir).Client(token))
	if len(counts) != 1 || counts[fmt.Sprint(id)] != fmt.Sprint(batchRows) {
		t.Errorf("the last finished backup has %v, and should have batch %d", counts, id)
	}
}
