package retention

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

type refusingStore struct{ *limitedStore }

func (refusingStore) IsFull(context.Context) bool { return true }

// KN14.
func TestATailsPinLastsMinutesUnlessErasureOrAFullStoreWaits(t *testing.T) {
	replace := func(s *oneShard) error {
		table := writer.Block{Bytes: make([]byte, 100), Upload: shard.Upload{Rows: 1, HeaderBytes: 1}, Batches: make([]shard.Batch, 1)}
		_, err := s.writer.Replace(s.Context(), s.id, table, "")
		return err
	}
	remove := func(times int) func(*oneShard) error {
		return func(s *oneShard) error {
			for range times {
				if _, err := dataset.New(s.writer).Delete(s.Context(), s.id, dataset.Deletion{Where: "true", Force: true}); err != nil {
					return err
				}
			}
			s.mustSave(100, 0)
			return nil
		}
	}
	for what, happen := range map[string]func(*oneShard) error{
		"nothing":      func(*oneShard) error { return nil },
		"a full store": func(s *oneShard) error { s.store.limit.Store(0); return nil },
		"a store that is too full for blocks alone": func(s *oneShard) error { // LED2
			s.config.Blobs = refusingStore{s.store}
			return replace(s)
		},
		"a delete":     remove(1),
		"many deletes": remove(33),
		"deletes that near their quota": func(s *oneShard) error {
			deleted, err := s.writer.Append(s.Context(), 0, &shard.Delete{Dataset: s.id, Where: "a = 1", Key: shard.KeyOf("a"), KeyWindow: time.Hour, Meaning: shard.Meaning{Dialect: 1}})
			_, hastenErr := s.writer.Append(s.Context(), 0, &shard.Hasten{Dataset: s.id})
			_, retireErr := s.writer.Append(s.Context(), 0, &shard.Restamp{Dataset: s.id, Stamp: deleted.Position, Blocks: []shard.BlockID{1}})
			return errors.Join(err, hastenErr, retireErr)
		},
		"a replacement": replace,
		"a short erase_within": func(s *oneShard) error {
			_, err := dataset.New(s.writer).Configure(s.Context(), s.id, dataset.Change{EraseWithin: new(shard.MinEraseWithin)})
			return err
		},
	} {
		simtime.Test(t, func(t *testing.T) {
			s := newOneShard(t, blob.ErrFull)
			pin, err := s.writer.Append(t.Context(), 0, &shard.Pin{Reader: shard.TailPinPrefix + "a"})
			s.mustSave(100, 0)
			if failure := happen(s); err != nil || failure != nil {
				t.Fatal(err, failure)
			}
			defer s.startWorker()()
			for _, wantKept := range []bool{what == "nothing" || what == "a replacement" || what == "a delete", false} {
				time.Sleep(270 * time.Second)
				if _, err := s.config.Log.Read(t.Context(), 0, pin.Position, 1); (err == nil) != wantKept {
					t.Errorf("after %s, the log should be kept: %v, but reading it got %v", what, wantKept, err)
				}
			}
		})
	}
}
