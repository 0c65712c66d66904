package blockcache

import (
	"context"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/block"
)

// A block of samples is fetched whole. It takes a byte or two for each sample, and its labels are all needed to tell its series apart.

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

// ListLabels is block.Header's. It alone does not fetch the whole block, and its small result is kept for long. It may wait for I/O.
// With a nil Getter it returns ErrNotCached instead.
func (b *Block) ListLabels(ctx context.Context, from Getter, label string) ([]string, error) {
	hash := xxh3.HashString128(label).Bytes()
	k := key{kind: kindLabels}
	copy(k.tag.Digest[:], hash[:])
	if list, cached := b.get(k).([]string); cached {
		return list, nil
	} else if from == nil {
		return nil, ErrNotCached
	}
	v, err := b.load(ctx, k, hot, timeoutOf(from, int64(b.upload.Bytes)), func() (any, int, error) {
		list, err := b.fetchLabels(ctx, from, label)
		bytes := 16 * cap(list)
		for _, text := range list {
			bytes += len(text)
		}
		return list, bytes, err
	})
	list, _ := v.([]string)
	return list, err
}

func (b *Block) fetchLabels(ctx context.Context, from Getter, label string) ([]string, error) {
	if h, cached := b.get(key{kind: kindHead}).(*head); cached {
		list, err := h.header.ListLabels(label, cutFrom(h.whole, 0))
		if err != nil {
			b.forget(key{kind: kindHead})
		}
		return list, err
	}
	get := func(offset, length int64) ([]byte, error) { return b.fetch(ctx, from, offset, length) }
	data, err := get(0, int64(b.upload.HeaderBytes))
	if err != nil {
		return nil, err
	}
	header, err := block.ReadHeader(data)
	if err != nil {
		return nil, err
	}
	if header.Bytes != int64(b.upload.Bytes) || header.Series != int(b.upload.Series) {
		return nil, fmt.Errorf("%w: its series are not those in the log", block.ErrDamaged)
	}
	return header.ListLabels(label, get)
}
