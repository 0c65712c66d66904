package retention

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// deleteIDs adds a block of so many events with ids, and has a delete remove it unread. It returns the block's name.
func (s *oneShard) deleteIDs(rows int) string {
	var b block.Builder
	secret := must(b.Field([]byte("secret")))
	for row := range rows {
		secret.AddText(uint32(row), []byte("ada"))
		b.EndRow(int64(1000 + row))
		b.AddMark(row, block.Mark{0xff, byte(row), byte(row >> 8), byte(row >> 16)})
	}
	data, key := must(b.Encode(block.Fast)), shard.KeyOf(fmt.Sprint(rows))
	upload := shard.Upload{
		Blob: must(s.writer.NewBlock(s.Context(), s.id, 0, 0)), Rows: uint32(rows), Bytes: uint32(len(data)),
		HeaderBytes: uint32(must(block.HeaderBytes(data))), MinTime: 1000, MaxTime: 1_000_000,
	}
	must(0, s.store.Put(s.Context(), upload.Blob.Name(0), data))
	must(s.writer.Append(s.Context(), 0, &shard.Data{Dataset: s.id, Batches: []shard.Batch{{Key: key}}, Block: upload, KeyWindow: time.Hour, HasIDs: true}))
	must(s.writer.Append(s.Context(), 0, &shard.Delete{Dataset: s.id, Key: key, Where: "true", Covers: shard.Always, Meaning: shard.Meaning{Dialect: 1}}))
	return upload.Blob.Name(0)
}

func (s *oneShard) tombstones() []*shard.Tombstone {
	q := shard.AskBlocks{Dataset: s.id, First: shard.AllTimes.First, Last: shard.AllTimes.Last}
	must(shard.Ask(s.Context(), s.config.Log, 0, &q))
	return q.Found.Tombstones()
}

func (s *oneShard) isErased() bool {
	return len(must(dataset.New(s.writer).Unerased(s.Context(), s.id))) == 0
}

// KN8.
func TestOnlyTheMarksOfADeletedBlockOutlastItsErasure(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		const rows = writer.TombstoneMarks + 10
		s := newOneShard(t, nil)
		defer s.startWorker()()
		s.mustCollect(s.deleteIDs(rows), 5*time.Minute)
		if !s.isErased() {
			t.Error("the delete is still listed")
		}
		time.Sleep(50 * time.Minute) // Orphans are searched for meanwhile.
		marks, kept := 0, s.tombstones()
		for _, tombstone := range kept {
			b := must(block.Open(must(s.store.Get(t.Context(), tombstone.Blob.Name(0), 0, blob.ToEnd))))
			marks += b.MarkedRows()
			if b.NumColumns() != 1 || b.MaxTime != 0 || bytes.Contains(b.Data(), []byte("secret")) {
				t.Errorf("a tombstone has %d columns, and times up to %d", b.NumColumns(), b.MaxTime)
			}
		}
		if marks != rows {
			t.Errorf("%d marks are kept, want %d", marks, rows)
		}
		time.Sleep(20 * time.Minute)
		for _, tombstone := range kept {
			s.mustCollect(tombstone.Blob.Name(0), 0)
		}
	})
}

func TestADeleteIsListedUntilItsTombstonesAreStripped(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newOneShard(t, nil)
		whole := s.deleteIDs(10)
		s.store.SetHook(func(_ context.Context, op blobtest.Op, name string) error {
			if op == blobtest.Get && name == whole {
				return blob.ErrUnavailable
			}
			return nil
		})
		defer s.startWorker()()
		time.Sleep(5 * time.Minute)
		if s.isErased() {
			t.Error("the delete counts as erased while its block is stored")
		}
		s.store.SetHook(nil)
		s.mustCollect(whole, 5*time.Minute)
		if !s.isErased() {
			t.Error("the delete is still listed")
		}
	})
}

func TestAFullStoreIsFreedOfADeletedBlockWithIDs(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newOneShard(t, blob.ErrFull)
		whole := s.deleteIDs(10)
		s.store.limit.Store(0)
		defer s.startWorker()()
		s.mustCollect(whole, 2*time.Minute)
		if left := s.tombstones(); len(left) != 1 || !left[0].Blob.IsUnstored() {
			t.Errorf("nothing says that marks were given up: %v", left)
		}
	})
}

