package idempotency

import (
	"iter"
	"sort"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// Table remembers receipts in the order that they came. The zero Table is empty.
type Table struct {
	queue
	index index
	// ofEarlierBuild counts those for which Receipt.MayBeOfEarlierBuild holds.
	ofEarlierBuild int
	// sum adds up the receipts' hashes as they come and go, since a digest could not afford to read
	// them all. A receipt that changes in memory shows once it is forgotten, or has been through a snapshot.
	sum uint64
}

// All yields the receipts, oldest first, also those that later ones have replaced.
func (t *Table) All() iter.Seq[Receipt] {
	return func(yield func(Receipt) bool) {
		for n, end := t.Numbers(); n < end && yield(t.At(n)); n++ {
		}
	}
}

// Any reports whether one of All is wanted.
func (t *Table) Any(wanted func(Receipt) bool) bool {
	for r := range t.All() {
		if wanted(r) {
			return true
		}
	}
	return false
}

// MayHaveEarlierBuilds is Any for Receipt.MayBeOfEarlierBuild, and reads no receipt.
func (t *Table) MayHaveEarlierBuilds() bool { return t.ofEarlierBuild > 0 }

// SavedBy yields, newest first, the receipts that a shard saved, and their numbers.
func (t *Table) SavedBy(saver logtypes.Shard) iter.Seq2[uint64, Receipt] {
	return func(yield func(uint64, Receipt) bool) { t.backward(saver, t.end(), new(logtypes.Position), yield) }
}

// HighestBefore returns the highest position, up to through, of the receipts before a number that a shard saved.
// It may be any of them, since handovers and restores leave receipts out of the order of positions.
func (t *Table) HighestBefore(saver logtypes.Shard, number uint64, through logtypes.Position) logtypes.Position {
	least := logtypes.Position(1)
	t.backward(saver, min(number, t.end()), &least, func(_ uint64, r Receipt) bool {
		if r.Position <= through {
			least = r.Position + 1
		}
		return true
	})
	return least - 1
}

// backward visits a shard's receipts with numbers below to, and positions from least on. visit may raise that.
func (t *Table) backward(saver logtypes.Shard, to uint64, least *logtypes.Position, visit func(uint64, Receipt) bool) {
	for n := to; n > t.first; {
		n--
		if c, i := t.locate(n); c != nil && !c.mayHave(saver, *least) {
			n -= min(uint64(i), n-t.first)
		} else if r := t.At(n); r.Shard == saver && r.Position >= *least && !visit(n, r) {
			return
		}
	}
}

// HasForgotten reports whether any receipt has left the table.
func (t *Table) HasForgotten() bool { return t.first > 0 }

// Find returns a key's latest receipt.
func (t *Table) Find(key Key) (Receipt, bool) {
	n, _, slot := t.lookUp(key)
	if slot == nil {
		return Receipt{}, false
	}
	return t.At(n), true
}

// Add appends a receipt, which replaces any other of its key.
func (t *Table) Add(r Receipt) {
	t.fitIndex()
	t.unindex(r.Key)
	t.index.insert(r.Key, t.end())
	if r.MayBeOfEarlierBuild() {
		t.ofEarlierBuild++
	}
	t.sum += r.hash(t.end())
	t.push(r)
}

// current reports whether receipt n has not been replaced by a later one.
func (t *Table) current(n uint64) bool {
	latest, _, slot := t.lookUp(t.keyAt(n))
	if slot == nil { // a restart builds the index again
		panic("idempotency: a table's index has lost a key")
	}
	return latest == n
}

func (t *Table) pop() (r Receipt, current bool) {
	r, current = t.At(t.first), t.current(t.first)
	if current {
		t.unindex(r.Key)
	}
	if r.MayBeOfEarlierBuild() {
		t.ofEarlierBuild--
	}
	t.sum -= r.hash(t.first)
	t.dropOldest(1)
	return r, current
}

// Forget drops the first receipts while they are kept from before horizon, and returns the highest Content among them.
func (t *Table) Forget(horizon logtypes.Time) (highest uint64) {
	for t.Len() > 0 && t.At(t.first).Kept < horizon {
		r, _ := t.pop()
		highest = max(highest, r.Content)
	}
	if t.Len() == 0 {
		t.queue, t.index = queue{first: t.first}, index{}
	}
	return highest
}

// ForgetPastMisdated is Forget for a table that starts with receipts which wrong clocks have
// dated after latest. It moves those to the end, so that they hold up no others until their time.
func (t *Table) ForgetPastMisdated(horizon, latest logtypes.Time) {
	for {
		n := t.first
		for n < t.end() && t.At(n).Kept > latest {
			n++
		}
		if n == t.first || n == t.end() || t.At(n).Kept >= horizon {
			return
		}
		for t.first < n {
			if r, current := t.pop(); current {
				t.Add(r)
			}
		}
		t.Forget(horizon)
	}
}

// Remove drops some receipts, and numbers the rest anew.
func (t *Table) Remove(drop func(Receipt) bool) {
	kept := tableFrom(t.end())
	for n, end := t.Numbers(); n < end; n++ {
		if r := t.At(n); t.current(n) && !drop(r) {
			kept.Add(r)
		}
	}
	*t = kept
}

// tableFrom returns an empty table whose first receipt will have that number.
func tableFrom(first uint64) Table { return Table{queue: queue{first: first}} }

// Page returns the wanted receipts among so many from the cursor on, and the next cursor, or zero after the last.
func (t *Table) Page(cursor, size uint64, wanted func(Receipt) bool) (receipts []Receipt, next uint64) {
	n := max(cursor, t.first)
	for stop := min(n+size, t.end()); n < stop; n++ {
		if r := t.At(n); wanted(r) && t.current(n) {
			receipts = append(receipts, r)
		}
	}
	if n < t.end() {
		next = n
	}
	return receipts, next
}

// CountSince returns about how many receipts are kept from a time on.
func (t *Table) CountSince(since logtypes.Time) int64 {
	return int64(t.Len() - sort.Search(t.Len(), func(i int) bool { return t.At(t.first+uint64(i)).Kept >= since }))
}

// WithoutOldest returns a copy that is only for encoding.
func (t *Table) WithoutOldest(count int) Table {
	short := Table{queue: t.queue}
	short.dropOldest(count)
	return short
}

// Numbers returns that of its first receipt, and that of the next to come.
func (t *Table) Numbers() (first, end uint64) { return t.first, t.end() }

// HashAt stands for a receipt together with its number, which must be within Numbers.
func (t *Table) HashAt(n uint64) uint64 { return new(t.At(n)).hash(n) }

// Before returns up to so many of the receipts just before a number.
func (t *Table) Before(number, most uint64) (receipts []Receipt) {
	if number <= t.first || number > t.end() {
		return nil
	}
	for n := number - min(number-t.first, most); n < number; n++ {
		receipts = append(receipts, t.At(n))
	}
	return receipts
}

// WithOlder undoes WithoutOldest.
func (t *Table) WithOlder(older []Receipt) Table {
	whole := tableFrom(t.first - uint64(len(older)))
	for _, r := range older {
		whole.Add(r)
	}
	for r := range t.All() {
		whole.Add(r)
	}
	return whole
}

// IsIndexed checks the invariants of the index, the counts and the sum. It reads every receipt.
func (t *Table) IsIndexed() bool {
	rebuilt := t.WithOlder(nil)
	return rebuilt.sum == t.sum && rebuilt.index.used == t.index.used && rebuilt.ofEarlierBuild == t.ofEarlierBuild && !t.Any(func(r Receipt) bool {
		n, _, slot := t.lookUp(r.Key)
		wanted, _, _ := rebuilt.lookUp(r.Key)
		return slot == nil || n != wanted
	})
}

// Code is the stored form.
func (t *Table) Code(c *codec.Codec) {
	codec.Number(c, &t.first)
	if c.Decoding() {
		*t = tableFrom(t.first)
		for left := c.Count(0); left > 0 && !c.Failed(); left-- {
			var r Receipt
			CodeReceipt(c, &r)
			t.Add(r)
		}
		return
	}
	frozen := Table{queue: t.queue}
	c.Immutable(func(c *codec.Codec) {
		c.Count(frozen.Len())
		for r := range frozen.All() {
			CodeReceipt(c, &r)
		}
	})
}

// CodeSummary encodes a few numbers by which replicas can compare their tables.
func (t *Table) CodeSummary(c *codec.Codec) {
	codec.Number(c, &t.first)
	codec.Number(c, new(uint64(t.index.used)))
	codec.Number(c, &t.sum)
}
