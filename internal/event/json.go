package event

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/intern"
	"github.com/lanternwatch/shardlog/internal/block"
)

// jsonState is the scanner's part of the parser. Its functions take an index
// into data and return the one after what they read.
type jsonState struct {
	data []byte
	// lines is set if a newline ends the event instead of being white space.
	lines bool
	// spellings holds the literals that are longer than two words.
	spellings []byte
	// text holds the last string that had escapes.
	text []byte
	// timeStart is where the last value of `time` began that the hot loop left.
	timeStart int
	// stagedKeys have the first of the stages, which are kept for reuse.
	stagedKeys []keyID
	stages     []*stage
}

// guess is the last few keys that came in some place. Producers repeat a few
// layouts, so it is nearly always right, and then a key costs one comparison.
type guess [4]keyID

// literal is how a key was spelled, from its opening quote through the colon.
type literal struct {
	// head is its first bytes, and headBits has a bit for each of those.
	head       [maxStagedKeyBytes]byte
	headBits   uint32
	at, length uint32
	// masks cover as much of the head's first two words.
	masks [2]uint64
}

// noLiteral matches nothing in startsWith. By its length, neither does it in the hot loop.
var noLiteral = literal{head: [maxStagedKeyBytes]byte{1}, headBits: 1}

// maxSpelling leaves out keys padded with escapes or spaces, which bounds spellings.
const maxSpelling = 2 * block.MaxNameBytes

func (p *parser) newLiteral(spelling []byte) literal {
	l := literal{at: uint32(len(p.spellings)), length: uint32(len(spelling))}
	n := copy(l.head[:], spelling)
	l.headBits = 1<<n - 1
	l.masks = [2]uint64{1<<(8*min(n, 8)) - 1, 1<<(8*min(max(n-8, 0), 8)) - 1}
	if n > 16 {
		p.spellings = append(p.spellings, spelling...)
	}
	return l
}

func (l *literal) startsWith(a, b uint64) bool {
	return (a&l.masks[0]^binary.LittleEndian.Uint64(l.head[:]))|(b&l.masks[1]^binary.LittleEndian.Uint64(l.head[8:])) == 0
}

// at returns zero past the end, which is valid nowhere in JSON.
func (p *parser) at(i int) byte {
	if uint(i) < uint(len(p.data)) {
		return p.data[i]
	}
	return 0
}

func (p *parser) skipSpace(i int) int {
	for ; i < len(p.data); i++ {
		if c := p.data[i]; c > ' ' || c != ' ' && c != '\t' && c != '\r' && (c != '\n' || p.lines) {
			break
		}
	}
	return i
}

func (p *parser) expected(what string, i int) int {
	if i >= len(p.data) || p.data[i] == '\n' {
		return p.fail("invalid JSON: expected %s, but the event ends", what)
	}
	return p.fail("invalid JSON: expected %s, not %q", what, p.data[i:i+1])
}

var byteOrderMark = []byte("\xef\xbb\xbf")

func (p *parser) parseLines(data []byte, afterActions bool) error {
	p.data, p.lines = bytes.TrimPrefix(data, byteOrderMark), true
	for i, line, tried := 0, 1, -1; i < len(p.data); i, line = i+1, line+1 {
		if i > tried {
			lines, end := p.parseWindow(i, afterActions)
			if lines > 0 {
				i, line = end-1, line+lines-1
				continue
			}
			tried = end
		}
		if afterActions {
			i += bytes.IndexByte(p.data[i:], '\n') + 1
		}
		i = p.skipSpace(i)
		if i == len(p.data) || p.data[i] == '\n' {
			continue
		}
		i = p.event(i)
		if i >= 0 && i < len(p.data) && p.data[i] != '\n' {
			i = p.expected("the end of the line", i)
		}
		if i < 0 {
			return &Error{line, p.reason}
		}
	}
	return nil
}

