package shard

import (
	"errors"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
)

// When an operator accepts the loss of a log's latest records, that shard goes back in
// time and the others do not. A dataset's home may then have forgotten a change of width
// that its other shards remember, and those may hold receipts for batches that are gone.
// Left alone, that would hide events from queries and deletes, save a batch twice, or call
// a lost batch a duplicate.
//
// So such a shard is unreconciled: it answers no question and takes no batch until the
// datasets that lie on it have been made consistent. Package rollback does that in a round:
// it suspends the shards concerned, reads them, appends a Reconcile record for each dataset
// to each of its shards, and resumes them. A later round voids the records of an earlier one.

// ErrUnreconciled is the reply of a shard that has lost records, and is not reconciled yet.
var ErrUnreconciled = errors.New("this shard has lost records, and waits to be reconciled with the others: run 'shardlog recover'")

// A Loss is the positions of a shard above Kept and below Resumed, which were given up.
type Loss struct {
	Shard         logtypes.Shard
	Kept, Resumed logtypes.Position
}

// Took reports whether the receipt's batch was lost.
func (l Loss) Took(r Receipt) bool {
	return r.Shard == l.Shard && l.Kept < r.Position && r.Position < l.Resumed
}

// Reconciliation is a shard's part in all this. It is zero in a cluster that has never had a loss.
type Reconciliation struct {
	// Losses are this shard's own, oldest first. They are kept for good, since another shard may
	// later go back to a state that still had receipts from them.
	Losses []Loss
	// Unreconciled is set by a loss, and Suspended by a round. Resume clears both. An unreconciled shard has a loss.
	Unreconciled, Suspended bool
	// Round is the latest that has suspended the shard. It falls only in a rollback.
	Round uint64
	// Salvaged lists the datasets that have got some of the lost records back.
	Salvaged []Salvaged
	// homeLosses are those of the home shards of the datasets that lie here.
	homeLosses []Loss
}

// LastLoss is for a shard that has had one.
func (r *Reconciliation) LastLoss() Loss { return r.Losses[len(r.Losses)-1] }

// originWasLost reports whether a dataset's home has lost the delete at a position. The user may have sent that
// again long ago, under a new origin, so a copy from a node that was paused would remove later events.
func (m *Machine) originWasLost(id DatasetID, origin logtypes.Position) bool {
	return slices.ContainsFunc(m.reconciliation.homeLosses, func(l Loss) bool {
		return l.Took(Receipt{Shard: m.catalog.layout.Home(id), Position: origin})
	})
}

// NoteLoss is called by the log when it goes on from this state after an accepted loss.
func (m *Machine) NoteLoss(kept, resumed logtypes.Position) {
	r := &m.reconciliation
	r.Losses = append(r.Losses, Loss{m.catalog.shard, kept, resumed})
	r.Unreconciled, r.Suspended = true, false
}

// AwaitsReconciliation reports whether the shard refuses batches until a round has ended.
func (m *Machine) AwaitsReconciliation() bool {
	return m.reconciliation.Unreconciled || m.reconciliation.Suspended
}

// refusedWhileSuspended reports whether a suspended shard must refuse a record. Deletes
// are among them because the home shard's span decides where they are copied to.
func refusedWhileSuspended(record Record) bool {
	switch record.(type) {
	case *Data, *AbortKey, *Delete, *Configure, *Adopt, *Open, *Converge, *Narrow, *Drop, *Advance, *TakeSources, *ForgetSource, *ExpireSources:
		return true
	}
	return false
}

// Suspend begins a round in one shard.
//
// Outcomes: Applied, Stale.
type Suspend struct{ Round uint64 }

// Resume ends a round in one shard.
//
// Outcomes: Applied, Stale.
type Resume struct {
	Round uint64
	// BoundsPlain is set under cluster version 3: see boundPlain.
	BoundsPlain bool
	// MarksBlocks is set from cluster version 4, for a shard that has lost records: see rollback_lineage.go.
	MarksBlocks bool
}

