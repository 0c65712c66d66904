package backup

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
)

func newLogs() log.Log {
	return logtest.New(func(s logtypes.Shard) log.Machine {
		if s == logtypes.Control {
			return control.NewMachine()
		}
		return shard.NewMachine(shard.Layout{Shards: 1}, s)
	})
}

func noteOf(m *Manifest) control.BackupNote {
	return control.BackupNote{Place: m.Place, Number: m.Noted, Run: m.NotedRun}
}

// backUp makes a backup of a cluster whose one shard has so many records, and which has noted the backups so far.
func backUp(t *testing.T, file cluster.File, records int, to *Destination) error {
	logs := newLogs()
	if last, err := to.Manifest(t.Context(), 0); err == nil {
		admin := control.NewAdmin(control.NewView(logs, nil, slog.New(slog.DiscardHandler)), 1)
		if err := admin.NoteBackup(t.Context(), noteOf(last)); err != nil {
			t.Fatal(err)
		}
	}
	return appendAndBackUp(t, file, logs, records, to)
}

func appendAndBackUp(t *testing.T, file cluster.File, logs log.Log, records int, to *Destination) error {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	file.Shards = 1
	for range records {
		if _, err := logs.Append(ctx, 0, shard.Encode(&shard.Mark{})); err != nil {
			t.Fatal(err)
		}
	}
	view := control.NewView(logs, nil, slog.New(slog.DiscardHandler))
	go view.Run(ctx, control.Watchers{})
	_, err := Run(ctx, Source{File: &file, Log: logs, View: view}, to, Options{Keep: 1, Progress: func(int64) func(int64) { return nil }})
	return err
}

func TestACopyOfAClusterDoesNotReplaceItsBackups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		to, original := &Destination{folder(t.TempDir())}, cluster.File{ID: "id"}
		for _, records := range []int{10, 10, 20} {
			if err := backUp(t, original, records, to); err != nil {
				t.Fatal(err)
			}
		}
		if err := backUp(t, cluster.File{ID: "id", Copy: "copy"}, 30, to); err == nil || !strings.Contains(err.Error(), "another cluster") {
			t.Errorf("a copy that has run on by itself got %v", err)
		}
		if err := backUp(t, original, 10, to); err == nil || !strings.Contains(err.Error(), "old copies") {
			t.Errorf("a cluster that was rolled back got %v", err)
		}
		if m, err := to.Manifest(t.Context(), 0); err != nil || m.Number != 3 {
			t.Errorf("the latest backup is %+v: %v", m, err)
		}
	})
}

// The second run's clock is far ahead, so to it the first one's lease has expired.
func TestARunWhoseLeaseWasTakenDoesNotGoOn(t *testing.T) {
	ctx, to := t.Context(), &Destination{folder(t.TempDir())}
	var first *lease
	synctest.Test(t, func(t *testing.T) { // in the year 2000
		var err error
		first, err = acquireLease(ctx, to)
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		if err := cmp.Or(first.renew(ctx), first.check(ctx)); err != nil {
			t.Fatal(err)
		}
	})
	if _, err := acquireLease(ctx, to); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(2 * time.Second)
		_ = first.renew(ctx)
		if first.check(ctx) == nil {
			t.Error("both runs may finish a backup and prune")
		}
	})
}

func TestABlockThatWasCutShortIsCopiedAgain(t *testing.T) {
	ctx, dir := t.Context(), folder(t.TempDir())
	u := shard.Upload{Bytes: 5}
	r := &run{
		from: Source{Blobs: blobtest.NewStore()}, to: &Destination{dir}, manifest: &Manifest{}, blocks: [][]shard.Upload{{u}},
		options: Options{Progress: func(int64) func(int64) { return func(int64) {} }},
	}
	name := blockName(0, u.Blob)
	if err := r.to.write(ctx, name, []byte("block")); err != nil {
		t.Fatal(err)
	}
	if result, err := r.copyBlocks(ctx); err != nil || result.CopiedBlocks != 0 {
		t.Fatalf("a whole block gave %+v, %v", result, err)
	}
	if err := os.Truncate(dir.path(name), 5); err != nil {
		t.Fatal(err)
	}
	if _, err := r.copyBlocks(ctx); err == nil || !strings.Contains(err.Error(), "has gone") { // the store is empty
		t.Errorf("the run did not go to the blob store for it: %v", err)
	}
}

