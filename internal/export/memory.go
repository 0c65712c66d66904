package export

import (
	"context"
	"errors"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit/budget"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// An export counts as one query of its tenant. The shards' catalogs and the file's footer stay
// charged until it ends. All else is charged to a part of the account that lasts for one group
// of rows. So a group that does not fit can be given up, and tried again later or in halves.

const (
	// Other queries may keep an export from its memory for busyFor at a time. It asks again every busyRest.
	busyFor, busyRest = 30 * time.Second, 100 * time.Millisecond
	// A group's blocks as they are stored, and the columns' page buffers, each get one part in bufferShare of the limit.
	bufferShare = 4
)

// group is the rows of one row group: those of whole blocks, or a range of one block's.
type group struct {
	blocks []source
	// The rows are from first up to but not including end, in each block.
	first, end int
}

func wholeBlocks(blocks []source) group {
	g := group{blocks: blocks}
	for _, b := range blocks {
		g.end = max(g.end, b.span().Len())
	}
	return g
}

// halves returns nothing for a group that is as small as it may be. A single block is left to split.
func (g group) halves(split func(group) []group) []group {
	if middle := len(g.blocks) / 2; middle > 0 {
		return []group{wholeBlocks(g.blocks[:middle]), wholeBlocks(g.blocks[middle:])}
	}
	return split(g)
}

// ranges halves the rows that are wanted of a block. All of it is still read, unless it is a piece.
func (g group) ranges() []group {
	if g.blocks[0].isPiece() {
		return g.pieces()
	}
	if middle := (g.first + g.end) / 2; middle > g.first {
		return []group{{g.blocks, g.first, middle}, {g.blocks, middle, g.end}}
	}
	return nil
}

// withinMemory calls work for the group, or for smaller ones that add up to it. Work that
// fails with one of the budget's errors must have had no effect that matters if it is repeated.
func (e *Export) withinMemory(ctx context.Context, g group, split func(group) []group, work func(group, *budget.Account) error) error {
	err := e.whenFree(ctx, func(memory *budget.Account) error {
		defer memory.Close()
		return work(g, memory)
	})
	halves := g.halves(split)
	if !errors.Is(err, budget.ErrTooLarge) || halves == nil {
		return err
	}
	for _, half := range halves {
		if err := e.withinMemory(ctx, half, split, work); err != nil {
			return err
		}
	}
	return nil
}

// whenFree calls work with a new part of the account, and again while other queries hold the memory.
func (e *Export) whenFree(ctx context.Context, work func(*budget.Account) error) error {
	for began := time.Now(); ; {
		err := work(e.memory.Part())
		e.slot.Release()
		if !errors.Is(err, budget.ErrBusy) || time.Since(began) > busyFor || !beat.Sleep(ctx, busyRest) {
			return err
		}
	}
}

// keep charges bytes until the export ends.
func (e *Export) keep(ctx context.Context, bytes int64) error {
	return e.whenFree(ctx, func(memory *budget.Account) error {
		err := memory.Grow(bytes)
		if err != nil {
			memory.Close()
		}
		return err
	})
}

// refusal turns the budget's errors into the API's.
func refusal(err error) error {
	switch {
	case errors.Is(err, budget.ErrTooLarge):
		return apierr.New(apierr.QueryTooLarge,
			"the export needs more memory than a query may have: make it in parts, with a condition on time, or ask the admin to raise query_memory_bytes")
	case errors.Is(err, budget.ErrBusy):
		return apierr.New(apierr.OverLimit, "%w", err)
	}
	return err
}

// catalogBytes is about what following a shard takes.
func catalogBytes(c *shard.Catalog) int64 {
	const bytesPerDataset, bytesPerBlock, bytesPerGarbage = 500, 100, 32
	bytes := int64(len(c.Garbage)) * bytesPerGarbage
	for _, id := range c.Datasets() {
		d := c.Dataset(id)
		bytes += bytesPerDataset + int64(len(d.Blocks))*bytesPerBlock
		for _, f := range d.Fields {
			bytes += f.Bytes()
		}
	}
	return bytes
}

// decode charges for a block's column, and decodes it. The caller may give the bytes back.
func decode(b *block.Block, i int, memory *budget.Account) (column *block.Column, bytes int64, err error) {
	const bytesPerValue = 8
	info := b.Info(i)
	bytes = int64(info.TextBytes) + int64(info.Count+info.Entries)*bytesPerValue
	if err := memory.Grow(bytes); err != nil {
		return nil, 0, err
	}
	column, err = b.Column(i)
	return column, bytes, err
}
