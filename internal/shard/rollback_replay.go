package shard

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
)

// Cluster version 3 repeated a lost delete by the time of its first answer, and so dated the blocks of a replay period.
// Positions have replaced that: see rollback_lineage.go. This file applies that version's records, and answers its nodes.

// Vintage is zero for a block whose batches came outside a replay period.
type Vintage struct {
	Epoch Epoch
	// Each batch was first sent from Earliest through Latest. A key that tells no age leaves Earliest zero.
	Earliest, Latest logtypes.Time
	// Arrived is a time by which the epoch had begun: at the latest, when the first of them came.
	Arrived logtypes.Time
}

func (v Vintage) with(other Vintage) Vintage {
	if v.Epoch == 0 {
		return other
	}
	return Vintage{v.Epoch, min(v.Earliest, other.Earliest), max(v.Latest, other.Latest), min(v.Arrived, other.Arrived)}
}

// vintageOf returns that of the live blocks among some, or false if they are of several epochs.
func (d *Dataset) vintageOf(ids []BlockID) (all Vintage, same bool) {
	seen := false
	for _, id := range ids {
		if b := d.Block(id); b != nil {
			if seen && b.Vintage.Epoch != all.Epoch {
				return all, false
			}
			all, seen = all.with(b.Vintage), true
		}
	}
	return all, true
}

// sparingKey is that of a further receipt, which a delete with a Before gets. That is its Content.
func sparingKey(of Key) Key { return KeyOf("\x00spares" + string(of[:])) }

// sparing is what that receipt says.
type sparing struct {
	before       Epoch
	acknowledged logtypes.Time
	needless     bool // the shard was past the delete, and did nothing
}

func sparingTail(acknowledged logtypes.Time, needless bool) (tail idempotency.Tail) {
	binary.LittleEndian.PutUint64(tail[:], uint64(acknowledged))
	if needless {
		tail[8] = 1
	}
	return tail
}

// sparingOf is zero unless the delete that has a receipt had a Before.
func (m *memory) sparingOf(r Receipt) sparing {
	if note, ok := m.deletes.Find(sparingKey(r.Key)); ok && note.Position == r.Position {
		return sparing{Epoch(note.Content), logtypes.Time(binary.LittleEndian.Uint64(note.Tail[:])), note.Tail[8] != 0}
	}
	return sparing{}
}

// hasGoneBack is false in a shard that has every delete which was ever acknowledged and concerned it.
func (m *Machine) hasGoneBack() bool { return m.catalog.Position.History() > 0 }

// KeySlack is how far ahead the clocks that make keys may be.
const KeySlack = time.Second

// answerLag is how long before its answer a delete is looked for, if its key is not given.
const answerLag = 2 * time.Minute

// isPast reports whether the shard has no event that a delete, which was answered at q.Than, should have taken.
// That it has lost nothing is not enough: the answer may have been a failure. A shard that can no longer tell is past it,
// but not surely. So to forget or erase something never makes a delete strike where the writer has not searched.
func (m *Machine) isPast(q AskLater) (past, surely bool) {
	mem := m.memories[q.Dataset]
	if mem == nil || m.hasGoneBack() {
		return false, true
	}
	_, asCopy := mem.deletes.Find(q.delete().callersKey())
	since := q.Than.Add(-answerLag)
	switch {
	case asCopy || mem.filledAt > q.Than:
		return true, true
	case q.KeyTime != 0 && q.KeyTime <= q.Than.Add(KeySlack):
		return false, true // it is the first try's key, which the home refuses before any shard forgets it
	case mem.deletes.HasForgotten() && since <= m.catalog.Time.Add(-mem.deleteWindow):
		return true, false
	case q.Keyed && q.KeyTime == 0:
		return false, true
	}
	d, isEqual := m.catalog.lookup(q.Dataset), map[logtypes.Position]bool{}
	for _, p := range d.Deletes {
		isEqual[p.Position] = p.Where == q.Where
	}
	for _, p := range d.Retired {
		isEqual[p.Position] = p.Where == q.Where
	}
	_, content := q.delete().identity()
	for r := range mem.deletes.All() {
		if r.Position >= m.guard.Began || r.Kept < since {
			continue
		}
		equal, known := isEqual[r.Position]
		if !known && m.catalog.isHome(q.Dataset) {
			equal, known = r.Content == content.Hash || r.Content == content.Earlier, true
		}
		if equal {
			return true, true
		}
		past = past || !known
	}
	return past, !past
}

