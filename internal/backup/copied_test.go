package backup

import (
	"cmp"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/log"
)

func adminOf(logs log.Log) *control.Admin {
	return control.NewAdmin(control.NewView(logs, nil, slog.New(slog.DiscardHandler)), 1)
}

// placeAndItsCopy makes a backup, and copies its place.
func placeAndItsCopy(t *testing.T, file cluster.File, logs log.Log) (original, copied *Destination, first *Manifest) {
	dir, copyDir := t.TempDir(), t.TempDir()
	original, copied = &Destination{folder(dir)}, &Destination{folder(copyDir)}
	if err := cmp.Or(appendAndBackUp(t, file, logs, 10, original), os.CopyFS(copyDir, os.DirFS(dir))); err != nil {
		t.Fatal(err)
	}
	first, err := copied.Manifest(t.Context(), 0)
	if err != nil {
		t.Fatal(err)
	}
	return original, copied, first
}

// NL4. The cluster is rolled back to when its place was copied, and then makes a backup in the copy.
func TestABackupInACopyOfAPlaceStandsForNoneInTheOriginal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file, logs, rolledBack := cluster.File{ID: "id"}, newLogs(), newLogs()
		original, copied, first := placeAndItsCopy(t, file, logs)
		err := cmp.Or(appendAndBackUp(t, file, logs, 10, original),
			adminOf(rolledBack).NoteBackup(t.Context(), noteOf(first)), appendAndBackUp(t, file, rolledBack, 100, copied))
		if err != nil {
			t.Fatal(err)
		}
		if err := appendAndBackUp(t, file, rolledBack, 1, original); err == nil || !strings.Contains(err.Error(), "old copies") {
			t.Errorf("the cluster that was rolled back got %v", err)
		}
		if _, err := original.Manifest(t.Context(), 2); err != nil {
			t.Errorf("the only copy of what was rolled back has gone: %v", err)
		}
	})
}

func TestAPlaceAndItsCopyAreUsedInTurnUntilOneIsForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file, logs := cluster.File{ID: "id"}, newLogs()
		original, copied, _ := placeAndItsCopy(t, file, logs)
		for _, to := range []*Destination{original, original, copied, original, copied} {
			if err := appendAndBackUp(t, file, logs, 1, to); err != nil {
				t.Fatal(err)
			}
		}
		last, err := original.Manifest(t.Context(), 0)
		if err != nil {
			t.Fatal(err)
		}
		// These and two of the copy's leave the original's last run as the oldest that is remembered.
		for i := range control.RememberedBackupRuns - 3 {
			err = cmp.Or(err, adminOf(logs).NoteBackup(t.Context(), control.BackupNote{Place: last.Place, Run: fmt.Sprint(i)}))
		}
		for range 2 {
			if appendAndBackUp(t, file, logs, 1, &Destination{withoutManifests{original.objects.(folder)}}) == nil {
				t.Fatal("a run succeeded without its manifest")
			}
		}
		if err := cmp.Or(err, appendAndBackUp(t, file, logs, 1, original)); err != nil {
			t.Errorf("after failed runs: %v", err)
		}
		if err := appendAndBackUp(t, file, logs, 1, copied); err == nil || !strings.Contains(err.Error(), "not among the last 1024 runs") {
			t.Errorf("a place whose last run is forgotten got %v", err)
		}
		if m, err := copied.Manifest(t.Context(), 0); err != nil || m.Number != 3 {
			t.Errorf("its latest backup is %+v: %v", m, err)
		}
	})
}

// Each of the checks must hold by itself, for a backup that has nothing else to go by.
func TestABackupWithoutItsOwnNoteIsGuarded(t *testing.T) {
	for name, c := range map[string]struct {
		// age makes the manifest that of an earlier build, or of a run whose note failed.
		age                          func(*Manifest)
		controlRecords, shardRecords int
	}{
		"by the control log's position": {func(m *Manifest) { m.Noted, m.NotedRun = 0, "" }, 4, 100},
		"by a shard's position":         {func(m *Manifest) { m.Noted, m.NotedRun = 0, "" }, 100, 4},
		"by the number of its note":     {func(m *Manifest) { m.NotedRun = "" }, 100, 100},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, file, to := t.Context(), cluster.File{ID: "id"}, &Destination{folder(t.TempDir())}
				logs, rolledBack := newLogs(), newLogs()
				for l, records := range map[log.Log]int{logs: 5, rolledBack: c.controlRecords} {
					for range records {
						if err := adminOf(l).NoteBackup(ctx, control.BackupNote{Place: "another"}); err != nil {
							t.Fatal(err)
						}
					}
				}
				err := appendAndBackUp(t, file, logs, 10, to)
				m, unread := to.Manifest(ctx, 1)
				if err := cmp.Or(err, unread); err != nil {
					t.Fatal(err)
				}
				c.age(m)
				text, _ := json.Marshal(m)
				if err := cmp.Or(to.remove(ctx, []string{manifestName(1)}), to.write(ctx, manifestName(1), text)); err != nil {
					t.Fatal(err)
				}
				if err := appendAndBackUp(t, file, rolledBack, c.shardRecords, to); err == nil || !strings.Contains(err.Error(), "old copies") {
					t.Errorf("the cluster that was rolled back got %v", err)
				}
				if err := appendAndBackUp(t, file, logs, 1, to); err != nil {
					t.Errorf("the cluster that made it got %v", err)
				}
			})
		})
	}
}
