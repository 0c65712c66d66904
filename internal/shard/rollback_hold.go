package shard

import (
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// After an accepted loss, the blobs that only the given-up records name are orphans, and yet may be the only copy of
// acknowledged events. So they are held until an operator discards them. No expiry or lapse of time
// takes them. A delete or a drop takes just its own events: see retention/givenup.go.

// namedAhead covers blobs whose names were chosen for a moment a little later than their upload.
const namedAhead = time.Minute

// A CollectionHold keeps a shard's blobs of the eras from From up to but not including To from counting as orphans.
type CollectionHold struct {
	From, To Era
	// Placed is the last record that added to it.
	Placed logtypes.Position
}

// HoldOrphans goes to each shard that has lost records, before its round ends. Until then it answers no search for orphans.
//
// Outcomes: Applied, Stale.
type HoldOrphans struct {
	Round uint64
	// Now is the agreed time. Blobs are named by that, and stamps may trail it.
	Now logtypes.Time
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
	if last := len(c.holds) - 1; last >= 0 && c.holds[last].To >= hold.From {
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

// HoldsOrphans reports whether the shard has a CollectionHold.
func (c *Catalog) HoldsOrphans() bool { return len(c.holds) > 0 }

// holds includes what an earlier build's recovery has spared.
func (m *Machine) holds() []CollectionHold {
	if s := &m.v1Hold; s.To != 0 && !s.erased {
		return append([]CollectionHold{{From: s.From, To: s.To}}, m.catalog.holds...)
	}
	return m.catalog.holds
}

func (m *Machine) withoutHeld(orphans []BlobID) []BlobID {
	for _, h := range m.holds() {
		orphans = slices.DeleteFunc(orphans, func(b BlobID) bool { return h.From <= b.Era && b.Era < h.To })
	}
	return orphans
}

func (r *HoldOrphans) code(c *codec.Codec) {
	codec.Number(c, &r.Round)
	codec.Signed(c, &r.Now)
}

func (r *DiscardGivenUp) code(c *codec.Codec) { codec.Number(c, &r.Through) }

func codeHolds(c *codec.Codec, holds *[]CollectionHold) {
	codec.List(c, holds, func(c *codec.Codec, h *CollectionHold) {
		codec.Number(c, &h.From)
		codec.Number(c, &h.To)
		codec.Number(c, &h.Placed)
	})
}
