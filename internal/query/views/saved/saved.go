// Package saved writes views' results to the blob store as slices, and reads them back. Its callers choose which and when.
//
// A slice is some views' results for one shard and one range of times (shard.Slice). It is of a fixed list of blocks,
// and not of "the rows so far": events come days late, and once compaction has mixed them with others, nothing says which
// came after the slice. Blocks never change, so a slice is right for as long as its blocks are live, which the shard
// sees to. A reader adds the blocks that the slice does not list (meta.Recipe), and subtracts what later deletes hide.
package saved

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/memo"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

const (
	// A result that was slow to come is done without for slowPause, and one that is lost or wrong for lostPause.
	slowPause, lostPause = 30 * time.Second, 24 * time.Hour
	// unsavedPause is how long a view goes unsaved after its result was too large.
	unsavedPause = time.Hour
	maxUnusable  = 1 << 16
)

// ErrUnusable means that a saved result has been marked as unusable. Plan again, which leaves it out.
var ErrUnusable = errors.New("a saved result cannot be used")

// Config is what a Store needs.
type Config struct {
	Writer  *writer.Client
	Scanner *scan.Scanner
	// NewlyHidden is Scanner.NewlyHidden, and may have other nodes help.
	NewlyHidden func(context.Context, *scan.Job, []scan.Part, []string) ([]scan.Hidden, error)
	// SearchRows is how many rows are searched for deleted ones at once. DeletedRows bounds those that fit in some memory.
	SearchRows  int64
	DeletedRows func(memory int64) int64
	Counts      *tally.Counts
	Logger      *slog.Logger
}

// A Store is a node's access to slices. It is safe for concurrent use.
type Store struct {
	Config
	// unusable has the results that are being done without, and until when.
	unusable *memo.Map[unusableKey, time.Time]
}

// NewStore returns a store that knows of no unusable result.
func NewStore(cfg Config) *Store { return &Store{cfg, memo.New[unusableKey, time.Time](maxUnusable)} }

// unusableKey names a result that could not be read, or with a zero blob one that could not be saved.
type unusableKey struct {
	dataset shard.DatasetID
	blob    shard.BlobID
	result  uint64
}

// allResults stands for each result in a blob.
const allResults = 0

func (s *Store) isUnusable(key unusableKey) bool {
	until, known := s.unusable.Get(key)
	return known && time.Now().Before(until)
}

func (s *Store) markUnusable(key unusableKey, d time.Duration) {
	s.unusable.Put(key, time.Now().Add(d), 1)
	s.Counts.Add(tally.SliceUnusable, 1)
}

// CanSave reports false for a while after a result has been too large.
func (s *Store) CanSave(id shard.DatasetID, result ResultID) bool {
	return !s.isUnusable(unusableKey{dataset: id, result: result.Key})
}

// StopSaving is for a result that is too large.
func (s *Store) StopSaving(id shard.DatasetID, result ResultID) {
	s.markUnusable(unusableKey{dataset: id, result: result.Key}, unsavedPause)
}

// Distrust has a slice done without, and so saved again.
func (s *Store) Distrust(id shard.DatasetID, slice *shard.Slice) {
	s.markUnusable(unusableKey{id, slice.Blob, allResults}, lostPause)
}

// Find returns the snapshots' usable slices that have a result.
func (s *Store) Find(id shard.DatasetID, snapshots []scan.Snapshot, result ResultID) (all meta.Slices) {
	for i := range snapshots {
		for _, slice := range slices.Backward(snapshots[i].Slices) {
			_, length := slice.Locate(result.Key)
			if length == 0 || s.isUnusable(unusableKey{id, slice.Blob, allResults}) ||
				s.isUnusable(unusableKey{id, slice.Blob, result.Key}) {
				continue
			}
			if all == nil {
				all = make(meta.Slices, len(snapshots))
			}
			all[i] = append(all[i], slice)
		}
	}
	return all
}
