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

// SeriesToDecode is the memory that Series would take, which is none if it is cached.
func (r *Reader) SeriesToDecode() int64 {
	if _, cached := r.get(key{kind: kindSeries}).(*block.SeriesTable); cached {
		return 0
	}
	return r.head.header.SeriesBytes(r.head.whole)
}

// ListLabels is block.Header's. It alone does not fetch the whole block, and its small result is kept for long. It may wait for I/O.
// With a nil Getter it returns ErrNotCached instead. It calls reserve before it decodes anything, and returns its error as it is.
func (b *Block) ListLabels(ctx context.Context, from Getter, label string, reserve func(bytes int64) error) ([]string, error) {
	hash := xxh3.HashString128(label).Bytes()
	k := key{kind: kindLabels}
	copy(k.tag.Digest[:], hash[:])
	if list, cached := b.get(k).([]string); cached {
		return list, nil
	} else if from == nil {
		return nil, ErrNotCached
	}
	header, whole, err := b.headerOfLabels(ctx, from)
	if err == nil {
		err = reserve(header.ListBytes(label))
	}
	if err != nil {
		return nil, err
	}
	v, err := b.load(ctx, k, hot, timeoutOf(from, int64(b.upload.Bytes)), func() (any, int, error) {
		get := cutFrom(whole, 0)
		if whole == nil {
			get = func(offset, length int64) ([]byte, error) { return b.fetch(ctx, from, offset, length) }
		}
		list, err := header.ListLabels(label, get)
		if err != nil && whole != nil {
			b.forget(key{kind: kindHead})
		}
		bytes := 16 * cap(list)
		for _, text := range list {
			bytes += len(text)
		}
		return list, bytes, err
	})
	list, _ := v.([]string)
	return list, err
}

// headerOfLabels also returns the block's bytes, if those are cached.
func (b *Block) headerOfLabels(ctx context.Context, from Getter) (header *block.Header, whole []byte, err error) {
	if h, cached := b.get(key{kind: kindHead}).(*head); cached {
		return h.header, h.whole, nil
	}
	data, err := b.fetch(ctx, from, 0, int64(b.upload.HeaderBytes))
	if err == nil {
		header, err = block.ReadHeader(data)
	}
	if err == nil && (header.Bytes != int64(b.upload.Bytes) || header.Series != int(b.upload.Series)) {
		err = fmt.Errorf("%w: its series are not those in the log", block.ErrDamaged)
	}
	return header, nil, err
}
