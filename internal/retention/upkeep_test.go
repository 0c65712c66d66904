package retention

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/worker"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// limitedStore fails puts of more than limit bytes with refusal. If keeps is set
// it stores them all the same, as one node of three may.
type limitedStore struct {
	*blobtest.Store
	limit   atomic.Int64
	refusal error
	keeps   bool
}

func (s *limitedStore) Put(ctx context.Context, name string, data []byte) error {
	if int64(len(data)) <= s.limit.Load() {
		return s.Store.Put(ctx, name, data)
	}
	if s.keeps {
		_ = s.Store.Put(ctx, name, data)
	}
	return s.refusal
}

// oneShard is a shard with one dataset, at the pace of production.
type oneShard struct {
	*testing.T
	id     shard.DatasetID
	store  *limitedStore
	config Config
	writer *writer.Client
}

func newOneShard(t *testing.T, refusal error) *oneShard {
	layout, store := shard.Layout{Shards: 1}, &limitedStore{Store: blobtest.NewStore(), refusal: refusal}
	store.limit.Store(1 << 30)
	logs := logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(layout, s) })
	return &oneShard{
		T: t, id: shard.DatasetID{Tenant: 1, Name: "d"}, store: store,
		config: Config{Name: "r", Members: []worker.Member{{Name: "r"}}, Log: logs, Blobs: store, Layout: layout},
		writer: writer.New(writer.Config{Log: logs, Blobs: store, Layout: layout, KeyWindow: time.Hour}),
	}
}

func (s *oneShard) startWorker() (stop func()) {
	n := New(s.config, slog.New(slog.DiscardHandler), prometheus.NewRegistry())
	ctx, cancel := context.WithCancel(s.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = n.Run(ctx) })
	return func() { cancel(); running.Wait() }
}

// save returns the names that it has added to the store.
func (s *oneShard) save(bytes, fields int) (added []string, err error) {
	b := writer.Block{Bytes: make([]byte, bytes), Upload: shard.Upload{Rows: 1, HeaderBytes: 1}, Batches: []shard.Batch{{Key: shard.KeyOf("k")}}}
	for i := range fields {
		b.Fields = append(b.Fields, shard.Field{Name: fmt.Sprintf("%0200d", i), Types: shard.Number})
	}
	before := s.store.Names()
	_, err = s.writer.Save(s.Context(), s.id, 0, b)
	return slices.DeleteFunc(s.store.Names(), func(name string) bool { return slices.Contains(before, name) }), err
}

func (s *oneShard) mustSave(bytes, fields int) string {
	added, err := s.save(bytes, fields)
	if err != nil || len(added) != 1 {
		s.Fatal(added, err)
	}
	return added[0]
}

func (s *oneShard) purge() {
	if _, err := s.writer.Append(s.Context(), 0, &shard.Purge{Dataset: s.id}); err != nil {
		s.Fatal(err)
	}
}

func (s *oneShard) mustCollect(name string, within time.Duration) {
	time.Sleep(within)
	if slices.Contains(s.store.Names(), name) {
		s.Errorf("the block is still stored %v after it was removed", within)
	}
}

// The store takes checkpoints here, as a full one does whenever a little room has been freed.
func TestAQuietShardFreesItsBulkWithinAMinute(t *testing.T) {
	for _, restart := range []bool{false, true} {
		simtime.Test(t, func(t *testing.T) {
			s := newOneShard(t, nil)
			block := s.mustSave(2*bulkBytes, 0)
			stop := s.startWorker()
			time.Sleep(defaultTiming.quietRound + 5*time.Second)
			if restart {
				stop()
			}
			s.purge()
			if restart {
				stop = s.startWorker()
			}
			defer stop()
			s.mustCollect(block, time.Minute)
		})
	}
}

