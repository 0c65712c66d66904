package engine

import (
	"math/bits"
	"slices"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/exact"
	"github.com/lanternwatch/shardlog/internal/sketch"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/value"
	"github.com/lanternwatch/shardlog/internal/wire"
)

// distinct is count(DISTINCT x). It keeps each value once, however many groups
// have it, and for each group a set of their numbers.
type distinct struct {
	values interner
	// own and shared hold the two kinds of ref.
	own, shared exact.Sets
	theirs      theirs
	place       int // among the plan's aggregates
	groups      int
	refs, ids   []uint32 // scratch
}

func newDistinct(p *Partial, agg *sql.Agg) *distinct {
	d := &distinct{values: newInterner(p, agg.Arg), place: slices.Index(p.plan.Aggs, agg)}
	d.values.distinct = true
	return d
}

func (d *distinct) bind() { d.values.bind() }
func (d *distinct) size() int {
	return d.values.size() + d.own.Size() + d.shared.Size() + d.theirs.Size()
}

func (d *distinct) grow(n int) {
	d.groups = n
	d.own.Grow(n)
	if d.values.dictionary != nil {
		d.shared.Grow(n)
	}
}

func (d *distinct) reset() {
	d.values.reset()
	d.own.Reset()
	d.shared.Reset()
	d.theirs = theirs{}
}

func (d *distinct) add(s *scanner, rows selection, groupOf *perRow) {
	refOf := &s.classOf
	if !d.values.number(s, rows, refOf) {
		return
	}
	ids, some, all := s.present[:len(rows)], uint32(0), uint32(sharedRef)
	for i, r := range rows {
		ref := refOf[r%chunkRows]
		ids[i], some, all = ref&^sharedRef, some|ref, all&ref
	}
	switch {
	case some < sharedRef:
		d.own.AddAll(s.groupsOf(groupOf, rows), ids)
	case all != 0 && some < noRef:
		d.shared.AddAll(s.groupsOf(groupOf, rows), ids)
	default:
		addRefsFrom(s, &d.own, 0, rows, groupOf)
		addRefsFrom(s, &d.shared, sharedRef, rows, groupOf)
	}
}

// addRefsFrom adds to sets those refs in s.classOf that are of the kind that starts at first.
func addRefsFrom(s *scanner, sets *exact.Sets, first uint32, rows selection, groupOf *perRow) {
	kept, n := s.buffer(), 0
	for _, r := range rows {
		id := s.classOf[r%chunkRows] - first
		kept[n%chunkRows], s.present[n%chunkRows] = r, id
		n += oneIf(id < noRef-sharedRef)
	}
	sets.AddAll(s.groupsOf(groupOf, kept[:n]), s.present[:n])
}

func (d *distinct) append(dst []byte, how encoding) []byte {
	if how.numbered {
		return d.appendNumbered(dst, how)
	}
	return d.appendOwn(dst, how)
}

func (d *distinct) appendOwn(dst []byte, how encoding) []byte {
	if d.values.dictionary != nil && !how.shared {
		return d.appendSpelledOut(dst)
	}
	dst = d.values.append(dst, how)
	for g := range uint32(d.groups) {
		if dst = d.own.Append(dst, g); d.values.dictionary != nil {
			before := len(dst)
			dst = d.shared.Append(dst, g)
			// A byte of this takes a small part of the time that a byte of keys does.
			d.values.partial.inPlace += (len(dst) - before) * 7 / 8
		}
	}
	return dst
}

// appendSpelledOut writes what a partial without a dictionary can read.
func (d *distinct) appendSpelledOut(dst []byte) []byte {
	used, held := d.shared.Union()
	if d.values.own.len() > 0 || held <= 2*64*len(used) {
		return d.appendRenumbered(dst, used)
	}
	// Renumbering the sets would cost more than leaving gaps among the values.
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
	t.shared = t.dictionary.keys()
	end, count := min(64*len(used), t.shared.len()), t.own.len()
	for _, word := range used {
		count += bits.OnesCount64(word)
	}
	if gaps {
		count = t.own.len() + end
	}
	numbers, next := numberList{data: make([]byte, 0, count+count/8)}, 0
	numbers.skip(t.own.len())
	for i, word := range used {
		for ; word != 0; word &= word - 1 {
			id := 64*i + bits.TrailingZeros64(word)
			if gaps && id > next {
				numbers.skip(id - next)
			}
			numbers.add(uint32(id))
			next = id + 1
		}
	}
	numbers.skip((end - next) * oneIf(gaps))
	dst = t.appendOrigin(wire.AppendUvarint(dst, count), &numbers)
	return t.shared.appendKeys(append(dst, t.own.data...), used, end, gaps)
}

