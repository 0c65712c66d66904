package shard

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// A delete that a rollback undid is repeated by the positions of its first reply. A shard's log is a chain of histories,
// with a gap before each but the first. If the delete's position lies in a gap, all events from before that gap
// preceded the delete, and all others followed it. So each block has the history in which its events were saved, no
// compaction mixes histories, and the repeat hides rows only in the blocks from before the gap. No clock is involved.
//
// This needs cluster version 4. journal/repeats-by-position.md has the alternatives.

// lineage is what a shard needs, beside its Reconciliation, to find a position in its past. A restore keeps it.
type lineage struct {
	// restored has the gaps up to the last restore, oldest first. That restore's own gap is the last.
	restored []Loss
	// regained has the salvages from before that restore, and the replacements that a round has reinstated.
	regained []Salvaged
	// marked has the histories whose blocks can be told from all earlier ones.
	marked []uint64
	// finalized is the first position at which cluster version 4 is known to have been active, or zero.
	finalized logtypes.Position
}

// keepLineage comes before a restore ends the shard's history, and begins the one at start.
func (m *Machine) keepLineage(start logtypes.Position) {
	l, c := &m.lineage, m.catalog
	l.restored = slices.Concat(l.restored, m.reconciliation.Losses, []Loss{{c.shard, c.Position, start}})
	l.regained = slices.Concat(l.regained, m.reconciliation.Salvaged)
	l.marked, c.history = append(l.marked, start.History()), start.History()
}

// noteReinstated follows a round's decision to give the home the block of a replacement that it has lost.
// The dataset's events here are then as they were just after that replacement.
func (m *Machine) noteReinstated(id DatasetID, replacement logtypes.Position) {
	if gap := m.reconciliation.LastLoss(); replacement.History() != gap.Kept.History() {
		replacement = gap.Resumed - 1 // it is from an abandoned history, which began after all that the kept one had
	}
	m.lineage.regained = append(m.lineage.regained, Salvaged{Dataset: id, At: replacement})
}

// A Standing is what has become of a position in one shard.
type Standing uint8

const (
	// Unplaced means that the shard can't tell which of its events came before the position.
	Unplaced Standing = iota
	// Kept means that the dataset still has the effect of the record there.
	Kept
	// Lost means that a rollback has taken that record.
	Lost
)

// AskStanding asks what has become of a position of one of a dataset's deletes.
type AskStanding struct {
	Dataset  DatasetID
	Position logtypes.Position

	Standing Standing
	// BeforeHistory is as in Delete, if the position is Lost.
	BeforeHistory uint64
	// Finalized says that the position is known to have come after version 4 became active.
	Finalized bool
}

func (q *AskStanding) answer(m *Machine) {
	q.Finalized = m.lineage.wasFinalized(q.Position)
	if now := m.catalog.Position; q.Position.History() == now.History() {
		if q.Position <= now {
			q.Standing = Kept
		}
		return
	}
	gaps := slices.Concat(m.lineage.restored, m.reconciliation.Losses)
	i := slices.IndexFunc(gaps, func(gap Loss) bool { return gap.Kept.History() == q.Position.History() })
	// Any other history was abandoned whole, and its number does not tell when. That matters only if there are several gaps.
	abandoned := i < 0
	if abandoned && (len(gaps) != 1 || gaps[0].Kept.History() != 0) {
		return
	}
	gap := gaps[max(i, 0)]
	if abandoned {
		q.Finalized = m.lineage.wasFinalized(gap.Kept)
	}
	reached := m.reached(q.Dataset, gap)
	switch {
	case !abandoned && q.Position <= reached:
		q.Standing = Kept
	case abandoned && reached.History() != 0:
	case slices.Contains(m.lineage.marked, gap.Resumed.History()):
		q.Standing, q.BeforeHistory = Lost, gap.Resumed.History()
	}
}

// reached returns the last position before a gap's end whose effects a dataset has.
func (m *Machine) reached(id DatasetID, gap Loss) logtypes.Position {
	reached := gap.Kept
	for _, s := range slices.Concat(m.lineage.regained, m.reconciliation.Salvaged) {
		if s.Dataset == id && s.At < gap.Resumed {
			reached = max(reached, s.At)
		}
	}
	return reached
}

func (q *AskStanding) ask(c *codec.Codec) {
	q.Dataset.code(c)
	codec.Number(c, &q.Position)
}

func (q *AskStanding) reply(c *codec.Codec) {
	codec.Number(c, &q.Standing)
	codec.Number(c, &q.BeforeHistory)
	c.Flag(&q.Finalized)
}

// Spares reports whether the delete hides no row of b, whatever its condition.
func (p *Predicate) Spares(b *Block) bool {
	if p.Repeat {
		return b.History >= p.BeforeHistory
	}
	return p.Before != 0 && p.Before == b.Vintage.Epoch
}

// historyOf returns that of the live blocks among some, or false if they are of several.
func (d *Dataset) historyOf(ids []BlockID) (history uint64, same bool) {
	seen := false
	for _, id := range ids {
		if b := d.Block(id); b != nil {
			if seen && b.History != history {
				return 0, false
			}
			history, seen = b.History, true
		}
	}
	return history, true
}

func (d *Dataset) historySection() codec.Section {
	present := slices.ContainsFunc(d.Blocks, func(b *Block) bool { return b.History != 0 }) ||
		slices.ContainsFunc(d.Deletes, func(p Predicate) bool { return p.Repeat })
	return codec.Optional(tagLineage, present, func(c *codec.Codec) {
		for _, b := range d.Blocks {
			codec.Number(c, &b.History)
		}
		for i := range d.Deletes {
			c.Flag(&d.Deletes[i].Repeat)
			codec.Number(c, &d.Deletes[i].BeforeHistory)
		}
	})
}

func (l *lineage) section() codec.Section {
	return codec.Optional(tagGaps, len(l.marked)+len(l.regained) > 0, func(c *codec.Codec) {
		codec.List(c, &l.restored, codeLoss)
		codec.List(c, &l.regained, codeSalvaged)
		codec.List(c, &l.marked, codec.Number)
	})
}