func TestAShardIsCollectedOnceItsStateHasShrunk(t *testing.T) {
	for _, refusal := range []error{blob.ErrInvalid, blob.ErrFull, context.DeadlineExceeded} {
		simtime.Test(t, func(t *testing.T) {
			s := newOneShard(t, refusal)
			s.store.limit.Store(64 << 10)
			block := s.mustSave(100, 1000)
			defer s.startWorker()()
			time.Sleep(2 * defaultTiming.quietRound)
			s.purge()
			s.mustCollect(block, 10*time.Minute)
		})
	}
}

func TestAStoreThatTakesNothingIsFreed(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newOneShard(t, blob.ErrFull)
		block := s.mustSave(100, 0)
		s.store.limit.Store(0)
		defer s.startWorker()()
		time.Sleep(defaultTiming.quietRound + 5*time.Second)
		s.purge()
		s.mustCollect(block, time.Minute)
	})
}

func TestRefusedPutsLeaveNoCopies(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newOneShard(t, blob.ErrFull)
		s.mustSave(100, 0)
		s.store.keeps = true
		s.store.limit.Store(0)
		if added, err := s.save(100, 0); err == nil || len(added) > 0 {
			t.Errorf("a block that got %v left %v", err, added)
		}
		stop := s.startWorker()
		time.Sleep(3 * defaultTiming.quietRound)
		stop()
		if names := s.store.Names(); len(names) != 1 {
			t.Errorf("refused checkpoints left %d blobs", len(names)-1)
		}
	})
}

// A drop removes all of its blocks at one position, and deleting these takes three chores' time.
func TestALargeDropIsCollectedFromASlowStore(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		const blocks, perSecond = 4500, 50
		s := newOneShard(t, nil)
		s.config.Blobs = slowStore{s.store, time.Second / perSecond}
		for range blocks {
			block := writer.Block{Bytes: []byte("x"), Upload: shard.Upload{Rows: 1}, Batches: make([]shard.Batch, 1)}
			if _, err := s.writer.Save(t.Context(), s.id, 0, block); err != nil {
				t.Fatal(err)
			}
		}
		s.purge()
		defer s.startWorker()()
		time.Sleep(15 * time.Minute)
		if left := len(s.store.Names()); left > 10 {
			t.Errorf("%d of %d blobs are left", left, blocks)
		}
	})
}

// slowStore takes its time over each name that it is asked to delete, whether or not that exists.
type slowStore struct {
	blob.Store
	perName time.Duration
}

func (s slowStore) Delete(ctx context.Context, names []string) error {
	for some := range slices.Chunk(names, 100) {
		if !beat.Sleep(ctx, time.Duration(len(some))*s.perName) {
			return ctx.Err()
		}
		if err := s.Store.Delete(ctx, some); err != nil {
			return err
		}
	}
	return nil
}

func TestACheckpointEndsWithTheLatestKeys(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s, key := newOneShard(t, nil), shard.KeyOf("k")
		b := writer.Block{Bytes: []byte("SLB"), Upload: shard.Upload{Rows: 1, HeaderBytes: 1}, Batches: []shard.Batch{{Key: key, Keyed: true}}}
		if _, err := s.writer.Save(t.Context(), s.id, 0, b); err != nil {
			t.Fatal(err)
		}
		defer s.startWorker()()
		time.Sleep(2 * defaultTiming.quietRound)
		var q shard.AskStart
		if _, err := shard.Ask(t.Context(), s.config.Log, 0, &q); err != nil || len(q.Checkpoints) == 0 {
			t.Fatal(q, err)
		}
		last := q.Checkpoints[len(q.Checkpoints)-1]
		stored, err := s.store.Get(t.Context(), last.Blob.Name(0), 0, blob.ToEnd)
		if err == nil {
			_, err = shard.LoadCatalog(s.config.Layout, 0, stored, last.Digest)
		}
		if _, trailer := shard.SplitCheckpoint(stored); err != nil || !bytes.Contains(trailer, key[:]) {
			t.Errorf("the trailer is %x: %v", trailer, err)
		}
	})
}
