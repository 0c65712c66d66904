// Package summary has the tables that answer aggregations without a scan. It does no I/O, and docs/internals/summaries.md describes it for operators.
//
// A table is a GROUP BY over some events. It has a row for each class: a cell of time, and values of a few fields, its keys. Each class has
// its count of events, and the states of some aggregates, the table's measures. A plan whose filters and groups read only the keys is
// run over those rows by the engine, as over any block. So a table gives no operator a second meaning.
//
//	spec.go     what a table is of
//	need.go     which tables can answer a plan
//	measure.go  aggregates over expressions, as text
//	learn.go    which tables to make, from rows and from wishes
//	demand.go   the wish that has a busy dataset summarized at all
//	builder.go  makes a summary, which is some tables in one blob, from blocks and from other summaries
//	format.go   reads one
package summary

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A table may have so many keys and measures, and a key so many cuts.
const maxKeys, maxMeasures, maxCuts = 12, 32, 16

// Keys are sorted by field, and have none twice.
type Keys []engine.ClassKey

func (keys Keys) find(field string) (int, bool) {
	return slices.BinarySearchFunc(keys, field, func(k engine.ClassKey, field string) int { return strings.Compare(k.Field, field) })
}

// with returns the least keys that tell apart all that these do, and all that some others do.
func (keys Keys) with(others ...engine.ClassKey) Keys {
	keys = slices.Clone(keys)
	for _, k := range others {
		switch at, found := keys.find(k.Field); {
		case !found:
			keys = slices.Insert(keys, at, k)
		case k.Detail > keys[at].Detail:
			keys[at] = k
		case k.Detail == keys[at].Detail:
			keys[at].Cuts = slices.Compact(slices.Sorted(slices.Values(slices.Concat(k.Cuts, keys[at].Cuts))))
		}
	}
	return keys
}

// cover reports whether the keys tell apart all that others do.
func (keys Keys) cover(others Keys) bool {
	for _, k := range others {
		at, found := keys.find(k.Field)
		if !found || keys[at].Detail < k.Detail {
			return false
		}
		if keys[at].Detail == k.Detail && slices.ContainsFunc(k.Cuts, func(cut float64) bool { return !slices.Contains(keys[at].Cuts, cut) }) {
			return false
		}
	}
	return true
}

// A Spec says what one table is of.
type Spec struct {
	Keys     Keys
	Measures []Measure
	// Only, if set, is a key. The table leaves out the events that lack it.
	Only string
	// Width, unless it is zero, is the widest cell of time that the queries which asked for the table can use.
	Width int64
	// size is what the table came to on a sample. It is zero in a wish.
	size size
}

// HasCuts reports whether the table is good only for some constants.
func (s *Spec) HasCuts() bool {
	return slices.ContainsFunc(s.Keys, func(k engine.ClassKey) bool { return k.Detail == engine.Ranges })
}

func (s *Spec) hasSketch() bool { return slices.ContainsFunc(s.Measures, Measure.isSketch) }

// covers reports whether the table can answer all that another can, apart from the widths of their cells.
func (s *Spec) covers(other *Spec) bool {
	lacks := func(m Measure) bool { return !slices.Contains(s.Measures, m) && !s.Keys.cover(m.asKeys()) }
	return (s.Only == "" || s.Only == other.Only) && s.Keys.cover(other.Keys) && !slices.ContainsFunc(other.Measures, lacks)
}

// union returns the least table that covers both.
func (s *Spec) union(other *Spec) Spec {
	u := Spec{Keys: s.Keys.with(other.Keys...), Measures: slices.Concat(s.Measures, other.Measures)}
	if s.Only == other.Only {
		u.Only = s.Only
	}
	u.Width = sql.GCD(s.Width, other.Width)
	u.tidy()
	return u
}

// tidy sorts the measures, and leaves out those that the keys give.
func (s *Spec) tidy() {
	s.Measures = slices.DeleteFunc(s.Measures, func(m Measure) bool { return s.Keys.cover(m.asKeys()) })
	slices.SortFunc(s.Measures, func(a, b Measure) int {
		return cmp.Or(strings.Compare(a.Field, b.Field), strings.Compare(a.Formula, b.Formula), cmp.Compare(a.Func, b.Func))
	})
	s.Measures = slices.Compact(s.Measures)
}

func (s *Spec) fitsLimits() bool {
	return len(s.Keys) <= maxKeys && len(s.Measures) <= maxMeasures && !slices.ContainsFunc(s.Keys, func(k engine.ClassKey) bool { return len(k.Cuts) > maxCuts })
}

