package block

import (
	"bytes"
	"math"
	"math/bits"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/intern"
)

// A clustered block is cut by time into stripes, and each stripe is sorted by some keys and then by time.
// Fields that go with the keys then come in runs, like text lies together, and one key's rows are in few pages.
// A short range of times costs its whole stripes (journal/clustering.md).

// maxKeyValues is the most strings that a key may have in one merge.
const maxKeyValues = 4096

// Layout says how a merge is to arrange its rows. The zero Layout leaves them in time order.
type Layout struct {
	// Keys are the fields by whose strings an output of MinRows or more is clustered.
	Keys    []string
	MinRows int
	// Buckets, if set, parts the rows between outputs in place of any cuts.
	Buckets Buckets
}

// shape is what an output is to be.
type shape struct {
	rows int
	// stripes has the row at which each ends, if it is clustered.
	stripes []int
	bucket  Bucket
}

// arrange puts the rows in the order of the outputs that it returns.
func (m *Merge) arrange(cuts []int64, maxRows int) (shapes []shape, err error) {
	if m.Layout.Buckets.Field != "" {
		shapes, err = m.partByBucket(maxRows)
	} else {
		shapes = m.partByTime(cuts, maxRows)
	}
	if err == nil && len(m.Layout.Keys) > 0 && slices.ContainsFunc(shapes, m.isClustered) {
		err = m.cluster(shapes)
	}
	m.findPlaces()
	return shapes, err
}

func (m *Merge) isClustered(s shape) bool { return s.rows >= m.Layout.MinRows }

func (m *Merge) partByTime(cuts []int64, maxRows int) (shapes []shape) {
	ends := []int{len(m.times)}
	for _, cut := range cuts {
		end, _ := slices.BinarySearch(m.times, cut)
		ends = append(ends, end)
	}
	slices.Sort(ends)
	start, common := 0, m.commonBucket()
	for _, end := range ends {
		shapes, start = appendShapes(shapes, end-start, maxRows, common), end
	}
	return shapes
}

// appendShapes divides some rows evenly between as few outputs as may be.
func appendShapes(shapes []shape, rows, maxRows int, b Bucket) []shape {
	parts := (rows + maxRows - 1) / maxRows
	for part := range parts {
		shapes = append(shapes, shape{rows: rows*(part+1)/parts - rows*part/parts, bucket: b})
	}
	return shapes
}

func (m *Merge) cluster(shapes []shape) error {
	classes, err := m.classify()
	if classes == nil {
		return err
	}
	start := 0
	for i := range shapes {
		s, from := &shapes[i], start
		if m.isClustered(*s) {
			s.stripes = m.newStriper(m.times[start:]).appendEnds(nil, 0, s.rows)
		}
		for _, end := range s.stripes {
			m.sortBy(classes, from, start+end)
			from = start + end
		}
		start += s.rows
	}
	return nil
}

// classify numbers the inputs' rows, by origin, in the order of their keys. It returns nil if no key is of use.
func (m *Merge) classify() (classes []uint32, err error) {
	r, product := m.scratch, 1
	r.classes = resize(r.classes, m.total)
	clear(r.classes)
	for _, key := range m.Layout.Keys {
		var names intern.Table
		names.Intern([]byte{0xff}) // no string is that, so it stands for none
		ids, err := m.numberRows(key, func(e *entry) bool {
			return e.kind == String && e.entries <= maxKeyValues && names.Len() <= maxKeyValues
		},
			func(c *Column, dst []uint32) {
				numberStrings(dst, c, &r.recode, func(s []byte) uint32 { return names.Intern(s) })
			})
		if err != nil {
			return nil, err
		}
		n := names.Len()
		if n == 1 || n > maxKeyValues || product > math.MaxUint32/n {
			continue
		}
		// In the order of their names, since those that begin alike are apt to log alike.
		order, ranks := make([]uint32, n), make([]uint32, n)
		for i := range order {
			order[i] = uint32(i)
		}
		slices.SortFunc(order, func(a, b uint32) int { return bytes.Compare(names.At(a), names.At(b)) })
		for rank, id := range order {
			ranks[id] = uint32(rank)
		}
		for i, id := range ids {
			r.classes[i] = r.classes[i]*uint32(n) + ranks[id]
		}
		classes, product = r.classes, product*n
	}
	return classes, nil
}

// numberRows returns a number for each of the inputs' rows, by origin, which is good until the next call. number gives
// those of the values in a column of the field that is wanted. Other rows get zero.
func (m *Merge) numberRows(field string, wanted func(*entry) bool, number func(c *Column, dst []uint32)) ([]uint32, error) {
	r := m.scratch
	r.ids = resize(r.ids, m.total)
	clear(r.ids)
	rest := r.ids
	for _, in := range m.inputs {
		b, ids := in.Block, rest[:in.Block.Rows]
		rest = rest[b.Rows:]
		for i, end := b.Find(field); i < end; i++ {
			e := b.entry(i)
			if !wanted(&e) {
				continue
			}
			r.arena.reset()
			r.numbers = resize(r.numbers, e.count)
			numbers := r.numbers
			if e.count == b.Rows {
				numbers = ids
			}
			if e.kind == String {
				r.arena.codes = numbers
			}
			c, err := b.column(i, &r.arena)
			if err != nil {
				return nil, err
			}
			number(c, numbers)
			if c.Present == nil {
				continue
			}
			rows := c.Present.List
			if rows == nil {
				r.recode = listBits(r.recode, c.Present.Bits, c.Count)
				rows = r.recode
			}
			for v, row := range rows {
				ids[row] = numbers[v]
			}
		}
	}
	return r.ids, nil
}

// numberStrings works out a number for each entry once. dst has the column's codes, if there are any.
func numberStrings(dst []uint32, c *Column, scratch *[]uint32, number func([]byte) uint32) {
	byEntry := dst
	if !c.Direct {
		*scratch = resize(*scratch, c.Dict.Len())
		byEntry = *scratch
	}
	var spelled []byte
	for i := range byEntry {
		if c.Dict.Packed() {
			spelled = c.Dict.Append(spelled[:0], i)
			byEntry[i] = number(spelled)
		} else {
			byEntry[i] = number(c.Dict.stored(i))
		}
	}
	if !c.Direct {
		pick(dst, byEntry, dst)
	}
}

// sortBy sorts the places [from, to) stably by the classes of their origins.
func (m *Merge) sortBy(classes []uint32, from, to int) {
	r, rows := m.scratch, m.scratch.sorted.slice(uint32(from), uint32(to))
	keyed, all := r.unsorted.times[:to-from], uint32(1)
	for i, origin := range rows.origins {
		keyed[i], all = uint64(classes[origin])<<32|uint64(i), all|classes[origin]
	}
	r.spare = resize(r.spare, len(keyed))
	keyed, times := radixSort(keyed, r.spare, 32, bits.Len32(all))
	origins := r.unsorted.origins[:len(keyed)]
	for i, entry := range keyed {
		times[i], origins[i] = rows.times[uint32(entry)], rows.origins[uint32(entry)]
	}
	rows.set(timed{times, origins})
}
