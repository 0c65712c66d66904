package shard

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// MaxCleared bounds the blocks that stay spared past a delete, in the whole cluster. Each shard that has the delete lists them.
const MaxCleared = 8192

// Cleared says that the spared blocks of all shards were searched for some of this shard's retired deletes,
// which then do not end the sparing (see spare.go).
//
// It lists the blocks that may stay, and not those that must go. So a block that could not be read or listed,
// or that a node brings back from an old disk, or that a later recovery spares, goes without a search.
//
// Outcomes: Applied, Stale.
type Cleared struct {
	// Through has, by dataset, the position of the last delete that was searched for.
	Through map[DatasetID]logtypes.Position
	// Blobs have no row of those deletes. They are ascending.
	Blobs []BlobID
}

// Unsearched is a retired delete that no Cleared has covered.
type Unsearched struct {
	Dataset DatasetID
	Predicate
}

// NewCleared returns the record for all that a shard listed as unsearched.
func NewCleared(deletes []Unsearched, blobs []BlobID) *Cleared {
	r := &Cleared{Blobs: blobs}
	for _, d := range deletes {
		put(&r.Through, d.Dataset, max(r.Through[d.Dataset], d.Position))
	}
	return r
}

func (*Cleared) apply(*Catalog) Verdict { return Verdict{} }

func (r *Cleared) code(c *codec.Codec) {
	codec.Table(c, &r.Through, DatasetID.compare, func(c *codec.Codec, id *DatasetID, through *logtypes.Position) {
		id.code(c)
		codec.Number(c, through)
	})
	codec.List(c, &r.Blobs, codeBlob)
	c.Require(len(r.Blobs) <= MaxCleared && slices.IsSortedFunc(r.Blobs, compareBlobs))
}

// Compare orders blobs as their names are.
func (b BlobID) Compare(o BlobID) int { return compareBlobs(b, o) }

// Takes reports whether a delete has been searched for, and the blob was not found to be clear of it.
func (e Erasures) Takes(b BlobID) bool {
	_, isClear := slices.BinarySearchFunc(e.Cleared, b, compareBlobs)
	return e.Searched && !isClear
}

func (s *sparing) searches() Erasures {
	return Erasures{Searched: len(s.cleared.Through) > 0, Cleared: s.cleared.Blobs}
}

func (m *Machine) noteCleared(r *Cleared) Outcome {
	s, isNews := &m.sparing, false
	for id, through := range r.Through {
		isNews = isNews || through > s.cleared.Through[id]
	}
	if !isNews || !s.bySearch || s.erased {
		return Stale
	}
	all := s.searches()
	all.Add(Erasures{Searched: true, Cleared: r.Blobs})
	if m.sparesByDataset() {
		all.Cleared = s.cleared.withUnconcerned(r, all.Cleared)
	}
	s.cleared.Blobs = all.Cleared
	for id, through := range r.Through {
		put(&s.cleared.Through, id, max(s.cleared.Through[id], through))
	}
	if len(all.Cleared) == 0 && !m.sparesByDataset() {
		s.end()
	}
	return Applied
}

// withUnconcerned takes the blocks that both the earlier searches and the next one have cleared. It adds those
// that only one side has cleared, if their names say that all of their dataset's deletes are on that side.
// The other may have missed them, as when the store was away, but had no reason to look at them.
func (r *Cleared) withUnconcerned(next *Cleared, both []BlobID) []BlobID {
	blobs := slices.Concat(both, r.ownedOnlyHere(next), next.ownedOnlyHere(r))
	slices.SortFunc(blobs, compareBlobs)
	blobs = slices.Compact(blobs)
	return blobs[:min(len(blobs), MaxCleared)]
}

func (r *Cleared) ownedOnlyHere(other *Cleared) []BlobID {
	owners := map[Owner]bool{}
	for id := range r.Through {
		owners[OwnerOf(id)] = true
	}
	for id := range other.Through {
		delete(owners, OwnerOf(id))
	}
	return without(r.Blobs, func(b BlobID) bool { return !owners[b.Owner()] })
}

// end is for an erasure that no search can narrow.
func (s *sparing) end() { s.erased, s.cleared, s.ended = s.Since != 0, Cleared{}, nil }

// endSparingOf is for such an erasure in one dataset.
func (m *Machine) endSparingOf(id DatasetID) {
	if m.sparesByDataset() {
		put(&m.sparing.ended, id, struct{}{})
	} else {
		m.sparing.end()
	}
}

// eachUnsearched visits, in no order, the retired deletes that the spared blocks have yet to be searched for.
func (m *Machine) eachUnsearched(visit func(DatasetID, *Retired)) {
	if !m.sparing.bySearch || m.sparing.erased {
		return
	}
	for id, d := range m.catalog.datasets {
		for i := range d.Retired {
			if d.Retired[i].Position > m.sparing.cleared.Through[id] && !m.isClearOfLosses(id) {
				visit(id, &d.Retired[i])
			}
		}
	}
}

// forgetRetired comes before the text of the deletes that were retired up to a position goes. They can't be searched for afterwards.
func (m *Machine) forgetRetired(through logtypes.Position) {
	m.eachUnsearched(func(id DatasetID, r *Retired) {
		if r.At <= through {
			m.endSparingOf(id)
		}
	})
}