// Reconcile sets a dataset's settings and route in one suspended shard, and corrects its receipts.
//
// Outcomes: Applied, Stale.
type Reconcile struct {
	Round   uint64
	Dataset DatasetID
	// Metadata must be converged. Its Listed is ignored.
	Metadata Metadata
	// Forget names the losses whose receipts the shard is to drop.
	Forget []Loss
	// Receipts are added for the keys that then have none. Horizon and Keyless are as in Open.
	Receipts         []Receipt
	Horizon, Keyless logtypes.Time
	// HomeLosses are those of the dataset's home shard.
	HomeLosses []Loss
	// Extent, in the home, counts the shards that the round found the dataset on.
	Extent uint32
	// Clear is set if the shard's part predates the last drop: see drops.go.
	Clear bool
	// RecallDrop is set for a home that may have lost the key of that drop.
	RecallDrop bool
	// Reinstates has a home that has lost the settings' replacement add its Table, whose fields are Fields.
	Reinstates bool
	Fields     []Field
	// Tables are the lost replacements that the home is to count as made: see rollback_tables.go.
	Tables []PastTable
	// LostDeletes has the callers' keys of the deletes that the home has lost and other shards have kept.
	// KeyWindow is the cluster's. It is set from cluster version 4, and the former needs it.
	LostDeletes []Key
	KeyWindow   time.Duration
	// UnknownThrough is only in stored records. The shard takes no more copies of the deletes up to that origin.
	UnknownThrough logtypes.Position
}

// roundRecord is a record whose verdict depends on the shard's round, which readers do not keep.
type roundRecord interface{ judgeRound(*Machine) Outcome }

func (r *Reconciliation) inRound(round uint64) bool { return r.Suspended && r.Round == round }

func (r *Suspend) judgeRound(m *Machine) Outcome {
	if r.Round <= m.reconciliation.Round {
		return Stale
	}
	m.reconciliation.Round, m.reconciliation.Suspended, m.salvage = r.Round, true, nil
	return Applied
}

func (r *Resume) judgeRound(m *Machine) Outcome {
	if !m.reconciliation.inRound(r.Round) {
		return Stale
	}
	if r.BoundsPlain {
		m.boundPlain()
	}
	if r.MarksBlocks {
		m.lineage.marked = append(m.lineage.marked, m.catalog.Position.History())
	}
	m.reconciliation.Unreconciled, m.reconciliation.Suspended, m.salvage = false, false, nil
	return Applied
}

func (r *Reconciliation) addHomeLosses(losses []Loss) {
	for _, l := range losses {
		if !slices.Contains(r.homeLosses, l) {
			r.homeLosses = append(r.homeLosses, l)
		}
	}
}

func (r *Reconcile) forgets(receipt Receipt) bool {
	return slices.ContainsFunc(r.Forget, func(l Loss) bool { return l.Took(receipt) })
}

func (r *Reconcile) judgeRound(m *Machine) Outcome {
	if !m.reconciliation.inRound(r.Round) {
		return Stale
	}
	m.reconciliation.addHomeLosses(r.HomeLosses)
	mem := m.memory(r.Dataset)
	if len(r.Forget) > 0 {
		mem.batches.Remove(r.forgets)
	}
	mem.lostOrigin, mem.extent = max(mem.lostOrigin, r.UnknownThrough), max(mem.extent, r.Extent)
	if r.Clear && m.catalog.isHome(r.Dataset) {
		m.noteCarriedDrop(r.Dataset, r.Metadata.Settings, m.catalog.Position)
	}
	m.recallTables(r)
	m.recallLostDeletes(r, m.catalog.Time)
	if table := r.Metadata.Settings; r.Reinstates && r.KeyWindow != 0 && m.catalog.lookup(r.Dataset).Settings.Generation < table.Generation {
		m.noteReinstated(r.Dataset, table.Table.Value().Call.First)
	}
	if r.RecallDrop {
		m.recallDrop(r.Metadata.Settings, m.catalog.Time)
	}
	mem.horizon, mem.keyless = max(mem.horizon, r.Horizon), max(mem.keyless, r.Keyless)
	for _, receipt := range r.Receipts {
		if _, known := mem.batches.Find(receipt.Key); !known {
			receipt.Kept = max(receipt.Kept, m.catalog.Time)
			mem.batches.Add(receipt)
		}
	}
	return Applied
}

