package backup

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/test/isolate"
)

// CN1. A folder stands for the bucket, so that time is virtual. Both accept a put of a name that was removed.
func TestALatePutBringsBackNoPrunedBackup(t *testing.T) {
	isolate.ExpectFailure(t, "CN1", isolate.Limits{}, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			to, logs := &Destination{folder(t.TempDir())}, newLogs()
			from := Source{File: &cluster.File{ID: "id", Shards: 1}, Log: logs, View: control.NewView(logs, nil, slog.New(slog.DiscardHandler))}
			go from.View.Run(ctx, control.Watchers{})
			mustBackUp := func(keep int) {
				t.Helper()
				if _, err := Run(ctx, from, to, Options{Keep: keep, Progress: func(int64) func(int64) { return nil }}); err != nil {
					t.Errorf("a run that was to keep %d backups failed: %v", keep, err)
				}
			}

			mustBackUp(1)
			firstTry, err := to.get(ctx, manifestName(1))
			if err != nil {
				t.Fatal(err)
			}
			mustBackUp(1) // prunes backup 1
			if err := to.put(ctx, manifestName(1), firstTry); err != nil {
				t.Fatal(err)
			}

			if m, err := to.Manifest(ctx, 1); err == nil {
				if _, err := to.Machine(ctx, m, 0); err != nil {
					t.Errorf("backup 1 counts as finished, and can't be restored: %v", err)
				}
			}
			mustBackUp(3)
			for _, number := range []int{2, 3} {
				m, err := to.Manifest(ctx, number)
				if err == nil {
					_, err = to.Machine(ctx, m, 0)
				}
				if err != nil {
					t.Errorf("backup %d was to be kept: %v", number, err)
				}
			}
		})
	})
}
