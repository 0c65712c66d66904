package backup

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
)

// BCK3. The record leaves nothing of its stamp in the state.
func TestABackupForARewindHasTheControlLogsLastStamp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		must := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		logs, to := newLogs(), &Destination{folder(t.TempDir())}
		_, err := logs.Append(ctx, logtypes.Control, []byte(`{"version":1,"request":"1","op":"witness","time":1}`))
		must(err)
		page, err := logs.Read(ctx, logtypes.Control, 0, pageBytes)
		must(err)
		view := control.NewView(logs, nil, slog.New(slog.DiscardHandler))
		go view.Run(ctx, control.Watchers{})
		from := Source{File: &cluster.File{ID: "id", Shards: 1}, Log: logs, View: view}
		result, err := Run(ctx, from, to, Options{Keep: 1, Rewind: true, Progress: func(int64) func(int64) { return nil }})
		must(err)
		snapshot, err := to.ControlState(ctx, result.Manifest)
		must(err)
		old := control.NewMachine()
		must(old.Restore(snapshot))
		if stamp := page.Entries[0].Time; old.Reached() != stamp {
			t.Errorf("the backup shows %v, and the last stamp was %v", old.Reached().Std(), stamp.Std())
		}
	})
}
