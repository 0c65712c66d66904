package writer

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// A lookup reads a dataset's blocks to learn whether some events are saved. This file has what the kinds share:
// lookup_marks.go looks for marks, lookup_values.go for equal rows and lookup_samples.go for deleted samples. A lookup that can't finish fails.

const (
	// smallBlockBytes is the size up to which a block is read at once, and not part by part.
	smallBlockBytes = 64 << 10
	// blocksAtOnce is how many blocks one lookup reads at a time.
	blocksAtOnce = 8
	// A tenant's lookups take turns to decode more than fewRows of a block. Side by side, each would hold that memory.
	fewRows = 1 << 16
	// pickedBytes is about how much of a block's rows is decoded at once.
	pickedBytes = 8 << 20
)

var errMarksLost = errors.New("events of those times were deleted within the key window, and what identified them could not be kept")

// errCannotCheck is the answer to a batch whose lookup has failed.
func errCannotCheck(cause error) error {
	return apierr.New(apierr.Unavailable, "some of the events may be saved already, and the cluster can't check that at present: send them again: %v", cause)
}

// A storedBlock is a block as its shard listed it at a position.
type storedBlock struct {
	*shard.Block
	in       *shard.Dataset
	shard    logtypes.Shard
	position logtypes.Position
	// horizon is the time before which the key windows of the shard's deletes have ended.
	horizon logtypes.Time
	// tombstone is nil for a live block, and for one that expired while deletes waited for it. Otherwise Block has only its Upload, and all rows are of deleted events.
	tombstone *shard.Tombstone
}

func (b storedBlock) isStripped() bool { return b.tombstone != nil && !b.tombstone.IsWhole() }

func (b storedBlock) times() shard.TimeRange {
	if b.tombstone != nil {
		return b.tombstone.Times
	}
	return b.Times()
}

// A blockSearch is one kind of lookup.
type blockSearch interface {
	// times covers all that is sought.
	times() shard.TimeRange
	// isDone reports whether no further block could change the result.
	isDone() bool
	// plan returns the work that a block needs, or nil. Several blocks' work may run at once.
	plan(storedBlock) func(context.Context) error
}

// searchBlocks runs a search over all of a dataset's shards, beginning with the likely ones and with the latest blocks.
// A shard or a block that can't be read does no harm if the search is done without it.
func (c *Client) searchBlocks(ctx context.Context, id shard.DatasetID, search blockSearch, likely ...logtypes.Shard) error {
	home, err := c.Metadata(ctx, id)
	if err != nil {
		return errCannotCheck(err)
	}
	others := slices.Clone(c.Layout.ReadSet(id, max(home.Span, 1)))
	first := slices.DeleteFunc(slices.Clone(others), func(s logtypes.Shard) bool { return !slices.Contains(likely, s) })
	others = slices.DeleteFunc(others, func(s logtypes.Shard) bool { return slices.Contains(likely, s) })
	var failure error
	for _, shards := range [...][]logtypes.Shard{first, others} {
		if search.isDone() {
			break
		}
		blocks, err := c.listBlocks(ctx, id, home.Settings, shards, search.times())
		var reads errgroup.Group
		reads.SetLimit(blocksAtOnce)
		for _, b := range blocks {
			if work := search.plan(b); work != nil {
				reads.Go(func() error { return work(ctx) })
			}
		}
		failure = errors.Join(failure, err, reads.Wait())
	}
	if failure != nil && !search.isDone() {
		return errCannotCheck(failure)
	}
	return nil
}

// listBlocks returns those of some shards' blocks and tombstones that meet a range of times. With an error, it has the other shards'.
func (c *Client) listBlocks(ctx context.Context, id shard.DatasetID, home shard.Settings, shards []logtypes.Shard, times shard.TimeRange) ([]storedBlock, error) {
	lists := make([][]storedBlock, len(shards))
	err := ForEach(shards, func(i int, at logtypes.Shard) (err error) {
		lists[i], err = c.listShard(ctx, id, home, at, times, c.KeyWindow)
		return err
	})
	return slices.Concat(lists...), err
}

func (c *Client) listShard(ctx context.Context, id shard.DatasetID, home shard.Settings, at logtypes.Shard, times shard.TimeRange, window time.Duration) (list []storedBlock, _ error) {
	q := shard.AskBlocks{Dataset: id, First: times.First, Last: times.Last}
	position, err := shard.Ask(ctx, c.Log, at, &q)
	if err != nil {
		return nil, err
	}
	tombstones, horizon := q.Found.Tombstones(), deleteHorizon(q.Horizon, window)
	isReplaced := q.Found.Settings.Generation < home.Generation // and the shard has yet to hear
	for _, b := range slices.Backward(q.Found.Blocks) {
		if !isReplaced {
			list = append(list, storedBlock{b, &q.Found, at, position, horizon, nil})
		} else if b.HasIDs {
			tombstones = append(tombstones, b.AsTombstone(position, horizon))
		}
	}
	for _, t := range tombstones {
		switch {
		case t.Deleted < horizon:
		case t.DeletedAfter != 0:
			b, then := q.Found.AsExpired(t)
			list = append(list, storedBlock{b, then, at, position, horizon, nil})
		default:
			list = append(list, storedBlock{&shard.Block{Upload: t.Upload}, &q.Found, at, position, horizon, t})
		}
	}
	return list, nil
}

