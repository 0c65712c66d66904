package blockcache

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/admit/guard"
	"github.com/lanternwatch/shardlog/internal/block"
)

// This file reads a few rows of a block. Nothing of that stays in the cache.

// Find returns the rows of the whole block in which String column i is text, or
// not ok if all of the column must be fetched first. It computes and never waits.
func (r *Reader) Find(i int, text string) (rows []uint32, ok bool, err error) {
	if c := r.decoded(i); c != nil {
		return c.Search(nil, text), true, nil
	}
	p := r.head.header.Whole(i)
	data, fetched := r.fetched[p.ID].([]byte)
	switch {
	case r.Whole():
		data = r.head.whole[p.Offset:][:p.Length]
	case fetched:
		r.leaveBytes(p, Never)
	default:
		return nil, false, nil
	}
	rows, err = r.head.header.Search(i, data, text)
	if err != nil {
		r.distrust(p)
	}
	return rows, true, err
}

// decoded returns all of column i, if that is at hand.
func (r *Reader) decoded(i int) *block.Column {
	c, ok := r.fetched[uint64(i)].(*block.Column)
	if !ok {
		c, _ = r.get(pieceKey(kindColumn, uint64(i))).(*block.Column)
	}
	return c
}

// Picking is what was fetched of a few rows.
type Picking struct {
	picker *block.Picker
	from   *Block
}

// FetchRows brings to hand some ascending rows, at least one, of some columns and
// of time. It waits for I/O and hardly computes. The reader must be open.
func (r *Reader) FetchRows(ctx context.Context, from Getter, rows []uint32, columns []int) (*Picking, error) {
	picker, err := r.head.header.NewPicker(rows, columns)
	if err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelColumns)
	for _, i := range picker.Columns() {
		if c := r.decoded(i); c != nil {
			picker.Take(i, c)
			continue
		}
		held, start := r.head.whole, int64(0)
		if data, ok := r.fetched[uint64(i)].([]byte); ok {
			held, start = data, r.head.header.Whole(i).Offset
		}
		get := func(offset, length int64) ([]byte, error) {
			if held != nil {
				return held[offset-start:][:length], nil
			}
			return r.fetch(ctx, from, offset, length)
		}
		if held == nil {
			group.Go(func() error { return guard.Run(func() error { return picker.Fetch(i, get) }) })
		} else if err := picker.Fetch(i, get); err != nil {
			return nil, errors.Join(err, group.Wait())
		}
	}
	return &Picking{picker, r.Block}, group.Wait()
}

// Block returns the rows, in their order, as a block of their own. It numbers its
// columns afresh. This computes and never waits.
func (p *Picking) Block() (*block.Block, error) {
	b, err := p.picker.Block()
	if err != nil {
		p.from.forget(key{kind: kindHead}) // It may hold the bytes.
	}
	return b, err
}
