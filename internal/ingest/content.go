package ingest

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// A shard tells a repeat from other content by the hash in the key's receipt. If an earlier build wrote
// that, the shard finds them different, and saves nothing. Only then is the body hashed in the old
// ways, which cost four times as much. So it is kept until its verdict.

// maxKeptBytes is the largest body that is. A larger one gets all the hashes at once, and its memory is freed.
const maxKeptBytes = 8 << 20

// receiptTimeout is how long a failure waits for the news that its batch is a repeat.
const receiptTimeout = 2 * time.Second

// hash notes what a batch's key stands for, given its decompressed body.
func (b *batch) hash(text []byte) {
	switch {
	case b.selection != 0:
		b.Content, b.Tail = b.selection, idempotency.SelectionTail
		b.earlier = &shard.Content{Hash: b.selection, Earlier: b.selection}
	case b.replaces:
		b.Content, b.Tail = idempotency.HashBody(text)
	case b.Keyed:
		b.Content, b.Tail = idempotency.HashBody(text)
		if b.earlier != nil || len(b.sent.data) > maxKeptBytes {
			b.earlier = new(idempotency.ContentOf(text))
		}
	}
}

// mayHashAgain reports whether a batch that has been parsed still needs its body.
func (b *batch) mayHashAgain() bool { return b.Keyed && b.earlier == nil && !b.replaces }

// neededNoBlock reports whether the blob store has failed a batch whose key has a receipt. A store
// may take small blobs and not this one, and the key would then age while no retry could get through.
func (n *Node) neededNoBlock(ctx context.Context, b *batch, failure error) bool {
	if b.lost != nil || failure != errBlobsBusy && failure != errBlobsFull && !errors.Is(failure, writer.ErrNotStored) {
		return false
	}
	return n.hasReceipt(ctx, b.dataset, b.Key)
}

// hasReceipt is false if the log does not say so soon.
func (n *Node) hasReceipt(ctx context.Context, id shard.DatasetID, key shard.Key) bool {
	ctx, cancel := context.WithTimeout(ctx, receiptTimeout)
	defer cancel()
	_, known, err := n.datasets.Receipt(ctx, id, key)
	return known && err == nil
}

// answerIfRepeat returns the refusal, unless the batch was saved when the quotas
// still allowed it, or by a version that hashed its content otherwise. Its sender would
// otherwise take saved events for lost.
func (n *Node) answerIfRepeat(ctx context.Context, b *batch, refusal error) (Receipt, error) {
	ctx, cancel := context.WithTimeout(ctx, n.cfg.SaveTimeout)
	defer cancel()
	first, known, err := n.datasets.Receipt(ctx, b.dataset, b.Key)
	if err != nil {
		return Receipt{}, err
	}
	if !known {
		return n.answerIfForgotten(ctx, b, refusal)
	}
	isSame := func() bool {
		hasAll := b.keyIsHash && b.selection == 0 && first.IsOf(wholeSelection, idempotency.SelectionTail) // as answerAllRepeats says it
		return hasAll || first.IsOf(b.Content, b.Tail) || b.earlier != nil && b.earlier.Matches(first.Content, first.Tail)
	}
	if b.rows == 0 || !isSame() && b.mayHashAgain() { // It may have been refused before it was parsed.
		b.dropBlock()
		b.rows, b.earlier = 0, new(shard.Content)
		_, err = n.build(ctx, []*batch{b})
		if b.rows == 0 {
			return Receipt{}, err
		}
	}
	return b.answerBy(first, isSame())
}

// answerIfForgotten is answerIfRepeat for a key without a receipt. With that, no final refusal
// leaves before all that could show a repeat has been asked: the key's age, the batch's mark and its events' ids.
func (n *Node) answerIfForgotten(ctx context.Context, b *batch, refusal error) (Receipt, error) {
	if !apierr.Is(refusal, apierr.QuotaExceeded) && !apierr.Is(refusal, apierr.EpochRequired) {
		return Receipt{}, refusal
	}
	if b.KeyTime != 0 && b.KeyTime < n.datasets.LogTime().Add(-n.cfg.KeyWindow) {
		return answerConflict(shard.Conflict{Clash: shard.Expired}, b)
	}
	if b.Mark.Timed && !b.fromPeer { // whose own node asks
		found, err := n.findByMark(ctx, b)
		if err != nil {
			return Receipt{}, err
		}
		if found.Position != 0 {
			if isPart, err := n.wasSavedInPart(ctx, b, refusal); isPart || err != nil {
				return Receipt{}, cmp.Or(err, refusal)
			}
			return n.answerFound(ctx, b, found)
		}
	}
	return n.answerIfAllRepeats(ctx, b, refusal)
}

func (n *Node) findByMark(ctx context.Context, b *batch) (shard.Receipt, error) {
	if may, err := n.datasets.MayHaveForgotten(ctx, b.dataset, b.Key, b.Mark.Time); !may {
		return shard.Receipt{}, err
	}
	b.isRepeat = true // It may have no block because a value is too long, and is not saved now in any case.
	own, err := n.build(ctx, []*batch{b})
	if err != nil {
		return shard.Receipt{}, err
	}
	traces, err := writer.TracesOf(own)
	if err != nil {
		return shard.Receipt{}, err
	}
	return n.datasets.FindTraces(ctx, b.dataset, b.Key, b.mark(), traces)
}

// wasSavedInPart reports whether a shipper's whole request, whose mark has been found, lacks an event that a limit may have
// left out. A mark shows only that some selection was saved, so its gateway must then get the refusal, and sift it again.
func (n *Node) wasSavedInPart(ctx context.Context, b *batch, refusal error) (bool, error) {
	isSifted := quota.ValueBytes.Refused(refusal) || quota.FieldNames.Refused(refusal)
	if !isSifted || !b.keyIsHash || cmp.Or(b.selection, wholeSelection) != wholeSelection {
		return false, nil
	}
	repeat, release, err := n.buildRepeat(ctx, b)
	if err != nil {
		return false, err
	}
	defer release()
	repeat.WasSaved, repeat.Marks = true, []block.Mark{b.mark()}
	fates, err := n.datasets.Fates(ctx, b.dataset, repeat)
	return slices.ContainsFunc(fates, func(f writer.Fate) bool { return f != writer.Kept }), err
}

// answerFound asks for the receipt again, since the rows may be those of a racing try with another selection.
func (n *Node) answerFound(ctx context.Context, b *batch, found shard.Receipt) (Receipt, error) {
	first, known, err := n.datasets.Receipt(ctx, b.dataset, b.Key)
	if err != nil {
		return Receipt{}, err
	}
	if known {
		return b.answerBy(first, first.IsOf(b.Content, b.Tail))
	}
	return b.answerBy(found, true)
}

// answerLate saves nothing. Other content is no proof of a mistake, since the key may have been forgotten and used again meanwhile.
func (n *Node) answerLate(ctx context.Context, b *batch, key string) (Receipt, error) {
	b.Keyed, b.Key, b.prepaid, b.queueTimeout = true, shard.KeyOf(key), true, n.overload.queueTimeout(b.tenant.ID)
	if first, err := n.answerIfRepeat(ctx, b, clock.ErrLate); err == nil && first.Duplicate {
		return first, nil
	}
	return Receipt{}, clock.ErrLate
}

// answerBy answers a batch by the receipt that its key has.
func (b *batch) answerBy(first shard.Receipt, isSame bool) (Receipt, error) {
	conflict := shard.Conflict{Clash: shard.Duplicate, Shard: first.Shard, Position: first.Position}
	if !isSame {
		conflict.Clash = shard.Reused
	}
	return answerConflict(conflict, b)
}
