package writer

import (
	"cmp"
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
	// Lost ones were left to a batch that has no receipt within its window, or are in no block, after a restore or an accepted loss.
	Lost
)

// Holder is a batch that has a receipt, and what has been removed since.
type Holder struct {
	shard.Receipt
	since shard.AskRemovals
	// mayLack is set if its block may lack the events that another try has claimed in its name.
	mayLack bool
	// arrival is that of its claim, or zero.
	arrival int64
}

// IsUntouched reports whether nothing can have removed any of its events.
func (h *Holder) IsUntouched() bool {
	return !h.since.MatchesAll && !h.since.Erased && len(h.since.Deletes) == 0 && h.since.Expired == shard.Interval{}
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
	return c.holderFor(ctx, id, shard.Claimant{Key: key}, idempotency.Date{})
}

func (c *Client) holderFor(ctx context.Context, id shard.DatasetID, batch shard.Claimant, try idempotency.Date) (*Holder, error) {
	receipt, known, err := c.Receipt(ctx, id, batch.Key)
	if err != nil || !known {
		return nil, err
	}
	home := shard.AskDrops{Dataset: id, Try: try}
	if _, err := shard.Ask(ctx, c.Log, c.Layout.Home(id), &home); err != nil {
		return nil, err
	}
	h := &Holder{Receipt: receipt, since: shard.AskRemovals{Dataset: id, After: receipt.Position, Drops: home.Drops, Retention: home.Retention, Claimed: batch.At}}
	_, err = shard.Ask(ctx, c.Log, receipt.Shard, &h.since)
	return h, err
}

// noteKey begins as its batch's key does, and so always has the same shard.
func noteKey(key shard.Key, about string) shard.Key {
	note := shard.KeyOf("\x00" + about + " " + string(key[:])) // no header can hold that key
	copy(note[:4], key[:])
	return note
}

func leftOutKey(key shard.Key) shard.Key { return noteKey(key, "left out") }

// stoppedKey is noted before a try's events pass to another claim, and so before a later try can leave them out.
func stoppedKey(try shard.Claimant) shard.Key {
	return noteKey(try.Key, "stopped "+try.Blob.Name(try.Shard))
}

func (c *Client) note(ctx context.Context, id shard.DatasetID, key shard.Key) error {
	_, err := c.AbortKey(ctx, id, key, shard.NoteSelection)
	return err
}

// NoteLeftOut must precede the receipt of a batch that leaves events to others. No loss then keeps that without the note.
func (c *Client) NoteLeftOut(ctx context.Context, id shard.DatasetID, key shard.Key) error {
	if _, known, err := c.Receipt(ctx, id, key); known || err != nil { // the other may be an earlier try, which has them all
		return err
	}
	return c.note(ctx, id, leftOutKey(key))
}

func (c *Client) hasLeftOut(ctx context.Context, id shard.DatasetID, key shard.Key) (bool, error) {
	_, noted, err := c.Receipt(ctx, id, leftOutKey(key))
	return noted, err
}

// mayLack reports whether a key's receipt may be that of another try than the claimant, which left some of its events out.
func (c *Client) mayLack(ctx context.Context, id shard.DatasetID, try shard.Claimant) (bool, error) {
	leftOut, err := c.hasLeftOut(ctx, id, try.Key)
	if err != nil || !leftOut || !try.KeyWasNew {
		return leftOut, err
	}
	_, stopped, err := c.Receipt(ctx, id, stoppedKey(try)) // a loss can bring such a try's claim back
	return stopped, err
}

// Fates returns that of each of a block's rows. events has their ids, or zero for those without one. own is
// the batch that they first came in, or nil if that has no receipt.
func (c *Client) Fates(ctx context.Context, id shard.DatasetID, own *Holder, b *Block, events []shard.EventID) ([]Fate, error) {
	holders, unsaved, err := c.traceEvents(ctx, id, events)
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
	var lost map[shard.EventID]bool
	if own != nil && leftOut {
		lost, err = c.lostEvents(ctx, id, own, unsaved)
		if err != nil {
			return nil, err
		}
	}
	fates, rowsOf := make([]Fate, len(events)), map[*Holder][]int{}
	for row, e := range events {
		holder := holders[e]
		switch {
		case holder != nil && holder.mayLack:
			fates[row] = Untraced
		case holder != nil:
			rowsOf[holder] = append(rowsOf[holder], row)
			continue
		case lost[e]:
			fates[row] = Lost
		case leftOut && e != shard.EventID{}:
			fates[row] = Untraced
		}
		if own != nil {
			rowsOf[own] = append(rowsOf[own], row)
		}
	}
	r := repeat{Client: c, id: id, block: b, events: events, rowsOf: rowsOf, fates: fates}
	r.prints = sync.OnceValues(func() ([]fingerprint, error) { return fingerprints(b.Bytes) })
	if err := markExpired(b, rowsOf, fates); err != nil {
		return nil, err
	}
	if err := r.markRemoved(ctx); err != nil || own == nil {
		return fates, err
	}
	return fates, r.markLost(ctx)
}

// A repeat is a block whose fates are being worked out.
type repeat struct {
	*Client
	id     shard.DatasetID
	block  *Block
	events []shard.EventID
	prints func() ([]fingerprint, error)
	rowsOf map[*Holder][]int
	fates  []Fate
}

