package shard

import (
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// After an accepted loss, the blobs that only the given-up records name are orphans, and yet may be the only copy of
// acknowledged events. So they are held, until a worker or an operator discards them: see retention/givenup.go.

// namedAhead covers blobs whose names were chosen for a moment a little later than their upload.
const namedAhead = time.Minute

// A CollectionHold keeps a shard's blobs of the eras from From up to but not including To from counting as orphans.
type CollectionHold struct {
	From, To Era
	// Placed is the last record that added to it.
	Placed logtypes.Position
	// Since is when the loss was accepted, or zero if that was before cluster version 4.
	Since logtypes.Time
}

// Covers reports whether a blob is of the hold's eras.
func (h CollectionHold) Covers(b BlobID) bool { return h.From <= b.Era && b.Era < h.To }

// AwaitsOperator reports whether the hold's blobs never expire, as earlier builds promised.
func (h CollectionHold) AwaitsOperator() bool { return h.Since == 0 }

// HoldOrphans goes to each shard that has lost records, before its round ends. Until then it answers no search for orphans.
//
// Outcomes: Applied, Stale.
type HoldOrphans struct {
	Round uint64
	// Now is the agreed time. Blobs are named by that, and stamps may trail it.
	Now logtypes.Time
	// Expires is set from cluster version 4.
	Expires bool
}

func (r *HoldOrphans) judgeRound(m *Machine) Outcome {
	if !m.reconciliation.inRound(r.Round) {
		return Stale
	}
	return Applied
}

func (r *HoldOrphans) apply(c *Catalog) Verdict {
	// A lost record could add no blob of an era that was closed before it.
	hold := CollectionHold{From: c.OpenEra, To: EraOf(max(r.Now, c.Time).Add(namedAhead)), Placed: c.Position}
	if r.Expires {
		hold.Since = max(r.Now, c.Time)
	}
	switch last := len(c.holds) - 1; {
	case last < 0 || c.holds[last].To < hold.From:
	case c.holds[last].AwaitsOperator() && r.Expires: // the earlier promise stands
		hold.From, hold.To = c.holds[last].To, max(hold.To, c.holds[last].To+1)
	default:
		hold.From, hold.To, c.holds = c.holds[last].From, max(hold.To, c.holds[last].To), c.holds[:last]
	}
	c.holds = append(c.holds, hold)
	return Verdict{}
}

// DiscardGivenUp lifts the holds that were placed up to a position. A copy that is held up thus lifts none of a later loss.
type DiscardGivenUp struct{ Through logtypes.Position }

func (*DiscardGivenUp) judgeRound(m *Machine) Outcome {
	m.v1Hold = v1Hold{}
	return Applied
}

func (r *DiscardGivenUp) apply(c *Catalog) Verdict {
	c.holds = without(c.holds, func(h CollectionHold) bool { return h.Placed <= r.Through })
	return Verdict{}
}

// LiftHold lifts the hold that was placed at a position, once none of its blobs is left. It needs cluster version 4.
type LiftHold struct{ Placed logtypes.Position }

func (r *LiftHold) apply(c *Catalog) Verdict {
	c.holds = without(c.holds, func(h CollectionHold) bool { return h.Placed == r.Placed })
	return Verdict{}
}

// Holds returns the shard's, which must not be changed.
func (c *Catalog) Holds() []CollectionHold { return c.holds }

// holds includes what an earlier build's recovery has spared.
func (m *Machine) holds() []CollectionHold {
	if s := &m.v1Hold; s.To != 0 && !s.erased {
		return append([]CollectionHold{{From: s.From, To: s.To}}, m.catalog.holds...)
	}
	return m.catalog.holds
}

func (m *Machine) withoutHeld(orphans []BlobID) []BlobID {
	for _, h := range m.holds() {
		orphans = slices.DeleteFunc(orphans, h.Covers)
	}
	return orphans
}

func (r *HoldOrphans) code(c *codec.Codec) {
	codec.Number(c, &r.Round)
	codec.Signed(c, &r.Now)
	c.Sections(codec.FlagSection(tagHoldTimes, &r.Expires))
}

func (r *DiscardGivenUp) code(c *codec.Codec) { codec.Number(c, &r.Through) }

func (r *LiftHold) code(c *codec.Codec) { codec.Number(c, &r.Placed) }

// holdTimesSection follows codeHolds.
func holdTimesSection(holds *[]CollectionHold) codec.Section {
	anyExpires := slices.ContainsFunc(*holds, func(h CollectionHold) bool { return !h.AwaitsOperator() })
	return codec.Optional(tagHoldTimes, anyExpires, func(c *codec.Codec) {
		for i := range *holds {
			codec.Signed(c, &(*holds)[i].Since)
		}
	})
}

func codeHolds(c *codec.Codec, holds *[]CollectionHold) {
	codec.List(c, holds, func(c *codec.Codec, h *CollectionHold) {
		codec.Number(c, &h.From)
		codec.Number(c, &h.To)
		codec.Number(c, &h.Placed)
	})
}
