package cache

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/query/guard"
)

const (
	// wholeBytes is the largest block that is fetched in one piece. Between them,
	// the queries that meet a fresh block read most of its columns.
	wholeBytes = 512 << 10
	// parallelColumns bounds the fetches under way for one block.
	parallelColumns = 8
)

// Getter is the part of blob.Store that the cache needs.
type Getter interface {
	Get(ctx context.Context, name string, offset, length int64) ([]byte, error)
}

// head is a block's header, with all its bytes if the block is small.
type head struct {
	header *block.Header
	whole  []byte
}

// Reader is one goroutine's hold on a block. What it has fetched stays at hand
// even if the cache evicts it, so a scan makes progress however small the cache.
//
// Open and Fetch wait for I/O and hardly compute. Column computes and never
// waits for I/O.
type Reader struct {
	*Block
	head    *head
	fetched map[int]any // by column: []byte or *block.Column
}

// Reader returns a reader, which is open if the header is in memory.
func (b *Block) Reader() Reader {
	h, _ := b.get(key{kind: kindHead}).(*head)
	return Reader{Block: b, head: h}
}

// Header returns nil until the reader is open.
func (r *Reader) Header() *block.Header {
	if r.head == nil {
		return nil
	}
	return r.head.header
}

// OpenBytes is how much Open fetches.
func (b *Block) OpenBytes() int64 {
	if b.upload.Bytes <= wholeBytes {
		return int64(b.upload.Bytes)
	}
	return int64(b.upload.HeaderBytes)
}

// Open gets the header.
func (r *Reader) Open(ctx context.Context, from Getter) error {
	if r.head != nil {
		return nil
	}
	v, err := r.load(ctx, key{kind: kindHead}, hot, func() (any, int, error) {
		h, err := r.fetchHead(ctx, from)
		if err != nil {
			return nil, 0, err
		}
		return h, h.header.Size() + cap(h.whole), nil
	})
	r.head, _ = v.(*head)
	return err
}

func (b *Block) fetchHead(ctx context.Context, from Getter) (*head, error) {
	size, rows := int64(b.upload.Bytes), int(b.upload.Rows)
	data, err := b.fetch(ctx, from, 0, b.OpenBytes())
	if err != nil {
		return nil, err
	}
	header, err := block.ReadHeader(data)
	if err != nil {
		return nil, err
	}
	if header.Bytes != size || header.Rows != rows {
		return nil, fmt.Errorf("%w: it has %d rows in %d bytes, and the log says %d in %d",
			block.ErrDamaged, header.Rows, header.Bytes, rows, size)
	}
	if header.MinTime != int64(b.upload.MinTime) || header.MaxTime != int64(b.upload.MaxTime) {
		return nil, fmt.Errorf("%w: its times are not those in the log", block.ErrDamaged)
	}
	if int64(len(data)) < size {
		data = nil
	}
	return &head{header, data}, nil
}

func (b *Block) fetch(ctx context.Context, from Getter, offset, length int64) ([]byte, error) {
	data, err := from.Get(ctx, b.upload.Blob.Name(b.shard), offset, length)
	if err != nil {
		return nil, err
	}
	if int64(len(data)) != length {
		return nil, fmt.Errorf("%w: got %d of %d bytes", block.ErrDamaged, len(data), length)
	}
	b.cache.fetches.Add(1)
	b.cache.fetchedBytes.Add(length)
	return data, nil
}

// Whole reports whether every column is at hand. The reader must be open.
func (r *Reader) Whole() bool { return r.head.whole != nil }

// Has reports whether column i is in memory now. The reader must be open.
func (r *Reader) Has(i int) bool {
	return r.Whole() || r.fetched[i] != nil || r.get(columnKey(kindColumn, i)) != nil
}

// Lacks reports whether column i is sure not to have a string, if a small read
// can tell. The reader must be open.
func (r *Reader) Lacks(ctx context.Context, from Getter, i int, want string) (bool, error) {
	probe, ok := r.head.header.Probe(i, want)
	if !ok {
		return false, nil
	}
	data, err := r.fetch(ctx, from, probe.Offset, probe.Length)
	if err != nil {
		return false, err
	}
	// A damaged filter tells nothing, and the column itself still can.
	absent, err := probe.Absent(data)
	return absent && err == nil, nil
}

// Fetch brings the columns to hand, in parallel. The reader must be open.
func (r *Reader) Fetch(ctx context.Context, from Getter, columns []int) error {
	if r.Whole() {
		return nil
	}
	b, header := r.Block, r.head.header
	got := make([]any, len(columns))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelColumns)
	for n, i := range columns {
		if got[n] = b.get(columnKey(kindColumn, i)); got[n] != nil {
			continue
		}
		fetch := func() (err error) {
			got[n], err = b.load(ctx, columnKey(kindBytes, i), bulk, func() (any, int, error) {
				data, err := b.fetchColumn(ctx, from, i, header.Info(i))
				return data, cap(data), err
			})
			return err
		}
		group.Go(func() error { return guard.Run(fetch) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if r.fetched == nil {
		r.fetched = make(map[int]any, len(columns))
	}
	for n, i := range columns {
		r.fetched[i] = got[n]
	}
	return nil
}

// fetchColumn reads from the disk if it can. A column goes to disk only when it
// is fetched for the second time, so blocks that are soon compacted away, and
// working sets that fit in memory, cost no writes.
func (b *Block) fetchColumn(ctx context.Context, from Getter, i int, info block.ColumnInfo) ([]byte, error) {
	c, fileKey := b.cache, columnKey(kindFile, i)
	if f, ok := b.get(fileKey).(file); ok {
		data, lost := c.files.read(ctx, f)
		if data != nil {
			c.diskHits.Add(1)
			return data, nil
		}
		if lost {
			b.forget(fileKey)
		}
	}
	data, err := b.fetch(ctx, from, info.Offset, info.Length)
	if err != nil || c.files == nil || info.Length > c.diskBytes/4 {
		return data, err
	}
	if note := columnKey(kindFetched, i); b.get(note) == nil {
		b.put(note, true, 0, hot)
	} else if b.get(fileKey) == nil {
		c.files.write(data, func(f file) bool { return b.put(fileKey, f, f.diskBytes(), onDisk) })
	}
	return data, nil
}

// Column returns column i, or nil if it must be fetched first. The reader must
// be open.
func (r *Reader) Column(ctx context.Context, i int) (*block.Column, error) {
	k := columnKey(kindColumn, i)
	if c, ok := r.get(k).(*block.Column); ok {
		return c, nil
	}
	var data []byte
	ring, source := bulk, columnKey(kindBytes, i)
	switch have := r.fetched[i].(type) {
	case *block.Column:
		return have, nil
	case []byte:
		data = have
		defer r.forget(source)
	default:
		if !r.Whole() {
			return nil, nil
		}
		info := r.head.header.Info(i)
		data = r.head.whole[info.Offset : info.Offset+info.Length]
		ring, source = hot, key{kind: kindHead}
	}
	v, err := r.load(ctx, k, ring, func() (any, int, error) {
		c, err := r.head.header.Decode(i, data)
		if err != nil {
			// The next try must start from the blob service.
			r.forget(source)
			r.forget(columnKey(kindFile, i))
			return nil, 0, err
		}
		return c, c.Size(), nil
	})
	c, _ := v.(*block.Column)
	return c, err
}
