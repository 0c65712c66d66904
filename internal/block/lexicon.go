package block

import (
	"sync"

	"github.com/lanternwatch/shardlog/internal/base/intern"
)

// A Numberer gives strings numbers from zero up, for good. It is safe for concurrent use.
type Numberer interface {
	// NumberStrings sets numbers for some entries of a list, or reports that it has none for one of them.
	NumberStrings(list *Strings, entries, numbers []uint32) bool
	// Len is above every number so far. Not all that are below it need stand for strings.
	Len() int
	StringAt(number int) string
	// Warm has the strings of some numbers fetched from memory together. It may overwrite the numbers.
	Warm(numbers []uint32)
	FindString(text string) (number uint32, ok bool)
}

// A Lexicon lets the tables of many appenders have a Numberer's numbers for their codes of one field. They then hold
// none of its strings, and a reader that wants those numbers looks nothing up. It is safe for concurrent use.
type Lexicon struct {
	Numberer Numberer

	mu sync.Mutex
	// noted has the notes of all of its columns.
	noted *Column
	// Of the latest rows, so many brought a new string.
	rows, novel int
}

// number reports false from when nearly every row has brought a new string, as ids of events do.
func (l *Lexicon) number(p *columnPart, entries, numbers []uint32) bool {
	if !l.isOpen() {
		return false
	}
	before := l.Numberer.Len()
	ok := l.Numberer.NumberStrings(&p.Dict, entries, numbers)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.rows, l.novel = l.rows+len(p.from), l.novel+min(l.Numberer.Len()-before, len(entries))
	return ok
}

func (l *Lexicon) isOpen() bool {
	const sample = 1 << 16
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.rows >= sample {
		if l.novel > l.rows/4*3 {
			return false
		}
		l.rows, l.novel = l.rows/2, l.novel/2
	}
	return true
}

// notes returns the column that keeps those of so many strings.
func (l *Lexicon) notes(entries int) *Column {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.noted = notesFor(l.noted, entries, false)
	return l.noted
}

// Numberer returns the one whose numbers the strings' places are, or nil.
func (s *Strings) Numberer() Numberer { return s.numberer }

// appendNumbered reports false, and adds nothing, if the lexicon does not take all of a part's strings.
func (c *growingColumn) appendNumbered(g *gatherer, p *columnPart, growth float64) bool {
	p.codes = carve(&g.codes, p.Dict.Len())
	clear(p.codes)
	markUsed(p) // A string that only hidden rows have must not get in.
	entries, n := carve(&g.codes, len(p.codes)+1), 0
	for entry, used := range p.codes {
		entries[n] = uint32(entry)
		n += int(used)
	}
	numbers := carve(&g.codes, n)
	if !c.lexicon.number(p, entries[:n], numbers) {
		return false
	}
	for i, number := range numbers {
		p.codes[entries[i]] = number
	}
	c.entries = c.lexicon.Numberer.Len()
	c.appendCodes(p, growth)
	return true
}

// leaveLexicon gives the column strings of its own.
func (c *growingColumn) leaveLexicon() {
	numberer, old := c.lexicon.Numberer, c.codes
	c.lexicon, c.strings, c.bounds = nil, new(intern.Table), []uint32{0}
	numbers, text := make([]uint64, c.count), make([]byte, 0, 128)
	for i := range numbers {
		text = append(text[:0], numberer.StringAt(int(old.At(i)))...)
		numbers[i] = uint64(c.strings.Intern(text))
	}
	c.codes = newUints(nil, c.count, uint64(max(c.strings.Len()-1, 0)))
	storeCodes(c.codes, numbers, 0)
}
