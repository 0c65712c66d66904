package writer

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// TM1. Four random bytes would repeat some ten times among so many.
func TestOneWritersBlocksNeverShareAName(t *testing.T) {
	layout := shard.Layout{Shards: 1}
	logs := logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(layout, s) })
	c := New(Config{Log: logs, Blobs: blobtest.NewStore(), Layout: layout, KeyWindow: time.Hour})
	seen := map[[4]byte]bool{}
	for range 300_000 {
		b, err := c.NewBlock(t.Context(), id, 0, 0)
		serial := [4]byte(b.Unique[6:])
		if err != nil || seen[serial] {
			t.Fatalf("only chance keeps %x apart from one of %d earlier names: %v", b.Unique, len(seen), err)
		}
		seen[serial] = true
	}
}