// An openBlock is a storedBlock whose header has been read.
type openBlock struct {
	storedBlock
	header *block.Header
	get    block.Get
}

func (c *Client) openBlock(ctx context.Context, b storedBlock) (*openBlock, error) {
	if b.Blob.IsUnstored() {
		return nil, errMarksLost
	}
	get := func(offset, length int64) ([]byte, error) {
		return c.Blobs.Get(ctx, b.Blob.Name(b.shard), offset, length)
	}
	if b.Bytes > smallBlockBytes {
		data, err := get(0, int64(b.HeaderBytes))
		if err != nil {
			return nil, err
		}
		header, err := block.ReadHeader(data)
		return &openBlock{b, header, get}, err
	}
	whole, err := c.readWhole(ctx, b)
	if err != nil {
		return nil, err
	}
	return &openBlock{b, whole.Header, whole.Get}, nil
}

func (c *Client) readWhole(ctx context.Context, b storedBlock) (*block.Block, error) {
	if b.Blob.IsUnstored() {
		return nil, errMarksLost
	}
	data, err := c.Blobs.Get(ctx, b.Blob.Name(b.shard), 0, int64(b.Bytes))
	if err != nil {
		return nil, err
	}
	return block.Open(data)
}

// awaitTurn must precede the decoding of so many rows. Call done after it.
func (c *Client) awaitTurn(ctx context.Context, tenant shard.TenantID, rows int) (done func(), err error) {
	if rows <= fewRows {
		return func() {}, nil
	}
	turn := c.account(tenant).lookingUp
	select {
	case turn <- struct{}{}:
		return func() { <-turn }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// A presence is what a lookup has found of an event. Of several rows, the greatest counts.
type presence uint8

const (
	// absent also stands for a row that has expired, or that was deleted more than a key window ago.
	absent presence = iota
	// justDeleted holds for the delete's key window, even if the row expires meanwhile.
	justDeleted
	visible
)

// mayHideRows reports whether a delete or an expiry has yet to be applied to the block.
func (b storedBlock) mayHideRows() bool {
	return len(b.in.DeletesFor(b.Block)) > 0 || b.in.ExpiredIn(b.Block)
}

// mayHaveJustDeleted reports whether any row can be justDeleted. The block's vector may show that a delete takes none.
func (b storedBlock) mayHaveJustDeleted() bool {
	return b.tombstone != nil || slices.ContainsFunc(b.in.DeletesFor(b.Block), func(d shard.Predicate) bool {
		return d.Time >= b.horizon && (d.Ticket() > b.SearchedThrough() || d.Ticket() <= b.Vector.Latest)
	})
}

// eachPicked reads some ascending rows of a block, a part at a time. visit gets the part's
// rows, a block of just those, and the presence of each.
func (c *Client) eachPicked(ctx context.Context, tenant shard.TenantID, b *openBlock, rows []uint32, visit func([]uint32, *block.Block, []presence) error) error {
	columns, rowBytes := make([]int, b.header.NumColumns()), b.header.TextBytes
	for i := range columns {
		columns[i], rowBytes = i, rowBytes+16*int64(b.header.Info(i).Count)
	}
	rowBytes /= int64(b.header.Rows)
	for rows := range slices.Chunk(rows, int(pickedBytes/rowBytes)+1) {
		picker, err := b.header.NewPicker(rows, columns)
		if err != nil {
			return err
		}
		if err := ForEach(columns, func(_, i int) error { return picker.Fetch(i, b.get) }); err != nil {
			return err
		}
		err = c.Planning(ctx, tenant, func() error {
			picked, err := picker.Block()
			if err != nil {
				return err
			}
			presences, err := c.presencesIn(ctx, picked, b.storedBlock)
			if err != nil {
				return err
			}
			return visit(rows, picked, presences)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// presencesIn applies a stored block's deletes and expiry to the rows that were picked from it.
func (c *Client) presencesIn(ctx context.Context, picked *block.Block, from storedBlock) ([]presence, error) {
	var recent, old screen
	for _, d := range from.in.DeletesFor(from.Block) {
		deletes := &recent
		if d.Time < from.horizon {
			deletes = &old
		}
		if d.Spares(from.Block) {
			continue
		}
		if err := deletes.add(d); err != nil {
			return nil, err
		}
	}
	presences := slices.Repeat([]presence{visible}, picked.Rows)
	for p, deletes := range [...]*screen{absent: &old, justDeleted: &recent} {
		hidden, err := deletes.matches(ctx, &Block{Bytes: picked.Data()})
		if err != nil {
			return nil, err
		}
		for _, row := range hidden {
			presences[row] = min(presences[row], presence(p))
		}
	}
	if from.in.ExpiredIn(from.Block) {
		times, err := picked.Column(block.TimeColumn)
		if err != nil {
			return nil, err
		}
		for row := range presences {
			if presences[row] == visible && times.Int(row) < int64(from.in.Expiry.Before) {
				presences[row] = absent
			}
		}
	}
	return presences, nil
}
