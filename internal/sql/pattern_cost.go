package sql

import (
	"errors"
	"strconv"
	"strings"
	"unicode/utf8"
)

// What a regular expression costs apart from its steps.
const (
	// maxGroupSteps bounds a pattern's steps times its groups, where the groups are asked for.
	// Go's regexp keeps a copy of all of them for each step, in about 32 bytes a group.
	maxGroupSteps = 1 << 18
	// groupsPerStep is how many groups take as long to copy as a step takes.
	groupsPerStep = 16

	// maxClassWork bounds classWork, each unit of which takes up to workPerClassUnit to compile.
	maxClassWork, workPerClassUnit = 1 << 21, 128
	namedClassWork                 = 4096
	// lastFoldedRune is the last that has another case.
	lastFoldedRune = 0x1e943
)

var (
	errTooManyGroups = errors.New("it has too many groups for its size: write (?:...) for those that are not used")
	errLargeClasses  = errors.New("it has too many large classes of characters")
)

// isStoredDelete reports whether the text was accepted earlier, and so can't be refused.
func (b *builder) isStoredDelete() bool { return b.inDelete && b.meter == nil }

// classWork bounds the work of parsing a pattern's classes, which can't be stopped and may
// leave few steps. To ignore case the parser visits each character of a range, and it
// copies and sorts the table of each \p.
func classWork(pattern string) (work int) {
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

// chargeClasses comes before a constant regular expression is parsed.
func (b *builder) chargeClasses(pattern *Expr) {
	if b.isStoredDelete() {
		return
	}
	work := classWork(pattern.Value.Str())
	if work > maxClassWork {
		b.failPattern(pattern, errLargeClasses)
	}
	b.work(work * workPerClassUnit)
}
