package blockcache

import (
	"context"

	"github.com/lanternwatch/shardlog/internal/block"
)

// A block of samples is always fetched whole. It takes a byte or two for each sample, and its labels are all needed to tell its series apart.

// Series returns the table of a block of samples. The reader must be open.
func (r *Reader) Series(ctx context.Context) (*block.SeriesTable, error) {
	k := key{kind: kindSeries}
	if t, cached := r.get(k).(*block.SeriesTable); cached {
		return t, nil
	}
	v, err := r.load(ctx, k, bulk, 0, func() (any, int, error) {
		t, err := r.head.header.ReadSeries(r.head.whole)
		if err != nil {
			r.forget(key{kind: kindHead})
			return nil, 0, err
		}
		return t, t.Size() + cap(r.head.whole), nil // It keeps those bytes, even if the head is evicted.
	})
	t, _ := v.(*block.SeriesTable)
	return t, err
}

// LabelValues returns those that a label has in a block of samples. The reader must be open.
func (r *Reader) LabelValues(label string) (*block.Strings, error) {
	values, err := r.head.header.LabelValues(r.head.whole, label)
	if err != nil {
		r.forget(key{kind: kindHead})
	}
	return values, err
}