// appendRenumbered gives places in the dictionary's order, so that it is read
// from start to end and the sets stay dense.
func (d *distinct) appendRenumbered(dst []byte, used []uint64) []byte {
	firstPlace, places := make([]uint32, len(used)), d.values.own.len()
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

func (d *distinct) merge(in *input, groups []uint32) {
	d.refs = d.values.merge(in, d.refs)
	for i, g := range groups {
		d.ids = exact.ReadSet(d.ids[:0], &in.Reader, len(d.refs))
		d.addRefs(g, d.ids)
		if in.shared && d.values.dictionary != nil {
			d.shared.Merge(g, &in.Reader)
		}
		if (i%batchKeys == batchKeys-1 || len(d.ids) > chunkRows) && !d.values.partial.charge(0) {
			return
		}
	}
	if in.numbered {
		d.mergeNumbered(in, groups)
	}
}

// addRefs adds to group g the values at some places of d.refs. It overwrites places.
func (d *distinct) addRefs(g uint32, places []uint32) {
	refs, some, all := d.refs, uint32(0), uint32(sharedRef)
	for i, place := range places {
		ref := refs[place]
		places[i], some, all = ref, some|ref, all&ref
	}
	if some < sharedRef {
		d.own.AddTo(g, places)
		return
	}
	if all != 0 && some < noRef {
		for i := range places {
			places[i] -= sharedRef
		}
		d.shared.AddTo(g, places)
		return
	}
	own := 0
	for i, ref := range places {
		if ref < sharedRef {
			places[i], places[own] = places[own], ref
			own++
		}
	}
	d.own.AddTo(g, places[:own])
	shared := places[own:own]
	for _, ref := range places[own:] {
		if ref != noRef {
			shared = append(shared, ref-sharedRef)
		}
	}
	d.shared.AddTo(g, shared)
}

func (d *distinct) result(g uint32, _ *sql.Warnings) (value.Value, error) {
	if d.theirs.id != (DictionaryID{}) { // The dictionary that was named has been replaced.
		d.values.partial.state.(*groups).doubts.hopeless = true
	}
	n := d.own.Count(g)
	if d.values.dictionary != nil {
		n += d.shared.Count(g)
	}
	return value.Int(int64(n)), nil
}

// approxDistinct is approx_count_distinct.
type approxDistinct struct {
	partial  *Partial
	arg      []*sql.Expr
	memo     memo
	sketches []sketch.Distinct
	bytes    int
}

func newApproxDistinct(p *Partial, agg *sql.Agg) *approxDistinct {
	return &approxDistinct{partial: p, arg: []*sql.Expr{agg.Arg}, memo: newMemo(agg.Arg)}
}

func (d *approxDistinct) grow(n int) { d.sketches = extendEmptied(d.sketches, n) }
func (d *approxDistinct) bind()      { d.memo.forget() }

func (d *approxDistinct) reset() {
	for i := range d.sketches {
		d.sketches[i].Reset()
	}
	d.sketches, d.bytes = d.sketches[:0], 0
}

func (d *approxDistinct) size() int {
	return len(d.sketches)*int(unsafe.Sizeof(sketch.Distinct{})) + d.bytes
}

func (d *approxDistinct) add(s *scanner, rows selection, groupOf *perRow) {
	tokenOf := &s.classOf // zero for NULL
	ok := d.memo.classify(s, rows, tokenOf, func(fresh selection) {
		for len(fresh) > 0 {
			keys := s.encodeKeys(d.arg, fresh)
			for i, key := range keys {
				// The hash is part of the format: all nodes must agree on it.
				if tokenOf[fresh[i]] = 0; value.Kind(key[0]) != value.KindNull {
					tokenOf[fresh[i]] = uint32(sketch.TokenOf(xxh3.Hash(key)))
				}
			}
			fresh = fresh[len(keys):]
		}
	})
	if !ok {
		return
	}
	tokens := s.present[:len(rows)]
	for i, r := range rows {
		tokens[i] = tokenOf[r%chunkRows]
	}
	d.bytes += sketch.AddAll(d.sketches, s.groupsOf(groupOf, rows), tokens)
}

func (d *approxDistinct) append(dst []byte, _ encoding) []byte {
	for i := range d.sketches {
		dst = d.sketches[i].Append(dst)
	}
	return dst
}

func (d *approxDistinct) merge(in *input, ids []uint32) {
	for i, g := range ids {
		if d.bytes += d.sketches[g].Merge(&in.Reader); i%batchKeys == batchKeys-1 && !d.partial.charge(0) {
			return
		}
	}
}

func (d *approxDistinct) result(g uint32, _ *sql.Warnings) (value.Value, error) {
	return value.Int(d.sketches[g].Estimate()), nil
}
