package writer

import (
	"context"
	"slices"
	"sync"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// A receipt shows that a batch was saved once, and not that its events are there now. They may have been
// removed since, or have been left to another batch that is lost. This file finds out, for a sender that repeats them.

// Fate is what has become of an event that is not saved again.
type Fate uint8

const (
	// Kept events are in the dataset, as far as its retention allows.
	Kept Fate = iota
	// Removed ones were saved, and a delete, a replacement, a drop or a shorter retention may have taken them since.
	Removed
	// Untraced ones may have been left to another batch, and nothing remembers to which.
	Untraced
	// Lost ones were left to a batch that has no receipt, as after a restore or an accepted loss.
	Lost
)

// Holder is a batch that has a receipt, and what has been removed since.
type Holder struct {
	shard.Receipt
	since shard.AskRemovals
	// mayLack is set if its block may lack the events that a repeat has claimed in its name.
	mayLack bool
}

// IsUntouched reports whether nothing can have removed any of its events.
func (h *Holder) IsUntouched() bool {
	return !h.since.MatchesAll && len(h.since.Deletes) == 0 && h.since.Expired == shard.Interval{}
}

// mayHaveExpired is for an event that has that time in a repeat's block.
func (h *Holder) mayHaveExpired(b *Block, at int64) bool {
	if slices.Contains(b.Arrivals, at) { // it was saved with its first try's arrival: see idempotency.Date.WindowStart
		return h.Kept.Add(-3*clock.MaxLife) < h.since.Expired.To
	}
	return h.since.Expired.Has(logtypes.Time(at))
}

func (b *Block) times() (*block.Column, error) {
	header, err := block.ReadHeader(b.Bytes)
	if err != nil {
		return nil, err
	}
	return wholeBlock{header, b.Bytes, map[int]*block.Column{}}.Column(block.TimeColumn)
}

// HolderOf returns nil if the key has no receipt.
func (c *Client) HolderOf(ctx context.Context, id shard.DatasetID, key shard.Key) (*Holder, error) {
	return c.holderFor(ctx, id, key, idempotency.Date{})
}

func (c *Client) holderFor(ctx context.Context, id shard.DatasetID, key shard.Key, try idempotency.Date) (*Holder, error) {
	receipt, known, err := c.Receipt(ctx, id, key)
	if err != nil || !known {
		return nil, err
	}
	home := shard.AskDrops{Dataset: id, Try: try}
	if _, err := shard.Ask(ctx, c.Log, c.Layout.Home(id), &home); err != nil {
		return nil, err
	}
	h := &Holder{Receipt: receipt, since: shard.AskRemovals{Dataset: id, After: receipt.Position, Drops: home.Drops, Retention: home.Retention}}
	_, err = shard.Ask(ctx, c.Log, receipt.Shard, &h.since)
	return h, err
}

// leftOutKey begins as its batch's key does, and so always has the same shard.
func leftOutKey(key shard.Key) shard.Key {
	note := shard.KeyOf("\x00left out " + string(key[:])) // no header can hold that key
	copy(note[:4], key[:])
	return note
}

// NoteLeftOut must precede the receipt of a batch that leaves events to others. No loss then keeps that without the note.
func (c *Client) NoteLeftOut(ctx context.Context, id shard.DatasetID, key shard.Key) error {
	if _, known, err := c.Receipt(ctx, id, key); known || err != nil { // the other may be an earlier try, which has them all
		return err
	}
	_, err := c.AbortKey(ctx, id, leftOutKey(key), idempotency.WholeSelectionTag<<32)
	return err
}

func (c *Client) hasLeftOut(ctx context.Context, id shard.DatasetID, key shard.Key) (bool, error) {
	_, noted, err := c.Receipt(ctx, id, leftOutKey(key))
	return noted, err
}

// Fates returns that of each of a block's rows. events has their ids, or zero for those without one. own is
// the batch that they first came in, or nil if that has no receipt.
func (c *Client) Fates(ctx context.Context, id shard.DatasetID, own *Holder, b *Block, events []shard.EventID) ([]Fate, error) {
	holders, err := c.traceEvents(ctx, id, events)
	if err != nil {
		return nil, err
	}
	leftOut := own == nil
	if own != nil {
		leftOut, err = c.hasLeftOut(ctx, id, own.Key)
		if err != nil {
			return nil, err
		}
	}
	fates, rowsOf := make([]Fate, len(events)), map[*Holder][]int{}
	for row, e := range events {
		holder, claimed := holders[e]
		switch {
		case holder != nil && holder.mayLack:
			fates[row] = Untraced
		case holder != nil:
			rowsOf[holder] = append(rowsOf[holder], row)
			continue
		case claimed && own != nil && leftOut:
			fates[row] = Lost
		case leftOut && e != shard.EventID{}:
			fates[row] = Untraced
		}
		if own != nil {
			rowsOf[own] = append(rowsOf[own], row)
		}
	}
	if err := markExpired(b, rowsOf, fates); err != nil {
		return nil, err
	}
	return fates, c.markRemoved(ctx, id.Tenant, b, rowsOf, fates)
}

func markExpired(b *Block, rowsOf map[*Holder][]int, fates []Fate) error {
	readTimes := sync.OnceValues(b.times)
	for holder, rows := range rowsOf {
		if holder.since.Expired == (shard.Interval{}) {
			continue
		}
		times, err := readTimes()
		if err != nil {
			return err
		}
		for _, row := range rows {
			if holder.mayHaveExpired(b, times.Int(row)) {
				fates[row] = Removed
			}
		}
	}
	return nil
}

// markRemoved searches the block once for each delete.
func (c *Client) markRemoved(ctx context.Context, tenant shard.TenantID, b *Block, rowsOf map[*Holder][]int, fates []Fate) error {
	type search struct {
		done map[logtypes.Position]bool
		last []logtypes.Position // of the deletes that match each row
	}
	byShard := map[logtypes.Shard][]*Holder{}
	for holder := range rowsOf {
		if !holder.IsUntouched() {
			byShard[holder.Shard] = append(byShard[holder.Shard], holder)
		}
	}
	for _, holders := range byShard {
		found := search{map[logtypes.Position]bool{}, make([]logtypes.Position, len(fates))}
		for _, holder := range holders {
			for _, d := range holder.since.Deletes {
				if found.done[d.Position] {
					continue
				}
				rows, err := c.rowsTakenBy(ctx, tenant, d, b)
				if err != nil {
					return err
				}
				found.done[d.Position] = true
				for _, row := range rows {
					found.last[row] = max(found.last[row], d.Position)
				}
			}
			for _, row := range rowsOf[holder] {
				if holder.since.MatchesAll || found.last[row] > holder.Position {
					fates[row] = Removed
				}
			}
		}
	}
	return nil
}

func (c *Client) rowsTakenBy(ctx context.Context, tenant shard.TenantID, d shard.Predicate, b *Block) (rows []uint32, _ error) {
	err := c.planning(ctx, tenant, func() (err error) {
		var s screen
		if err := s.add(d); err != nil {
			return err
		}
		rows, err = s.matches(ctx, b)
		return err
	})
	return rows, err
}
