package engine

import (
	"context"
	"maps"
	"math/bits"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// From minJoined conditions on, one pass that looks each value up is quicker than a search for each.
const minJoined = 2

// Finder is Columns that can search for a string without decoding its column.
type Finder interface {
	// Find returns the rows that have the needle, or false if decoding would be as cheap.
	Find(Needle) (rows []uint32, ok bool, err error)
}

// Search is Hide for a caller that must know which delete hid what. For each condition
// it returns, ascending, the rows that it matches and that neither b.Hidden nor an
// earlier condition has.
//
// Conditions of the form field = constant, or field IN (constants), take one pass
// over their field however many there are: a hash join of the column with them.
func Search(ctx context.Context, b Block, criteria []*Criterion) (matches [][]uint32, err error) {
	matches = make([][]uint32, len(criteria))
	joined := make([]bool, len(criteria))
	for _, group := range joinGroups(criteria, b.Header) {
		if err := joinField(ctx, b, criteria, group, matches); err != nil {
			return nil, err
		}
		for _, i := range group {
			joined[i] = true
		}
	}

	b.Hidden = b.Hidden.Clone(b.Header.Rows)
	for i, c := range criteria {
		if !joined[i] && c.MayMatch(b.Header) {
			matches[i], err = searchOne(ctx, b, c.Condition, len(criteria) < minJoined)
			if err != nil {
				return nil, err
			}
		}
		matches[i] = b.Hidden.Add(matches[i][:0], matches[i])
	}
	return matches, nil
}

// searchOne returns rows that match c, among them all that are not hidden.
func searchOne(ctx context.Context, b Block, c *sql.Condition, undecoded bool) (rows []uint32, err error) {
	if finder, can := b.Columns.(Finder); can && undecoded {
		if needle, sole := SoleNeedle(c, b.Header); sole {
			rows, found, err := finder.Find(needle)
			if found || err != nil {
				return rows, err
			}
		}
	}
	after, err := Hide(ctx, b, c)
	if err == nil {
		err = sql.Pause(ctx)
	}
	for i, word := range after {
		for word &^= b.Hidden[i]; word != 0; word &= word - 1 {
			rows = append(rows, uint32(64*i+bits.TrailingZeros64(word)))
		}
	}
	return rows, err
}

// joinGroups lists the indexes of the equalities that are to be joined with a block together.
// Those of a group have one field, and take in the same part of the block's times.
func joinGroups(criteria []*Criterion, h *block.Header) (groups [][]int) {
	type key struct {
		field string
		times sql.Range
	}
	byKey := map[key][]int{}
	for i, c := range criteria {
		times := c.Range.Intersect(sql.Range{Min: h.MinTime, Max: h.MaxTime})
		if c.isEquality && c.MayMatch(h) {
			k := key{c.Fields[0], times}
			byKey[k] = append(byKey[k], i)
		}
	}
	for _, group := range byKey {
		if len(group) >= minJoined || slices.ContainsFunc(group, func(i int) bool { return criteria[i].Condition == nil }) {
			groups = append(groups, group)
		}
	}
	return groups
}

// joinField gives each row of a field to the first of the group that names its value.
func joinField(ctx context.Context, b Block, criteria []*Criterion, group []int, matches [][]uint32) error {
	first, end := b.Header.Find(criteria[group[0]].Fields[0])
	for i := first; i < end; i++ {
		t, _ := vector.SoleType(b.Header, i, i+1)
		wanted := map[value.Value]int{}
		for _, index := range slices.Backward(group) {
			for v := range criteria[index].eachValue() {
				if v.Type() == t {
					wanted[v] = index
				}
			}
		}
		if len(wanted) == 0 {
			continue
		}
		column, err := b.Columns.Column(i)
		if err != nil {
			return err
		}
		joinColumn(column, wanted, matches)
	}
	if end-first > 1 { // The field's types lie in columns of their own.
		for _, index := range group {
			slices.Sort(matches[index])
		}
	}
	if within := criteria[group[0]].Range; !within.Covers(b.Header.MinTime, b.Header.MaxTime) {
		times, err := b.Columns.Column(block.TimeColumn)
		if err != nil {
			return err
		}
		for _, index := range group {
			matches[index] = slices.DeleteFunc(matches[index], func(row uint32) bool { return !within.Contains(times.Int(int(row))) })
		}
	}
	return sql.Pause(ctx)
}

func joinColumn(c *block.Column, wanted map[value.Value]int, matches [][]uint32) {
	var found []uint32 // numbers of values, and then their rows
	var owners []int
	if c.Kind == block.String {
		found, owners = joinStrings(c, wanted)
	} else {
		for i := range c.Count {
			if owner, ok := wanted[vector.ValueAt(c, i)]; ok {
				found, owners = append(found, uint32(i)), append(owners, owner)
			}
		}
	}
	c.Present.RowsOf(found)
	for i, row := range found {
		matches[owners[i]] = append(matches[owners[i]], row)
	}
}

// joinStrings looks up each of the dictionary's strings once.
func joinStrings(c *block.Column, wanted map[value.Value]int) (found []uint32, owners []int) {
	byText := make(map[string]int, len(wanted))
	for v, owner := range wanted {
		byText[v.Str()] = owner
	}
	// Nearly every string is none of them, which its ending shows far sooner than its hash.
	var endings [1 << endingBits / 64]uint64
	for text := range byText {
		e := endingOf(text)
		endings[e/64] |= 1 << (e % 64)
	}
	ownerOf, hit := map[uint64]int{}, make([]bool, c.Dict.Len())
	for entry := range hit {
		text := c.Dict.At(entry)
		if e := endingOf(text); endings[e/64]>>(e%64)&1 == 0 {
			continue
		}
		if owner, ok := byText[text]; ok {
			ownerOf[uint64(entry)], hit[entry] = owner, true
		}
	}
	switch {
	case len(ownerOf) == 0:
		return nil, nil
	case c.Direct:
		for _, entry := range slices.Sorted(maps.Keys(ownerOf)) {
			found, owners = append(found, uint32(entry)), append(owners, ownerOf[entry])
		}
		return found, owners
	}
	found = appendHits(appendHits(appendHits(appendHits(nil, c.Codes.U8, hit), c.Codes.U16, hit), c.Codes.U32, hit), c.Codes.U64, hit)
	for _, i := range found {
		owners = append(owners, ownerOf[c.Codes.At(int(i))])
	}
	return found, owners
}

const endingBits = 16

// endingOf hashes a string's length and its last four bytes.
func endingOf(s string) uint32 {
	n := len(s)
	if n < 4 {
		return uint32(n)
	}
	last := uint32(s[n-4]) | uint32(s[n-3])<<8 | uint32(s[n-2])<<16 | uint32(s[n-1])<<24
	return (last + uint32(n)) * 0x9e3779b1 >> (32 - endingBits)
}

// appendHits appends the places of the codes that are marked.
func appendHits[T block.Uint](places []uint32, codes []T, hit []bool) []uint32 {
	for i, code := range codes {
		if hit[code] {
			places = append(places, uint32(i))
		}
	}
	return places
}
