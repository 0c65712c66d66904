package replay

import (
	"context"
	"slices"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// maxSearchBytes bounds the parsed conditions that are searched for together.
const maxSearchBytes = 4 << 20

// Hider finds the rows of one block that deletes hide: in its deletion vector as
// far as that goes, and otherwise by searching its columns.
type Hider struct {
	Block *shard.Block
	// Vector is the block's, or nil if it has not been read.
	Vector Matches
	// Criterion is replay.Criterion, or a cache of it. It may return nil for a delete that is known to match no row.
	Criterion func(shard.Predicate) (*engine.Criterion, error)
}

// WantsVector reports whether reading the vector would spare a search for any of the deletes.
func (h *Hider) WantsVector(deletes []shard.Predicate) bool {
	if h.Vector != nil || h.Block.Vector == nil {
		return false
	}
	for i := range deletes {
		if deletes[i].Ticket() <= h.Block.Vector.Latest {
			return true
		}
	}
	return false
}

// Saved returns the rows that the vector has for a delete, or false if they must be searched for.
func (h *Hider) Saved(d *shard.Predicate) (rows []uint32, ok bool) {
	switch ticket := d.Ticket(); {
	case d.Spares(h.Block):
		return nil, true
	case ticket > h.Block.SearchedThrough():
		return nil, false
	case ticket > h.Block.Vector.Latest:
		return nil, true
	default:
		return h.Vector[ticket], h.Vector != nil
	}
}

// Hide returns in.Hidden plus the rows that the deletes hide. They must be in the log's
// order, and in.Hidden must have the rows of all the block's earlier deletes, since the
// vector may list a row under the first delete alone. If each is set, it gets the rows
// that each delete adds, ascending, to keep.
func (h *Hider) Hide(ctx context.Context, in engine.Block, deletes []shard.Predicate, each func(d *shard.Predicate, added []uint32)) (engine.RowSet, error) {
	hidden := in.Hidden.Clone(int(h.Block.Rows))
	for len(deletes) > 0 {
		found, err := h.find(ctx, in, hidden, deletes)
		if err != nil {
			return nil, err
		}
		for i, rows := range found {
			added := hidden.Add(nil, rows)
			if each != nil {
				each(&deletes[i], added)
			}
		}
		deletes = deletes[len(found):]
	}
	if hidden.Count() == 0 {
		return nil, nil
	}
	return hidden, nil
}

// find returns the rows of each of the first deletes, of one at least.
func (h *Hider) find(ctx context.Context, in engine.Block, hidden engine.RowSet, deletes []shard.Predicate) (found [][]uint32, err error) {
	var criteria []*engine.Criterion
	var places []int // in found, of each criterion
	for i, bytes := 0, 0; i < len(deletes) && bytes < maxSearchBytes; i++ {
		rows, saved := h.Saved(&deletes[i])
		found = append(found, rows)
		if saved {
			continue
		}
		c, err := h.Criterion(deletes[i])
		if err == nil {
			err = sql.Pause(ctx)
		}
		if err != nil {
			return nil, err
		}
		if c != nil {
			criteria, places, bytes = append(criteria, c), append(places, i), bytes+c.Bytes()
		}
	}
	if len(criteria) == 0 {
		return found, nil
	}
	in.Hidden = hidden
	matches, err := engine.Search(ctx, in, criteria)
	for i, rows := range matches {
		found[places[i]] = rows
	}
	return found, err
}

// Search works out the block's next vector, which covers d's deletes and its announcement.
func (h *Hider) Search(ctx context.Context, in engine.Block, d *shard.Dataset) (SearchResult, error) {
	deletes := d.DeletesFor(h.Block)
	if d.Announcement != nil {
		// It goes last, since it will come after these if it comes at all. No row may be
		// left out of another delete's list on its account.
		deletes = append(slices.Clip(deletes), *d.Announcement)
	}
	next, changed := Matches{}, false
	_, err := h.Hide(ctx, in, deletes, func(d *shard.Predicate, added []uint32) {
		if len(added) > 0 {
			_, saved := h.Saved(d)
			next[d.Ticket()], changed = added, changed || !saved
		}
	})
	if err != nil || !changed {
		return SearchResult{}, err
	}
	return next.resultFor(h.Block.ID), nil
}
