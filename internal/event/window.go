package event

import (
	"bytes"
	"math"
	"slices"
)

// NDJSON is read a window of lines at a time, and key by key, as a vectorized engine runs a query.
// Within one line, each member's start depends on the last one's end, and each change of shape
// is a mispredicted branch. The same member of many lines is a short loop with neither.
//
// Each line has a cursor, which waits at some key's value. A visit to the key reads all those values
// (window_values.go). It then sorts the cursors by the text that follows, which leads each to its next key
// (window_links.go). Values are added to their fields only once every cursor has reached its line's end.
// So on any error, or anything rare, the window is dropped, and the general code reads its lines.

const (
	// A window's text should stay in the processor's second-level cache.
	windowRows, windowTextBytes = 256, 192 << 10
	// windowSlack is how far past a line's end its reading may look.
	windowSlack = 64
	// maxWindowKeys keeps windows clear of the limits on an event's and a batch's fields.
	maxWindowKeys = MaxEventFields
	// Windows do not pay unless a pass over some cursors yields minValuesPerPass on average.
	minValuesPerPass = 6
)

// cursor has a line's row in the high half, and an index into the body in the low.
type cursor uint64

func (c cursor) row() uint32 { return uint32(c >> 32) }

// line tells the rows of one window apart.
func (c cursor) line() uint8         { return uint8(c >> 32) }
func (c cursor) at() int             { return int(uint32(c)) }
func (c cursor) moveTo(i int) cursor { return c>>32<<32 | cursor(i) }

// windowKey is what windows know of a key.
type windowKey struct {
	// after leads on from the end of a value, and inside from an opening brace.
	after, inside []link
	// rank is above that of the keys that have led here. Visits go by rank, so that cursors that have parted meet again.
	rank int
	kind valueKind // of its last value

	// The rest is about the current window.
	waiting  []cursor
	unsorted bool
	visits   int
	runs     []valueRun
}

// windowState is the parser's part for windows.
type windowState struct {
	// minRows is the smallest window that is worth trying.
	minRows int
	keys    []*windowKey // by keyID; those past the length wait for reuse

	// due has the keys at which cursors wait.
	due, visited  []keyID
	lines, passes int
	values        windowValues
	times         [windowRows]int64
	sources       [windowRows]timeSource
	// A visit leaves its cursors in ended, or if the value is an object in opened.
	ended, opened [windowRows]cursor
}

// minWindowRows is the smallest window that is tried. Tests change it.
var minWindowRows = 32

func (w *windowState) start() {
	w.keys, w.minRows = w.keys[:0], minWindowRows
	if !hasKernels {
		w.minRows = math.MaxInt
	}
}

func (w *windowState) key(id keyID) *windowKey {
	if int(id) >= len(w.keys) {
		w.addKeys(id)
	}
	return w.keys[id]
}

func (w *windowState) addKeys(id keyID) {
	for n := len(w.keys); n <= int(id); n++ {
		w.keys = slices.Grow(w.keys, 1)[:n+1]
		if w.keys[n] == nil {
			w.keys[n] = new(windowKey)
		}
		k := w.keys[n]
		*k = windowKey{after: reusedLinks(k.after), inside: reusedLinks(k.inside), waiting: k.waiting[:0], runs: k.runs[:0]}
	}
}

// parseWindow adds so many lines from i on, up to end. If that is none, no window is worth trying until after end.
func (p *parser) parseWindow(i int, afterActions bool) (lines, end int) {
	w := &p.window
	if w.minRows > windowRows || p.aliased || len(p.keys) > maxWindowKeys {
		return 0, len(p.data)
	}
	starts, end := p.findLines(w.opened[:0], i, afterActions)
	lines = len(starts)
	if lines < w.minRows {
		return 0, end
	}
	w.lines = lines
	for i := range lines {
		line := uint8(int(p.row) + i)
		w.times[line], w.sources[line] = p.arrival, fromArrival
	}
	if p.walk(starts) && p.prepareFields() {
		p.addValues()
		if w.values.count < minValuesPerPass*w.passes && w.minRows > 1 {
			w.minRows = 2 * lines
		}
	} else {
		lines, w.minRows = 0, math.MaxInt
	}
	for _, id := range append(w.visited, w.due...) {
		k := w.keys[id]
		k.waiting, k.unsorted, k.visits, k.runs = k.waiting[:0], false, 0, k.runs[:0]
	}
	w.due, w.visited, w.passes, w.values.count, w.values.unescaped = w.due[:0], w.visited[:0], 0, 0, w.values.unescaped[:0]
	p.values, p.time, p.timeSource = 0, p.arrival, fromArrival
	return lines, end
}

// findLines stops at a line that is huge, or has anything before its opening brace or no newline after it.
func (p *parser) findLines(starts []cursor, from int, afterActions bool) (_ []cursor, end int) {
	data := p.data[:max(min(len(p.data), cap(p.data)-windowSlack, from+windowTextBytes), from)]
	for end = from; len(starts) < windowRows; {
		i := end
		if afterActions {
			i += bytes.IndexByte(data[i:], '\n') + 1
		}
		length := bytes.IndexByte(data[i:], '\n')
		if length < 0 || data[i] != '{' {
			break
		}
		starts, end = append(starts, cursor(int(p.row)+len(starts))<<32|cursor(i)), i+length+1
	}
	return starts, end
}

// walk takes all cursors to their lines' ends. It gives up if the lines have too little in common.
func (p *parser) walk(starts []cursor) bool {
	w := &p.window
	ok := p.follow(0, starts, true)
	for ok && len(w.due) > 0 {
		ok = p.visit(w.takeDue())
	}
	return ok
}

// takeDue prefers a key that has been visited, since its cursors are behind the others.
func (w *windowState) takeDue() keyID {
	best, lowest := 0, math.MaxInt
	for i, id := range w.due {
		if k := w.keys[id]; k.visits > 0 {
			best = i
			break
		} else if k.rank < lowest {
			best, lowest = i, k.rank
		}
	}
	id, last := w.due[best], len(w.due)-1
	w.due[best] = w.due[last]
	w.due = w.due[:last]
	return id
}

func (p *parser) visit(id keyID) bool {
	w := &p.window
	k := w.keys[id]
	cursors := k.waiting
	if k.unsorted {
		p.sortCursors(cursors)
	}
	if k.visits == 0 {
		w.visited = append(w.visited, id)
	}
	k.waiting, k.unsorted = k.waiting[:0], false
	k.visits++
	w.passes++
	ended, opened, ok := p.readValues(id, cursors)
	return ok && p.follow(id, ended, false) && p.follow(id, opened, true)
}

func (p *parser) sortCursors(cursors []cursor) {
	w := &p.window
	var byLine [windowRows]cursor // No value starts at index zero.
	for _, c := range cursors {
		byLine[uint8(c.row()-p.row)] = c
	}
	n := uint8(0)
	for _, c := range byLine[:w.lines] {
		w.ended[n] = c
		n += uint8((c | -c) >> 63)
	}
	copy(cursors, w.ended[:])
}
