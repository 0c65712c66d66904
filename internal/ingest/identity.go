package ingest

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// EventIdentity says which of a keyed batch's events have an id. One with the id, the time and the
// values of an event that is saved is left out, whichever batch that came in. The zero EventIdentity gives none an id.
type EventIdentity struct {
	// Field, if set, gives one to each event that has a string there.
	Field string
	// IDs otherwise has one for each event, in order and as JSON: see AppendID.
	IDs []byte
	// Scope is part of each id. It stands for the sender's Idempotency-Key, which may be the same in all of its requests.
	Scope shard.Key
	// originals, unless it is nil, has what was sent in place of each event: see AppendOriginal.
	originals []original
}

// AppendID adds the next event's, which is empty if it has none.
func (i *EventIdentity) AppendID(id []byte) { i.IDs = wire.AppendBytes(i.IDs, id) }

// An original is an event's own time, or noTime, and a hash of its values.
type original struct {
	time   int64
	values xxh3.Uint128
}

const noTime = -1

// AppendOriginal is for a batch of events that the cluster has made to stand in for documents. The next one is
// identified as its document is, so that it counts once however it is made, and also if the document is later saved whole.
func (i *EventIdentity) AppendOriginal(document []byte, scratch *block.Builder) {
	defer scratch.Reset()
	if event.Parse(scratch, event.Body{Format: event.NDJSON, Data: document, Arrival: noTime}) != nil {
		i.originals = append(i.originals, original{noTime, xxh3.Hash128(event.Respelt(document))})
		return
	}
	_, values := event.HashRows(scratch, 0)
	i.originals = append(i.originals, original{scratch.Time(0), values[0]})
}

func (i *EventIdentity) isZero() bool { return i.Field == "" && len(i.IDs) == 0 }

const wholeSelection = idempotency.WholeSelectionTag << 32

// errLostEvents takes the place of a final refusal, after which the batch would be answered by its receipt.
var errLostEvents = apierr.New(apierr.Unavailable, "some of this request's events went in a restore or a loss, and a quota or the dataset's epoch keeps them from being saved again: send it again later")

// errSharedEvents breaks up a group in which an event comes twice.
var errSharedEvents = errors.New("an event is twice in a shared block")

// identifyRows returns the id and the alias of each of a batch's events, which are the builder's last rows. Both are zero for one without
// an id. From cluster version 5 the id goes by the values that were sent, and the alias by their spelling. Before it they change places.
// To change what is hashed would count an event twice if it came before and after the upgrade.
func (b *batch) identifyRows(events *block.Builder) (ids, aliases []shard.EventID) {
	ids, aliases = make([]shard.EventID, b.rows), make([]shard.EventID, b.rows)
	if b.identity.isZero() {
		return ids, aliases
	}
	var text []byte
	hash := func(given []byte, o original) shard.EventID {
		text = append(text[:0], given...)
		for _, n := range [...]uint64{uint64(o.time), o.values.Hi, o.values.Lo} {
			text = binary.LittleEndian.AppendUint64(text, n)
		}
		text = append(text, b.identity.Scope[:]...)
		sum := sha256.Sum256(text)
		return shard.EventID(sum[:])
	}
	first, givenIDs := events.Rows()-b.rows, wire.NewReader(b.identity.IDs)
	withField := events.TextRows(b.identity.Field)
	asSpelt, byValue := event.HashRows(events, first)
	for i := range ids {
		var given []byte
		hasID := false
		if b.identity.Field == "" {
			given = givenIDs.Bytes()
			hasID = len(given) > 0
		} else {
			_, hasID = slices.BinarySearch(withField, uint32(first+i))
		}
		if !hasID {
			continue
		}
		time := events.Time(first + i)
		if time == b.arrival { // it gave none
			time = noTime
		}
		spelt, sent, sentID := original{time, asSpelt[i]}, original{time, byValue[i]}, respeltID(given)
		if b.identity.originals != nil {
			sent = b.identity.originals[i]
		}
		ids[i] = hash(given, spelt)
		if sent != spelt || !bytes.Equal(sentID, given) {
			aliases[i] = hash(sentID, sent)
			if b.version >= version.V5 {
				ids[i], aliases[i] = aliases[i], ids[i]
			}
		}
	}
	return ids, aliases
}

// respeltID takes a number for the string of its digits, as Elasticsearch does.
func respeltID(id []byte) []byte {
	if len(id) == 0 || id[0] == '"' && bytes.IndexByte(id, '\\') < 0 {
		return id
	}
	id = event.Respelt(id)
	if id[0] != '"' {
		id = slices.Concat([]byte(`"`), id, []byte(`"`))
	}
	return id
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
		return n.answerAllRepeats(ctx, b)
	}
	b.dropBlock()
	return Receipt{}, nil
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
		charges: charges{charged: true, isRepeat: true}, eventIDs: eventIDs{identity: b.identity, version: b.version, rowIDs: []shard.EventID{}},
	}
	whole.sent.borrowed = true // b gives it back
	events, err := n.build(ctx, []*batch{whole})
	return writer.Repeat{Block: events, Events: whole.rowIDs, Aliases: whole.rowAliases}, func() {
		whole.dropBlock()
		b.held.Adjust(-len(whole.rowIDs) * idBytes)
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
	if err := n.findSavedEvents(ctx, b); err != nil {
		return Receipt{}, err
	}
	if !b.isAllRepeats() && len(b.claims.Saved) > 0 && quota.ValueBytes.Refused(refusal) { // The long values may all be in repeats.
		b.dropBlock()
		return n.saveHere(ctx, b)
	} else if !b.isAllRepeats() {
		return Receipt{}, refusal
	}
	if quota.RememberedKeys.Refused(refusal) { // Its receipt passes that quota, so only so many may.
		if err := n.datasets.AdmitVoids(b.tenant.ID, 1); err != nil {
			return Receipt{}, err
		}
	}
	return n.answerAllRepeats(ctx, b)
}

// answerAllRepeats is for a batch with nothing left to save. Its key gets a receipt all the same, which
// tells later tries what this one was told, and tells them from a reload after a drop.
func (n *Node) answerAllRepeats(ctx context.Context, b *batch) (Receipt, error) {
	selection := cmp.Or(b.selection, wholeSelection)
	err := n.datasets.NoteLeftOut(ctx, b.dataset, b.Key)
	if err == writer.ErrKeyless && selection == wholeSelection && !b.claims.HasTimeless() { // Marks answer its retry too.
		n.metrics.repeatedEvents.Add(float64(b.rows))
		return b.answerBy(b.claims.Receipt, true)
	} else if err != nil {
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
