package highwater

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
)

func TestAHistoryThatWasSeenOutlivesAPowerCut(t *testing.T) {
	dir, cluster := disk.NewFake(rand.New(rand.NewPCG(1, 1))), log.Cluster{ID: "a", Shards: 2}
	logger := slog.New(slog.DiscardHandler)
	givenUp, resumed := logtest.New(logtest.NewChain), logtest.New(logtest.NewChain)
	if err := resumed.Lose(0, 0); err != nil {
		t.Fatal(err)
	}
	before := Open(resumed, dir, cluster, logger)
	before.Raise(map[logtypes.Shard]uint64{logtypes.Control: 3})
	if _, err := before.Append(t.Context(), 0, []byte("acknowledged")); err != nil {
		t.Fatal(err)
	}

	dir = dir.Crash()
	after := Open(givenUp, dir, cluster, logger)
	for shard, wantRefusal := range map[logtypes.Shard]bool{logtypes.Control: true, 0: true, 1: false} {
		_, err := after.Committed(t.Context(), shard)
		if errors.Is(err, log.ErrUnavailable) != wantRefusal {
			t.Errorf("log %d in its first history gave %v", shard, err)
		}
	}
	cluster.ID = "b"
	if got := Open(givenUp, dir, cluster, logger).Histories(); len(got) > 0 {
		t.Errorf("another cluster in the same folder starts with %v", got)
	}
}
