package shard

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

const (
	// maxKeyLead is how far in the future a UUIDv7 key may be.
	maxKeyLead = 5 * time.Minute
	// minDeleteWindow keeps a short key window from letting a slow retry of a
	// delete count as a new one.
	minDeleteWindow = time.Hour
)

// keyTable remembers receipts in the order that they came.
type keyTable struct {
	first    uint64 // how many have been forgotten; numbers receipts[0]
	receipts []Receipt
	index    map[Key]uint64
	// sum adds up the receipts' hashes as they come and go, since a mark could not
	// afford to read them all. A receipt that changes in memory meanwhile shows
	// once it is forgotten, or has been through a snapshot.
	sum uint64
}

// KeyDigest sums up all that a shard remembers of keys.
type KeyDigest uint64

// hash is that of a table's nth receipt.
func (r *Receipt) hash(n uint64) uint64 {
	var room [len(Key{}) + 5*8 + len(Tail{})]byte
	b := append(room[:0], r.Key[:]...)
	for _, v := range [...]uint64{n, r.Content, uint64(r.Shard), uint64(r.Position), uint64(r.Kept)} {
		b = binary.LittleEndian.AppendUint64(b, v)
	}
	if !r.Tail.IsZero() {
		b = append(b, r.Tail[:]...)
	}
	return xxh3.Hash(b)
}

func keyDigest(memories map[DatasetID]*memory) KeyDigest {
	d := codec.Digest(func(c *codec.Codec) {
		codec.Table(c, &memories, DatasetID.compare, func(c *codec.Codec, id *DatasetID, m **memory) {
			id.code(c)
			(*m).codeWith(c, func(t *keyTable, c *codec.Codec) {
				known := uint64(len(t.index))
				codec.Number(c, &t.first)
				codec.Number(c, &known)
				codec.Number(c, &t.sum)
			})
		})
	})
	return KeyDigest(binary.LittleEndian.Uint64(d[:]))
}

func (t *keyTable) find(key Key) (Receipt, bool) {
	n, ok := t.index[key]
	if !ok {
		return Receipt{}, false
	}
	return t.receipts[n-t.first], true
}

func (t *keyTable) add(r Receipt) {
	if t.index == nil {
		t.index = map[Key]uint64{}
	}
	t.index[r.Key] = t.end()
	t.sum += r.hash(t.end())
	t.receipts = append(t.receipts, r)
}

func (t *keyTable) end() uint64 { return t.first + uint64(len(t.receipts)) }

// current reports whether receipt n has not been replaced by a later one.
func (t *keyTable) current(n uint64) bool { return t.index[t.receipts[n-t.first].Key] == n }

// forget drops receipts kept from before horizon, and returns the highest
// Content among them.
func (t *keyTable) forget(horizon logtypes.Time) (highest uint64) {
	for ; len(t.receipts) > 0 && t.receipts[0].Kept < horizon; t.first++ {
		if t.current(t.first) {
			delete(t.index, t.receipts[0].Key)
		}
		highest = max(highest, t.receipts[0].Content)
		t.sum -= t.receipts[0].hash(t.first)
		t.receipts = t.receipts[1:]
	}
	if len(t.receipts) == 0 {
		t.receipts, t.index = nil, nil
	}
	return highest
}

// forgetBehindTheFuture is forget for a table that starts with receipts which were dated by clocks
// that were far ahead. It moves those to the end, so that they hold up no others until their time.
func (t *keyTable) forgetBehindTheFuture(horizon, now logtypes.Time) {
	for {
		n := slices.IndexFunc(t.receipts, func(r Receipt) bool { return r.Kept <= now.Add(2*maxKeyLead) })
		if n <= 0 || t.receipts[n].Kept >= horizon {
			return
		}
		for range n {
			r, current := t.receipts[0], t.current(t.first)
			t.sum -= r.hash(t.first)
			t.receipts, t.first = t.receipts[1:], t.first+1
			if current {
				t.add(r)
			}
		}
		t.forget(horizon)
	}
}