// String describes the table, as in: count(*), sum("bytes") by "region", "ms" cut at [250].
func (s *Spec) String() string {
	text := strings.Join(append([]string{"count(*)"}, sql.Map(s.Measures, Measure.String)...), ", ")
	if len(s.Keys) == 0 {
		return text
	}
	return text + " by " + strings.Join(sql.Map(s.Keys, func(k engine.ClassKey) string {
		switch k.Detail {
		case engine.Presence:
			return quote(k.Field) + " IS NULL"
		case engine.Ranges:
			return fmt.Sprint(quote(k.Field), " cut at ", k.Cuts)
		}
		return quote(k.Field)
	}), ", ")
}

// A Set is the tables that a summary is to have. A wish for a table is a set of one.
type Set []Spec

// Serves reports whether the set has a table for each of a wish's, with cells that are asked to be as fine.
func (set Set) Serves(wish Set) bool {
	for i := range wish {
		if !slices.ContainsFunc(set, func(s Spec) bool { return s.covers(&wish[i]) && s.hasCellsFor(wish[i].Width) }) {
			return false
		}
	}
	return true
}

// Fields returns those that the tables read, besides time. They are sorted.
func (set Set) Fields() (fields []string) {
	for _, s := range set {
		for _, k := range s.Keys {
			fields = append(fields, k.Field)
		}
		for _, m := range s.Measures {
			fields = append(fields, m.fields()...)
		}
	}
	slices.Sort(fields)
	return slices.DeleteFunc(slices.Compact(fields), func(field string) bool { return field == sql.TimeField })
}

func (set Set) String() string {
	return strings.Join(sql.Map(set, func(s Spec) string { return s.String() }), "; ")
}

// ErrUnreadable means that a set or a summary is damaged, or is of a build to which SQL means something else. It must be made anew.
var ErrUnreadable = errors.New("the summary can't be read by this build")

// Encode returns what ParseSet reads. Equal sets give the same.
func (set Set) Encode() string { return string(set.append(nil)) }

// ParseSet fails with ErrUnreadable.
func ParseSet(encoded string) (Set, error) {
	r := wire.NewReader([]byte(encoded))
	set := readSet(r)
	if r.Done() != nil {
		return nil, ErrUnreadable
	}
	return set, nil
}

func (set Set) append(dst []byte) []byte {
	dst = wire.AppendUvarint(wire.AppendUint32(dst, edition), len(set))
	for _, s := range set {
		dst = wire.AppendUvarint(dst, len(s.Keys))
		for _, k := range s.Keys {
			dst = wire.AppendUvarint(append(wire.AppendString(dst, k.Field), byte(k.Detail)), len(k.Cuts))
			for _, cut := range k.Cuts {
				dst = wire.AppendUint64(dst, math.Float64bits(cut))
			}
		}
		dst = wire.AppendUvarint(dst, len(s.Measures))
		for _, m := range s.Measures {
			dst = wire.AppendString(wire.AppendString(append(dst, byte(m.Func)), m.Field), m.Formula)
		}
		dst = wire.AppendVarint(wire.AppendString(dst, s.Only), s.Width)
		for _, n := range []int64{s.size.events, s.size.taken, s.size.classes, s.size.single, s.size.bytes} {
			dst = wire.AppendVarint(dst, n)
		}
	}
	return dst
}

func readSet(r *wire.Reader) (set Set) {
	if r.Uint32() != edition {
		r.Fail()
	}
	for range r.Count(4) {
		var s Spec
		for range r.Count(3) {
			k := engine.ClassKey{Field: r.Text(), Detail: engine.Detail(r.Byte())}
			for range r.Count(8) {
				k.Cuts = append(k.Cuts, math.Float64frombits(r.Uint64()))
			}
			if k.Detail > engine.Values || (k.Detail == engine.Ranges) != (len(k.Cuts) > 0) {
				r.Fail()
			}
			s.Keys = append(s.Keys, k)
		}
		for range r.Count(3) {
			m := Measure{Func: sql.AggFunc(r.Byte()), Field: r.Text(), Formula: r.Text()}
			if f, stored := engine.StoredAs(&sql.Agg{Func: m.Func}); !stored || f != m.Func {
				r.Fail()
			}
			s.Measures = append(s.Measures, m)
		}
		s.Only, s.Width = r.Text(), r.Varint()
		s.size = size{r.Varint(), r.Varint(), r.Varint(), r.Varint(), r.Varint()}
		if s.Width < 0 {
			r.Fail()
		}
		set = append(set, s)
	}
	return set
}