// heldUp stands for a run that is paused just as it writes its manifest.
type heldUp struct {
	folder
	meanwhile func()
}

func (h heldUp) put(ctx context.Context, name string, data []byte) error {
	if strings.HasPrefix(name, manifestPrefix) {
		h.meanwhile()
	}
	return h.folder.put(ctx, name, data)
}

func TestARunThatWasPausedReplacesNoLaterBackup(t *testing.T) {
	for later := 1; later <= 2; later++ {
		synctest.Test(t, func(t *testing.T) {
			ctx, dir, file := t.Context(), folder(t.TempDir()), cluster.File{ID: "id"}
			to := &Destination{dir}
			err := backUp(t, file, 10, &Destination{heldUp{dir, func() {
				leases, _ := to.list(ctx, leasePrefix)
				err := to.remove(ctx, leases) // as one does that finds them expired
				for range later {
					err = cmp.Or(err, backUp(t, file, 20, to))
				}
				if err != nil {
					t.Fatal(err)
				}
			}}})
			if err == nil {
				t.Error("the paused run succeeded")
			}
			m, err := to.Manifest(ctx, 0)
			if err == nil {
				_, err = to.Machine(ctx, m, 0)
			}
			if err != nil || m.Positions[0] < 20 {
				t.Errorf("after %d later runs, the latest backup is %+v: %v", later, m, err)
			}
		})
	}
}

func TestARolledBackClusterNeverReplacesItsBackups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		to, file, logs := &Destination{folder(t.TempDir())}, cluster.File{ID: "id"}, newLogs()
		for range 2 {
			if err := appendAndBackUp(t, file, logs, 10, to); err != nil {
				t.Fatal(err)
			}
		}
		// It has run on past every position, and has made backups in other places.
		rolledBack := newLogs()
		for range 4 {
			if err := appendAndBackUp(t, file, rolledBack, 30, &Destination{folder(t.TempDir())}); err != nil {
				t.Fatal(err)
			}
		}
		for range 3 {
			if err := appendAndBackUp(t, file, rolledBack, 1, to); err == nil || !strings.Contains(err.Error(), "old copies") {
				t.Errorf("the cluster that was rolled back got %v", err)
			}
		}
		if _, err := to.Manifest(t.Context(), 2); err != nil {
			t.Errorf("the only copy of the first history has gone: %v", err)
		}
	})
}

// withoutManifests stands for a run that is killed, or finds its place full, between its note and its manifest.
type withoutManifests struct{ folder }

func (w withoutManifests) put(ctx context.Context, name string, data []byte) error {
	if strings.HasPrefix(name, manifestPrefix) {
		return errors.New("no space left")
	}
	return w.folder.put(ctx, name, data)
}

