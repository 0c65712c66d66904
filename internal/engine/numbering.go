package engine

import (
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/lanternwatch/shardlog/internal/exact"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/wire"
)

// Distinct values cannot be abridged, but they need not be spelled out. The node
// that will count them names its dictionaries in the Ask. Each writer remembers
// how those number its own values, and sends sets of their numbers, which the
// reader only has to unite. A value whose number the writer does not know is
// spelled out as ever, and the writer then learns it in a Lesson.
//
// So a value may arrive both ways. Only the dictionary's owner can tell, and so
// only it may count. Any other reader keeps the numbers apart and passes them on.

const (
	// refused is in a translation for a value that will never have a number there.
	refused = 1
	// A lesson is worth a call from minLessonKeys, and has lessonKeys at most.
	minLessonKeys = 64
	lessonKeys    = 1 << 15
	// Sets of spreadBytes take milliseconds to translate, and are cut into maxSpread parts.
	spreadBytes = 512 << 10
	maxSpread   = 16
)

// Numbering returns what to put in an Ask for a partial of s to merge the replies.
func (s *Shared) Numbering() (ids []DictionaryID) {
	for i, agg := range s.plan.Aggs {
		if d := s.countedBy(agg); d != nil {
			ids = append(ids, make([]DictionaryID, i-len(ids))...)
			ids = append(ids, d.id)
		}
	}
	return ids
}

// theirs is the values of a count(DISTINCT) that are known by their numbers in
// another node's dictionary.
type theirs struct {
	exact.Sets
	id DictionaryID // zero until there are any
}

// appendNumbered writes the values that the reader's dictionary is known to have
// as its numbers, after the others.
func (d *distinct) appendNumbered(dst []byte, how encoding) []byte {
	var to DictionaryID
	if d.place < len(how.ask.Numbering) {
		to = how.ask.Numbering[d.place]
	}
	mine := d.values.dictionary
	var refs translation
	switch {
	case d.theirs.id != DictionaryID{} && d.theirs.id != to:
		to = d.theirs.id
	case mine != nil && to != DictionaryID{} && !how.shared:
		length := mine.length()
		refs = mine.outward.get(to, length, d.shared.Size()/2, mine.translationRoom())
	}
	if d.theirs.Grow(d.groups); refs == nil {
		dst = append(d.appendOwn(dst, how), to[:]...)
		for g := range uint32(d.groups) {
			dst = d.theirs.Append(dst, g)
		}
		return dst
	}

	parts, p := make([]translated, 1), d.values.partial
	if p.Spread != nil && (d.shared.Size() >= spreadBytes || p.shared.hurry) {
		parts = make([]translated, min(d.groups, maxSpread))
	}
	work := func(i int) { parts[i] = d.translate(refs, i*d.groups/len(parts), (i+1)*d.groups/len(parts)) }
	if len(parts) == 1 {
		work(0)
	} else {
		p.Spread(len(parts), work)
	}
	rest := distinct{values: d.values, own: d.own, groups: d.groups}
	rest.shared.Grow(d.groups)
	for _, part := range parts {
		for g, unknown := range part.unknown {
			rest.shared.AddTo(g, unknown)
		}
		if part.known {
			p.shortcuts |= Numbers
		}
	}
	d.planLesson(to, refs, &rest.shared)
	dst = append(rest.appendSpelledOut(dst), to[:]...)
	for _, part := range parts {
		dst = append(dst, part.sets...)
	}
	return dst
}

// translated is some groups' sets in another node's numbers, and what had none there.
type translated struct {
	sets    []byte
	known   bool // whether the sets hold anything
	unknown map[uint32][]uint32
}

// translate only reads d, so that ranges of groups can go side by side.
func (d *distinct) translate(refs translation, from, to int) translated {
	t := translated{unknown: map[uint32][]uint32{}}
	var (
		lister exact.Lister
		packer exact.Packer
		ids    []uint32
	)
	for g := uint32(from); g < uint32(to); g++ {
		var unknown []uint32
		if ids, unknown = refs.apply(lister.AppendIDs(ids[:0], &d.shared, g), nil); len(unknown) > 0 {
			t.unknown[g] = unknown
		}
		ids = lister.AppendIDs(ids, &d.theirs.Sets, g)
		t.sets, t.known = packer.Append(t.sets, ids), t.known || len(ids) > 0
	}
	return t
}

// apply replaces numbers by their translations, and moves those that have none to unknown.
func (t translation) apply(numbers, unknown []uint32) (known, _ []uint32) {
	n := 0
	for _, number := range numbers {
		var ref uint32
		if int(number) < len(t) {
			ref = t[number].Load()
		}
		if ref < sharedRef {
			unknown = append(unknown, number)
			continue
		}
		numbers[n] = ref - sharedRef
		n++
	}
	return numbers[:n], unknown
}

