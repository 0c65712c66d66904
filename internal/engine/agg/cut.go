package agg

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/engine/dict"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/exact"
	"github.com/lanternwatch/shardlog/internal/sketch"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// Cut is the copying of an encoded partial without some of its rows. The states
// of the partial that has those rows do the work.
type Cut struct {
	Input
	Out     []byte
	Deletes []*sql.Condition
	Within  sql.Range

	Groups int
	Losses []Loss // by group
}

// Loss is a group of the encoding that loses rows.
type Loss struct {
	Group int
	Gone  uint32 // the group of those rows
	All   bool   // It has no others.
}

// Peek returns what is left to read, without reading it.
func (c *Cut) Peek() []byte {
	ahead := c.Reader
	return ahead.Rest()
}

// Copy passes on what read reads.
func (c *Cut) Copy(read func()) {
	from := c.Peek()
	read()
	c.Out = append(c.Out, from[:len(from)-c.Len()]...)
}

// States copies one state for each group that is left. skip reads a state, and
// less reads one and appends it without the rows of a group that is gone.
func (c *Cut) States(skip func(*wire.Reader), less func(gone uint32) bool) bool {
	next := 0
	keepTo := func(end int) {
		c.Copy(func() {
			for ; next < end; next++ {
				skip(&c.Reader)
			}
		})
	}
	for _, l := range c.Losses {
		keepTo(l.Group)
		next++
		if l.All {
			skip(&c.Reader)
		} else if !less(l.Gone) {
			return false
		}
	}
	keepTo(c.Groups)
	return true
}

// Match reads n keys, and calls found for those that are in own too.
func (t *Interner) Match(c *Cut, n int, found func(place int, ref uint32)) {
	t.Own.Reserve(1)
	t.Own.Index()
	var batch [vector.BatchKeys][]byte
	var refs [vector.BatchKeys]uint32
	for done := 0; done < n && c.Err() == nil; done += len(batch) {
		keys := batch[:min(len(batch), n-done)]
		dict.ReadKeys(&c.Reader, keys)
		for i, key := range keys {
			if ref, isStub := dict.StubRef(key); !isStub {
				t.Own.Find(keys[i:i+1], refs[i:])
			} else {
				refs[i] = dict.NotFound
				if int(ref-dict.SharedRef) < len(t.Stubs) {
					refs[i] = t.Stubs[ref-dict.SharedRef] - 1
				}
			}
			if refs[i] != dict.NotFound {
				found(done+i, refs[i])
			}
		}
	}
}

func (a *counter) SubtractFrom(c *Cut) bool {
	return c.States(func(r *wire.Reader) { r.Uvarint() }, func(g uint32) bool {
		c.Out = wire.AppendUvarint(c.Out, c.Uvarint()-a.Counts[g])
		return true
	})
}

func (a *summer) SubtractFrom(c *Cut) bool {
	sure := c.States(exact.SkipSum, func(g uint32) (sure bool) {
		c.Out, sure = a.sums.AppendWithout(c.Out, &c.Reader, g)
		return sure
	})
	if !sure || !a.isComputed() {
		return sure
	}
	// A sum of numerics has the greatest of their scales, and which that is of the rest is not known.
	c.Out = append(c.Out, 0)
	return c.Uvarint() == 0
}

func (a *extreme) SubtractFrom(c *Cut) bool {
	return c.States(func(*wire.Reader) { readExtreme(&c.Input) }, func(g uint32) bool {
		best, mixed, ties := readExtreme(&c.Input)
		stays := a.best[g].IsNull() || !mixed && a.collation.OrderForms(best, a.best[g]) == a.side
		if !stays && !mixed && a.wantsTies(g) && !a.merged && a.ties[g] < ties {
			stays, ties = true, ties-a.ties[g]
		}
		c.Out = wire.AppendBool(value.AppendBinary(c.Out, best), mixed)
		if c.Counted {
			c.Out = wire.AppendUvarint(c.Out, ties)
		}
		return stays
	})
}

