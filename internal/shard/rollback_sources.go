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
	if s.Below == nil && !slices.ContainsFunc(s.Segments, v.hasLost) {
		return s
	}
	start, gapEnd := s.bounds()
	left := *s
	left.Segments, left.Below = nil, nil
	for _, segment := range s.Segments {
		if v.hasLost(segment) {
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
	if left.First > start {
		if patches, ok := v.patchesOf(s); ok {
			left.setBelow(start, left.First, patches)
		}
	}
	v.addRemnants(&left)
	return &left
}

// patchesOf returns all that is left of a source, if the copies tell that and the cluster can store it.
func (v *Survival) patchesOf(s *Source) (patches []Patch, ok bool) {
	if s.Below == nil && !v.KeepsGaps {
		return nil, false
	}
	start, _ := s.bounds()
	for _, other := range v.copiesOf(s) {
		if from, _ := other.bounds(); from > start { // It has given up on a gap, and replaced copies that told of it.
			return nil, false
		}
		patches = append(patches, without(other.patches(), func(p Patch) bool { return v.IsLost(p.Shard, p.Position) })...)
	}
	blurred := s.blurred()
	mayHaveLostBlurred := func(segment Segment) bool {
		return v.hasLost(segment) && !slices.ContainsFunc(patches, func(p Patch) bool { return p.Shard == segment.Shard && p.To >= blurred })
	}
	return patches, blurred == 0 || !slices.ContainsFunc(s.Segments, mayHaveLostBlurred)
}

// addRemnants is for a source whose gap has no bounds. It lists each shard's last batch that is left below
// the gap's end, since left replaces copies that tell of those, and a later loss must not go back below them.
func (v *Survival) addRemnants(left *Source) {
	unknownUpTo, _ := left.bounds()
	var remnants []Segment
	for _, other := range v.copiesOf(left) {
		remnants = slices.Concat(remnants, other.Segments, other.segmentsBelow())
	}
	slices.SortFunc(remnants, func(a, b Segment) int { return cmp.Or(cmp.Compare(b.Next, a.Next), cmp.Compare(a.Change, b.Change)) })
	for _, r := range remnants {
		isListed := slices.ContainsFunc(left.Segments, func(s Segment) bool { return s.Shard == r.Shard && s.Next >= r.Next })
		if r.Next <= unknownUpTo && r.Next < left.Last().Next && !isListed && !v.hasLost(r) {
			r.Metadata = ""
			left.Segments = slices.Insert(left.Segments, slices.IndexFunc(left.Segments, func(s Segment) bool { return s.Next > r.Next }), r)
		}
	}
}

func (v *Survival) hasLost(s Segment) bool { return v.IsLost(s.Shard, s.Position) }

func (v *Survival) copiesOf(s *Source) []*Source {
	return without(v.Copies[s.Key], func(other *Source) bool { return other.Started != s.Started })
}

// segmentsBelow returns the patches of s.Below as segments.
func (s *Source) segmentsBelow() (below []Segment) {
	if s.Below == nil {
		return nil
	}
	for _, p := range s.Below.Patches {
		if within := slices.IndexFunc(s.Segments, func(segment Segment) bool { return segment.Next >= p.To }); within >= 0 {
			below = append(below, Segment{Change: s.Segments[within].Change, Shard: p.Shard, Position: p.Position, Next: p.To})
		}
	}
	return below
}

// lastPatch returns the highest that is left of s.Below. The source must not go back below that.
func (v *Survival) lastPatch(s *Source) (_ Segment, ok bool) {
	for _, p := range slices.Backward(s.segmentsBelow()) {
		if !v.hasLost(p) {
			return p, true
		}
	}
	return Segment{}, false
}

// LatestSources gathers, by key, the copy that goes furthest.
type LatestSources map[Key]*Source

// Add offers a copy. Of two that go equally far it prefers one that knows of a gap, and then one that has its metadata.
func (all LatestSources) Add(s *Source) {
	other := all[s.Key]
	if other == nil || cmp.Or(
		compareIncarnations(s, other), cmp.Compare(s.Last().Next, other.Last().Next),
		cmp.Compare(s.First, other.First), cmp.Compare(s.Last().Position, other.Last().Position),
		cmp.Compare(s.Last().Metadata, other.Last().Metadata), cmp.Compare(s.Active, other.Active),
	) > 0 {
		all[s.Key] = s
	}
}

// compareIncarnations is zero for copies of one source. Their routes don't tell which goes further, since a patch has none of its own.
func compareIncarnations(a, b *Source) int {
	if a.Started == b.Started {
		return 0
	}
	return cmp.Or(cmp.Compare(a.Last().Change, b.Last().Change), cmp.Compare(a.Started, b.Started))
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
		d.sourceTable().remove(key)
	}
	for _, s := range r.Put {
		d.ownSources().put(s)
	}
	return c.commit(r.Dataset, d)
}
