package writer

import (
	"context"
	"errors"
	"hash/maphash"
	"math"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// This file looks for a repeat's events in a dataset's blocks, where receipts and conditions can't tell their fates.

const (
	// A lookup gives up after lookupBlocks, the times of lookupTimes rows, or the values of lookupRows more than it wants.
	lookupBlocks, lookupTimes, lookupRows = 1 << 10, 1 << 26, 1 << 20
	smallBlockBytes                       = 1 << 20
	// A tenant's searches of blocks take turns if they decode over fewRows more than they want.
	fewRows = 1 << 12
	// pickedBytes is about how much of a block is decoded at once.
	pickedBytes = 8 << 20
	// anyTime stands for an arrival that is not known.
	anyTime = math.MinInt64
)

// A fingerprint is an event's time and a hash of its values. Blocks have no more of it: a document's id is not stored.
type fingerprint struct {
	time   int64
	values uint64
}

var fingerprintSeed = maphash.MakeSeed()

func fingerprints(data []byte) ([]fingerprint, error) {
	b, err := block.Open(data)
	if err != nil {
		return nil, err
	}
	prints := make([]fingerprint, b.Rows)
	for i := range b.NumColumns() {
		column, err := b.Column(i)
		if err != nil {
			return nil, err
		}
		name, rows := b.Info(i).Name, make([]uint32, column.Count)
		for v := range rows {
			rows[v] = uint32(v)
		}
		if column.Present != nil {
			column.Present.RowsOf(rows)
		}
		for v, row := range rows {
			if i == block.TimeColumn {
				prints[row].time = column.Int(v)
			} else {
				prints[row].values += maphash.Comparable(fingerprintSeed, [2]any{name, column.Value(v)})
			}
		}
	}
	return prints, nil
}

// A lookup counts the rows that have some fingerprints, and that no delete hides.
type lookup struct {
	*Client
	id     shard.DatasetID
	counts map[fingerprint]int
	times  []int64 // ascending
	// isPartial is set if it gave up, or met a block that is lost. The counts may then be too low.
	isPartial           bool
	timesLeft, rowsLeft int
}

// lookUp looks in some shards for at least one fingerprint. It gives up if it is crowded out, or after
// half of the caller's time: a retry would only do the same work again.
func (c *Client) lookUp(ctx context.Context, id shard.DatasetID, wanted map[int]fingerprint, shards ...logtypes.Shard) (*lookup, error) {
	l := &lookup{Client: c, id: id, counts: map[fingerprint]int{}, timesLeft: lookupTimes, rowsLeft: lookupRows + len(wanted)}
	for _, p := range wanted {
		l.counts[p], l.times = 0, append(l.times, p.time)
	}
	slices.Sort(l.times)
	limited := ctx
	if deadline, ok := ctx.Deadline(); ok {
		var cancel context.CancelFunc
		limited, cancel = context.WithTimeout(ctx, time.Until(deadline)/2)
		defer cancel()
	}
	err := l.run(limited, shards)
	if err != nil && ctx.Err() == nil && (limited.Err() != nil || errors.Is(err, context.DeadlineExceeded) || apierr.Is(err, apierr.OverLimit)) {
		l.isPartial, err = true, nil
	}
	return l, err
}

func (l *lookup) run(ctx context.Context, shards []logtypes.Shard) error {
	for _, at := range shards {
		d, err := l.blocksIn(ctx, at)
		if err != nil {
			return err
		}
		for _, b := range slices.Backward(d.Blocks) {
			err := l.search(ctx, at, b, d.DeletesFor(b))
			if errors.Is(err, blob.ErrNotFound) || errors.Is(err, blob.ErrDamaged) || errors.Is(err, block.ErrDamaged) {
				if now, failure := l.blocksIn(ctx, at); failure == nil && now.Block(b.ID) != nil { // no retry would read it
					l.isPartial, err = true, nil
				}
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (l *lookup) blocksIn(ctx context.Context, at logtypes.Shard) (*shard.Dataset, error) {
	q := shard.AskBlocks{Dataset: l.id, First: l.times[0], Last: l.times[len(l.times)-1]}
	if q.First == anyTime {
		q.Last = math.MaxInt64
	}
	_, err := shard.Ask(ctx, l.Log, at, &q)
	return &q.Found, err
}

func (l *lookup) wantsBetween(first, last int64) bool {
	i, _ := slices.BinarySearch(l.times, first)
	return l.times[0] == anyTime || i < len(l.times) && l.times[i] <= last
}

// spend reports whether that much was left.
func (l *lookup) spend(left *int, n int) bool {
	if n > *left {
		l.isPartial, l.timesLeft = true, 0
		return false
	}
	*left -= n
	return true
}

// search reads a block's times, and then only the pages of the rows that have a wanted one.
func (l *lookup) search(ctx context.Context, at logtypes.Shard, b *shard.Block, pending []shard.Predicate) error {
	if !l.wantsBetween(int64(b.MinTime), int64(b.MaxTime)) || !l.spend(&l.timesLeft, max(int(b.Rows), lookupTimes/lookupBlocks)) {
		return nil
	}
	get, err := l.reader(ctx, at, b)
	if err != nil {
		return err
	}
	header, rows, err := l.candidates(b, get)
	if err != nil || !l.spend(&l.rowsLeft, len(rows)) {
		return err
	}
	if len(rows) > len(l.times)+fewRows { // Side by side, each would hold its memory, and none might end in time.
		turn := l.account(l.id.Tenant).lookingUp
		select {
		case turn <- struct{}{}:
			defer func() { <-turn }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	columns, rowBytes := make([]int, header.NumColumns()), header.TextBytes
	for i := range columns {
		columns[i], rowBytes = i, rowBytes+16*int64(header.Info(i).Count)
	}
	rowBytes /= int64(header.Rows)
	for rows := range slices.Chunk(rows, int(pickedBytes/rowBytes)+1) {
		picker, err := header.NewPicker(rows, columns)
		if err != nil {
			return err
		}
		if err := ForEach(columns, func(_, i int) error { return picker.Fetch(i, get) }); err != nil {
			return err
		}
		if err := l.Planning(ctx, l.id.Tenant, func() error { return l.count(ctx, picker, b, pending) }); err != nil {
			return err
		}
	}
	return nil
}

// reader gets a small block at once, and not column by column.
func (l *lookup) reader(ctx context.Context, at logtypes.Shard, b *shard.Block) (block.Get, error) {
	get := func(offset, length int64) ([]byte, error) { return l.Blobs.Get(ctx, b.Blob.Name(at), offset, length) }
	if b.Bytes > smallBlockBytes {
		return get, nil
	}
	data, err := get(0, int64(b.Bytes))
	if err == nil {
		_, err = block.Open(data)
	}
	return func(offset, length int64) ([]byte, error) { return data[offset:][:length], nil }, err
}

func (l *lookup) candidates(b *shard.Block, get block.Get) (_ *block.Header, rows []uint32, _ error) {
	data, err := get(0, int64(b.HeaderBytes))
	if err != nil {
		return nil, nil, err
	}
	header, err := block.ReadHeader(data)
	if err != nil {
		return nil, nil, err
	}
	info := header.Info(block.TimeColumn)
	data, err = get(info.Offset, info.Length)
	if err != nil {
		return nil, nil, err
	}
	times, err := header.Decode(block.TimeColumn, data)
	if err != nil {
		return nil, nil, err
	}
	for row := range header.Rows {
		if t := times.Int(row); l.wantsBetween(t, t) {
			rows = append(rows, uint32(row))
		}
	}
	return header, rows, nil
}

func (l *lookup) count(ctx context.Context, picker *block.Picker, from *shard.Block, pending []shard.Predicate) error {
	picked, err := picker.Block()
	if err != nil {
		return err
	}
	var deletes screen
	for _, d := range pending {
		if d.Spares(from) {
			continue
		}
		if err := deletes.add(d); err != nil {
			return err
		}
	}
	hidden, err := deletes.matches(ctx, &Block{Bytes: picked.Data()})
	if err != nil {
		return err
	}
	slices.Sort(hidden)
	prints, err := fingerprints(picked.Data())
	for row, p := range prints {
		if _, isHidden := slices.BinarySearch(hidden, uint32(row)); isHidden {
			continue
		}
		for _, p := range [...]fingerprint{p, {anyTime, p.values}} {
			if _, wanted := l.counts[p]; wanted {
				l.counts[p]++
			}
		}
	}
	return err
}