// CompactionLead is how far ahead compactors name their blobs.
const CompactionLead = 5 * time.Second

// namedWithin is how far a blob's name may be ahead of a stamp that does not trail.
const namedWithin = 2 * time.Second

// namedAt is the start of the second in which the blob got its name.
func (u *Upload) namedAt() logtypes.Time {
	named := u.Blob.Era.Start()
	if u.Level > 0 {
		return named.Add(-CompactionLead)
	}
	return named
}

// savedBy returns a time by which a block's batches had been sent, to compare with a caller's. A stamp may trail by
// any amount, so by itself it proves only that something came after such a time. Blobs are named by the agreed time.
func savedBy(stamp logtypes.Time, u *Upload) logtypes.Time {
	if named := u.namedAt(); named > stamp.Add(namedWithin) {
		return named.Add(time.Second) // the end of that era
	}
	return stamp
}

// unseenTrail is how far a stamp can trail without savedBy seeing that.
const unseenTrail = namedWithin + time.Second

// sentBy returns a time by which a block's batches had been sent.
func (m *memory) sentBy(b *Block) logtypes.Time {
	if m.lastPlain == 0 {
		return cmp.Or(b.Vintage.Latest, b.SavedBy())
	}
	return cmp.Or(b.Vintage.Latest, min(b.SavedBy().Add(unseenTrail), m.lastPlain))
}

func (r *Data) lastArrival() (last logtypes.Time) {
	if r.Replaces != nil {
		return r.Replaces.Call.Latest
	}
	for _, b := range r.Batches {
		last = max(last, b.Date.Latest)
	}
	return last
}

// SavedBy is Added, unless that stamp trailed.
func (b *Block) SavedBy() logtypes.Time { return savedBy(b.Added, &b.Upload) }

// notePlain follows a record that counts.
func (m *Machine) notePlain(record Record) {
	switch r, ok := record.(*Data); {
	case !ok:
	case r.Vintage == nil: // cluster version 2 notes no time, so what a restore has noted is no bound any more
		if mem := m.memories[r.Dataset]; mem != nil {
			mem.lastPlain = 0
		}
	case r.Vintage.Epoch == 0:
		mem := m.memory(r.Dataset)
		stamp := m.catalog.Time
		by := max(savedBy(stamp, &r.Block), min(r.lastArrival(), stamp.Add(unseenTrail)))
		if by != stamp || mem.lastPlain <= stamp.Add(unseenTrail) {
			by = max(by, mem.lastPlain) // unlike stamps, names and arrivals can come out of order
		}
		mem.lastPlain = by
		if len(m.catalog.lookup(r.Dataset).Blocks) == 1 {
			mem.filledAt = m.catalog.Time
		}
	}
}

// boundPlain follows a rollback. Batches from before cluster version 3 have left
// no time but their blocks' Added, which the next compaction will move past the rollback.
func (m *Machine) boundPlain() {
	for id, d := range m.catalog.datasets {
		if d.Settings.Generation != 0 && m.reconciliation.SalvagedAt(id) != 0 {
			continue // a zero tells the writer that the checkpoint may have lacked the replacement's key
		}
		var last logtypes.Time
		for _, b := range d.Blocks {
			if b.Vintage.Epoch == 0 {
				last = max(last, b.SavedBy())
			}
		}
		if last != 0 && m.memory(id).lastPlain == 0 {
			m.memory(id).lastPlain = last
		}
	}
}

// isInOrder reports whether all blocks without a vintage are from a backup, or from what the home's log has kept.
func (m *Machine) isInOrder(id DatasetID, mem *memory) bool {
	if !m.guard.Active || mem.lastPlain == 0 {
		return false // batches get no vintage after the period, nor under cluster version 2
	}
	mayBeBroughtBack := m.reconciliation.SalvagedAt(id) != 0 || m.hasGoneBack() && m.catalog.lookup(id).Settings.Table != TableNote{}
	return m.guard.Round == 0 || m.catalog.isHome(id) && !mayBeBroughtBack
}