// NQ1. The cluster is rolled back to between a run that failed and the next, which had the same number.
func TestTheNoteOfAFailedRunStandsForNoLaterBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, file, logs := folder(t.TempDir()), cluster.File{ID: "id"}, newLogs()
		to := &Destination{dir}
		if err := appendAndBackUp(t, file, logs, 10, to); err != nil {
			t.Fatal(err)
		}
		if appendAndBackUp(t, file, logs, 10, &Destination{withoutManifests{dir}}) == nil {
			t.Fatal("a run succeeded without its manifest")
		}
		old, _, err := control.ReadSnapshot(t.Context(), logs)
		if err != nil {
			t.Fatal(err)
		}
		if err := appendAndBackUp(t, file, logs, 10, to); err != nil {
			t.Fatalf("the run after the one that failed: %v", err)
		}
		last, err := to.Manifest(t.Context(), 0)
		if err != nil {
			t.Fatal(err)
		}
		noted, runs, err := control.NotedBackups(old, last.Place)
		rolledBack := newLogs()
		admin := control.NewAdmin(control.NewView(rolledBack, nil, slog.New(slog.DiscardHandler)), 1)
		for i := range int(last.Control) + 1 { // so it also runs on past the control log's position
			err = cmp.Or(err, admin.NoteBackup(t.Context(), control.BackupNote{Place: last.Place, Number: noted, Run: runs[i%len(runs)]}))
		}
		if err != nil {
			t.Fatal(err)
		}
		if err := appendAndBackUp(t, file, rolledBack, 100, to); err == nil || !strings.Contains(err.Error(), "old copies") {
			t.Errorf("the cluster that was rolled back got %v", err)
		}
	})
}

// CK4. The control log has lost nothing, so it has the backup's note.
func TestABackupOfRecordsThatWereGivenUpIsNotPruned(t *testing.T) {
	for _, heldByTheBackup := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			ctx, to, file, logs := t.Context(), &Destination{folder(t.TempDir())}, cluster.File{ID: "id"}, newLogs()
			err := appendAndBackUp(t, file, logs, 10, to)
			first, unread := to.Manifest(ctx, 1)
			if err := cmp.Or(err, unread); err != nil {
				t.Fatal(err)
			}
			kept := first.Positions[0]
			if heldByTheBackup {
				kept--
			}
			if err := logs.(*logtest.Log).Lose(0, kept); err != nil {
				t.Fatal(err)
			}
			for _, r := range []shard.Record{&shard.Suspend{Round: 1}, &shard.Resume{Round: 1}} {
				if _, err := logs.Append(ctx, 0, shard.Encode(r)); err != nil {
					t.Fatal(err)
				}
			}
			another := &Destination{folder(t.TempDir())}
			for range 2 {
				err := appendAndBackUp(t, file, logs, 1, to)
				if heldByTheBackup != (err != nil) || err != nil && !strings.Contains(err.Error(), "gave up") {
					t.Errorf("after a loss above %d, the place of a backup at %d got %v", kept, first.Positions[0], err)
				}
				if err := appendAndBackUp(t, file, logs, 1, another); err != nil {
					t.Errorf("another place got %v", err)
				}
			}
			if _, err := to.Machine(ctx, first, 0); heldByTheBackup && err != nil {
				t.Errorf("the only copy of what was given up has gone: %v", err)
			}
		})
	}
}

// CK5. No run of that cluster will ever get as far as pruning there.
func TestARefusedRunLeavesNoStates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		to, file := &Destination{folder(t.TempDir())}, cluster.File{ID: "id"}
		if err := backUp(t, file, 20, to); err != nil {
			t.Fatal(err)
		}
		before, _ := to.list(t.Context(), statePrefix)
		err := backUp(t, file, 10, to)
		if after, _ := to.list(t.Context(), statePrefix); err == nil || len(before) != 2 || !slices.Equal(before, after) {
			t.Errorf("the run got %v, and the states %v became %v", err, before, after)
		}
	})
}

// A run that may have written its manifest must keep its states, as one that is killed does.
func TestTheNextBackupRemovesTheStatesOfAnUnfinishedRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, file, logs := folder(t.TempDir()), cluster.File{ID: "id"}, newLogs()
		for _, to := range []objects{withoutManifests{dir}, dir} {
			err := appendAndBackUp(t, file, logs, 10, &Destination{to})
			if states, _ := dir.list(t.Context(), statePrefix); len(states) != 2 || (err == nil) != (to == dir) {
				t.Errorf("a run got %v, and left %v", err, states)
			}
		}
	})
}