// KN8. Without heartbeats, the shard does not serve.
func TestAnOutageEndsNoTombstone(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newOneShard(t, nil)
		beat := func() {
			must(s.writer.Append(t.Context(), 0, &shard.Heartbeat{Witnessed: logtypes.Time(time.Now().UnixNano()), KeyWindow: time.Hour}))
		}
		beat()
		s.deleteIDs(10)
		defer s.startWorker()()
		time.Sleep(90 * time.Minute)
		for served := time.Duration(0); served < 70*time.Minute; served += time.Minute {
			if served < time.Hour && len(s.tombstones()) == 0 {
				t.Fatalf("the tombstone has gone after %v of service", served)
			}
			beat()
			time.Sleep(time.Minute)
		}
		if len(s.tombstones()) > 0 {
			t.Error("the tombstone has outlasted its window")
		}
	})
}

// ADM102.
func TestTheConditionOfADeleteOfSamplesGoesWithItsErasureOrItsKeyWindow(t *testing.T) {
	for eraseWithin, kept := range map[time.Duration]time.Duration{shard.MinEraseWithin: 2 * time.Minute, shard.DefaultEraseWithin: time.Hour} {
		simtime.Test(t, func(t *testing.T) {
			s := newOneShard(t, nil)
			defer s.startWorker()()
			add := func(r shard.Record) { must(s.writer.Append(s.Context(), 0, r)) }
			recent := func() []shard.RecentRemoval {
				q := shard.AskRecentRemovals{Dataset: s.id}
				must(shard.Ask(s.Context(), s.config.Log, 0, &q))
				return q.Recent
			}
			add(&shard.Configure{Dataset: s.id, Settings: shard.Settings{Version: 1, Requested: 1, EraseWithin: eraseWithin}, Width: 1})
			add(&shard.NoteSamples{Dataset: s.id, KeyWindow: time.Hour, Version: 1})
			add(&shard.Delete{Dataset: s.id, Where: "secret", Meaning: shard.Meaning{Dialect: 1}, Protects: true})
			time.Sleep(kept)
			if got := recent(); len(got) != 1 || got[0].Where == "" {
				t.Errorf("after %v the removals are %+v", kept, got)
			}
			time.Sleep(kept/4 + time.Minute)
			if got := recent(); len(got) > 0 && got[0].Where != "" {
				t.Errorf("with erase_within %v, the condition is kept too long", eraseWithin)
			}
			time.Sleep(70 * time.Minute)
			if got := recent(); len(got) > 0 {
				t.Errorf("after the key window the removals are %+v", got)
			}
		})
	}
}

func TestSmallTombstonesAreJoinedAndKeepEveryMark(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		const deletes = 100
		s := newOneShard(t, nil)
		defer s.startWorker()()
		for rows := range deletes { // Each block has the marks of those before, and one more.
			s.deleteIDs(rows + 1)
			time.Sleep(time.Second)
		}
		time.Sleep(10 * time.Minute)
		marks, kept := map[block.Mark]bool{}, s.tombstones()
		for _, tombstone := range kept {
			b := must(block.Open(must(s.store.Get(t.Context(), tombstone.Blob.Name(0), 0, blob.ToEnd))))
			must(0, b.EachMark(b.All(), b.Get, func(_ int, m block.Mark) { marks[m] = true }))
		}
		if len(marks) != deletes || len(kept) >= 3*leastJoined || len(s.store.Names()) >= deletes/2 {
			t.Errorf("%d tombstones have %d marks, and the store has %d blobs", len(kept), len(marks), len(s.store.Names()))
		}
		time.Sleep(45 * time.Minute)
		if left := s.tombstones(); len(left) != len(kept) {
			t.Errorf("within the key window, %d of %d tombstones are left", len(left), len(kept))
		}
		time.Sleep(15 * time.Minute)
		if left := s.tombstones(); len(left) > 0 {
			t.Errorf("%d tombstones outlast the key window", len(left))
		}
	})
}
