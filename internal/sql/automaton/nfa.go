// Package automaton matches patterns at a cost for each byte of text that is known
// in advance, and small. Go's regexp may follow a thread for every instruction of
// a pattern at every byte, which for a list of 500 addresses comes to many seconds
// over one long value. Here the threads are bits, and advance 64 at a time.
package automaton

import (
	"math/bits"
	"regexp/syntax"
	"slices"
	"unicode/utf8"
)

// Limits on building one NFA.
const (
	maxBuildWork = 1 << 21 // instructions and intervals visited
	maxMaskWords = 1 << 17 // in the masks of all classes of characters
)

// NFA reports whether a regular expression matches anywhere in a text, as
// regexp.MatchString does. It is immutable.
//
// It is a Glushkov automaton, simulated in bit-parallel. A position is an
// instruction that consumes a character, and a set of positions is a bit mask.
// Most positions are followed only by the next one, which a shift takes care of.
type NFA struct {
	alphabet alphabet
	// accepts holds for each class of characters the positions that consume it.
	accepts [][]uint64
	// moves depends on the characters before and after, as ^, $ and \b do.
	moves [contexts][contexts]*moves
	cost  int
}

// moves says where threads go between one character and the next.
type moves struct {
	matchesEmpty bool
	start        []uint64 // the positions at which a match can start
	final        []uint64 // those after which the pattern has matched
	shifted      []uint64 // those that are followed by just the next one
	jumping      []uint64 // all others that are followed by any
	// jumpOf gives for each jumping position an index into jumps. Positions that
	// end the branches of one alternation share theirs.
	jumpOf []int32
	jumps  [][]maskWord
}

// maskWord is one word of a sparse set of positions.
type maskWord struct {
	index int
	bits  uint64
}

// Cost bounds the words that Match handles for each character of text. Each takes
// a nanosecond or two.
func (n *NFA) Cost() int { return n.cost }

// Match reports whether the pattern matches anywhere in text.
func (n *NFA) Match(text string) bool { return n.MatchWhile(text, nil) }

// stretch is about how many bytes are read between two calls of a proceed function.
const stretch = 1024

// MatchWhile is Match that tells proceed, if set, of each stretch of text that it has
// read. If proceed returns false it gives up, and the result means nothing.
func (n *NFA) MatchWhile(text string, proceed func(bytes int) bool) bool {
	told := 0
	words := len(n.accepts[0])
	var short [8]uint64
	scratch := append(short[:0], make([]uint64, 2*words)...)
	consumed, waiting := scratch[:words], scratch[words:]
	before := atEdge
	for at, r := range text {
		if at-told >= stretch {
			if proceed != nil && !proceed(at-told) {
				return false
			}
			told = at
		}
		var class int
		if r < utf8.RuneSelf {
			class = int(n.alphabet.ascii[r])
		} else {
			class = n.alphabet.classOf(r)
		}
		after := n.alphabet.context[class]
		if n.moves[before][after].advance(consumed, waiting) {
			return true
		}
		for i, accepted := range n.accepts[class] {
			consumed[i] = waiting[i] & accepted
		}
		before = after
	}
	return n.moves[before][atEdge].advance(consumed, waiting)
}

// advance reports whether the pattern has matched, given the positions that consumed
// the last character. If not, it sets waiting to those that may consume the next.
func (m *moves) advance(consumed, waiting []uint64) (matched bool) {
	var carry, final, jumping uint64
	for i, word := range consumed {
		shifted := word & m.shifted[i]
		waiting[i] = m.start[i] | shifted<<1 | carry
		carry = shifted >> 63
		final |= word & m.final[i]
		jumping |= word & m.jumping[i]
	}
	if final != 0 || m.matchesEmpty {
		return true
	}
	if jumping == 0 {
		return false
	}
	last := int32(-1)
	for i, word := range consumed {
		for word &= m.jumping[i]; word != 0; word &= word - 1 {
			jump := m.jumpOf[64*i+bits.TrailingZeros64(word)]
			if jump == last {
				continue
			}
			last = jump
			for _, to := range m.jumps[jump] {
				waiting[to.index] |= to.bits
			}
		}
	}
	return false
}

