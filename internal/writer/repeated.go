package writer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/lazymap"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// This file keeps a delete that is repeated by its positions from the rows that senders have repeated: see shard/rollback_repeated.go.

// maxSparings bounds how often one call starts again, since a merge or a sender has come between.
const maxSparings = 4

var errRepeatsGoOn = apierr.New(apierr.Unavailable, "senders are repeating events from before the rollback, which this delete must spare: send it again")

// earlierRows gathers the marks of the visible rows of earlier histories that a lookup finds.
type earlierRows struct {
	mu    sync.Mutex
	notes map[logtypes.Shard]*shard.NoteRepeated
}

func (e *earlierRows) add(b storedBlock, marks ...block.Mark) {
	if b.History >= b.position.History() {
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.notes[b.shard] == nil {
		lazymap.Put(&e.notes, b.shard, &shard.NoteRepeated{Seen: b.position})
	}
	e.notes[b.shard].Marks = append(e.notes[b.shard].Marks, marks...)
}

// noteRepeated must have succeeded before a sender is told of those rows, whose times are among some.
func (c *Client) noteRepeated(ctx context.Context, id shard.DatasetID, notes map[logtypes.Shard]*shard.NoteRepeated, times shard.TimeRange) error {
	if len(notes) == 0 || !c.Protects() {
		return nil
	}
	return ForEach(slices.Collect(maps.Keys(notes)), func(_ int, to logtypes.Shard) error {
		note := notes[to]
		slices.SortFunc(note.Marks, shard.CompareMarks)
		note.Marks = slices.Compact(note.Marks)
		note.Dataset, note.Times, note.Marks = id, times, note.Marks[:min(len(note.Marks), shard.MaxRepeatedMarks+1)] // More would not be listed either.
		result, err := c.Append(ctx, to, note)
		if err == nil && result.Outcome != shard.Applied {
			err = errors.New("a delete has just come")
		}
		if err != nil {
			return errCannotCheck(err)
		}
		return nil
	})
}

// NoteRepeatedBatch must precede the word to a sender that its batch, whose rows have a mark, was saved at a receipt's
// position. It calls parse only if there has been a rollback since.
func (c *Client) NoteRepeatedBatch(ctx context.Context, id shard.DatasetID, first shard.Receipt, mark block.Mark, parse func() (*Block, error)) error {
	if !c.Protects() {
		return nil
	}
	// Any shard knows whether there has been one. The key's has just answered, and the batch's may be down.
	var guard shard.AskGuard
	q := shard.AskMetadata{Dataset: id}
	now, err := shard.Ask(ctx, c.Log, c.GuessShard(id, first.Key), &guard)
	if err == nil && guard.Epoch != 0 {
		now, err = shard.Ask(ctx, c.Log, first.Shard, &q)
	}
	if err != nil {
		return errCannotCheck(err)
	}
	if q.Blocks == 0 || now.History() == first.Position.History() {
		return nil
	}
	b, err := parse()
	if err != nil {
		return err
	}
	times := b.Upload.Times()
	if slices.ContainsFunc(b.Arrivals, shard.TimeRanges{times}.Has) { // Some events may have had another arrival for their time.
		times.First = 0
	}
	return c.noteRepeated(ctx, id, map[logtypes.Shard]*shard.NoteRepeated{first.Shard: {Seen: now, Marks: []block.Mark{mark}}}, times)
}

// SpareRepeated must precede a delete's repeat in a shard. It moves the rows that senders have repeated out of its
// reach. It returns the times of those that it can't tell, if they were repeated in a history or later.
func (c *Client) SpareRepeated(ctx context.Context, id shard.DatasetID, s logtypes.Shard, history uint64) (unlisted shard.TimeRanges, _ error) {
	for range maxSparings {
		q := shard.AskRepeated{Dataset: id}
		at, err := shard.Ask(ctx, c.Log, s, &q)
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(q.Repeated, func(r shard.Repeated) bool { return len(r.Marks) > 0 }) {
			for _, r := range q.Repeated {
				if r.History >= history {
					unlisted.AddAll(r.Unlisted)
				}
			}
			return unlisted, nil
		}
		for _, r := range slices.Backward(q.Repeated) {
			if err == nil && len(r.Marks) > 0 {
				err = c.renewRows(ctx, id, s, r)
			}
		}
		if err == nil {
			_, err = c.Append(ctx, s, &shard.ForgetRepeated{Dataset: id, Through: at})
		}
		if err != nil && err != errRepeatsGoOn {
			return nil, err
		}
	}
	return nil, errRepeatsGoOn
}

// renewRows moves the visible rows that have some marks to blocks of the history in which those were noted.
func (c *Client) renewRows(ctx context.Context, id shard.DatasetID, s logtypes.Shard, r shard.Repeated) error {
	blocks, err := c.listBlocks(ctx, id, shard.Settings{}, []logtypes.Shard{s}, shard.TimeRange{First: r.Times[0].First, Last: r.Times[len(r.Times)-1].Last})
	if err != nil {
		return err
	}
	for _, stored := range blocks {
		if stored.tombstone != nil || stored.History >= r.History || !r.Times.Meets(stored.Times()) {
			continue
		}
		rows, err := c.visibleRowsWith(ctx, id.Tenant, stored, r.Marks)
		if err == nil && rows.Count() > 0 {
			err = c.splitBlock(ctx, id, stored, rows, r.History)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// visibleRowsWith leaves hidden rows out, since an earlier repeat would not hide them in a later history.
func (c *Client) visibleRowsWith(ctx context.Context, tenant shard.TenantID, stored storedBlock, marks []block.Mark) (found engine.RowSet, _ error) {
	b, err := c.openBlock(ctx, stored)
	if err != nil {
		return nil, err
	}
	rows, _, err := (&markSearch{client: c, tenant: tenant}).findRows(ctx, b, candidates{timeless: marks})
	found = found.Clone(b.header.Rows)
	if err != nil || !b.mayHideRows() {
		found.Add(nil, rows)
		return found, err
	}
	return found, c.eachPicked(ctx, tenant, b, rows, func(rows []uint32, _ *block.Block, presences []presence) error {
		for i, p := range presences {
			if p == visible {
				found.Add(nil, rows[i:i+1])
			}
		}
		return nil
	})
}

// splitBlock swaps a block for one of some rows, in a later history, and one of the others. It applies no delete.
func (c *Client) splitBlock(ctx context.Context, id shard.DatasetID, b storedBlock, renewed engine.RowSet, history uint64) error {
	done, err := c.awaitTurn(ctx, id.Tenant, int(b.Rows))
	if err != nil {
		return err
	}
	defer done()
	data, err := c.Blobs.Get(ctx, b.Blob.Name(b.shard), 0, int64(b.Bytes))
	if err != nil {
		return err
	}
	whole, err := block.Open(data)
	if err != nil {
		return err
	}
	others := make(engine.RowSet, len(renewed))
	for row := range whole.Rows {
		if !renewed.Has(row) {
			others[row/64] |= 1 << (row % 64)
		}
	}
	record := shard.Compaction{Dataset: id, Stamp: b.Stamp, Inputs: []shard.BlockID{b.ID}, ListVersion: c.ListVersion(), Renews: history}
	for _, drop := range [...]engine.RowSet{renewed, others} {
		if drop.Count() == whole.Rows {
			continue
		}
		part, err := withoutRows(whole, drop)
		if err != nil {
			return err
		}
		upload, err := c.putBlock(ctx, id, b.shard, part)
		if err != nil {
			return fmt.Errorf("storing the events that senders have repeated: %w", err)
		}
		upload.Level = b.Level
		record.Outputs = append(record.Outputs, upload)
	}
	result, err := c.Append(ctx, b.shard, &record)
	if err != nil || result.Outcome == shard.Applied {
		return err
	}
	if result.Outcome.Abandoned() {
		c.Discard(ctx, b.shard, shard.BlobsOf(record.Outputs)...)
	}
	return errRepeatsGoOn
}

// withoutRows returns a block of the other rows, of which there must be some.
func withoutRows(whole *block.Block, drop engine.RowSet) (*block.Block, error) {
	in := block.MergeInput{Block: whole, Drop: drop}
	if out, keepsLayout, err := block.Erase(in, block.Small); keepsLayout || err != nil {
		return out, err
	}
	merge, err := block.NewMerge([]block.MergeInput{in})
	if err != nil {
		return nil, err
	}
	defer merge.Release()
	out, err := merge.Write(nil, whole.Rows, block.Small)
	if err != nil {
		return nil, err
	}
	return out[0], nil
}
