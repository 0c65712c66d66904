package engine

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/sketch"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/value"
	"github.com/lanternwatch/shardlog/internal/wire"
)

// maskGroups is how many groups fit in a value's mask.
const maskGroups = 64

// distinct is count(DISTINCT x). It keeps each value once, however many groups
// have it. NULL is kept like any value, and left out of the count.
type distinct struct {
	partial *Partial
	values  interner
	// masks says, by value, which of the first groups have it. pairs has the rest.
	masks  []uint64
	pairs  pairSet
	groups int
	ids    []uint32 // scratch for merge
	counts []int64  // by group, once a result has been asked for
}

func newDistinct(p *Partial, agg *sql.Agg) *distinct {
	return &distinct{partial: p, values: newInterner(agg.Arg)}
}

func (d *distinct) grow(n int) { d.groups = n }
func (d *distinct) bind()      { d.values.bind() }
func (d *distinct) size() int  { return d.values.size() + 8*(len(d.masks)+3*d.pairs.count+d.groups) }

func (d *distinct) reset() {
	d.values.reset()
	d.pairs.reset()
	d.masks, d.counts = d.masks[:0], nil
}

func (d *distinct) note(g, id uint32) {
	if g < maskGroups {
		d.masks[id] |= 1 << g
	} else {
		d.pairs.add(uint64(g)<<32 | uint64(id))
	}
}

func (d *distinct) add(s *scanner, rows selection, groupOf *perRow) {
	idOf := &s.classOf
	if !d.values.number(d.partial, s, rows, idOf) {
		return
	}
	d.masks = extend(d.masks, d.values.len())
	groups := s.groupsOf(groupOf, rows)
	for i, r := range rows {
		d.note(groupAt(groups, i), idOf[r%chunkRows])
	}
}

func (d *distinct) append(dst []byte, _ bool) []byte {
	dst = d.values.append(dst)
	if d.groups > 1 { // Otherwise the one group has them all.
		for _, mask := range d.masks {
			dst = wire.AppendUvarint(dst, mask)
		}
	}
	dst = wire.AppendUvarint(dst, d.pairs.count)
	for _, pair := range d.pairs.slots {
		if pair != 0 {
			dst = wire.AppendUvarint(wire.AppendUvarint(dst, pair>>32), uint32(pair))
		}
	}
	return dst
}

func (d *distinct) merge(in *input, groups []uint32) {
	d.ids = d.values.merge(d.partial, in, 1, d.ids)
	d.masks = extend(d.masks, d.values.len())
	var batch [batchKeys]uint64
	for ids := range slices.Chunk(d.ids, batchKeys) {
		masks := batch[:len(ids)]
		if len(groups) > 1 {
			in.Uvarints(masks)
		}
		for _, id := range ids {
			d.values.touched += d.masks[id] // as keyTable.warm does
		}
		for i, id := range ids {
			mask := masks[i] | uint64(oneIf(len(groups) <= 1))
			if bits.Len64(mask) > len(groups) {
				in.Fail()
				return
			}
			for ; mask != 0; mask &= mask - 1 {
				d.note(groups[bits.TrailingZeros64(mask)], id)
			}
		}
		if len(d.ids) > batchKeys && !d.partial.charge(0) {
			return
		}
	}
	for i := range in.Count(2) {
		g, id := in.Uvarint(), in.Uvarint()
		if g >= uint64(len(groups)) || id >= uint64(len(d.ids)) || i%4096 == 4095 && !d.partial.charge(0) {
			in.Fail()
			return
		}
		d.note(groups[g], d.ids[id])
	}
}

func (d *distinct) result(g uint32, _ *sql.Warnings) (value.Value, error) {
	if d.counts == nil {
		d.count()
	}
	return value.Int(d.counts[g]), nil
}

func (d *distinct) count() {
	d.counts = make([]int64, d.groups)
	var null [1]uint32
	d.values.intern([][]byte{value.AppendBinary(nil, value.Null)}, null[:], false)
	for id, mask := range d.masks {
		for ; mask != 0 && uint32(id) != null[0]; mask &= mask - 1 {
			d.counts[bits.TrailingZeros64(mask)]++
		}
	}
	for _, pair := range d.pairs.slots {
		if pair != 0 && uint32(pair) != null[0] {
			d.counts[pair>>32]++
		}
	}
}

// pairSet is an open hash table, at most half full, of integers other than zero.
type pairSet struct {
	slots []uint64
	count int
	// seed is drawn anew for each size. Filling one table in the order of
	// another's slots would otherwise pile everything up at its start.
	seed uint64
}

func (p *pairSet) reset() {
	if len(p.slots) > 32*p.count {
		p.slots = nil
	}
	clear(p.slots)
	p.count = 0
}

func (p *pairSet) add(pair uint64) {
	if 2*p.count == len(p.slots) {
		old := p.slots
		*p = pairSet{slots: make([]uint64, max(2*len(old), 64)), seed: rand.Uint64()}
		for _, pair := range old {
			if pair != 0 {
				p.add(pair)
			}
		}
	}
	hi, lo := bits.Mul64(pair^p.seed, 0x9e3779b97f4a7c15)
	mask := uint64(len(p.slots) - 1)
	for at := (hi ^ lo) & mask; p.slots[at] != pair; at = (at + 1) & mask {
		if p.slots[at] == 0 {
			p.slots[at] = pair
			p.count++
			return
		}
	}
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
	groups := s.groupsOf(groupOf, rows)
	for i, r := range rows {
		if token := tokenOf[r%chunkRows]; token != 0 {
			d.bytes += d.sketches[groupAt(groups, i)].Add(sketch.Token(token))
		}
	}
}

func (d *approxDistinct) append(dst []byte, _ bool) []byte {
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