func (*Suspend) apply(*Catalog) Verdict { return Verdict{} }

func (r *Resume) apply(c *Catalog) Verdict {
	if r.MarksBlocks {
		c.history = c.Position.History()
	}
	return Verdict{}
}

func (r *Reconcile) apply(c *Catalog) Verdict {
	d := c.lookup(r.Dataset)
	if r.Clear {
		c.clear(d)
	}
	if emptied := c.takeSettings(d, r.Metadata.Settings); emptied && r.Reinstates {
		c.ingest(d, d.Settings.Table.Value().Block, r.Fields)
	}
	d.Route = r.Metadata.Route
	d.opened.set(nil)
	if c.isHome(r.Dataset) {
		d.Exists, d.Span, d.Converged = r.Metadata.Exists, r.Metadata.Span, r.Metadata.Settings.Version
	}
	return c.commit(r.Dataset, d)
}

// AskRoutes asks a shard what a round needs to know of it. An unreconciled shard answers it.
type AskRoutes struct {
	Reconciliation
	Guard ReplayGuard
	Holds []CollectionHold
	// Parts has those that are only a name too, since a round must skip the versions of such a dataset.
	Parts []Part
}

// Part is one shard's part of a dataset, in brief.
type Part struct {
	Dataset   DatasetID
	Metadata  Metadata
	HasBlocks bool
	// Swept is set in a home that has had the delete of a drop which is unfinished.
	Swept bool
	// DeleteSpan is set in AskRoutes: see Machine.deleteSpan.
	DeleteSpan uint32
}

// AskStrayReceipts asks for a page of the receipts that a round may have to drop or move: those
// of batches that other shards saved, and those of keys that other shards own at Width.
// An unreconciled shard answers it.
type AskStrayReceipts struct {
	Dataset DatasetID
	Width   Width
	Cursor  uint64
	// HomeLosses asks for LostDeletes. It needs cluster version 4.
	HomeLosses []Loss

	// These are as in AskHandover.
	Receipts         []Receipt
	Horizon, Keyless logtypes.Time
	Next             uint64
	// Tables come with the first page, as do LostDeletes, which are as in Reconcile.
	Tables      []PastTable
	LostDeletes []Key
}

func isPartOfARound(q Question) bool {
	switch q.(type) {
	case *AskRoutes, *AskStrayReceipts, *AskSurvivor, *AskSources:
		return true
	}
	return false
}

func (q *AskRoutes) answer(m *Machine) {
	q.Reconciliation, q.Guard, q.Holds, q.Parts = m.reconciliation, m.guard, m.holds(), nil
	for _, id := range m.catalog.Datasets() {
		p := m.part(id)
		p.DeleteSpan = m.deleteSpan(id)
		q.Parts = append(q.Parts, p)
	}
}

func (q *AskStrayReceipts) answer(m *Machine) {
	c, mem := m.catalog, m.memories[q.Dataset]
	q.Keyless = m.keyless(q.Dataset)
	if q.Cursor == 0 {
		q.Tables, q.LostDeletes = m.pastTables[q.Dataset], m.keysOfLostDeletes(q.Dataset, q.HomeLosses)
	}
	if mem == nil {
		return
	}
	q.Horizon = mem.horizon
	q.Receipts, q.Next = mem.batches.Page(q.Cursor, handoverPage, func(r Receipt) bool {
		return r.Shard != c.shard || c.layout.Owner(q.Dataset, r.Key, q.Width) != c.shard
	})
}

func (r *Suspend) code(c *codec.Codec) { codec.Number(c, &r.Round) }

func (r *Resume) code(c *codec.Codec) {
	codec.Number(c, &r.Round)
	c.Sections(codec.FlagSection(tagLineage, &r.MarksBlocks), codec.Optional(tagVintage, r.BoundsPlain, func(c *codec.Codec) { c.Flag(&r.BoundsPlain) }))
}

