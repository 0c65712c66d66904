package writer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// This file writes the tombstones that lookups read: see shard/tombstones.go.

// TombstoneMarks is the most that one stripped tombstone has. A lookup that finds a mark there reads them all.
const TombstoneMarks = 1 << 16

// Horizon returns the time before which the key windows of a dataset's deletes have ended in a shard. window is the shard's.
func (c *Client) Horizon(ctx context.Context, id shard.DatasetID, s logtypes.Shard, window time.Duration) (logtypes.Time, error) {
	q := shard.AskForgotten{Dataset: id, KeyWindow: window}
	_, err := shard.Ask(ctx, c.Log, s, &q)
	return deleteHorizon(q.Horizon, window), err
}

// deleteHorizon gives a delete the margin that a key has, so that it outlasts every try which arrived within its window.
func deleteHorizon(ofKeys logtypes.Time, window time.Duration) logtypes.Time {
	return idempotency.Date{Life: clock.LifeFor(window)}.ArrivalFor(ofKeys)
}

// PutTombstones stores traces, which may be nil, in blocks that have nothing else, for a record that is about to be appended.
func (c *Client) PutTombstones(ctx context.Context, id shard.DatasetID, s logtypes.Shard, traces *block.Traces) (uploads []shard.Upload, _ error) {
	if traces == nil {
		return nil, nil
	}
	blocks, err := traces.SampleBlocks()
	if err != nil {
		return nil, err
	}
	marks := slices.Compact(traces.Marks) // The rows of a batch without ids share a mark, and many are neighbours.
	slices.SortFunc(marks, shard.CompareMarks)
	for marks := range slices.Chunk(slices.Compact(marks), TombstoneMarks) {
		data, err := block.OfMarks(marks)
		if err != nil {
			return nil, err
		}
		blocks = append(blocks, data)
	}
	for _, data := range blocks {
		opened, err := block.Open(data)
		if err != nil {
			return nil, err
		}
		upload, err := c.putBlock(ctx, id, s, opened)
		if err != nil {
			c.DiscardRefused(ctx, s, err, shard.BlobsOf(uploads)...)
			return nil, fmt.Errorf("storing the marks of deleted events: %w", err)
		}
		uploads = append(uploads, upload)
	}
	return uploads, nil
}

// putBlock stores a block for a Compaction or the like.
func (c *Client) putBlock(ctx context.Context, id shard.DatasetID, s logtypes.Shard, b *block.Block) (upload shard.Upload, err error) {
	upload = shard.UploadOf(b)
	upload.Blob, err = c.NewBlock(ctx, id, s, shard.CompactionLead)
	if err != nil {
		return upload, err
	}
	err = c.Blobs.Put(ctx, upload.Blob.Name(s), b.Data())
	if err != nil {
		c.DiscardRefused(ctx, s, err, upload.Blob)
	}
	return upload, err
}

// StripTombstones swaps whole tombstones for their marks, or else joins stripped ones, and returns the position of its last record. It leaves those
// that it can't read at present for another call. Marks that are lost, or that a full store refuses, are given up:
// that only makes lookups fail, whereas a wait would hold up the erasure and the freeing of the store.
// window is as in Horizon.
func (c *Client) StripTombstones(ctx context.Context, id shard.DatasetID, s logtypes.Shard, group []*shard.Tombstone, window time.Duration) (last logtypes.Position, err error) {
	var expired shard.TimeRanges
	for _, t := range group {
		if t.DeletedAfter != 0 {
			expired.Add(t.Times, 1)
		}
	}
	stripped := stripping{Client: c, shard: s}
	if len(expired) > 0 {
		stripped.listed, err = c.listShard(ctx, id, shard.Settings{}, s, expired[0], window)
		if err != nil {
			return 0, err
		}
	}
	failures := make([]error, len(group))
	var reads errgroup.Group
	reads.SetLimit(blocksAtOnce)
	for i, t := range group {
		reads.Go(func() error {
			failures[i] = stripped.add(ctx, t)
			return nil
		})
	}
	_ = reads.Wait() // failures has the errors

	joins := !slices.ContainsFunc(group, (*shard.Tombstone).IsWhole)
	kept, lost := shard.StripTombstones{Dataset: id, Joins: joins, ListVersion: c.ListVersion()}, shard.StripTombstones{Dataset: id, Joins: joins, Lost: true}
	var unread error
	for i, t := range group {
		switch {
		case failures[i] == nil:
			kept.Inputs = append(kept.Inputs, t.Blob)
		case IsLoss(failures[i]):
			lost.Inputs = append(lost.Inputs, t.Blob)
		default:
			unread = failures[i]
		}
	}
	kept.Outputs, err = c.PutTombstones(ctx, id, s, &stripped.traces)
	if errors.Is(err, blob.ErrFull) && !joins {
		kept.Inputs, lost.Inputs = nil, append(lost.Inputs, kept.Inputs...)
	} else if err != nil {
		return 0, err
	}
	for _, record := range [...]*shard.StripTombstones{&kept, &lost} {
		if len(record.Inputs) == 0 {
			continue
		}
		result, err := c.Append(ctx, s, record)
		if err != nil {
			return last, err
		}
		last = result.Position
		if result.Outcome.Abandoned() && len(record.Outputs) > 0 {
			c.Discard(ctx, s, shard.BlobsOf(record.Outputs)...)
		}
		if result.Outcome == shard.OldList {
			return last, ErrOldList
		}
	}
	return last, unread
}

// A stripping gathers the traces of some tombstones.
type stripping struct {
	*Client
	shard logtypes.Shard
	// listed has the blocks of those that expired, unless their key windows have ended.
	listed []storedBlock

	mu     sync.Mutex
	traces block.Traces
}

func (s *stripping) add(ctx context.Context, t *shard.Tombstone) error {
	stored := storedBlock{Block: &shard.Block{Upload: t.Upload}, shard: s.shard}
	if t.DeletedAfter != 0 {
		i := slices.IndexFunc(s.listed, func(b storedBlock) bool { return b.Blob == t.Blob })
		if i < 0 {
			return nil
		}
		stored = s.listed[i]
	} else if !t.IsSamples() {
		return s.addMarks(ctx, stored)
	}
	b, err := s.readWhole(ctx, stored)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if t.DeletedAfter == 0 {
		return s.traces.Add(b, func(int) bool { return true })
	}
	presences, err := s.presencesIn(ctx, b, stored)
	if err != nil || !slices.Contains(presences, justDeleted) {
		return err
	}
	return s.traces.Add(b, func(row int) bool { return presences[row] == justDeleted })
}

// addMarks reads nothing else of a block.
func (s *stripping) addMarks(ctx context.Context, stored storedBlock) error {
	b, err := s.openBlock(ctx, stored)
	if err != nil {
		return err
	}
	marks := make([]block.Mark, 0, b.header.MarkedRows())
	err = b.header.EachMark(b.header.All(), b.get, func(_ int, m block.Mark) { marks = append(marks, m) })
	s.mu.Lock()
	defer s.mu.Unlock()
	s.traces.Marks = append(s.traces.Marks, marks...)
	return err
}

// IsLoss reports whether a read has failed because no good copy of its block can be found.
func IsLoss(err error) bool {
	return errors.Is(err, blob.ErrNotFound) || errors.Is(err, blob.ErrDamaged) || errors.Is(err, block.ErrDamaged)
}
