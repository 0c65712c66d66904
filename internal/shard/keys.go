package shard

import (
	"encoding/binary"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
)

const (
	// maxKeyLead is how far in the future a UUIDv7 key may be.
	maxKeyLead = 5 * time.Minute
	// minDeleteWindow keeps a short key window from letting a slow retry of a
	// delete count as a new one.
	minDeleteWindow = idempotency.CallKeyWindow
)

// KeyDigest sums up all that a shard remembers of keys.
type KeyDigest uint64

func keyDigest(memories map[DatasetID]*memory) KeyDigest {
	d := codec.Digest(func(c *codec.Codec) {
		codec.Table(c, &memories, DatasetID.compare, func(c *codec.Codec, id *DatasetID, m **memory) {
			id.code(c)
			(*m).codeWith(c, (*idempotency.Table).CodeSummary)
		})
	})
	return KeyDigest(binary.LittleEndian.Uint64(d[:]))
}

// memory is what only the log's replicas know of a dataset.
type memory struct {
	// batches has every key of this shard whose Kept is at or above horizon. A
	// UUIDv7 key's Kept is never below its own time, so one that is at or above
	// horizon and not found is new.
	batches idempotency.Table
	horizon logtypes.Time
	// reached is the latest stamp of a shard that gave keys to this one. That may have
	// forgotten keys by it, so it must void their late tries here too.
	reached logtypes.Time
	// keyless is the exception to what batches promises: the latest Kept that a receipt can have had
	// which a salvage or a backup did without. It goes wherever the dataset's keys go.
	keyless logtypes.Time

	// stalled is what these keys age by after a Stall.
	stalled stalledService

	// claims are in the home alone: see claims.go.
	claims heldClaims
	// forgotten stands in for the receipts and claims that are gone.
	forgotten forgotten

	// extent, in the home, is the most shards that a rollback found the dataset on. Those past the read set may have deletes that the rest lost.
	extent uint32
	// lastPlain is as in AskLater.
	lastPlain logtypes.Time
	// filledAt is the stamp of the last such batch that found no block here, or zero.
	filledAt logtypes.Time
	// resumed is only for stored records: see rollback_v1.go.
	resumed logtypes.Time

	// deletes holds the home shard's keys, with the span in Shard. Elsewhere it
	// holds origins, in both Key and Content, and for Delete.ByKey a second receipt.
	deletes       idempotency.Table
	deleteHorizon logtypes.Time
	deleteWindow  time.Duration
	// meanings has, by key, those of the home shard's deletes, so that a repeat which
	// finishes a delete gives the other shards the meaning that the first try had.
	meanings map[Key]Meaning
	// lostOrigin is the highest origin forgotten, or that a salvage may have brought without its receipt.
	lostOrigin logtypes.Position

	// handovers has, by giver, how far the copying of its keys has got. It is in no snapshot.
	handovers map[logtypes.Shard]HandoverProgress
}

func (m *Machine) memory(id DatasetID) *memory {
	if m.memories[id] == nil {
		if m.memories == nil {
			m.memories = map[DatasetID]*memory{}
		}
		m.memories[id] = &memory{}
	}
	return m.memories[id]
}

func (m *Machine) sweepKeys(window time.Duration) {
	for id, mem := range m.memories {
		m.forgetKeys(id, mem, window)
		mem.batches.ForgetPastMisdated(m.aged(mem, window), m.catalog.Time.Add(2*maxKeyLead))
		mem.forgetMeanings()
	}
	m.calls.Forget(m.now())
}

// aged returns the time before which a dataset's keys have had their window in this
// shard. Its horizon may be later, if that came from a shard which has served for longer.
func (m *Machine) aged(mem *memory, window time.Duration) logtypes.Time {
	if !m.service.Started() {
		return mem.horizon
	}
	return min(mem.horizon, m.horizon(mem, window))
}

func (m *Machine) forgetKeys(id DatasetID, mem *memory, window time.Duration) {
	// A shard that has only been handed keys does not know the window yet.
	if window > 0 {
		mem.horizon = max(mem.horizon, m.horizon(mem, window))
		mem.forgotten.forget(mem.horizon)
		mem.batches.Forget(m.aged(mem, window))
		m.sweepClaims(mem, m.horizon(mem, window))
	}
	if mem.deleteWindow == 0 {
		return
	}
	if m.catalog.isHome(id) {
		mem.deleteHorizon = max(mem.deleteHorizon, m.horizon(mem, mem.deleteWindow))
		mem.deletes.Forget(mem.deleteHorizon)
		return
	}
	// Twice as long, so that a repeat which the home shard knows is known here.
	mem.lostOrigin = max(mem.lostOrigin, logtypes.Position(mem.deletes.Forget(m.horizon(mem, 2*mem.deleteWindow))))
}

// outOfWindow judges a key from the future by its request's date too, since the stamp may trail.
func outOfWindow(keyTime, horizon, now logtypes.Time, date idempotency.Date) bool {
	return keyTime != 0 && (keyTime < horizon || keyTime > max(now, date.Latest).Add(maxKeyLead))
}

func (m *memory) takeOver(r *Open, now logtypes.Time) {
	m.horizon, m.reached = max(m.horizon, r.Horizon), max(m.reached, r.Reached)
	m.keyless = max(m.keyless, r.Keyless)
	m.forgotten.takeOver(r.Forgotten, now)
	for _, receipt := range r.Receipts {
		// The window restarts, since this shard's clock may be ahead of the giver's.
		receipt.Kept = max(receipt.Kept, now)
		m.batches.Add(receipt)
	}
}

// identity is the key and content under which a delete is remembered.
func (r *Delete) identity() (key Key, content Content) {
	if r.Origin == 0 {
		return r.Key, idempotency.ContentOf([]byte(r.Where))
	}
	binary.LittleEndian.PutUint64(key[:], uint64(r.Origin))
	return key, Content{Hash: uint64(r.Origin), Earlier: uint64(r.Origin)}
}

// judgeDelete returns the verdict on a delete that is not news.
func (m *memory) judgeDelete(r *Delete, now logtypes.Time) (v Verdict, decided bool) {
	v, known := m.recallDelete(r.identity())
	switch {
	case known:
		return v, true
	case r.Origin == 0 && outOfWindow(r.KeyTime, max(m.deleteHorizon, now.Add(-r.KeyWindow)), now, r.Call.Date):
		return clash(Conflict{Clash: Expired}), true
	case r.Origin != 0 && r.Origin <= m.lostOrigin:
		return void(Stale), true
	}
	return Verdict{}, false
}

// recallDelete returns the verdict on a delete whose key is remembered.
func (m *memory) recallDelete(key Key, content Content) (v Verdict, known bool) {
	first, known := m.deletes.Find(key)
	hash, tail := deleteContent(content, m.meanings[key], !first.Tail.IsZero())
	switch {
	case !known:
		return Verdict{}, false
	case first.Content != hash || first.Tail != tail:
		return clash(Conflict{Clash: Reused}), true
	}
	return Verdict{First: first.Position, Span: uint32(first.Shard), Meaning: m.meanings[key]}, true
}

// firstHashedDialect is the first SQL dialect whose deletes are remembered by Hash. A record so says
// itself which it is, and replaying an old one gives the receipt that it first gave.
const firstHashedDialect = 2

// deleteContent returns what the receipt of a delete has. whole is its record's WholeHash.
func deleteContent(c Content, m Meaning, whole bool) (uint64, Tail) {
	switch {
	case whole:
		return c.Hash, c.Tail
	case m.Dialect < firstHashedDialect:
		return c.Earlier, Tail{}
	}
	return c.Hash, Tail{}
}
