package writer

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// This file asks the log what may have taken a batch's events since it was saved. The log knows that for a key window.

// Holder is a batch that has a receipt.
type Holder struct {
	shard.Receipt
	// claim is zero unless the batch was found by one.
	claim shard.Claimant
	// since is nil until it has been asked for.
	since *shard.AskRemovals
	// now is the position of that answer.
	now logtypes.Position
}

// HolderOf returns nil if the key has no receipt.
func (c *Client) HolderOf(ctx context.Context, id shard.DatasetID, key shard.Key) (*Holder, error) {
	receipt, known, err := c.Receipt(ctx, id, key)
	if err != nil || !known {
		return nil, err
	}
	return &Holder{Receipt: receipt}, nil
}

// predatesRollback reports whether a delete that a rollback has undone may yet be repeated on the holder's events. since must be set.
func (h *Holder) predatesRollback() bool { return h.Position.History() != h.now.History() }

// IsUntouched reports whether nothing can have removed any of a holder's events, and no repeat of a delete can.
func (c *Client) IsUntouched(ctx context.Context, id shard.DatasetID, h *Holder) (bool, error) {
	if _, err := c.askRemovals(ctx, id, idempotency.Date{}, []*Holder{h}); err != nil {
		return false, err
	}
	return !h.predatesRollback() && !h.since.MatchesAll && !h.since.Erased && len(h.since.Deletes) == 0 && h.since.Expired == shard.Interval{}, nil
}

// askRemovals fills in each holder's since. It returns the time below which the dataset's retention keeps no event.
func (c *Client) askRemovals(ctx context.Context, id shard.DatasetID, try idempotency.Date, holders []*Holder) (logtypes.Time, error) {
	home := shard.AskDrops{Dataset: id, Try: try}
	if _, err := shard.Ask(ctx, c.Log, c.Layout.Home(id), &home); err != nil {
		return 0, err
	}
	keptFrom := shard.Always.From
	if home.Retention != 0 {
		keptFrom = c.LogTime().Add(-home.Retention)
	}
	return keptFrom, ForEach(holders, func(_ int, h *Holder) (err error) {
		h.since = &shard.AskRemovals{Dataset: id, After: h.Position, Drops: home.Drops, Retention: home.Retention, Claimed: h.claim.At}
		h.now, err = shard.Ask(ctx, c.Log, h.Shard, h.since)
		return err
	})
}

// A removal is what may have taken an event since it was saved.
type removal uint8

const (
	notRemoved removal = iota
	// expired events are older than the retention in force. Saved again, they would only expire again.
	expired
	possiblyRemoved
	surelyRemoved
)

// weighRemovals sets the removal of the open rows, by their holders or else by their request's own batch.
func (f *fateFinder) weighRemovals(ctx context.Context) error {
	rowsOf := map[*Holder][]*repeatedRow{}
	for _, row := range f.openRows(anyRow) {
		if by := cmp.Or(row.holder, f.Own); by != nil {
			rowsOf[by] = append(rowsOf[by], row)
		}
	}
	if len(rowsOf) == 0 && !f.WasSaved {
		return nil
	}
	keptFrom, err := f.askRemovals(ctx, f.id, f.try, slices.Collect(maps.Keys(rowsOf)))
	if err != nil {
		return err
	}
	for _, row := range f.openRows(func(r *repeatedRow) bool { return r.holder != nil || f.WasSaved }) {
		if row.time != anyArrival && row.time < int64(keptFrom) {
			row.removal = expired
		}
	}
	matches := map[deleteKey]map[uint32]removal{}
	for holder, rows := range rowsOf {
		if holder.since.Dropped && f.forgetsDrops {
			for _, row := range rows {
				row.holder, row.removal = nil, notRemoved
			}
			continue
		}
		for _, row := range rows {
			row.removal = max(row.removal, holder.removalOf(row))
		}
		for _, d := range holder.since.Deletes {
			key := deleteKey{holder.Shard, d.Position}
			if matches[key] == nil {
				matches[key], err = f.rowsTakenBy(ctx, d)
				if err != nil {
					return err
				}
			}
			surest := surelyRemoved
			if holder.now.History() != 0 { // The delete may be a repeat by positions, which spares some blocks.
				surest = possiblyRemoved
			}
			for _, row := range rows {
				row.removal = max(row.removal, min(matches[key][uint32(row.number)], surest))
			}
		}
	}
	return nil
}

type deleteKey struct {
	shard    logtypes.Shard
	position logtypes.Position
}

// removalOf weighs all but the deletes whose conditions are known.
func (h *Holder) removalOf(row *repeatedRow) removal {
	hasExpired := h.since.Expired.Has(logtypes.Time(row.time))
	if row.time == anyArrival {
		hasExpired = h.since.Expired != shard.Interval{} && h.Kept.Add(-arrivalSlack) < h.since.Expired.To
	}
	switch {
	case h.since.MatchesAll || hasExpired:
		return surelyRemoved
	case h.since.Erased:
		return possiblyRemoved
	}
	return notRemoved
}

// rowsTakenBy searches the repeat for a delete's rows. One that depends on time only possibly takes a timeless event.
func (f *fateFinder) rowsTakenBy(ctx context.Context, d shard.Predicate) (map[uint32]removal, error) {
	taken := map[uint32]removal{}
	return taken, f.Planning(ctx, f.id.Tenant, func() error {
		var s screen
		if err := s.add(d); err != nil {
			return err
		}
		rows, err := s.matches(ctx, f.Block)
		for _, row := range rows {
			taken[row] = surelyRemoved
			if len(s.timed) > 0 && f.rows[row].isTimeless {
				taken[row] = possiblyRemoved
			}
		}
		return err
	})
}
