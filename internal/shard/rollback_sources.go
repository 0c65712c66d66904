package shard

import (
	"cmp"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// After a restore or an accepted loss, a dataset's shards are from different moments, and a copy of a source may
// count batches that another shard has lost. So each copy is cut back to the batches that are left, and the shard
// that accepts the key gets the copy that then goes furthest.

// Survival is what a rollback has left of a dataset's sources.
type Survival struct {
	IsLost func(logtypes.Shard, logtypes.Position) bool
	// Copies has those of all shards.
	Copies map[Key][]*Source
	// KeepsGaps needs cluster version 3.
	KeepsGaps bool
}

// Of returns s without the segments whose last batch is lost: s itself if it needs no change, and nil if all are lost.
// The shard that saved such a segment has its own copy, for as much of it as is left.
//
// If a later segment is left, going back would save that twice. Then First rises past
// the gap instead, so that no sender takes the lost offsets for saved, and Below tells which they are.
func (v *Survival) Of(s *Source) *Source {
	isLost := func(segment Segment) bool { return v.IsLost(segment.Shard, segment.Position) }
	if s.Below == nil && !slices.ContainsFunc(s.Segments, isLost) {
		return s
	}
	start, gapEnd := s.bounds()
	left := *s
	left.Segments, left.Below = nil, nil
	for _, segment := range s.Segments {
		if isLost(segment) {
			gapEnd = max(gapEnd, segment.Next)
		} else {
			// An earlier loss's gap may end beyond all that this one has left.
			left.First, left.Segments = min(gapEnd, segment.Next), append(left.Segments, segment)
		}
	}
	if last, ok := v.lastPatch(s); ok && (left.Segments == nil || last.Next > left.Last().Next) {
		left.First, left.Segments = last.Next, append(left.Segments, last)
	}
	if left.Segments == nil {
		return nil
	}
	if left.First <= start || s.Below == nil && !v.KeepsGaps {
		return &left
	}
	var patches []Patch
	for _, other := range v.Copies[s.Key] {
		if other.Started != s.Started {
			continue
		}
		if from, _ := other.bounds(); from > start { // It has given up on a gap, and replaced copies that told of it.
			return &left
		}
		patches = append(patches, without(other.patches(), func(p Patch) bool { return v.IsLost(p.Shard, p.Position) })...)
	}
	blurred := s.blurred()
	mayHaveLostBlurred := func(segment Segment) bool {
		return isLost(segment) && !slices.ContainsFunc(patches, func(p Patch) bool { return p.Shard == segment.Shard && p.To >= blurred })
	}
	if blurred == 0 || !slices.ContainsFunc(s.Segments, mayHaveLostBlurred) {
		left.setBelow(start, left.First, patches)
	}
	return &left
}

// lastPatch returns the highest that is left of s.Below, as a segment. The source must not go back below that.
func (v *Survival) lastPatch(s *Source) (_ Segment, ok bool) {
	if s.Below == nil {
		return Segment{}, false
	}
	for _, p := range slices.Backward(s.Below.Patches) {
		within := slices.IndexFunc(s.Segments, func(segment Segment) bool { return segment.Next >= p.To })
		if within >= 0 && !v.IsLost(p.Shard, p.Position) {
			return Segment{Change: s.Segments[within].Change, Shard: p.Shard, Position: p.Position, Next: p.To}, true
		}
	}
	return Segment{}, false
}

// IsInOrder reports whether all of a source's batches are from a backup, or from what its owner's log
// has kept. g is the owner's. They then precede every DELETE that the rollback undid, which no stamp can prove.
func (g *ReplayGuard) IsInOrder(s *Source, owner logtypes.Shard) bool {
	mayFollow := func(at logtypes.Shard, p logtypes.Position) bool { return p > g.Began || g.Round != 0 && at != owner }
	return !mayFollow(s.Last().Shard, s.Last().Position) &&
		!slices.ContainsFunc(s.patches(), func(p Patch) bool { return mayFollow(p.Shard, p.Position) })
}

// LatestSources gathers, by key, the copy that goes furthest.
type LatestSources map[Key]*Source

// Add offers a copy. Of two that go equally far it prefers one that knows of a gap, and then one that has its metadata.
func (all LatestSources) Add(s *Source) {
	other := all[s.Key]
	if other == nil || cmp.Or(
		cmp.Compare(s.Last().Change, other.Last().Change), cmp.Compare(s.Started, other.Started), cmp.Compare(s.Last().Next, other.Last().Next),
		cmp.Compare(s.First, other.First), cmp.Compare(s.Last().Position, other.Last().Position),
		cmp.Compare(s.Last().Metadata, other.Last().Metadata), cmp.Compare(s.Active, other.Active),
	) > 0 {
		all[s.Key] = s
	}
}

// ReconcileSources replaces and removes some of a suspended shard's copies.
//
// Outcomes: Applied, Stale.
type ReconcileSources struct {
	Round   uint64
	Dataset DatasetID
	Put     []*Source
	Remove  []Key
}

func (r *ReconcileSources) judgeRound(m *Machine) Outcome {
	if !m.reconciliation.inRound(r.Round) {
		return Stale
	}
	return Applied
}

func (r *ReconcileSources) apply(c *Catalog) Verdict {
	d := c.lookup(r.Dataset)
	for _, key := range r.Remove {
		d.sources.remove(key)
	}
	for _, s := range r.Put {
		d.sources.put(s)
	}
	return c.commit(r.Dataset, d)
}
