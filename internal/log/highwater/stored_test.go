package highwater

import (
	"log/slog"
	"maps"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/test/fixture"
)

// After a change to the sum, every node would take its file for damaged, and forget which histories were given up.
func TestStoredHistoriesAndPositions(t *testing.T) {
	want := stored{
		Cluster: "a", Histories: map[logtypes.Shard]uint64{logtypes.Control: 1, 10: 2},
		Positions: map[logtypes.Shard]logtypes.Position{logtypes.Control: logtypes.StartOfHistory(1) + 5, 2: 7, 10: logtypes.StartOfHistory(2)},
	}
	open := func(path string) disk.Dir {
		dir, err := disk.OpenDir(path)
		if err != nil {
			t.Fatal(err)
		}
		return dir
	}
	path := fixture.Dir(t, "positions", func(path string) {
		if err := write(open(path), want); err != nil {
			t.Fatal(err)
		}
	})
	h := Open(nil, open(path), log.Cluster{ID: "a", Shards: 16}, slog.New(slog.DiscardHandler))
	if !maps.Equal(h.Histories(), want.Histories) || !maps.Equal(h.Positions(), want.Positions) {
		t.Errorf("it reads as %v and %v", h.Histories(), h.Positions())
	}
}
