package writer

import (
	"context"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// A large request is saved either whole or in slices, which have keys and marks of their own. The receipt of the request's
// key tells later tries which way it was. Once that receipt is forgotten, the marks tell, and the receipt is made again.

// Slicing says how a batch's request would be saved in slices.
type Slicing struct {
	// Marks are those of the slices, and Selection is that of the receipt which says so.
	Marks     []block.Mark
	Selection uint64
}

// hasAnyMark reports whether a visible row within some times has one of the marks.
func (c *Client) hasAnyMark(ctx context.Context, id shard.DatasetID, marks []block.Mark, times shard.TimeRange) (bool, error) {
	search := markSearch{timeless: marks, arrivals: times}
	err := c.lookForMarks(ctx, id, &search, len(marks))
	for _, seen := range search.found {
		if seen.presence == visible {
			return true, nil
		}
	}
	return false, err
}

// recallSlices is for a batch whose own mark was not found. If its request was saved
// in slices, its key gets the receipt that says so, and the batch must not be saved.
func (c *Client) recallSlices(ctx context.Context, id shard.DatasetID, b *Block, batch int) (wasSliced bool, err error) {
	slicing := b.Slicings[batch]
	if slicing == nil {
		return false, nil
	}
	wasSliced, err = c.hasAnyMark(ctx, id, slicing.Marks, shard.TimeRange{First: int64(b.Upload.MinTime), Last: int64(b.Upload.MaxTime)})
	if wasSliced {
		_, err = c.AbortKey(ctx, id, b.Batches[batch].Key, slicing.Selection)
	}
	return wasSliced, err
}

// Way is what ReserveForSlices needs to know of a request.
type Way struct {
	// Times has the own times of its events without ids.
	Times shard.TimeRanges
	// InSlices and Whole are the selections of the receipts for either way.
	InSlices, Whole uint64
}

// ReserveForSlices is ReserveKey for a request that is about to be saved in slices, and whose key was just found to have no receipt.
// If the request has been saved whole, with that mark, the receipt says this instead.
func (c *Client) ReserveForSlices(ctx context.Context, id shard.DatasetID, key shard.Key, whole block.Mark, way Way) error {
	if len(way.Times) == 0 {
		return c.ReserveKey(ctx, id, key, way.InSlices)
	}
	owner, err := c.Route(ctx, id, key)
	if err != nil {
		return err
	}
	forgotten, err := c.askForgotten(ctx, id, owner)
	if err != nil {
		return err
	}
	selection := way.InSlices
	for _, times := range way.Times {
		if !forgotten.KeyTimes.Meets(times) || selection == way.Whole {
			continue
		}
		wasSavedWhole, err := c.hasAnyMark(ctx, id, []block.Mark{whole}, times)
		if err != nil {
			return err
		}
		if wasSavedWhole {
			selection = way.Whole
		}
	}
	_, err = c.abortKey(ctx, id, key, selection, true, way.Times)
	return err
}
