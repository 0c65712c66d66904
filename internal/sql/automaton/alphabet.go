package automaton

import (
	"encoding/binary"
	"regexp/syntax"
	"slices"
	"unicode"
	"unicode/utf8"
)

// context is all that ^, $ and \b can tell of the character on one side of them.
type context uint8

const (
	atEdge context = iota // the text starts or ends there
	atNewline
	atWord
	atOther
	contexts
)

// exampleOf gives a character of each context, as syntax.EmptyOpContext takes them.
var exampleOf = [contexts]rune{atEdge: -1, atNewline: '\n', atWord: 'a', atOther: ' '}

// contextRanges are the characters whose context is not atOther, as pairs of first and last.
var contextRanges = []rune{'\n', '\n', '0', '9', 'A', 'Z', '_', '_', 'a', 'z'}

func contextOf(r rune) context {
	switch {
	case r == '\n':
		return atNewline
	case syntax.IsWordChar(r):
		return atWord
	}
	return atOther
}

// alphabet sorts characters into classes whose members a pattern can't tell apart,
// so that an NFA needs a mask for each class and not for each character.
type alphabet struct {
	// starts are the first characters of intervals that cover Unicode, in order, and
	// classes gives each interval's class.
	starts  []rune
	classes []int32
	ascii   [utf8.RuneSelf]int32
	context []context // by class
}

func (a *alphabet) classOf(r rune) int {
	i, isStart := slices.BinarySearch(a.starts, r)
	if !isStart {
		i--
	}
	return int(a.classes[i])
}

// characterSet is the characters that some positions consume.
type characterSet struct {
	ranges    []rune // pairs of first and last
	positions []int
}

// alphabet also returns, for each class, the positions that consume it.
func (b *builder) alphabet() (a alphabet, accepts [][]uint64) {
	sets := append(b.characterSets(), characterSet{ranges: contextRanges})
	a.starts = []rune{0}
	for _, set := range sets {
		for i := 0; i < len(set.ranges); i += 2 {
			a.starts = append(a.starts, set.ranges[i], set.ranges[i+1]+1)
		}
	}
	slices.Sort(a.starts)
	a.starts = slices.Compact(a.starts)

	within := make([][]int32, len(a.starts)) // the sets that each interval lies in
	for id, set := range sets {
		for i := 0; i < len(set.ranges) && !b.exhausted(); i += 2 {
			first, _ := slices.BinarySearch(a.starts, set.ranges[i])
			for at := first; a.starts[at] <= set.ranges[i+1]; at++ {
				within[at] = append(within[at], int32(id))
				b.work++
			}
		}
	}

	// Two intervals are of one class if they lie in the same sets and have the same context.
	classByKey := map[string]int32{}
	for at, start := range a.starts {
		key := encode(append(within[at], int32(contextOf(start))))
		class, known := classByKey[key]
		if !known {
			class = int32(len(accepts))
			classByKey[key] = class
			a.context = append(a.context, contextOf(start))
			accepts = append(accepts, b.positionsIn(sets, within[at]))
		}
		if b.exhausted() {
			return a, nil
		}
		a.classes = append(a.classes, class)
	}
	for r := range a.ascii {
		a.ascii[r] = int32(a.classOf(rune(r)))
	}
	return a, accepts
}

// positionsIn returns the mask of the positions that consume any of the chosen sets.
func (b *builder) positionsIn(sets []characterSet, chosen []int32) []uint64 {
	mask := make([]uint64, b.words)
	b.work += b.words * (maxBuildWork / maxMaskWords)
	for _, id := range chosen {
		b.work += len(sets[id].positions)
		for _, position := range sets[id].positions {
			setBit(mask, position)
		}
	}
	return mask
}

// characterSets returns the distinct sets that the positions consume.
func (b *builder) characterSets() []characterSet {
	var sets []characterSet
	idByKey := map[string]int{}
	for position, inst := range b.positions {
		ranges := rangesOf(inst)
		b.work += len(ranges)
		if b.exhausted() {
			return nil
		}
		key := encode(ranges)
		id, known := idByKey[key]
		if !known {
			id = len(sets)
			idByKey[key] = id
			sets = append(sets, characterSet{ranges: ranges})
		}
		sets[id].positions = append(sets[id].positions, position)
	}
	return sets
}

func rangesOf(inst *syntax.Inst) []rune {
	switch {
	case inst.Op == syntax.InstRuneAny:
		return []rune{0, unicode.MaxRune}
	case inst.Op == syntax.InstRuneAnyNotNL:
		return []rune{0, '\n' - 1, '\n' + 1, unicode.MaxRune}
	case len(inst.Rune) != 1:
		return inst.Rune
	}
	first := inst.Rune[0]
	ranges := []rune{first, first}
	if inst.Op == syntax.InstRune && syntax.Flags(inst.Arg)&syntax.FoldCase != 0 {
		for r := unicode.SimpleFold(first); r != first; r = unicode.SimpleFold(r) {
			ranges = append(ranges, r, r)
		}
	}
	return ranges
}

func encode(numbers []int32) string {
	key := make([]byte, 0, 4*len(numbers))
	for _, n := range numbers {
		key = binary.LittleEndian.AppendUint32(key, uint32(n))
	}
	return string(key)
}
