package agg

import (
	"math/bits"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/engine/dict"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/exact"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// distinct is count(DISTINCT x). It keeps each value once, however many groups
// have it, and for each group a set of their numbers.
type distinct struct {
	values Interner
	// own and shared hold the two kinds of ref.
	own, shared exact.Sets
	counts      valueCounts
	theirs      theirs
	place       int // among the plan's aggregates
	groups      int
	refs, ids   []uint32 // scratch
}

func newDistinct(env *Env, agg *sql.Agg) *distinct {
	d := &distinct{values: NewInterner(env, agg.Arg), place: slices.Index(env.Plan.Aggs, agg)}
	d.values.distinct = true
	d.counts.restart(env.Plan.Counted)
	return d
}

func (d *distinct) Bind() { d.values.Bind() }
func (d *distinct) Size() int {
	return d.values.Size() + d.own.Size() + d.shared.Size() + d.counts.Size() + d.theirs.Size()
}

func (d *distinct) Grow(n int) {
	d.groups = n
	d.own.Grow(n)
	if d.values.Dictionary != nil {
		d.shared.Grow(n)
	}
}

func (d *distinct) Reset() {
	d.values.Reset()
	d.own.Reset()
	d.shared.Reset()
	d.counts.restart(d.values.env.Plan.Counted)
	d.theirs = theirs{}
}

func (d *distinct) Add(s *vector.Scanner, rows vector.Selection, groupOf *vector.PerRow) {
	if c := d.values.notedColumn(s); c != nil && c.Present == nil && d.values.numbered(c) {
		d.addIDs(s, dict.SharedRef, rows, groupOf, s.NarrowCodes(s.Locate(c, rows)))
		return
	}
	refOf := &s.ClassOf
	if !d.values.Number(s, rows, refOf) {
		return
	}
	ids, some, all := s.Present[:len(rows)], uint32(0), uint32(dict.SharedRef)
	for i, r := range rows {
		ref := refOf[r%vector.ChunkRows]
		ids[i], some, all = ref&^dict.SharedRef, some|ref, all&ref
	}
	switch {
	case some < dict.SharedRef:
		d.addIDs(s, 0, rows, groupOf, ids)
	case all != 0 && some < dict.NoRef:
		d.addIDs(s, dict.SharedRef, rows, groupOf, ids)
	default:
		d.addRefsFrom(s, 0, rows, groupOf)
		d.addRefsFrom(s, dict.SharedRef, rows, groupOf)
	}
}

// addIDs adds the rows' refs, which are first more than ids.
func (d *distinct) addIDs(s *vector.Scanner, first uint32, rows vector.Selection, groupOf *vector.PerRow, ids []uint32) {
	sets := &d.own
	if first == dict.SharedRef {
		sets = &d.shared
	}
	switch {
	case len(rows) == 0:
	case groupOf != nil && s.OneGroup:
		sets.AddTo(groupOf[rows[0]], ids)
		d.counts.addRows(nil, groupOf[rows[0]], first, ids)
	default:
		groups := s.GroupsOf(groupOf, rows)
		sets.AddAll(groups, ids)
		d.counts.addRows(groups, 0, first, ids)
	}
}

// addRefsFrom adds those refs in s.ClassOf that are of the kind that starts at first.
func (d *distinct) addRefsFrom(s *vector.Scanner, first uint32, rows vector.Selection, groupOf *vector.PerRow) {
	kept, n := s.Buffer(), 0
	for _, r := range rows {
		id := s.ClassOf[r%vector.ChunkRows] - first
		kept[n%vector.ChunkRows], s.Present[n%vector.ChunkRows] = r, id
		n += vector.OneIf(id < dict.NoRef-dict.SharedRef)
	}
	d.addIDs(s, first, kept[:n], groupOf, s.Present[:n])
}

func (d *distinct) Append(dst []byte, how Encoding) []byte {
	if how.Numbered {
		return d.appendNumbered(dst, how)
	}
	start := len(dst)
	dst = d.appendOwn(dst, how)
	if how.Counted {
		return d.appendCounts(dst, wire.NewReader(dst[start:]), how)
	}
	return dst
}

// appendCounts is given what appendOwn has just written.
func (d *distinct) appendCounts(dst []byte, written *wire.Reader, how Encoding) []byte {
	if !d.counts.whole {
		return wire.AppendBytes(dst, nil)
	}
	values := written.Count(1)
	for range values {
		written.Bytes()
	}
	d.refs = d.refs[:0]
	if d.values.Dictionary != nil && !how.Shared {
		d.listSpelledOut()
	}
	return d.counts.append(dst, encodedSets{*written, d.groups, d.values.Dictionary != nil && how.Shared}, d.refs)
}

// listSpelledOut appends to d.refs that of each value which appendSpelledOut writes.
func (d *distinct) listSpelledOut() {
	used, gaps := d.spelling()
	for ref := range uint32(d.values.Own.Len()) {
		d.refs = append(d.refs, ref)
	}
	for id := range uint32(64 * len(used)) {
		if gaps || used[id/64]>>(id%64)%2 == 1 {
			d.refs = append(d.refs, dict.SharedRef+id)
		}
	}
}

// spelling returns which of the dictionary's values are used, and whether to leave gaps for the others. That can cost less than renumbering the sets.
func (d *distinct) spelling() (used []uint64, gaps bool) {
	used, held := d.shared.Union()
	return used, d.values.Own.Len() == 0 && held > 2*64*len(used)
}

func (d *distinct) appendOwn(dst []byte, how Encoding) []byte {
	if d.values.Dictionary != nil && !how.Shared {
		return d.appendSpelledOut(dst)
	}
	dst = d.values.Append(dst, how)
	for g := range uint32(d.groups) {
		dst = d.own.Append(dst, g)
		if d.values.Dictionary != nil {
			dst = d.shared.Append(dst, g)
		}
	}
	return dst
}

// appendSpelledOut writes what a partial without a dictionary can read.
func (d *distinct) appendSpelledOut(dst []byte) []byte {
	used, gaps := d.spelling()
	if !gaps {
		return d.appendRenumbered(dst, used)
	}
	dst = d.appendValues(dst, used, true)
	for g := range uint32(d.groups) {
		dst = d.shared.Append(dst, g)
	}
	return dst
}

// appendValues writes the partial's own values, and then the dictionary's that
// are used. If gaps is set, a NULL stands in for each of the others.
func (d *distinct) appendValues(dst []byte, used []uint64, gaps bool) []byte {
	t := &d.values
	t.shared = t.Dictionary.Keys()
	end, count := min(64*len(used), t.shared.Len()), t.Own.Len()
	for _, word := range used {
		count += bits.OnesCount64(word)
	}
	if gaps {
		count = t.Own.Len() + end
	}
	dst = wire.AppendUvarint(dst, count)
	return t.shared.AppendKeys(append(dst, t.Own.Data...), used, end, gaps)
}

// appendRenumbered gives places in the dictionary's order, so that it is read
// from start to end and the sets stay dense.
func (d *distinct) appendRenumbered(dst []byte, used []uint64) []byte {
	firstPlace, places := make([]uint32, len(used)), d.values.Own.Len()
	for i, word := range used {
		firstPlace[i] = uint32(places)
		places += bits.OnesCount64(word)
	}
	dst = d.appendValues(dst, used, false)
	for g := range uint32(d.groups) {
		d.ids = d.shared.AppendIDs(d.ids[:0], g)
		for i, id := range d.ids {
			d.ids[i] = firstPlace[id/64] + uint32(bits.OnesCount64(used[id/64]&(1<<(id%64)-1)))
		}
		d.ids = d.own.AppendIDs(d.ids, g)
		dst = exact.AppendSet(dst, d.ids)
	}
	return dst
}

func (d *distinct) Merge(in *Input, groups []uint32) {
	d.refs = d.values.Merge(in, d.refs)
	sets := encodedSets{in.Reader, len(groups), in.Shared && d.values.Dictionary != nil}
	for i, g := range groups {
		d.ids = exact.ReadSet(d.ids[:0], &in.Reader, len(d.refs))
		d.addRefs(g, d.ids)
		if sets.withShared {
			d.shared.Merge(g, &in.Reader)
		}
		if (i%vector.BatchKeys == vector.BatchKeys-1 || len(d.ids) > vector.ChunkRows) && !d.values.env.Charge(0) {
			return
		}
	}
	d.counts.merge(in, sets, groups, d.refs)
	if in.Numbered {
		d.counts.giveUp()
		d.mergeNumbered(in, groups)
	}
}

// addRefs adds to group g the values at some places of d.refs. It overwrites places.
func (d *distinct) addRefs(g uint32, places []uint32) {
	refs, some, all := d.refs, uint32(0), uint32(dict.SharedRef)
	for i, place := range places {
		ref := refs[place]
		places[i], some, all = ref, some|ref, all&ref
	}
	if some < dict.SharedRef {
		d.own.AddTo(g, places)
		return
	}
	if all != 0 && some < dict.NoRef {
		for i := range places {
			places[i] -= dict.SharedRef
		}
		d.shared.AddTo(g, places)
		return
	}
	own := 0
	for i, ref := range places {
		if ref < dict.SharedRef {
			places[i], places[own] = places[own], ref
			own++
		}
	}
	d.own.AddTo(g, places[:own])
	shared := places[own:own]
	for _, ref := range places[own:] {
		if ref != dict.NoRef {
			shared = append(shared, ref-dict.SharedRef)
		}
	}
	d.shared.AddTo(g, shared)
}

func (d *distinct) Result(g uint32, _ *sql.Warnings) (value.Value, error) {
	if d.theirs.id != (dict.DictionaryID{}) { // The dictionary that was named has been replaced.
		d.values.env.Unproven.Hopeless = true
	}
	n := d.own.Count(g)
	if d.values.Dictionary != nil {
		n += d.shared.Count(g)
	}
	return value.Int(int64(n)), nil
}
