package scan

import (
	"context"
	"slices"

	"github.com/lanternwatch/shardlog/internal/block"
)

// Text can be hundreds of times larger decoded than stored, and a worker holds every
// column that it has decoded until it is done with the block, whatever the cache
// evicts. So the text of a large block is charged to the query before it is decoded.

// freeTextShare is the part of its memory limit that a query may decode of one block without a charge.
const freeTextShare = 32

// decoding is one worker's charge for the block that it is reading.
type decoding struct {
	// grow is nil unless the block has more text than is free.
	grow          func(bytes int64) error
	free, charged int64
	columns       []int // that were counted
	// share is what the worker has of the wave's textWindow.
	share int64
}

// beginDecoding waits until the query's other workers leave room for a block's text. So
// a query fails only if one block needs more than it may have, and not for being parallel.
func (w *worker) beginDecoding(ctx context.Context, t *task) error {
	header, free := t.reader.Header(), w.Memory.Limit()/freeTextShare
	if header.TextBytes <= free {
		return nil
	}
	d := &w.source.decoding
	*d = decoding{grow: w.Memory.Grow, free: free}
	var expected int64
	for _, i := range append(w.deleteColumns(t), w.partColumns(t)...) {
		expected += t.reader.TextToDecode(i)
	}
	if w.Plan != nil && w.Plan.Star {
		expected = header.TextBytes
	}
	if expected <= free {
		return nil
	}
	share := min(expected, w.textWindowBytes)
	if !w.textWindow.TryAcquire(share) {
		w.slot.Release()
		err := w.textWindow.Acquire(ctx, share)
		if err != nil {
			return err
		}
	}
	d.share = share
	return w.slot.Acquire(ctx)
}

func (w *worker) endDecoding() {
	d := &w.source.decoding
	if d.charged > 0 {
		_ = d.grow(-d.charged) // Shrinking cannot fail.
	}
	if d.share > 0 {
		w.textWindow.Release(d.share)
	}
	*d = decoding{}
}

// chargeColumn is called before column i is decoded.
func (s *source) chargeColumn(i int) error {
	d := &s.decoding
	if d.grow == nil || i == block.TimeColumn || slices.Contains(d.columns, i) {
		return nil
	}
	bytes := s.reader.TextToDecode(i)
	if bytes == 0 {
		return nil
	}
	d.columns = append(d.columns, i)
	free := min(bytes, d.free)
	d.free -= free
	d.charged += bytes - free
	return d.grow(bytes - free)
}
