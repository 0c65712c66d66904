package engine

import (
	"bytes"
	"slices"

	"github.com/lanternwatch/shardlog/internal/exact"
	"github.com/lanternwatch/shardlog/internal/sketch"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/value"
	"github.com/lanternwatch/shardlog/internal/wire"
)

// Without returns what f would be had some of its rows been hidden, at about the
// cost of copying it. gone is a partial of s that was given just those rows. If
// ok is false there is no telling, and the others must be scanned again. That is
// so if one of the rows raised a warning, or may be alone in holding a minimum, a
// maximum or a distinct value.
//
// deletes settle the last: a value that one of them matches is in no row that is
// left. So give only those that hide their matches in every block that f stands
// for. within must cover the times of f's rows.
func (s *Shared) Without(f Frozen, gone *Partial, deletes []*sql.Condition, within sql.Range) (rest Frozen, ok bool) {
	if gone.Empty() {
		return f, true
	}
	f, err := s.resolve(f, gone.budget)
	if err != nil {
		return Frozen{}, false
	}
	if rest, ok = s.without(f, gone, deletes, within); ok {
		rest, err = s.track(rest)
	}
	return rest, ok && err == nil
}

func (s *Shared) without(f Frozen, gone *Partial, deletes []*sql.Condition, within sql.Range) (Frozen, bool) {
	g, grouped := gone.state.(*groups)
	if !grouped || gone.err != nil || gone.warnings != 0 || gone.shared.fingerprint != s.fingerprint {
		return Frozen{}, false
	}
	if g.openAll(); f.book != nil {
		return s.withoutPaged(f, g, func(thawed Frozen) (Frozen, bool) { return s.without(thawed, gone, deletes, within) })
	}
	c := &cut{input: input{Reader: *wire.NewReader(f.data)}, deletes: deletes, within: within}
	if c.Byte() != formatVersion || !bytes.Equal(c.Raw(fingerprintBytes), gone.fingerprint(true)) {
		return Frozen{}, false
	}
	c.Uvarint() // The warnings stay.
	c.out = append(make([]byte, 0, len(f.data)+8), f.data[:len(f.data)-c.Len()]...)
	if !g.takeFrom(c) || c.Done() != nil {
		return Frozen{}, false
	}
	return Frozen{data: c.out, inPlace: int(int64(f.inPlace) * int64(min(len(c.out), len(f.data))) / int64(len(f.data)))}, true
}

// cut is the copying of an encoded partial without some of its rows. The states
// of the partial that has those rows do the work.
type cut struct {
	input
	out     []byte
	deletes []*sql.Condition
	within  sql.Range

	groups int
	losses []loss // by group
}

// loss is a group of the encoding that loses rows.
type loss struct {
	group int
	gone  uint32 // the group of those rows
	all   bool   // It has no others.
}

func (c *cut) peek() []byte {
	ahead := c.Reader
	return ahead.Rest()
}

// copy passes on what read reads.
func (c *cut) copy(read func()) {
	from := c.peek()
	read()
	c.out = append(c.out, from[:len(from)-c.Len()]...)
}

// states copies one state for each group that is left. skip reads a state, and
// less reads one and appends it without the rows of a group that is gone.
func (c *cut) states(skip func(*wire.Reader), less func(gone uint32) bool) bool {
	next := 0
	keepTo := func(end int) {
		c.copy(func() {
			for ; next < end; next++ {
				skip(&c.Reader)
			}
		})
	}
	for _, l := range c.losses {
		keepTo(l.group)
		if next++; l.all {
			skip(&c.Reader)
		} else if !less(l.gone) {
			return false
		}
	}
	keepTo(c.groups)
	return true
}

func (g *groups) takeFrom(c *cut) bool {
	var keys []byte
	if c.groups, c.losses = 1, []loss{{}}; g.keyed() {
		c.groups, c.losses = c.Count(1), c.losses[:0]
		keys = c.peek()
		g.table.match(c, c.groups, func(place int, ref uint32) { c.losses = append(c.losses, loss{group: place, gone: ref}) })
	}
	counts, next, left := c.Reader, 0, c.groups
	for i := range c.losses {
		l := &c.losses[i]
		for ; next < l.group; next++ {
			counts.Uvarint()
		}
		has := counts.Uvarint()
		if next++; has < g.rows.counts[l.gone] {
			return false
		}
		l.all = has == g.rows.counts[l.gone]
		left -= oneIf(l.all)
	}
	switch {
	case len(c.losses) != g.len() || c.Err() != nil:
		return false
	case g.keyed():
		c.out = wire.AppendUvarint(c.out, left)
		if after := c.Reader; left == c.groups {
			c.out = append(c.out, keys[:len(keys)-c.Len()]...)
		} else {
			c.Reader = *wire.NewReader(keys)
			skip := func(r *wire.Reader) { r.Bytes() }
			c.states(skip, func(uint32) bool { c.copy(func() { c.Bytes() }); return true })
			c.Reader = after
		}
	case left == 0: // The one group stays, with nothing in it.
		c.Rest()
		c.out = g.partial.shared.NewPartial(nil).state.append(c.out, encoding{shared: true})
		return true
	}
	for _, a := range g.encoded {
		if !a.takeFrom(c) {
			return false
		}
	}
	return true
}

