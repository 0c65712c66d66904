package agg

import (
	"github.com/lanternwatch/shardlog/internal/engine/dict"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/exact"
)

// Distinct values cannot be pruned, but they need not be spelled out. The node
// that will count them names its dictionaries in the Ask. Each writer remembers
// how those number its own values, and sends sets of their numbers, which the
// reader only has to unite. A value whose number the writer does not know is
// spelled out as ever, and the writer then learns it in an IDLookup.
//
// So a value may arrive both ways. Only the dictionary's owner can tell, and so
// only it may count. Any other reader keeps the numbers apart and passes them on.

const (
	// Sets of spreadBytes take milliseconds to translate, and are cut into maxSpread parts.
	spreadBytes = 512 << 10
	maxSpread   = 16
)

// theirs is the values of a count(DISTINCT) that are known by their numbers in
// another node's dictionary.
type theirs struct {
	exact.Sets
	id dict.DictionaryID // zero until there are any
}

// appendNumbered writes the values that the reader's dictionary is known to have
// as its numbers, after the others.
func (d *distinct) appendNumbered(dst []byte, how Encoding) []byte {
	var to dict.DictionaryID
	if d.place < len(how.Ask.Numbering) {
		to = how.Ask.Numbering[d.place]
	}
	mine := d.values.Dictionary
	var refs dict.IDMap
	switch {
	case d.theirs.id != dict.DictionaryID{} && d.theirs.id != to:
		to = d.theirs.id
	case mine != nil && to != dict.DictionaryID{} && !how.Shared:
		refs = mine.IDMapTo(to, d.shared.Size()/2)
	}
	d.theirs.Grow(d.groups)
	if refs == nil {
		dst = append(d.appendOwn(dst, how), to[:]...)
		for g := range uint32(d.groups) {
			dst = d.theirs.Append(dst, g)
		}
		return dst
	}

	parts, env := make([]translated, 1), d.values.env
	if how.Spread != nil && (d.shared.Size() >= spreadBytes || env.Hurry) {
		parts = make([]translated, min(d.groups, maxSpread))
	}
	work := func(i int) { parts[i] = d.translate(refs, i*d.groups/len(parts), (i+1)*d.groups/len(parts)) }
	if len(parts) == 1 {
		work(0)
	} else {
		how.Spread(len(parts), work)
	}
	rest := distinct{values: d.values, own: d.own, groups: d.groups}
	rest.shared.Grow(d.groups)
	for _, part := range parts {
		for g, unknown := range part.unknown {
			rest.shared.AddTo(g, unknown)
		}
		if part.known {
			env.Shortcuts |= Numbers
		}
	}
	d.planLookup(to, refs, &rest.shared)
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
func (d *distinct) translate(refs dict.IDMap, from, to int) translated {
	t := translated{unknown: map[uint32][]uint32{}}
	var (
		lister exact.Lister
		packer exact.Packer
		ids    []uint32
	)
	for g := uint32(from); g < uint32(to); g++ {
		var unknown []uint32
		ids, unknown = refs.Apply(lister.AppendIDs(ids[:0], &d.shared, g), nil)
		if len(unknown) > 0 {
			t.unknown[g] = unknown
		}
		ids = lister.AppendIDs(ids, &d.theirs.Sets, g)
		t.sets, t.known = packer.Append(t.sets, ids), t.known || len(ids) > 0
	}
	return t
}

func (d *distinct) mergeNumbered(in *Input, groups []uint32) {
	var id dict.DictionaryID
	copy(id[:], in.Raw(len(id)))
	sets, limit := &d.theirs.Sets, dict.MaxDictionaryKeys
	if mine := d.values.Dictionary; mine != nil && mine.ID == id {
		sets, limit = &d.shared, mine.Len()
	} else if id == (dict.DictionaryID{}) {
		limit = 0
	} else if d.theirs.id != (dict.DictionaryID{}) && d.theirs.id != id {
		in.Fail()
	} else {
		d.theirs.id = id
	}
	sets.Grow(d.groups)
	for i, g := range groups {
		sets.MergeChecked(g, &in.Reader, limit)
		if in.Err() != nil || i%vector.BatchKeys == vector.BatchKeys-1 && !d.values.env.Charge(0) {
			return
		}
	}
}

// planLookup notes the values that were spelled out, if they are worth a call to learn their numbers.
func (d *distinct) planLookup(to dict.DictionaryID, refs dict.IDMap, spelled *exact.Sets) {
	env, least := d.values.env, 64
	if env.Hurry {
		least = 1
	}
	lookup := d.values.Dictionary.NewIDLookup(d.values.exprs[0].Name, to, refs, spelled, least)
	if lookup != nil {
		env.Lookups = append(env.Lookups, lookup)
	}
}