// asSaved returns the fingerprint that a row would have got in a batch with that arrival.
func (r *repeat) asSaved(p fingerprint, arrival int64) fingerprint {
	if slices.Contains(r.block.Arrivals, p.time) {
		p.time = cmp.Or(arrival, anyTime)
	}
	return p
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

func (r *repeat) markRemoved(ctx context.Context) error {
	byShard := map[logtypes.Shard][]*Holder{}
	for holder := range r.rowsOf {
		byShard[holder.Shard] = append(byShard[holder.Shard], holder)
	}
	for at, holders := range byShard {
		doubted, err := r.applyDeletes(ctx, holders)
		if err == nil && len(doubted) > 0 {
			err = r.markAbsent(ctx, at, holders, doubted)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// applyDeletes searches the block once for each delete of one shard's holders. It returns the rows that this leaves in doubt.
func (r *repeat) applyDeletes(ctx context.Context, holders []*Holder) (doubted map[int]bool, _ error) {
	done, doubted := map[logtypes.Position]bool{}, map[int]bool{}
	// These have the last delete that matches each row, and the last that may, by the row's arrival.
	surely, possibly := map[uint32]logtypes.Position{}, map[uint32]logtypes.Position{}
	readTimes := sync.OnceValues(r.block.times)
	for _, holder := range holders {
		for _, d := range holder.since.Deletes {
			if done[d.Position] {
				continue
			}
			done[d.Position] = true
			rows, isTimed, err := r.rowsTakenBy(ctx, d)
			if err != nil {
				return nil, err
			}
			times, err := readTimes()
			if err != nil {
				return nil, err
			}
			for _, row := range rows {
				last := surely
				if isTimed && slices.Contains(r.block.Arrivals, times.Int(int(row))) {
					last = possibly
				}
				last[row] = max(last[row], d.Position)
			}
		}
		for _, row := range r.rowsOf[holder] {
			if holder.since.MatchesAll || surely[uint32(row)] > holder.Position {
				r.fates[row] = Removed
			} else if holder.since.Erased || possibly[uint32(row)] > holder.Position {
				doubted[row] = true
			}
		}
	}
	return doubted, nil
}

func (r *repeat) rowsTakenBy(ctx context.Context, d shard.Predicate) (rows []uint32, isTimed bool, _ error) {
	var s screen
	err := r.Planning(ctx, r.id.Tenant, func() (err error) {
		if err := s.add(d); err != nil {
			return err
		}
		rows, err = s.matches(ctx, r.block)
		return err
	})
	return rows, len(s.timed) > 0, err
}

// markAbsent calls doubted rows Removed, unless their holders' shard has as many such rows as the repeat has events there.
func (r *repeat) markAbsent(ctx context.Context, at logtypes.Shard, holders []*Holder, doubted map[int]bool) error {
	prints, err := r.prints()
	if err != nil {
		return err
	}
	wanted, owed, seen := map[int]fingerprint{}, map[fingerprint]int{}, map[shard.EventID]bool{}
	for _, holder := range holders {
		for _, row := range r.rowsOf[holder] {
			p, e := r.asSaved(prints[row], holder.arrival), r.events[row]
			if !seen[e] && r.fates[row] != Removed {
				owed[p]++
			}
			seen[e] = e != shard.EventID{}
			if doubted[row] && (p.time == anyTime || r.fates[row] != Kept) { // an equal row would prove nothing
				r.fates[row] = Removed
			} else if doubted[row] {
				wanted[row] = p
			}
		}
	}
	if len(wanted) == 0 {
		return nil
	}
	found, err := r.lookUp(ctx, r.id, wanted, at)
	if err != nil {
		return err
	}
	for row, p := range wanted {
		if found.counts[p] < owed[p] {
			r.fates[row] = Removed
		}
	}
	return nil
}

// markLost is for a replay period. An Untraced event is Lost if no row equals it, and no delete can have taken it.
func (r *repeat) markLost(ctx context.Context) error {
	if !slices.Contains(r.fates, Untraced) {
		return nil
	}
	if guard, err := r.GuardOf(ctx, r.id); err != nil || !guard.Active {
		return err
	}
	deletes, err := r.readScreen(ctx, r.id)
	if err != nil || deletes.matchesAll || len(deletes.guarded) == 0 {
		return err
	}
	prints, err := r.prints()
	if err != nil {
		return err
	}
	wanted := map[int]fingerprint{}
	for row, fate := range r.fates {
		if fate == Untraced {
			wanted[row] = r.asSaved(prints[row], 0)
		}
	}
	err = r.Planning(ctx, r.id.Tenant, func() error {
		rows, err := deletes.matches(ctx, r.block)
		for _, row := range rows {
			delete(wanted, int(row))
		}
		return err
	})
	if err != nil || len(wanted) == 0 {
		return err
	}
	s, err := r.Metadata(ctx, r.id)
	if err != nil {
		return err
	}
	found, err := r.lookUp(ctx, r.id, wanted, r.Layout.ReadSet(r.id, max(s.Span, 1))...)
	if err != nil || found.isPartial {
		return err
	}
	holders, _, err := r.traceEvents(ctx, r.id, r.events) // another resend may have saved them meanwhile
	for row, p := range wanted {
		if holder := holders[r.events[row]]; holder != nil && !holder.mayLack {
			r.fates[row] = Kept
		} else if found.counts[p] == 0 {
			r.fates[row] = Lost
		}
	}
	return err
}
