package ingest

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// EventIdentity says which of a keyed batch's events have an id. One with the id, the time and the
// values of an event that is saved is left out, whichever batch that came in. The zero EventIdentity gives none an id.
type EventIdentity struct {
	// Field, if set, gives one to each event that has a string there.
	Field string
	// IDs otherwise has one for each event, in order: see AppendID.
	IDs []byte
	// Scope is part of each id. It stands for the sender's Idempotency-Key, which may be the same in all of its requests.
	Scope shard.Key
}

// AppendID adds the next event's, which is empty if it has none.
func (i *EventIdentity) AppendID(id []byte) { i.IDs = wire.AppendBytes(i.IDs, id) }

func (i *EventIdentity) isZero() bool { return i.Field == "" && len(i.IDs) == 0 }

const wholeSelection = idempotency.WholeSelectionTag << 32

// errLostEvents takes the place of a final refusal, after which the batch would be answered by its receipt.
var errLostEvents = apierr.New(apierr.Unavailable, "some of this request's events went in a restore or a loss, and a quota or the dataset's epoch keeps them from being saved again: send it again later")

// errSharedEvents breaks up a group in which an event comes twice.
var errSharedEvents = errors.New("an event is twice in a shared block")

// eachEventID calls visit for those of a batch's events that have an id. They are the builder's last rows.
// To change what is hashed would count an event twice if it came before and after the upgrade.
func (b *batch) eachEventID(events *block.Builder, visit func(row int, id shard.EventID)) {
	first, ids := events.Rows()-b.rows, wire.NewReader(b.identity.IDs)
	withField := events.TextRows(b.identity.Field)
	var text []byte
	for i, values := range events.HashRows(first) {
		text = text[:0]
		hasID := false
		if b.identity.Field == "" {
			text = append(text, ids.Bytes()...)
			hasID = len(text) > 0
		} else {
			_, hasID = slices.BinarySearch(withField, uint32(first+i))
		}
		if !hasID {
			continue
		}
		time := events.Time(first + i)
		if time == b.arrival { // it gave none
			time = -1
		}
		for _, n := range [...]uint64{uint64(time), values.Hi, values.Lo} {
			text = binary.LittleEndian.AppendUint64(text, n)
		}
		text = append(text, b.identity.Scope[:]...)
		sum := sha256.Sum256(text)
		visit(first+i, shard.EventID(sum[:]))
	}
}

// resolveClaims is for a batch of which others have claimed or saved some events. Unless that ends in a receipt, it must be built and saved again.
func (n *Node) resolveClaims(ctx context.Context, b *batch) (Receipt, error) {
	first, known, err := n.datasets.Receipt(ctx, b.dataset, b.Key)
	if err != nil {
		return Receipt{}, err
	}
	if known {
		return b.answerBy(first, first.IsOf(b.Content, b.Tail))
	}
	if err := n.findSavedEvents(ctx, b); err != nil {
		return Receipt{}, err
	}
	if b.isAllRepeats() {
		// Without a time or a mark, an event's window may end before that of this batch.
		return n.answerAllRepeats(ctx, b, b.claims.HasTimeless() || !n.datasets.WritesMarks())
	}
	if len(b.claims.Saved) > 0 && !n.datasets.WritesMarks() {
		err = n.datasets.NoteLeftOut(ctx, b.dataset, b.Key)
	}
	b.dropBlock()
	return Receipt{}, err
}

// findSavedEvents adds to b.claims.Saved.
func (n *Node) findSavedEvents(ctx context.Context, b *batch) error {
	repeat, release, err := n.buildRepeat(ctx, b)
	if err != nil {
		return err
	}
	defer release()
	return n.datasets.ResolveClaims(ctx, b.dataset, b.Date, repeat, &b.claims)
}

// buildRepeat parses all of a batch's events into a block that is only looked at. It charges no rate, and no quota refuses it.
func (n *Node) buildRepeat(ctx context.Context, b *batch) (_ writer.Repeat, release func(), err error) {
	whole := &batch{
		tenant: b.tenant, dataset: b.dataset, body: b.body, waiting: waiting{queueTimeout: b.queueTimeout},
		charges: charges{charged: true, isRepeat: true}, eventIDs: eventIDs{identity: b.identity, rowIDs: []shard.EventID{}},
	}
	events, err := n.build(ctx, []*batch{whole})
	return writer.Repeat{Block: events, Events: whole.rowIDs}, func() {
		whole.dropBlock()
		b.held.Adjust(-len(whole.rowIDs) * len(shard.EventID{}))
	}, err
}

// expectRetry keeps the ids of a batch that the cluster could not take from ageing, since other batches may have saved some.
// It does not for one that this node sheds, or that a rate refuses, which must cost next to nothing.
func (n *Node) expectRetry(ctx context.Context, b *batch, failure error) {
	if failure == nil || len(b.claims.Events)+len(b.claims.Saved) == 0 {
		return
	}
	if failure == errBlobsBusy || apierr.Is(failure, apierr.EpochRequired) || apierr.Is(classify(failure), apierr.Unavailable) {
		n.datasets.ProlongClaims(ctx, b.dataset, &b.claims)
	}
}

func (b *batch) allHaveIDs() bool { return b.rows > 0 && b.leftOut+len(b.claims.Events) == b.rows }

func (b *batch) isAllRepeats() bool {
	return b.allHaveIDs() && !slices.ContainsFunc(b.claims.Events, func(e shard.EventID) bool { return !b.claims.Saved[e] })
}

// answerIfAllRepeats returns the refusal of a batch without a receipt, unless others have saved all of its events.
func (n *Node) answerIfAllRepeats(ctx context.Context, b *batch, refusal error) (Receipt, error) {
	if !b.allHaveIDs() || !apierr.Is(refusal, apierr.QuotaExceeded) {
		return Receipt{}, refusal
	}
	if err := n.findSavedEvents(ctx, b); err != nil || !b.isAllRepeats() {
		return Receipt{}, cmp.Or(err, refusal)
	}
	return n.answerAllRepeats(ctx, b, false) // The quota may be that of keys.
}

// answerAllRepeats is for a batch with nothing left to save. Its key gets a receipt if it needs one, or
// if the batch is a selection of its request's events. That tells later tries what this one was told.
func (n *Node) answerAllRepeats(ctx context.Context, b *batch, needsReceipt bool) (Receipt, error) {
	selection := cmp.Or(b.selection, wholeSelection)
	if selection == wholeSelection && !needsReceipt {
		n.metrics.repeatedEvents.Add(float64(b.rows))
		return b.answerBy(b.claims.Receipt, true)
	}
	if err := n.datasets.NoteLeftOut(ctx, b.dataset, b.Key); err != nil {
		return Receipt{}, err
	}
	b.claims.Saved = nil
	isFirst, err := n.datasets.AbortKey(ctx, b.dataset, b.Key, selection)
	if err != nil {
		return Receipt{}, err
	}
	first, known, err := n.datasets.Receipt(ctx, b.dataset, b.Key)
	if err != nil {
		return Receipt{}, err
	}
	if isFirst {
		n.metrics.repeatedEvents.Add(float64(b.rows))
	}
	if !known { // the dataset is gone
		return b.answerBy(b.claims.Receipt, true)
	}
	return b.answerBy(first, first.Content == selection)
}
