package launch

import (
	"log/slog"
	"reflect"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/cluster"
)

// Coding is not undone, so a flag that is forgotten once must not begin it.
func TestUpRemembersWhetherToCode(t *testing.T) {
	dir := t.TempDir()
	shape := cluster.Shape{Shards: 1, Replicas: 1, KeyWindow: time.Hour, Counts: map[cluster.Role]int{cluster.Log: 1, cluster.Blob: 1}}
	for i, step := range []struct{ flag, want *bool }{{nil, nil}, {new(false), new(false)}, {nil, new(false)}, {new(true), new(true)}} {
		reserved := portReservations{}
		shape.Tuning.ErasureCoding = step.flag
		file, err := openTopology(t.Context(), dir, UpConfig{Shape: shape}, reserved, slog.New(slog.DiscardHandler))
		reserved.release()
		if err != nil || !reflect.DeepEqual(file.ErasureCoding, step.want) {
			t.Fatalf("start %d has another setting, or %v", i, err)
		}
	}
}
