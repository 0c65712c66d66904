package engine

import (
	"math"

	"github.com/lanternwatch/shardlog/internal/wire"
)

// maxWholeGroups bounds the groups that a reader may ask for by name.
const maxWholeGroups = 4096

// Ask is what the reader of an encoded partial can make do with. The zero Ask
// gets all of it, in a form that any partial of the plan can merge.
type Ask struct {
	// Abridged lets the writer leave out what it judges not to matter to the
	// answer: the groups far behind in a top N, and the numbers far from a
	// percentile. It says how much that may come to, and Finish checks.
	Abridged bool
	// Share is about how much of the query's rows the writer has, from 0 to 1.
	Share float64
	// Whole has the keys of groups that are not to be abridged all the same.
	Whole [][]byte
	// Numbering has, by aggregate, the dictionary whose numbers may stand for the
	// values that it counts, or zero.
	Numbering []DictionaryID
}

// Append encodes the ask.
func (a *Ask) Append(dst []byte) []byte {
	dst = wire.AppendUvarint(wire.AppendUint64(wire.AppendBool(dst, a.Abridged), math.Float64bits(a.Share)), len(a.Whole))
	for _, key := range a.Whole {
		dst = wire.AppendBytes(dst, key)
	}
	dst = wire.AppendUvarint(dst, len(a.Numbering))
	for _, id := range a.Numbering {
		dst = append(dst, id[:]...)
	}
	return dst
}

// ReadAsk reads what Append wrote, and shares its memory.
func ReadAsk(r *wire.Reader) Ask {
	a := Ask{Abridged: r.Bool(), Share: math.Float64frombits(r.Uint64())}
	if !(a.Share >= 0 && a.Share <= 1) {
		r.Fail()
	}
	for range r.Count(1) {
		a.Whole = append(a.Whole, r.Bytes())
	}
	a.Numbering = make([]DictionaryID, r.Count(len(DictionaryID{})))
	for i := range a.Numbering {
		copy(a.Numbering[i][:], r.Raw(len(DictionaryID{})))
	}
	return a
}

// Doubt is the error of Finish when what was left out of abridged partials may
// have changed the answer. The partial can still be encoded.
type Doubt struct {
	// Next is what to ask for instead. Since the query then starts again, nothing
	// has to be kept for it. At most the third try is not abridged.
	Next Ask
}

func (*Doubt) Error() string { return "too much was left out of the partial results" }

// doubts gathers the groups whose values are not known well enough.
type doubts struct {
	groups map[uint32]struct{}
	// hopeless is set if groups that nobody has named may matter too.
	hopeless bool
}

func (d *doubts) add(group uint32) {
	if d.hopeless = d.hopeless || len(d.groups) == maxWholeGroups; d.hopeless {
		return
	}
	if d.groups == nil {
		d.groups = map[uint32]struct{}{}
	}
	d.groups[group] = struct{}{}
}

// doubt returns a *Doubt if there is any about replies to the ask.
func (g *groups) doubt(asked *Ask) error {
	d := g.doubts
	switch g.doubts = (doubts{}); {
	case !d.hopeless && len(d.groups) == 0:
		return nil
	case d.hopeless || len(asked.Whole) > 0:
		return &Doubt{}
	}
	next := Ask{Abridged: true, Share: asked.Share}
	for group := range d.groups {
		var key []byte
		if g.keyed() {
			key = append(key, g.table.key(group)...)
		}
		next.Whole = append(next.Whole, key)
	}
	return &Doubt{next}
}

// named returns the groups that have the keys.
func (g *groups) named(keys [][]byte) map[uint32]bool {
	if len(keys) == 0 {
		return nil
	}
	if !g.keyed() {
		return map[uint32]bool{0: true}
	}
	found, t := map[uint32]bool{}, &g.table
	for i := range keys {
		id := [1]uint32{notFound}
		if number, ok := t.dictionary.find(keys[i]); !ok {
			t.own.reserve(1)
			t.own.index()
			t.own.find(keys[i:i+1], id[:])
		} else if g.openPage(number / pageWidth); int(number) < len(t.stubs) {
			id[0] = t.stubs[number] - 1
		}
		if id[0] != notFound {
			found[id[0]] = true
		}
	}
	return found
}