// memory is what only the log's replicas know of a dataset.
type memory struct {
	// batches has every key of this shard whose Kept is at or above horizon. A
	// UUIDv7 key's Kept is never below its own time, so one that is at or above
	// horizon and not found is new.
	batches keyTable
	horizon logtypes.Time
	// reached is the latest stamp of a shard that gave keys to this one. That may have
	// forgotten keys by it, so it must void their late tries here too.
	reached logtypes.Time
	// keyless is the exception to what batches promises: the latest Kept that a receipt can have had
	// which a salvage or a backup did without. It goes wherever the dataset's keys go.
	keyless logtypes.Time

	// extent, in the home, is the most shards that a rollback found the dataset on. Those past the read set may have deletes that the rest lost.
	extent uint32
	// resumed is only for stored records: see rollback_v1.go.
	resumed logtypes.Time

	// deletes holds the home shard's keys, with the span in Shard. Elsewhere it
	// holds origins, in both Key and Content, and for Delete.ByKey a second receipt.
	deletes       keyTable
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

// aged returns the time before which a dataset's keys have had their window in this
// shard. Its horizon may be later, if that came from a shard which has served for longer.
func (m *Machine) aged(mem *memory, window time.Duration) logtypes.Time {
	if !m.service.Started() {
		return mem.horizon
	}
	return min(mem.horizon, m.horizon(window))
}

func (m *Machine) forgetKeys(id DatasetID, mem *memory, window time.Duration) {
	// A shard that has only been handed keys does not know the window yet.
	if window > 0 {
		mem.horizon = max(mem.horizon, m.horizon(window))
		mem.batches.forget(m.aged(mem, window))
	}
	if mem.deleteWindow == 0 {
		return
	}
	if m.catalog.isHome(id) {
		mem.deleteHorizon = max(mem.deleteHorizon, m.horizon(mem.deleteWindow))
		mem.deletes.forget(mem.deleteHorizon)
		return
	}
	// Twice as long, so that a repeat which the home shard knows is known here.
	mem.lostOrigin = max(mem.lostOrigin, logtypes.Position(mem.deletes.forget(m.horizon(2*mem.deleteWindow))))
}

// outOfWindow judges a key from the future by its request's date too, since the stamp may trail.
func outOfWindow(keyTime, horizon, now logtypes.Time, date logtypes.Date) bool {
	return keyTime != 0 && (keyTime < horizon || keyTime > max(now, date.Latest).Add(maxKeyLead))
}

// windowStart needs no margin for a key that tells its age, which is refused once it may have been forgotten.
func (b *Batch) windowStart(stamp logtypes.Time) logtypes.Time {
	if b.KeyTime != 0 {
		return max(stamp, b.KeyTime)
	}
	return b.Date.WindowStart(stamp)
}

func (m *Machine) keyConflicts(mem *memory, data *Data) (out []Conflict) {
	now := m.catalog.Time
	for i, b := range data.Batches {
		r, known := mem.batches.find(b.Key)
		switch known := known && b.Keyed; {
		case known && r.Content == b.Content && r.Tail == b.Tail:
			out = append(out, Conflict{uint32(i), Duplicate, r.Shard, r.Position})
		case known:
			out = append(out, Conflict{Batch: uint32(i), Clash: Reused})
		case b.Date.IsLate(max(now, mem.reached)):
			out = append(out, Conflict{Batch: uint32(i), Clash: Outlived})
		case b.Keyed && outOfWindow(b.KeyTime, max(mem.horizon, now.Add(-data.KeyWindow)), now, b.Date):
			out = append(out, Conflict{Batch: uint32(i), Clash: Expired})
		case b.Keyed && m.mayLackReceipt(mem, b.KeyTime, data.KeyWindow):
			out = append(out, Conflict{Batch: uint32(i), Clash: Keyless})
		}
	}
	return out
}

func (m *memory) takeOver(r *Open, now logtypes.Time) {
	m.horizon, m.reached = max(m.horizon, r.Horizon), max(m.reached, r.Reached)
	m.keyless = max(m.keyless, r.Keyless)
	for _, receipt := range r.Receipts {
		// The window restarts, since this shard's clock may be ahead of the giver's.
		receipt.Kept = max(receipt.Kept, now)
		m.batches.add(receipt)
	}
}

// identity is the key and content under which a delete is remembered.
func (r *Delete) identity() (key Key, content Content) {
	if r.Origin == 0 {
		return r.Key, ContentOf([]byte(r.Where))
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
		return Verdict{Outcome: KeyConflict, Conflicts: []Conflict{{Clash: Expired}}}, true
	case r.Origin != 0 && r.Origin <= m.lostOrigin:
		return void(Stale), true
	}
	return Verdict{}, false
}

// recallDelete returns the verdict on a delete whose key is remembered.
func (m *memory) recallDelete(key Key, content Content) (v Verdict, known bool) {
	first, known := m.deletes.find(key)
	hash, tail := content.ofDelete(m.meanings[key], !first.Tail.IsZero())
	switch {
	case !known:
		return Verdict{}, false
	case first.Content != hash || first.Tail != tail:
		return Verdict{Outcome: KeyConflict, Conflicts: []Conflict{{Clash: Reused}}}, true
	}
	return Verdict{First: first.Position, Span: uint32(first.Shard), Meaning: m.meanings[key]}, true
}
