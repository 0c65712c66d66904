package leaf

import (
	"context"
	"log/slog"
	"testing"

	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// movingOn answers from a later snapshot than it is given, as a view may.
type movingOn struct {
	Scanner
	to scan.Snapshot
}

func (m movingOn) Scan(context.Context, *scan.Job, []scan.Snapshot) (scan.Result, error) {
	return scan.Result{Snapshots: []scan.Snapshot{m.to}}, nil
}

func TestHomeIsOfTheSnapshotThatWasScanned(t *testing.T) {
	first, later := scan.Snapshot{Position: 1}, scan.Snapshot{Position: 9}
	first.Span, later.Span, later.Settings.Definitions.Weight = 1, 4, "sample_rate"
	v := &visit{Leaf: New(Config{Layout: shard.Layout{Shards: 1}, Scanner: movingOn{to: later}}, slog.New(slog.DiscardHandler)), req: &Request{Op: Scan}}
	v.noteHome([]scan.Snapshot{first})
	read, err := v.scan(t.Context(), []scan.Snapshot{first}, Resources{Plan: &sql.Plan{}})
	if err != nil {
		t.Fatal(err)
	}
	if home := v.reply.Home; read[0].Position != 9 || home.Position != 9 || home.Span != 4 || home.Definitions.Weight != "sample_rate" {
		t.Errorf("the scan was at %d, and the reply has %+v", read[0].Position, home)
	}
}
