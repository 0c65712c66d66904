package replay

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// StoredBlock reads single columns of a snapshot's block from the blob store.
type StoredBlock struct {
	*block.Header
	// Scratch, if set, lends the columns their memory.
	Scratch *block.Scratch
	get     func(offset, length int64) ([]byte, error)
}

// OpenBlock reads a block's header. Its columns are read under the same ctx.
func OpenBlock(ctx context.Context, store Getter, s logtypes.Shard, b *shard.Block) (StoredBlock, error) {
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

// Get reads a range of the block's bytes.
func (r StoredBlock) Get(offset, length int64) ([]byte, error) { return r.get(offset, length) }

// Prefetch reads some columns, which must ascend, so that decoding them waits for nothing. Neighbours share a read.
func (r StoredBlock) Prefetch(columns []int) (StoredBlock, error) {
	const maxGap = 16 << 10
	type extent struct {
		offset, end int64
		data        []byte
	}
	var extents []extent
	for _, i := range columns {
		info := r.Info(i)
		if n := len(extents) - 1; n >= 0 && extents[n].end <= info.Offset && info.Offset <= extents[n].end+maxGap {
			extents[n].end = info.Offset + info.Length
		} else {
			extents = append(extents, extent{offset: info.Offset, end: info.Offset + info.Length})
		}
	}
	var g errgroup.Group
	g.SetLimit(8)
	for i := range extents {
		g.Go(func() (err error) {
			extents[i].data, err = r.get(extents[i].offset, extents[i].end-extents[i].offset)
			return err
		})
	}
	return StoredBlock{r.Header, r.Scratch, func(offset, length int64) ([]byte, error) {
		for _, e := range extents {
			if e.offset <= offset && offset+length <= e.offset+int64(len(e.data)) {
				return e.data[offset-e.offset:][:length:length], nil
			}
		}
		return r.get(offset, length)
	}}, g.Wait()
}

// Column fetches and decodes a column, afresh at each call.
func (r StoredBlock) Column(i int) (*block.Column, error) {
	info := r.Info(i)
	data, err := r.get(info.Offset, info.Length)
	if err != nil {
		return nil, err
	}
	if r.Scratch != nil {
		return r.Scratch.DecodePageRun(r.Header, r.Whole(i), data)
	}
	return r.Decode(i, data)
}

// CheckHeader catches a blob that is intact, but is not the block that the log names.
func CheckHeader(h *block.Header, b *shard.Block) error {
	if h.Rows != int(b.Rows) || h.Bytes != int64(b.Bytes) || h.MinTime != int64(b.MinTime) || h.MaxTime != int64(b.MaxTime) || h.Series != int(b.Series) || h.Keys != b.Keys {
		return fmt.Errorf("%w: its header differs from its record", block.ErrDamaged)
	}
	return nil
}

// Find implements engine.Finder. It asks the column's filter first, if it has one.
func (r StoredBlock) Find(needle engine.Needle) (rows []uint32, ok bool, err error) {
	if probe, has := r.Probe(needle.Column, needle.Text); has {
		data, err := r.get(probe.Offset, probe.Length)
		if err != nil {
			return nil, false, err
		}
		// A damaged filter tells nothing, and the column itself still can.
		if absent, err := probe.Absent(data); absent && err == nil {
			return nil, true, nil
		}
	}
	info := r.Info(needle.Column)
	data, err := r.get(info.Offset, info.Length)
	if err == nil {
		rows, err = r.Search(needle.Column, data, needle.Text)
	}
	return rows, err == nil, err
}

// DecodeOnce returns a block that decodes each column once, however many deletes name it. charge
// is told of each column's text before it is decoded, and of the same again, negated, if none of it is kept.
func DecodeOnce(header *block.Header, from engine.Columns, charge func(textBytes int64) error) engine.Block {
	return engine.Block{Header: header, Columns: &decodedOnce{from: from, header: header, charge: charge, decoded: map[int]*block.Column{}}}
}

type decodedOnce struct {
	from    engine.Columns
	header  *block.Header
	charge  func(textBytes int64) error
	decoded map[int]*block.Column
}

func (o *decodedOnce) Column(i int) (*block.Column, error) {
	if column := o.decoded[i]; column != nil {
		return column, nil
	}
	if err := o.charge(int64(o.header.Info(i).TextBytes)); err != nil {
		return nil, err
	}
	column, err := o.from.Column(i)
	o.decoded[i] = column
	return column, err
}

// Find implements engine.Finder, if the columns are still to be fetched.
func (o *decodedOnce) Find(needle engine.Needle) ([]uint32, bool, error) {
	finder, can := o.from.(engine.Finder)
	if !can || o.decoded[needle.Column] != nil {
		return nil, false, nil
	}
	textBytes := int64(o.header.Info(needle.Column).TextBytes)
	if err := o.charge(textBytes); err != nil {
		return nil, false, err
	}
	defer func() { _ = o.charge(-textBytes) }() // Giving back cannot fail.
	return finder.Find(needle)
}
