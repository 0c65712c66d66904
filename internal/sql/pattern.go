package sql

import (
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/lanternwatch/shardlog/internal/base/substring"
	"github.com/lanternwatch/shardlog/internal/base/words"
)

// MaxPatternWork bounds a text's length times the steps of all of a query's
// patterns. It comes to a few seconds at worst.
const MaxPatternWork = 1 << 28

const (
	// MaxUnbrokenPatternWork is that bound for one match in a query that can't stop halfway.
	MaxUnbrokenPatternWork = 1 << 26
	// longMatchWork is the meter's work from which a match that can stop halfway is made to.
	longMatchWork = 1 << 25
	// compileSteps is what compiling a pattern is taken to cost.
	compileSteps = 1 << 12
)

// A TextTest is what a condition comes to if its first argument is a string of up to MaxBytes. It then raises no warning.
type TextTest struct {
	Match    func(string) bool
	Sieve    substring.Sieve
	MaxBytes int
	// WorkPerByte is what to charge a Meter.
	WorkPerByte int
}

// TextTest returns the test of a constant pattern or a term. Such a condition is NULL if its first argument is.
func (e *Expr) TextTest() (TextTest, bool) {
	if e.Op != OpCall || e.Fn.Match == nil {
		return TextTest{}, false
	}
	work := byteWork + e.Fn.PatternWork*RegexpStepCost
	most := min(longArgumentBytes, longMatchWork/work)
	if steps := e.Fn.PatternSteps; steps != nil {
		most = min(most, MaxPatternWork / *steps)
	}
	return TextTest{e.Fn.Match, e.Fn.Sieve, most, work}, true
}

// A delete can't fail once it is in the log, and it must not give up on a long
// value either, since that would keep events that it matches or remove events that
// it does not. So under DialectExact its functions have no limits on work or size.
// In their place, a new delete is refused unless its cost is at most a fixed amount
// for each byte of the values that it reads. Stored deletes are never checked again,
// so these rules may change without a new dialect.

// Costs are for each byte of a value, in units of roughly a nanosecond.
const (
	MaxDeleteCost = 16384
	// CallCost is that of a function over a string, which may also build another.
	CallCost = 256
	// RegexpStepCost is that of one step of a pattern that Go's regexp matches.
	RegexpStepCost = 16
)

// What a regular expression costs apart from its steps.
const (
	// MaxGroupSteps bounds a pattern's steps times its groups, where the groups are asked for.
	// Go's regexp keeps a copy of all of them for each step, in about 32 bytes a group.
	MaxGroupSteps = 1 << 18
	// GroupsPerStep is how many groups take as long to copy as a step takes.
	GroupsPerStep = 16

	// MaxClassWork bounds ClassWork, each unit of which takes up to WorkPerClassUnit to compile.
	MaxClassWork, WorkPerClassUnit = 1 << 21, 128
	namedClassWork                 = 4096
	// lastFoldedRune is the last that has another case.
	lastFoldedRune = 0x1e943
)

// ClassWork bounds the work of parsing a pattern's classes, which can't be stopped and may
// leave few steps. To ignore case the parser visits each character of a range, and it
// copies and sorts the table of each \p.
func ClassWork(pattern string) (work int) {
	low, inRange := rune(0), false
	for pattern != "" {
		r, size := utf8.DecodeRuneInString(pattern)
		isDash := r == '-'
		switch {
		case strings.HasPrefix(pattern, `\p`), strings.HasPrefix(pattern, `\P`):
			work += namedClassWork
			r, size = 0, 2
		case strings.HasPrefix(pattern, `\x{`):
			r, size = 0, 3
			digits := pattern[3 : len(pattern)-len(strings.TrimLeft(pattern[3:], "0123456789abcdefABCDEF"))]
			if n, err := strconv.ParseInt(digits, 16, 32); err == nil && strings.HasPrefix(pattern[3+len(digits):], "}") {
				r, size = rune(n), 4+len(digits)
			}
		case strings.HasPrefix(pattern, `\\`):
			size = 2
		}
		if inRange {
			work += int(max(0, min(r, lastFoldedRune)-low))
		}
		if !isDash || inRange {
			low = r
		}
		inRange, pattern = isDash, pattern[size:]
	}
	return work
}

// SearchEvent is search(words) with the event's time as a first argument, which ties it to
// one dataset of a composite statement. It can be evaluated only in that dataset's scan.
const SearchEvent = "search_event"

// SearchTerm returns the term, if e is true only of events in which some field matches one. Such an e never warns.
func (e *Expr) SearchTerm() (words.Term, bool) {
	if e.IsCall("search") || e.IsCall("search_in") && e.Args[0].IsField() {
		return words.Term(e.Args[1].Value.Str()), true
	}
	return "", false
}