func (p *parser) parseDocument(data []byte) error {
	p.data, p.lines = bytes.TrimPrefix(data, byteOrderMark), false
	i, line := p.skipSpace(0), 1
	switch {
	case i == len(p.data):
	case p.data[i] != '[':
		i = p.event(i)
	case p.at(p.skipSpace(i+1)) == ']':
		i = p.skipSpace(p.skipSpace(i+1) + 1)
	default:
		for i = p.event(p.skipSpace(i + 1)); p.at(i) == ','; line++ {
			i = p.event(p.skipSpace(i + 1))
		}
		if p.at(i) == ']' {
			i = p.skipSpace(i + 1)
		} else if i >= 0 {
			i = p.expected("',' or ']'", i)
		}
	}
	if i >= 0 && i < len(p.data) {
		i = p.expected("the end of the body", i)
	}
	if i < 0 {
		return &Error{line, p.reason}
	}
	return nil
}

// event also reads the white space that follows.
func (p *parser) event(i int) int {
	if p.at(i) != '{' {
		return p.expected("an object", i)
	}
	i = p.object(i, 0, 1)
	if i < 0 || p.doubtful.given && !p.resolveTimeValue() || !p.endEvent() {
		return -1
	}
	return p.skipSpace(i)
}

func (p *parser) object(i int, parent keyID, depth int) int {
	if depth > MaxDepth {
		return p.tooDeep()
	}
	for last := parent; ; {
		if !p.aliased {
			last, i = p.usualMembers(parent, last, i, depth)
			if i < 0 {
				return i
			}
		}
		if last == parent { // i is still at the opening brace
			i = p.skipSpace(i + 1)
			if p.at(i) == '}' {
				return i + 1
			}
		} else {
			i = p.skipSpace(i)
			switch p.at(i) {
			case ',':
				i = p.skipSpace(i + 1)
			case '}':
				return i + 1
			default:
				return p.expected("',' or '}'", i)
			}
		}
		last, i = p.key(i, parent, last)
		if i < 0 {
			return i
		}
		k := &p.keys[last]
		if k.seen == p.row+1 {
			return p.givenTwice(last)
		}
		k.seen = p.row + 1
		i = p.value(p.skipSpace(i), last, k, depth)
		if i < 0 {
			return i
		}
	}
}

// guessAfter takes the parent itself to mean the start of its object.
func (p *parser) guessAfter(parent, last keyID) *guess {
	if last == parent {
		return &p.keys[parent].first
	}
	return &p.keys[last].next
}

// key reads through the colon.
func (p *parser) key(i int, parent, last keyID) (keyID, int) {
	if data := p.data[i:]; len(data) >= 16 {
		a, b := binary.LittleEndian.Uint64(data), binary.LittleEndian.Uint64(data[8:])
		for _, id := range p.guessAfter(parent, last) {
			if k := &p.keys[id]; k.startsWith(a, b) && (k.length <= 16 || bytes.HasPrefix(data, p.spellings[k.at:k.at+k.length])) {
				return id, i + int(k.length)
			}
		}
	}
	return p.unguessedKey(i, parent, last)
}

func (p *parser) unguessedKey(from int, parent, last keyID) (keyID, int) {
	text, i := p.keyText(from)
	if i < 0 {
		return 0, i
	}
	id := p.child(parent, text)
	if id == 0 {
		return 0, -1
	}
	if k := &p.keys[id]; k.length == 0 && i-from <= maxSpelling {
		k.literal = p.newLiteral(p.data[from:i])
	}
	if g := p.guessAfter(parent, last); !slices.Contains(g[:], id) {
		*g = guess{id, g[0], g[1], g[2]}
	}
	return id, i
}

// keyText reads through the colon.
func (p *parser) keyText(i int) ([]byte, int) {
	if p.at(i) != '"' {
		return nil, p.expected("a quoted name", i)
	}
	text, i := p.string(i)
	if i < 0 {
		return nil, i
	}
	i = p.skipSpace(i)
	if p.at(i) != ':' {
		return nil, p.expected("':'", i)
	}
	return text, i + 1
}