// Compile builds the NFA of a parsed pattern. It returns nil for the few that would
// take too much time or memory to build, such as (a?){1000}(b?){1000}.
func Compile(pattern *syntax.Regexp) *NFA {
	program, err := syntax.Compile(pattern.Simplify())
	if err != nil {
		return nil
	}
	b := builder{program: program, positionOf: make([]int, len(program.Inst)), visitedIn: make([]int, len(program.Inst))}
	var asserted syntax.EmptyOp
	for pc, inst := range program.Inst {
		switch inst.Op {
		case syntax.InstEmptyWidth:
			asserted |= syntax.EmptyOp(inst.Arg)
		case syntax.InstRune, syntax.InstRune1, syntax.InstRuneAny, syntax.InstRuneAnyNotNL:
			b.positionOf[pc] = len(b.positions)
			b.positions = append(b.positions, &program.Inst[pc])
		}
	}
	b.words = len(b.positions)/64 + 1

	n := &NFA{}
	n.alphabet, n.accepts = b.alphabet()
	built := map[syntax.EmptyOp]*moves{}
	for before, previous := range exampleOf {
		for after, next := range exampleOf {
			holding := syntax.EmptyOpContext(previous, next) & asserted
			if built[holding] == nil {
				built[holding] = b.moves(holding)
			}
			if b.exhausted() {
				return nil
			}
			n.moves[before][after] = built[holding]
			n.cost = max(n.cost, built[holding].cost())
		}
	}
	return n
}

// cost is that of a character at which every position has a thread.
func (m *moves) cost() int {
	cost, last := 4+2*len(m.start), int32(-1)
	for position, jump := range m.jumpOf {
		if m.jumping[position/64]>>(position%64)&1 == 0 {
			continue
		}
		cost++
		if jump != last {
			cost += len(m.jumps[jump])
		}
		last = jump
	}
	return cost
}

// builder holds what is needed only while an NFA is built. Once it is exhausted,
// its methods return at once with results that mean nothing.
type builder struct {
	program    *syntax.Prog
	positions  []*syntax.Inst
	positionOf []int // by instruction
	words      int   // in a set of positions
	work       int

	closures  int
	visitedIn []int // the last closure that visited each instruction
}

func (b *builder) exhausted() bool { return b.work > maxBuildWork }

func setBit(mask []uint64, bit int) { mask[bit/64] |= 1 << (bit % 64) }

// moves builds the moves between two characters at which the given assertions hold.
func (b *builder) moves(holding syntax.EmptyOp) *moves {
	newMask := func() []uint64 { return make([]uint64, b.words) }
	m := &moves{start: newMask(), final: newMask(), shifted: newMask(), jumping: newMask(), jumpOf: make([]int32, len(b.positions))}
	first, matchesEmpty := b.closure(uint32(b.program.Start), holding)
	m.matchesEmpty = matchesEmpty
	for _, position := range first {
		setBit(m.start, position)
	}
	jumpTo := map[uint32]int32{} // by the instruction that a position leads to
	for position, inst := range b.positions {
		jump, known := jumpTo[inst.Out]
		if !known {
			next, matches := b.closure(inst.Out, holding)
			if matches {
				setBit(m.final, position)
				continue
			}
			if len(next) == 1 && next[0] == position+1 {
				setBit(m.shifted, position)
				continue
			}
			jump = int32(len(m.jumps))
			jumpTo[inst.Out] = jump
			m.jumps = append(m.jumps, sparse(next))
		}
		setBit(m.jumping, position)
		m.jumpOf[position] = jump
	}
	return m
}

func sparse(positions []int) []maskWord {
	slices.Sort(positions)
	var words []maskWord
	for _, position := range positions {
		if len(words) == 0 || words[len(words)-1].index != position/64 {
			words = append(words, maskWord{index: position / 64})
		}
		words[len(words)-1].bits |= 1 << (position % 64)
	}
	return words
}

// closure returns the positions that an instruction leads to without consuming a
// character, or reports that it leads to a match.
func (b *builder) closure(from uint32, holding syntax.EmptyOp) (positions []int, matches bool) {
	b.closures++
	for stack := []uint32{from}; len(stack) > 0 && !b.exhausted(); b.work++ {
		pc := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		if b.visitedIn[pc] == b.closures {
			continue
		}
		b.visitedIn[pc] = b.closures
		switch inst := &b.program.Inst[pc]; inst.Op {
		case syntax.InstMatch:
			return nil, true
		case syntax.InstFail:
		case syntax.InstAlt, syntax.InstAltMatch:
			stack = append(stack, inst.Out, inst.Arg)
		case syntax.InstCapture, syntax.InstNop:
			stack = append(stack, inst.Out)
		case syntax.InstEmptyWidth:
			if syntax.EmptyOp(inst.Arg)&^holding == 0 {
				stack = append(stack, inst.Out)
			}
		default:
			positions = append(positions, b.positionOf[pc])
		}
	}
	return positions, false
}
