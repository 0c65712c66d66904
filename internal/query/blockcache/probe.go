package blockcache

import (
	"context"
	"errors"

	"github.com/lanternwatch/shardlog/internal/base/words"
	"github.com/lanternwatch/shardlog/internal/block"
)

// This file reads pages of a block's filters and of its word index. The reader must be open.

// ErrNotCached is the error of such a read that was given no Getter, and needs one.
var ErrNotCached = errors.New("the page is not in the cache")

// Lacks reports whether column i is sure not to have a string, if a small read can tell.
func (r *Reader) Lacks(ctx context.Context, from Getter, i int, want string) (bool, error) {
	probe, ok := r.head.header.Probe(i, want)
	if !ok {
		return false, nil
	}
	return probe.Ask(r.pages(ctx, from))
}

// FindTerm is block.Header.FindTerm.
func (r *Reader) FindTerm(ctx context.Context, from Getter, term words.Term) (block.Hits, error) {
	return r.head.header.FindTerm(term, r.pages(ctx, from))
}

// pages keeps what it reads for a moment, since a search comes with a count, a chart and a list.
func (r *Reader) pages(ctx context.Context, from Getter) block.Get {
	if r.Whole() {
		return cutFrom(r.head.whole, 0)
	}
	return func(offset, length int64) ([]byte, error) {
		k := pageRunKey(kindPage, uint64(offset))
		if data, ok := r.get(k).([]byte); ok {
			return data, nil
		}
		if from == nil {
			return nil, ErrNotCached
		}
		data, err := r.fetch(ctx, from, offset, length)
		if err == nil && r.Reuse != Never {
			r.put(k, data, cap(data), bulk)
		}
		return data, err
	}
}
