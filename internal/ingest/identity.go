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

// repeats are the rows of a block that are saved already, or are in it twice.
type repeats struct {
	seen map[shard.EventID]bool
	rows []bool // nil if there are none
}

// note follows the parsing of each batch, and sets the events that it must claim.
func (r *repeats) note(b *batch, events *block.Builder) {
	if b.rowIDs != nil {
		b.held.Adjust(b.rows * len(shard.EventID{}))
		b.rowIDs = make([]shard.EventID, b.rows)
	}
	if b.identity.isZero() {
		return
	}
	if b.rowIDs != nil {
		b.eachEventID(events, func(row int, id shard.EventID) { b.rowIDs[row] = id })
		return
	}
	if r.seen == nil {
		r.seen = make(map[shard.EventID]bool, b.rows)
	}
	if b.claims.Events == nil {
		b.held.Adjust(b.rows * len(shard.EventID{}))
	}
	b.claims.Events, b.leftOut, b.leftOutRows = make([]shard.EventID, 0, b.rows), 0, nil
	b.claims.AreLost = b.lost != nil
	first, isRepeat := events.Rows()-b.rows, slices.Repeat([]bool{b.lost != nil}, b.rows)
	b.eachEventID(events, func(row int, id shard.EventID) {
		isRepeat[row-first] = r.seen[id] || b.claims.Saved[id] || b.lost != nil && !b.lost[id]
		if events.Time(row) == b.arrival {
			b.claims.Arrival = b.arrival
		}
		if !isRepeat[row-first] {
			r.seen[id], b.claims.Events = true, append(b.claims.Events, id)
		}
	})
	for i, repeated := range isRepeat {
		if repeated {
			r.rows = append(r.rows, make([]bool, events.Rows()-len(r.rows))...)
			r.rows[first+i] = true
			b.leftOut++
			b.leftOutRows = append(append(b.leftOutRows, make([]byte, i-len(b.leftOutRows))...), 1)
		}
	}
}

// resolveClaims is for a batch of which others have claimed some events. Unless that ends in a receipt, it must be built and saved again.
func (n *Node) resolveClaims(ctx context.Context, b *batch) (Receipt, error) {
	first, known, err := n.datasets.Receipt(ctx, b.dataset, b.Key)
	if err != nil {
		return Receipt{}, err
	}
	if known {
		return b.answerBy(first, first.Content == b.Content && first.Tail == b.Tail)
	}
	if err := n.datasets.ResolveClaims(ctx, b.dataset, b.Date, &b.claims); err != nil {
		return Receipt{}, err
	}
	if b.isAllRepeats() {
		return n.saveReceiptOnly(ctx, b)
	}
	if len(b.claims.Saved) > 0 {
		err = n.datasets.NoteLeftOut(ctx, b.dataset, b.Key)
	}
	b.dropBlock()
	return Receipt{}, err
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
	if err := n.datasets.ResolveClaims(ctx, b.dataset, b.Date, &b.claims); err != nil || !b.isAllRepeats() {
		return Receipt{}, cmp.Or(err, refusal)
	}
	if cmp.Or(b.selection, wholeSelection) == wholeSelection { // There is no choice to remember, and the quota may be that of keys.
		return b.answerBy(b.claims.Receipt, true)
	}
	return n.saveReceiptOnly(ctx, b)
}

// saveReceiptOnly is for a batch with nothing left to save. Its receipt tells later tries what this one was told.
func (n *Node) saveReceiptOnly(ctx context.Context, b *batch) (Receipt, error) {
	if err := n.datasets.ClaimNothing(ctx, b.dataset, &b.Batch); err != nil {
		return Receipt{}, err
	}
	if err := n.datasets.NoteLeftOut(ctx, b.dataset, b.Key); err != nil {
		return Receipt{}, err
	}
	b.claims.Saved = nil
	selection := cmp.Or(b.selection, wholeSelection)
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
