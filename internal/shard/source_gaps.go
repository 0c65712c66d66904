package shard

import (
	"cmp"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// A loss may take a source's batches in one shard, and leave later ones in another. The source then
// lists what it still has below those, and takes any batch that goes on from the start of its lowest gap.

// Patchwork says which of the offsets from Start up to End are saved. The segments have those from End on. It never changes.
type Patchwork struct {
	Start, End uint64
	// Patches are ascending, and none lies within another.
	Patches []Patch
}

// A Patch is offsets that one shard saved, the last of them at Position.
type Patch struct {
	From, To uint64
	Shard    logtypes.Shard
	Position logtypes.Position
}

// A Gap is the offsets from From up to but not including To.
type Gap struct{ From, To uint64 }

func (w *Patchwork) gaps() (gaps []Gap) {
	from := w.Start
	for _, p := range append(slices.Clip(w.Patches), Patch{From: w.End}) {
		if to := min(p.From, w.End); from < to {
			gaps = append(gaps, Gap{from, to})
		}
		from = p.To
	}
	return gaps
}

// Gap returns the lowest that can be filled, or the zero Gap.
func (s *Source) Gap() Gap {
	if s.Below != nil {
		if gaps := s.Below.gaps(); len(gaps) > 0 {
			return gaps[0]
		}
	}
	return Gap{}
}

func (o *Offsets) fills(s *Source) bool {
	gap := s.Gap()
	return o.From == gap.From && o.From < o.To && o.To <= gap.To
}

// setBelow takes patches in any order.
func (s *Source) setBelow(start, end uint64, patches []Patch) {
	slices.SortFunc(patches, func(a, b Patch) int {
		return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(b.To, a.To), cmp.Compare(a.Position, b.Position), cmp.Compare(a.Shard, b.Shard))
	})
	s.Below, s.First = &Patchwork{Start: start, End: end}, start
	reached := start
	for _, p := range patches {
		if p.To > reached && p.From < end {
			s.Below.Patches, reached = append(s.Below.Patches, p), p.To
		}
	}
	for _, gap := range s.Below.gaps() {
		s.First = gap.To
	}
}

// filled is extended, for a batch that fills.
func (c *Catalog) filled(old *Source, o *Offsets) *Source {
	s, added := *old, Patch{o.From, o.To, c.shard, c.Position}
	for _, p := range old.Below.Patches {
		if p.To == o.From && p.Shard == c.shard && p.Position.History() == c.Position.History() {
			added.From = p.From
		}
	}
	s.Active = c.Time
	s.setBelow(old.Below.Start, old.Below.End, append(slices.Clone(old.Below.Patches), added))
	return &s
}

// bounds returns where the source began, and from where its segments tell what is saved.
func (s *Source) bounds() (start, end uint64) {
	if s.Below == nil {
		return s.First, s.First
	}
	return s.Below.Start, s.Below.End
}

func (s *Source) patches() (all []Patch) {
	if s.Below != nil {
		all = slices.Clone(s.Below.Patches)
	}
	_, from := s.bounds()
	for _, segment := range s.Segments {
		if segment.Next > from {
			all, from = append(all, Patch{from, segment.Next, segment.Shard, segment.Position}), segment.Next
		}
	}
	return all
}

// dropSegments bounds the list. The oldest segment of a shard that has a later one can go: a loss that takes it takes that one too.
func (s *Source) dropSegments() {
	most := maxSegments
	if s.Sharp != 0 {
		most = maxNotedSegments
	}
	for i := 0; len(s.Segments) > most && i < len(s.Segments); i++ {
		if slices.ContainsFunc(s.Segments[i+1:], func(later Segment) bool { return later.Shard == s.Segments[i].Shard }) {
			s.Segments = slices.Delete(s.Segments, i, i+1)
			if s.Sharp != 0 {
				s.Sharp = max(s.Sharp, s.Segments[i].Next+1)
			}
		}
	}
}

// blurred returns the offset up to which a segment may also stand for earlier ones of other shards: see maxSegments.
func (s *Source) blurred() uint64 {
	if start, _ := s.bounds(); s.Sharp > start+1 {
		return s.Sharp - 1
	}
	if s.Sharp != 0 || len(s.Segments) <= maxSegments/2 { // a loss may have shortened the list
		return 0
	}
	shards := map[logtypes.Shard]bool{}
	for _, segment := range s.Segments {
		shards[segment.Shard] = true
	}
	return s.Segments[len(shards)-1].Next
}

// patchworksSection must follow the sources.
func patchworksSection(sources *[]*Source) codec.Section {
	return codec.Optional(tagPatchworks, slices.ContainsFunc(*sources, func(s *Source) bool { return s.Below != nil }), func(c *codec.Codec) {
		for _, s := range *sources {
			nullable(c, &s.Below, (*Patchwork).code)
		}
	})
}

// sharpSection must follow the sources.
func sharpSection(sources *[]*Source) codec.Section {
	return codec.Optional(tagSharp, slices.ContainsFunc(*sources, func(s *Source) bool { return s.Sharp != 0 }), func(c *codec.Codec) {
		for _, s := range *sources {
			codec.Number(c, &s.Sharp)
		}
	})
}

func (w *Patchwork) code(c *codec.Codec) {
	codec.Number(c, &w.Start)
	codec.Number(c, &w.End)
	codec.List(c, &w.Patches, func(c *codec.Codec, p *Patch) {
		codec.Number(c, &p.From)
		codec.Number(c, &p.To)
		codec.Number(c, &p.Shard)
		codec.Number(c, &p.Position)
	})
}