func (d *distinct) mergeNumbered(in *input, groups []uint32) {
	var id DictionaryID
	copy(id[:], in.Raw(len(id)))
	sets, limit := &d.theirs.Sets, maxDictionaryKeys
	if mine := d.values.dictionary; mine != nil && mine.id == id {
		sets, limit = &d.shared, mine.length()
	} else if id == (DictionaryID{}) {
		limit = 0
	} else if d.theirs.id != (DictionaryID{}) && d.theirs.id != id {
		in.Fail()
	} else {
		d.theirs.id = id
	}
	sets.Grow(d.groups)
	for i, g := range groups {
		if sets.MergeChecked(g, &in.Reader, limit); in.Err() != nil || i%batchKeys == batchKeys-1 && !d.values.partial.charge(0) {
			return
		}
	}
}

// Lesson is the values that an encoding spelled out for want of their numbers in
// the reader's dictionary. Leaving it unlearned costs only time.
type Lesson struct {
	// Field is whose values they are.
	Field string

	from    *Dictionary
	to      DictionaryID
	refs    translation
	numbers []uint32 // in from
}

// Lessons returns those of the latest Append. They outlive the partial.
func (p *Partial) Lessons() []*Lesson { return p.lessons }

func (d *distinct) planLesson(to DictionaryID, refs translation, spelled *exact.Sets) {
	l, p := &Lesson{Field: d.values.exprs[0].Name, from: d.values.dictionary, to: to, refs: refs}, d.values.partial
	if l.from.learning.Load() {
		return
	}
	used, _ := spelled.Union()
	for i, word := range used {
		for ; word != 0; word &= word - 1 {
			if number := 64*i + bits.TrailingZeros64(word); number < len(refs) && refs[number].Load() == 0 {
				l.numbers = append(l.numbers, uint32(number))
			}
		}
	}
	if len(l.numbers) >= minLessonKeys || len(l.numbers) > 0 && p.shared.hurry {
		p.lessons = append(p.lessons, l)
	}
}

// Learn has ask put questions to the reader's Dictionary.Answer, until one fails.
// A dictionary takes one lesson at a time, and drops the others.
func (l *Lesson) Learn(ask func(question []byte) (answer []byte, err error)) error {
	if !l.from.learning.CompareAndSwap(false, true) {
		return nil
	}
	defer l.from.learning.Store(false)
	keys := l.from.keys()
	for numbers := range slices.Chunk(l.numbers, lessonKeys) {
		question := wire.AppendUvarint(slices.Clone(l.to[:]), len(numbers))
		for _, number := range numbers {
			question = wire.AppendBytes(question, keys.key(number))
		}
		answer, err := ask(question)
		if err != nil {
			return err
		}
		if len(answer) != 4*len(numbers) {
			return ErrMalformed
		}
		r := wire.NewReader(answer)
		for _, number := range numbers {
			learn(&l.refs[number], r.Uint32())
		}
	}
	return nil
}

func learn(entry *atomic.Uint32, ref uint32) {
	if ref < sharedRef || ref >= noRef {
		ref = refused
	}
	entry.Store(ref)
}

// Answer numbers the values in a question from Lesson.Learn. It fails if that was
// meant for another dictionary.
func (d *Dictionary) Answer(question []byte) ([]byte, error) {
	in := input{Reader: *wire.NewReader(question)}
	if string(in.Raw(len(d.id))) != string(d.id[:]) {
		return nil, ErrMalformed
	}
	n := in.Count(2)
	answer := make([]byte, 0, 4*n)
	var batch [batchKeys][]byte
	var refs [batchKeys]uint32
	for ; n > 0; n -= len(batch) {
		keys := batch[:min(n, len(batch))]
		if in.keys(keys); slices.ContainsFunc(keys, func(key []byte) bool { return !holdsValues(key, 1) }) {
			return nil, ErrMalformed
		}
		d.refer(keys, refs[:])
		for _, ref := range refs[:len(keys)] {
			answer = wire.AppendUint32(answer, ref)
		}
	}
	return answer, in.Done()
}

// WantsLeader reports whether replies to the plan gain from an Ask's Numbering.
func WantsLeader(plan *sql.Plan) bool {
	return slices.ContainsFunc(plan.Aggs, func(agg *sql.Agg) bool {
		return agg.Func == sql.AggCountDistinct && agg.Arg.Op == sql.OpSlot && !agg.Arg.IsTime()
	})
}

// countedBy returns the dictionary of a count(DISTINCT), or nil.
func (s *Shared) countedBy(agg *sql.Agg) *Dictionary {
	if agg.Func != sql.AggCountDistinct {
		return nil
	}
	return s.dictionaryFor([]*sql.Expr{agg.Arg})
}