func (p *parser) value(i int, id keyID, k *key, depth int) int {
	c := p.at(i)
	switch {
	case c == 'n':
		return p.word(i, "null")
	case k.timeSource == fromTime:
		return p.timeValue(i)
	case c == '{':
		return p.object(i, id, depth+1)
	}
	p.flush(k)
	f := k.field
	if f != nil && !p.aliased {
		p.values++
	} else {
		f = p.fieldFor(id)
		if f == nil {
			return -1
		}
	}
	switch c {
	case '"':
		text, end := p.string(i)
		f.AddText(p.row, text)
		if len(text) <= intern.MaxShort {
			p.expect(id, shortTexts)
		} else {
			p.expect(id, anyTexts)
		}
		if end >= 0 && k.timeSource != fromArrival && p.timeSource != fromTime {
			if nanos, err := p.textTime(text); err == nil {
				p.offerTime(k.timeSource, nanos)
			}
		}
		return end
	case 't':
		f.AddBool(p.row, true)
		p.expect(id, booleans)
		return p.word(i, "true")
	case 'f':
		f.AddBool(p.row, false)
		p.expect(id, booleans)
		return p.word(i, "false")
	case '[':
		return p.array(i, f, depth)
	}
	end := p.number(i, f)
	p.expect(id, decimals)
	if end >= 0 && k.timeSource != fromArrival && p.timeSource != fromTime {
		if nanos, err := p.numberTime(p.data[i:end]); err == nil && nanos >= Year2000 {
			p.offerTime(k.timeSource, nanos)
		}
	}
	return end
}

func (p *parser) word(i int, word string) int {
	if len(p.data)-i < len(word) || string(p.data[i:i+len(word)]) != word {
		return p.expected("a value", i)
	}
	return i + len(word)
}

func (p *parser) array(i int, f *block.Field, depth int) int {
	end := p.skipValue(i, depth)
	if end >= 0 {
		f.AddText(p.row, p.data[i:end])
		f.NoteArray(p.row)
	}
	return end
}

// skipValue checks a value that lies inside depth levels, and keeps nothing.
func (p *parser) skipValue(i, depth int) int {
	switch c := p.at(i); c {
	case '"':
		_, i = p.string(i)
		return i
	case 't':
		return p.word(i, "true")
	case 'f':
		return p.word(i, "false")
	case 'n':
		return p.word(i, "null")
	case '[':
		return p.skipMembers(i, depth+1, ']')
	case '{':
		return p.skipMembers(i, depth+1, '}')
	}
	return p.skipNumber(i)
}

func (p *parser) skipMembers(i, depth int, closer byte) int {
	if depth > MaxDepth {
		return p.tooDeep()
	}
	i = p.skipSpace(i + 1)
	if p.at(i) == closer {
		return i + 1
	}
	for {
		if closer == '}' {
			_, i = p.keyText(i)
			if i < 0 {
				return i
			}
		}
		i = p.skipValue(p.skipSpace(i), depth)
		if i < 0 {
			return i
		}
		i = p.skipSpace(i)
		switch p.at(i) {
		case ',':
			i = p.skipSpace(i + 1)
		case closer:
			return i + 1
		default:
			return p.expected("',' or '"+string(closer)+"'", i)
		}
	}
}

func (p *parser) timeValue(i int) int {
	if p.at(i) == '{' && p.at(p.skipSpace(i+1)) == '}' {
		return p.skipSpace(i+1) + 1
	}
	nanos, end, err := p.timeAt(i)
	p.timeStart = i
	p.takeTime(nanos, err)
	return end
}

// timeAt reads any value. err says why it is no time, and end is negative if it is not JSON.
func (p *parser) timeAt(i int) (nanos int64, end int, err error) {
	switch c := p.at(i); {
	case c == '"':
		text, end := p.string(i)
		nanos, err = p.textTime(text)
		return nanos, end, err
	case c == '-' || isDigit(c):
		end = p.skipNumber(i)
		if end >= 0 {
			nanos, err = p.numberTime(p.data[i:end])
		}
		return nanos, end, err
	}
	return 0, p.skipValue(i, 1), errTimeType
}

func (p *parser) resolveTimeValue() bool {
	var text []byte
	if p.at(p.timeStart) == '"' {
		text, _ = p.string(p.timeStart)
	}
	return p.resolveTime(text, func(id keyID) bool {
		if p.keys[id].seen == p.row+1 {
			return p.givenTwice(id) >= 0
		}
		return p.value(p.timeStart, id, &p.keys[id], 1) >= 0
	})
}
