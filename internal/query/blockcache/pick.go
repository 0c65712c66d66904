package blockcache

import (
	"context"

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
		c, _ = r.get(pageRunKey(kindColumn, uint64(i))).(*block.Column)
	}
	return c
}

// Picking is what was fetched of a few rows.
type Picking struct {
	picker *block.Picker
	from   *Reader
}

// FetchRows brings to hand some ascending rows, at least one, of some columns and
// of time. It waits for I/O and hardly computes. The reader must be open.
func (r *Reader) FetchRows(ctx context.Context, from Getter, rows []uint32, columns []int) (*Picking, error) {
	picker, err := r.head.header.NewPicker(rows, columns)
	if err != nil {
		return nil, err
	}
	var lacking []block.PageRun
	for _, i := range picker.Columns() {
		p := r.head.header.Whole(i)
		switch have := r.held(p).(type) {
		case *block.Column:
			picker.Take(i, have)
		case []byte:
			err = picker.Fetch(i, cutFrom(have, p.Offset))
		default:
			lacking = append(lacking, p)
		}
		if err != nil {
			r.distrust(p)
			return nil, err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelColumns)
	get := func(offset, length int64) ([]byte, error) { return r.fetch(ctx, from, offset, length) }
	if r.Whole() {
		return &Picking{picker, r}, feed(picker, lacking, cutFrom(r.head.whole, 0))
	}
	for len(lacking) > 0 {
		some := neighbours(lacking)
		lacking = lacking[len(some):]
		group.Go(func() error { return guard.Run(func() error { return feed(picker, some, get) }) })
	}
	return &Picking{picker, r}, group.Wait()
}

// neighbours returns the first of some columns, and any more that are cheaper to fetch whole along with it than to ask for.
func neighbours(columns []block.PageRun) []block.PageRun {
	end := func(i int) int64 { return columns[i].Offset + columns[i].Length }
	n := 1
	for n < len(columns) && columns[0].Length <= requestBytes && columns[n].Offset >= end(n-1) &&
		end(n)-end(n-1) <= requestBytes && end(n)-columns[0].Offset <= mostJoinedBytes {
		n++
	}
	return columns[:n]
}

// feed has the picker fetch some ascending columns, with one request if they are several.
func feed(picker *block.Picker, columns []block.PageRun, get block.Get) error {
	if n := len(columns); n > 1 && columns[n-1].Offset > columns[0].Offset {
		data, err := get(columns[0].Offset, columns[n-1].Offset+columns[n-1].Length-columns[0].Offset)
		if err != nil {
			return err
		}
		get = cutFrom(data, columns[0].Offset)
	}
	for _, p := range columns {
		if err := picker.Fetch(p.Column, get); err != nil {
			return err
		}
	}
	return nil
}

// cutFrom serves the bytes of a block from start on.
func cutFrom(data []byte, start int64) block.Get {
	return func(offset, length int64) ([]byte, error) { return data[offset-start:][:length], nil }
}

// Block returns the rows, in their order, as a block of their own. It numbers its
// columns afresh. This computes and never waits.
func (p *Picking) Block() (*block.Block, error) {
	b, err := p.picker.Block()
	if err != nil {
		for _, i := range p.picker.Columns() {
			p.from.distrust(p.from.head.header.Whole(i))
		}
	}
	return b, err
}