// AskLater asks for the blocks that may have batches which were first sent after a time. It needs cluster version 3.
type AskLater struct {
	Dataset DatasetID
	Than    logtypes.Time
	// These four are a delete's. A shard that has it lists nothing.
	Key     Key
	Keyed   bool
	KeyTime logtypes.Time
	Where   string

	// Later is an Excerpt.
	Later Dataset
	// LastPlain is a time by which the last batch without a vintage had been sent, or zero if that is not known.
	LastPlain logtypes.Time
	// IsPast is set if the delete would do nothing here, with Than as the time of its first answer.
	IsPast bool
	// Doubted is an Excerpt of the blocks that may be from before Than, if the shard is past the delete but not surely.
	Doubted Dataset
	// InOrder is set if the blocks without a vintage precede every call that the rollback undid, whatever their times.
	InOrder bool
	// Before and Acknowledged are those of the delete, in a home that has it.
	Before       Epoch
	Acknowledged logtypes.Time
	// Survived is set if the shard has had the delete since before the last rollback.
	Survived bool
	// BegunBy is a time by which the epoch had begun, or zero if none is known.
	BegunBy logtypes.Time
}

// LaterQuestion returns the AskLater for r.
func (r *Delete) LaterQuestion(than logtypes.Time) AskLater {
	return AskLater{Dataset: r.Dataset, Than: than, Key: r.Key, Keyed: r.Call.Independent, KeyTime: r.KeyTime, Where: r.Where}
}

func (q *AskLater) delete() *Delete { return &Delete{Key: q.Key, Where: q.Where} }

func (q *AskLater) answer(m *Machine) {
	d, mem := m.catalog.lookup(q.Dataset), cmp.Or(m.memories[q.Dataset], &memory{})
	first, inHome := mem.deletes.Find(q.Key)
	spared := mem.sparingOf(first)
	q.Before, q.Acknowledged = spared.before, spared.acknowledged
	copied, asCopy := mem.deletes.Find(q.delete().callersKey())
	q.Survived = inHome && first.Position < m.guard.Began || asCopy && copied.Position < m.guard.Began
	past, surely := m.isPast(*q)
	q.LastPlain, q.IsPast, q.BegunBy = mem.lastPlain, past, m.epochBegunBy
	q.InOrder = m.isInOrder(q.Dataset, mem)
	has := inHome || asCopy || mem.wasSalvaged(q.delete())
	q.Later = d.Excerpt(without(d.Blocks, func(b *Block) bool {
		return has || mem.sentBy(b) <= q.Than && b.Vintage.Epoch != m.guard.Epoch
	}))
	q.Doubted = d.Excerpt(without(d.Blocks, func(b *Block) bool {
		return has || surely || b.Vintage.Epoch == m.guard.Epoch || b.Level == 0 && b.Added > q.Than
	}))
}

func (q *AskLater) ask(c *codec.Codec) {
	q.Dataset.code(c)
	codec.Signed(c, &q.Than)
	c.Raw(q.Key[:])
	c.Flag(&q.Keyed)
	codec.Signed(c, &q.KeyTime)
	c.Text(&q.Where)
}

func (q *AskLater) reply(c *codec.Codec) {
	codec.Signed(c, &q.LastPlain)
	c.Flag(&q.IsPast)
	c.Flag(&q.InOrder)
	codec.Number(c, &q.Before)
	codec.Signed(c, &q.Acknowledged)
	c.Flag(&q.Survived)
	codec.Signed(c, &q.BegunBy)
	q.Doubted.code(c)
	c.InnerSections(q.Doubted.sections()...)
	q.Later.codeExcerpt(c)
}

func (m *memory) plainSection() codec.Section {
	return codec.Optional(tagVintage, m.lastPlain != 0 || m.filledAt != 0, func(c *codec.Codec) {
		codec.Signed(c, &m.lastPlain)
		codec.Signed(c, &m.filledAt)
	})
}

func (v *Vintage) code(c *codec.Codec) {
	codec.Number(c, &v.Epoch)
	if v.Epoch != 0 {
		codec.Signed(c, &v.Earliest)
		codec.Signed(c, &v.Latest)
		codec.Signed(c, &v.Arrived)
	}
}

func (d *Dataset) vintageSection() codec.Section {
	present := slices.ContainsFunc(d.Blocks, func(b *Block) bool { return b.Vintage.Epoch != 0 }) ||
		slices.ContainsFunc(d.Deletes, func(p Predicate) bool { return p.Before != 0 })
	return codec.Optional(tagVintage, present, func(c *codec.Codec) {
		for _, b := range d.Blocks {
			b.Vintage.code(c)
		}
		for i := range d.Deletes {
			codec.Number(c, &d.Deletes[i].Before)
		}
	})
}
