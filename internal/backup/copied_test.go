package backup

import (
	"cmp"
	"log/slog"
	"os"
	"testing"
	"testing/synctest"

	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/test/isolate"
)

// The cluster is rolled back to when its place was copied, and then makes a backup in the copy.
func TestABackupInACopyOfAPlaceStandsForNoneInTheOriginal(t *testing.T) {
	isolate.ExpectFailure(t, "NL1", isolate.Limits{}, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			dir, copyDir, file, logs := t.TempDir(), t.TempDir(), cluster.File{ID: "id"}, newLogs()
			original, copied := &Destination{folder(dir)}, &Destination{folder(copyDir)}
			err := cmp.Or(appendAndBackUp(t, file, logs, 10, original), os.CopyFS(copyDir, os.DirFS(dir)), appendAndBackUp(t, file, logs, 10, original))
			if err != nil {
				t.Fatal(err)
			}
			first, err := copied.Manifest(t.Context(), 0)
			if err != nil {
				t.Fatal(err)
			}
			rolledBack := newLogs()
			admin := control.NewAdmin(control.NewView(rolledBack, nil, slog.New(slog.DiscardHandler)), 1)
			err = cmp.Or(admin.NoteBackup(t.Context(), first.Place, first.Noted), appendAndBackUp(t, file, rolledBack, 100, copied))
			if err != nil {
				t.Fatal(err)
			}
			_ = appendAndBackUp(t, file, rolledBack, 1, original)
			if _, err := original.Manifest(t.Context(), 2); err != nil {
				t.Errorf("the only copy of what was rolled back has gone: %v", err)
			}
		})
	})
}
