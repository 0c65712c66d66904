package cache

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/query/guard"
)

// Picking is what was fetched of a few rows. None of it enters the cache.
type Picking struct {
	header  *block.Header
	picker  *block.Picker
	columns []int
	got     []any // for each column: []byte or *block.Column
}

// FetchRows brings to hand some ascending rows, at least one, of some columns and
// of time. It waits for I/O and hardly computes. The reader must be open.
func (r *Reader) FetchRows(ctx context.Context, from Getter, rows []uint32, columns []int) (*Picking, error) {
	picker, err := r.head.header.NewPicker(rows)
	if err != nil {
		return nil, err
	}
	columns = append([]int{block.TimeColumn}, columns...)
	slices.Sort(columns)
	columns = slices.Compact(columns)
	p := &Picking{r.head.header, picker, columns, make([]any, len(columns))}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelColumns)
	for n, i := range columns {
		info := p.header.Info(i)
		if p.got[n] = r.get(columnKey(kindColumn, i)); p.got[n] != nil {
			continue
		}
		if r.Whole() {
			p.got[n] = r.head.whole[info.Offset:][:info.Length]
			continue
		}
		fetch := func() (err error) {
			p.got[n], err = r.fetch(ctx, from, info.Offset, info.Length)
			return err
		}
		group.Go(func() error { return guard.Run(fetch) })
	}
	return p, group.Wait()
}

// Block returns the rows, in their order, as a block of their own. It numbers its
// columns afresh. This computes and never waits.
func (p *Picking) Block() (*block.Block, error) {
	for n, i := range p.columns {
		c, ok := p.got[n].(*block.Column)
		if !ok {
			var err error
			if c, err = p.header.Decode(i, p.got[n].([]byte)); err != nil {
				return nil, err
			}
		}
		p.picker.Take(i, c)
	}
	return p.picker.Block()
}