func (a *percentile) SubtractFrom(c *Cut) bool {
	ok := c.States(exact.SkipBag, func(g uint32) (ok bool) {
		c.Out, ok = a.numbers.AppendWithout(c.Out, &c.Reader, g)
		return ok
	})
	if !ok {
		return false
	}
	// Values that are not numbers are rare, and are listed by group number.
	others := c.Uvarint()
	c.Out = append(c.Out, 0)
	return others == 0
}

func (a *approxPercentile) SubtractFrom(c *Cut) bool {
	return c.States(sketch.SkipHistogram, func(g uint32) bool {
		c.Out = a.histograms.AppendWithout(c.Out, &c.Reader, g)
		return true
	})
}

func (d *approxDistinct) SubtractFrom(c *Cut) bool {
	return c.States(func(r *wire.Reader) { sketch.SkipDistinct(r, c.Counted) }, func(g uint32) (ok bool) {
		c.Out, ok = d.sketches[g].AppendWithout(c.Out, &c.Reader, c.Counted)
		return ok
	})
}

func (d *distinct) SubtractFrom(c *Cut) bool {
	t, head := &d.values, len(c.Out)
	n := c.Count(1)
	values, places, refs := c.Reader, slices.Repeat([]uint32{dict.NotFound}, t.Own.Len()), slices.Repeat([]uint32{dict.NotFound}, n)
	t.Match(c, n, func(place int, ref uint32) { places[ref], refs[place] = uint32(place), ref })
	skip := func(r *wire.Reader) {
		exact.SkipSet(r)
		if t.Dictionary != nil {
			exact.SkipSet(r)
		}
	}
	after := c.Input
	for range c.Groups {
		skip(&after.Reader)
	}
	counts, staying, counted := d.counts.subtractFrom(readCounts(&after), encodedSets{c.Reader, c.Groups, t.Dictionary != nil}, c.Losses, refs)
	erased, sure := d.erasedBy(c), true
	// cut appends a set without those values of group g that lose their last row. Its refs start at first.
	cut := func(sets *exact.Sets, g, first uint32) {
		d.ids = slices.DeleteFunc(sets.AppendIDs(d.ids[:0], g), func(id uint32) bool {
			sure = sure && (counted || erased(first+id))
			return staying.Times(pairOf(g, first+id)) > 0
		})
		for i := 0; i < len(d.ids) && first == 0; i++ {
			d.ids[i] = places[d.ids[i]]
			sure = sure && d.ids[i] != dict.NotFound
		}
		slices.Sort(d.ids)
		c.Out = exact.AppendSetWithout(c.Out, &c.Reader, d.ids)
	}
	ok := c.States(skip, func(g uint32) bool {
		cut(&d.own, g, 0)
		if t.Dictionary != nil {
			cut(&d.shared, g, dict.SharedRef)
		}
		return sure
	})
	if !ok {
		return false
	}
	c.Reader, c.Out = after.Reader, slices.Insert(c.Out, head, d.valuesInUse(values, n, c.Out[head:])...)
	if c.Counted {
		c.Out = wire.AppendBytes(c.Out, counts)
	}
	return true
}

// erasedBy returns a test of whether the deletes leave no row with a ref's value.
func (d *distinct) erasedBy(c *Cut) func(ref uint32) bool {
	arg := d.values.exprs[0]
	return func(ref uint32) bool {
		v, _, _ := dict.ReadValue(d.values.Key(ref))
		return arg.Op == sql.OpSlot && slices.ContainsFunc(c.Deletes, func(by *sql.Condition) bool {
			return len(by.Fields) == 1 && by.Fields[0] == arg.Name && by.Range.Covers(c.Within.Min, c.Within.Max) &&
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
		if d.values.Dictionary != nil {
			exact.SkipSet(r)
		}
	}
	dst := wire.AppendUvarint(nil, n)
	for _, keep := range used {
		if key := values.Bytes(); keep {
			dst = wire.AppendBytes(dst, key)
		} else {
			dst = append(dst, dict.NullKey...)
		}
	}
	return dst
}
