package replay

import (
	"context"
	"fmt"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// StoredBlock reads single columns of a snapshot's block from the blob store.
type StoredBlock struct {
	*block.Header
	get func(offset, length int64) ([]byte, error)
}

// OpenBlock reads a block's header. Its columns are read under the same ctx.
func OpenBlock(ctx context.Context, store blob.Store, s order.Shard, b *shard.Block) (StoredBlock, error) {
	r := StoredBlock{get: func(offset, length int64) ([]byte, error) { return store.Get(ctx, b.Blob.Name(s), offset, length) }}
	data, err := r.get(0, int64(b.HeaderBytes))
	if err == nil {
		r.Header, err = block.ReadHeader(data)
	}
	if err == nil {
		err = CheckHeader(r.Header, b)
	}
	return r, err
}

// Column fetches and decodes a column, afresh at each call.
func (r StoredBlock) Column(i int) (*block.Column, error) {
	info := r.Info(i)
	data, err := r.get(info.Offset, info.Length)
	if err != nil {
		return nil, err
	}
	return r.Decode(i, data)
}

// CheckHeader catches a blob that is intact, but is not the block that the log names.
func CheckHeader(h *block.Header, b *shard.Block) error {
	if h.Rows != int(b.Rows) || h.Bytes != int64(b.Bytes) || h.MinTime != int64(b.MinTime) || h.MaxTime != int64(b.MaxTime) {
		return fmt.Errorf("%w: its header differs from its record", block.ErrDamaged)
	}
	return nil
}