func (r *Reconcile) code(c *codec.Codec) {
	codec.Number(c, &r.Round)
	r.Dataset.code(c)
	r.Metadata.code(c)
	codec.List(c, &r.Forget, codeLoss)
	codec.List(c, &r.Receipts, idempotency.CodeReceipt)
	codec.Signed(c, &r.Horizon)
	c.Require(!r.Metadata.Route.Changing())
	reinstates := codec.Optional(tagReinstates, r.Reinstates, func(c *codec.Codec) {
		c.Flag(&r.Reinstates)
		codeFields(c, &r.Fields)
		c.Require(r.Metadata.Settings.Table != TableNote{})
	})
	drops := codec.Optional(tagCarriedDrop, r.Clear || r.RecallDrop || r.UnknownThrough != 0, func(c *codec.Codec) {
		c.Flag(&r.Clear)
		c.Flag(&r.RecallDrop)
		codec.Number(c, &r.UnknownThrough)
	})
	lostDeletes := codec.Optional(tagLostDeletes, r.KeyWindow != 0, func(c *codec.Codec) {
		codec.Signed(c, &r.KeyWindow)
		codeKeys(c, &r.LostDeletes)
	})

	c.Sections(codec.ByTag(append(r.Metadata.Settings.sections(), lostDeletes, lossesSection(&r.HomeLosses), keylessSection(&r.Keyless), drops, reinstates, pastTablesSection(&r.Tables), extentSection(&r.Extent)))...)
}

func codeKeys(c *codec.Codec, keys *[]Key) {
	codec.List(c, keys, func(c *codec.Codec, key *Key) { c.Raw(key[:]) })
}

func extentSection(extent *uint32) codec.Section {
	return codec.Optional(tagExtent, *extent != 0, func(c *codec.Codec) { codec.Number(c, extent) })
}

func lossesSection(losses *[]Loss) codec.Section {
	return codec.Optional(tagHomeLosses, len(*losses) > 0, func(c *codec.Codec) { codec.List(c, losses, codeLoss) })
}

func codeLoss(c *codec.Codec, l *Loss) {
	codec.Number(c, &l.Shard)
	codec.Number(c, &l.Kept)
	codec.Number(c, &l.Resumed)
}

func (r *Reconciliation) section() codec.Section {
	return codec.Optional(tagReconciliation, r.Round > 0 || len(r.Losses) > 0, r.code)
}

func (r *Reconciliation) code(c *codec.Codec) {
	codec.List(c, &r.Losses, codeLoss)
	c.Flag(&r.Unreconciled)
	c.Flag(&r.Suspended)
	codec.Number(c, &r.Round)
}

func (*AskRoutes) ask(*codec.Codec) {}

func (q *AskRoutes) reply(c *codec.Codec) {
	q.Reconciliation.code(c)
	q.Guard.code(c)
	codeHolds(c, &q.Holds)
	codec.List(c, &q.Salvaged, codeSalvaged)
	codec.List(c, &q.Parts, func(c *codec.Codec, p *Part) {
		p.Dataset.code(c)
		p.Metadata.code(c)
		c.Flag(&p.HasBlocks)
		codec.Number(c, &p.DeleteSpan)
		c.InnerSections(codec.ByTag(append(p.Metadata.Settings.sections(), codec.FlagSection(tagCarriedDrop, &p.Swept)))...)
	})
	c.Sections(holdTimesSection(&q.Holds))
}

func (q *AskStrayReceipts) ask(c *codec.Codec) {
	q.Dataset.code(c)
	q.Width.code(c)
	codec.Number(c, &q.Cursor)
	c.Sections(lossesSection(&q.HomeLosses))
}

func (q *AskStrayReceipts) reply(c *codec.Codec) {
	codec.List(c, &q.Receipts, idempotency.CodeReceipt)
	codec.Signed(c, &q.Horizon)
	codec.Number(c, &q.Next)
	lostDeletes := codec.Optional(tagLostDeletes, len(q.LostDeletes) > 0, func(c *codec.Codec) { codeKeys(c, &q.LostDeletes) })
	c.Sections(keylessSection(&q.Keyless), lostDeletes, pastTablesSection(&q.Tables))
}

// HeldRetentions counts the datasets whose home this is, and whose retention is held.
func (c *Catalog) HeldRetentions() (count int) {
	for _, d := range c.datasets {
		if d.Exists && d.Settings.RetentionHeld {
			count++
		}
	}
	return count
}