// match reads n keys, and calls found for those that are in own too.
func (t *interner) match(c *cut, n int, found func(place int, ref uint32)) {
	t.own.reserve(1)
	t.own.index()
	var batch [batchKeys][]byte
	var refs [batchKeys]uint32
	for done := 0; done < n && c.Err() == nil; done += len(batch) {
		keys := batch[:min(len(batch), n-done)]
		c.keys(keys)
		for i, key := range keys {
			if ref, isStub := stubRef(key); !isStub {
				t.own.find(keys[i:i+1], refs[i:])
			} else if refs[i] = notFound; int(ref-sharedRef) < len(t.stubs) {
				refs[i] = t.stubs[ref-sharedRef] - 1
			}
			if refs[i] != notFound {
				found(done+i, refs[i])
			}
		}
	}
}

func (a *counter) takeFrom(c *cut) bool {
	return c.states(func(r *wire.Reader) { r.Uvarint() }, func(g uint32) bool {
		c.out = wire.AppendUvarint(c.out, c.Uvarint()-a.counts[g])
		return true
	})
}

func (a *summer) takeFrom(c *cut) bool {
	return c.states(exact.SkipSum, func(g uint32) (sure bool) {
		c.out, sure = a.sums.AppendWithout(c.out, &c.Reader, g)
		return sure || a.mean
	})
}

func (a *extreme) takeFrom(c *cut) bool {
	return c.states(func(*wire.Reader) { c.value() }, func(g uint32) bool {
		best := c.value()
		c.out = value.AppendBinary(c.out, best)
		return a.best[g].IsNull() || value.Order(best, a.best[g]) == a.side
	})
}

func (a *percentile) takeFrom(c *cut) bool {
	ok := c.states(exact.SkipBag, func(g uint32) (ok bool) {
		c.out, ok = a.numbers.AppendWithout(c.out, &c.Reader, g)
		return ok
	})
	if !ok {
		return false
	}
	// Values that are not numbers are rare, and are listed by group number.
	others := c.Uvarint()
	c.out = append(c.out, 0)
	return others == 0
}

func (a *approxPercentile) takeFrom(c *cut) bool {
	return c.states(sketch.SkipHistogram, func(g uint32) bool {
		c.out = a.histograms.AppendWithout(c.out, &c.Reader, g)
		return true
	})
}

func (d *approxDistinct) takeFrom(c *cut) bool {
	return c.states(sketch.SkipDistinct, func(g uint32) (ok bool) {
		c.out, ok = d.sketches[g].AppendWithout(c.out, &c.Reader)
		return ok
	})
}

func (d *distinct) takeFrom(c *cut) bool {
	t, head := &d.values, len(c.out)
	n := c.Count(1)
	values, places := c.Reader, slices.Repeat([]uint32{notFound}, t.own.len())
	t.match(c, n, func(place int, ref uint32) { places[ref] = uint32(place) })
	skip := func(r *wire.Reader) {
		if exact.SkipSet(r); t.dictionary != nil {
			exact.SkipSet(r)
		}
	}
	erased := d.erasedBy(c)
	ok := c.states(skip, func(g uint32) bool {
		d.ids = d.own.AppendIDs(d.ids[:0], g)
		for i, ref := range d.ids {
			if d.ids[i] = places[ref]; d.ids[i] == notFound || !erased(ref) {
				return false
			}
		}
		slices.Sort(d.ids)
		if c.out = exact.AppendSetWithout(c.out, &c.Reader, d.ids); t.dictionary == nil {
			return true
		}
		d.ids = d.shared.AppendIDs(d.ids[:0], g)
		slices.Sort(d.ids)
		c.out = exact.AppendSetWithout(c.out, &c.Reader, d.ids)
		return !slices.ContainsFunc(d.ids, func(id uint32) bool { return !erased(id | sharedRef) })
	})
	if ok {
		c.out = slices.Insert(c.out, head, d.valuesInUse(values, n, c.out[head:])...)
	}
	return ok
}

// erasedBy returns a test of whether the deletes leave no row with a ref's value.
func (d *distinct) erasedBy(c *cut) func(ref uint32) bool {
	arg := d.values.exprs[0]
	return func(ref uint32) bool {
		v, _, _ := readValue(d.values.key(ref))
		return arg.Op == sql.OpSlot && slices.ContainsFunc(c.deletes, func(by *sql.Condition) bool {
			return len(by.Fields) == 1 && by.Fields[0] == arg.Name && by.Range.Covers(c.within.Min, c.within.Max) &&
				by.Filter != nil && by.Filter.Eval([]value.Value{v}, new(sql.Warnings)) == value.Bool(true)
		})
	}
}

// valuesInUse encodes n values again, with a NULL for each that none of the sets
// has, since what was deleted must not stay in memory.
func (d *distinct) valuesInUse(values wire.Reader, n int, sets []byte) []byte {
	used := make([]bool, n)
	for r := wire.NewReader(sets); n > 0 && r.Len() > 0; {
		d.ids = exact.ReadSet(d.ids[:0], r, n)
		for _, place := range d.ids {
			used[place] = true
		}
		if d.values.dictionary != nil {
			exact.SkipSet(r)
		}
	}
	dst := wire.AppendUvarint(nil, n)
	for _, keep := range used {
		if key := values.Bytes(); keep {
			dst = wire.AppendBytes(dst, key)
		} else {
			dst = append(dst, nullKey...)
		}
	}
	return dst
}
