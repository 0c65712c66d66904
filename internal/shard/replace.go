package shard

import (
	"math"
	"slices"
	"unique"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/idempotency"
)

// A replacement swaps all of a dataset's events for one block. It commits with that block's Data record, in the
// home shard, and is also a change of settings: Settings.Generation becomes their new version. Any shard that
// takes settings of a later generation gives up its events. So whatever spreads settings finishes a
// replacement, be it another node, a change of width or a rollback. Readers never mix generations.
//
// The commit shows at once, and the other shards give up their events only later. A batch that one of them took in
// between would be lost, though it followed the replacement. So the writer first fences them all, by
// Settings.BarsBatches, and the settings that empty a shard are those that let it take batches again.

// Replacement makes a Data record one. It is judged as a call, so that a late try can't undo a later replacement.
//
// Outcomes: as for Data, and Busy during a drop or without its fence.
type Replacement struct {
	Call Call
	// Caller, if set, is for the audit trail.
	Caller string
	// Fenced has the home check the fence, and lift it. Only cluster version 2 leaves it out.
	Fenced bool
	// NotesTable has the settings note the block. It needs cluster version 3 too.
	NotesTable bool
	// Origin is as in origin.go. It needs cluster version 3 too.
	Origin string
	// Protects is as in Delete.
	Protects bool
}

// Table is a replacement's block and key. They go with the settings that empty the other shards, so that
// a recovery can finish a replacement which the home has lost: see Reconcile.Reinstates.
type Table struct {
	Block Upload
	Call  idempotency.Succeeded
}

func (t *Table) code(c *codec.Codec) {
	codeUpload(c, &t.Block)
	codeSucceeded(c, &t.Call)
}

// A TableNote holds a Table in one word, since every shard keeps settings for ever and few have one. Notes of equal tables are equal.
type TableNote struct{ table unique.Handle[Table] }

// Note is zero for the zero Table.
func (t Table) Note() TableNote {
	if t == (Table{}) {
		return TableNote{}
	}
	return TableNote{unique.Make(t)}
}

// Value undoes Table.Note.
func (n TableNote) Value() Table {
	if n == (TableNote{}) {
		return Table{}
	}
	return n.table.Value()
}

func (n *TableNote) code(c *codec.Codec) {
	t := n.Value()
	t.code(c)
	if c.Decoding() {
		*n = t.Note()
	}
}

// IsFenced reports, of the home's metadata, whether no other shard can take a batch until it gets later settings.
func (s Metadata) IsFenced(l Layout) bool {
	return !s.Route.Changing() && l.Span(s.Route.To) == 1 || s.Settings.BarsBatches && !s.Converging()
}

func (r *Replacement) code(c *codec.Codec) {
	c.Text(&r.Caller)
	c.InnerSections(codec.ByTag(append(callSections(&r.Call), codec.FlagSection(tagProtection, &r.Protects),
		codec.FlagSection(tagFenced, &r.Fenced), codec.FlagSection(tagTable, &r.NotesTable), originSection(&r.Origin)))...)
}

// replace words its verdicts as those on a batch, so that the writer discards a block which was not added.
func (m *Machine) replace(r *Data) Verdict {
	c, call := m.catalog, &r.Replaces.Call
	v := m.judgeCall(call, func() Verdict {
		if m.yields(call) || r.Replaces.Fenced && m.predatesDrop(r.Dataset, call) {
			return void(Late)
		}
		if outcome := m.guard.Judge(r.Clearance.Epoch, call.Date); outcome != Applied {
			return void(outcome)
		}
		if d := c.lookup(r.Dataset); d.Settings.Dropping || r.Replaces.Fenced && !d.IsFenced(c.layout) {
			return void(Busy)
		}
		return r.apply(c)
	})
	switch {
	case v.Outcome == Late:
		return clash(Conflict{Clash: Outlived})
	case v.First != 0:
		return clash(Conflict{Clash: Duplicate, Shard: c.shard, Position: v.First})
	case v.Outcome == Applied:
		if r.Replaces.Fenced {
			m.calls.Record(m.now(), replacedCall(r.Dataset, call), c.Position)
		}
		m.audit(r.Dataset, AuditEntry{Time: call.Latest, Action: AuditReplace, Caller: r.Replaces.Caller})
	}
	return v
}

// beginGeneration comes before a replacement's block is added.
func (c *Catalog) beginGeneration(d *Dataset, r *Replacement, b Upload) {
	c.protectReplacement(d, r)
	next := d.Settings
	next.Table = TableNote{}
	if r.NotesTable && (d.Span > 1 || d.Route.Change > 0) { // a delete may be on its way to shards that have left
		next.Table = Table{b, idempotency.Succeeded{Key: r.Call.Key, Content: r.Call.Content, Hash: r.Call.Hash, First: c.Position}}.Note()
	}
	next.Version++
	next.Generation = next.Version
	d.origin = newOrigin(r.Origin, next.Generation)
	if r.Fenced {
		next.BarsBatches, next.FenceLease = false, 0
	}
	if d.Span == 1 && !d.Converging() { // there is no other shard to tell
		d.Converged = next.Version
	}
	c.takeSettings(d, next)
}

// takeSettings reports whether they are of a later generation, and so have emptied the dataset's part here.
func (c *Catalog) takeSettings(d *Dataset, s Settings) (emptied bool) {
	emptied, d.Settings = s.Generation > d.Settings.Generation, s
	if !emptied {
		return false
	}
	hadBlocks := len(d.Blocks) > 0
	d.keepsFields = true
	c.removeAllBlocks(d)
	d.forgotten = c.Position
	if hadBlocks {
		d.emptiedBy = s.Generation
		// The old events await erasure as those of a delete do. The oldest entry and the latest stand for all between.
		waiting := 0
		d.Retired = slices.Clip(without(d.Retired, func(r Retired) bool {
			if r.Origin == 0 {
				waiting++
			}
			return r.Origin == 0 && waiting > 1
		}))
		d.Retired = append(d.Retired, Retired{Predicate{Position: c.Position, Time: c.Time, Where: "true", Covers: Always}, c.Position})
	}
	return true
}

// Generations are those from First through Last.
type Generations struct{ First, Last uint64 }

// AnyGeneration has them all.
var AnyGeneration = Generations{0, math.MaxUint64}

// Generations returns those in which this part has just the events that it has now. Parts may be read together if they share one.
func (d *Dataset) Generations() Generations {
	if g := d.Settings.Generation; d.Exists || len(d.Blocks) > 0 {
		return Generations{g, g}
	}
	return Generations{min(d.emptiedBy, d.Settings.Generation), math.MaxUint64} // a rollback may have lowered it
}

// Narrow keeps those that another part has too, and reports whether any are left.
func (g *Generations) Narrow(other Generations) bool {
	g.First, g.Last = max(g.First, other.First), min(g.Last, other.Last)
	return g.First <= g.Last
}

// ErrBeingReplaced is for a reader whose parts share none.
var ErrBeingReplaced = apierr.New(apierr.Unavailable, "the dataset's events are being replaced: try again")

// An emptier is a record that can begin a generation.
type emptier interface{ dataset() DatasetID }

func (r *Data) dataset() DatasetID      { return r.Dataset }
func (r *Adopt) dataset() DatasetID     { return r.Dataset }
func (r *Reconcile) dataset() DatasetID { return r.Dataset }
