package event

import (
	"bytes"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/intern"
)

// valueKind says how a window holds a value.
type valueKind uint8

const (
	// noValue is a null, an object or the event's time.
	noValue valueKind = iota
	// These four have kernels, and are held as in a stage.
	shortValue
	textValue
	decimalValue
	boolValue
	// unescapedValue is a text that lies in windowValues.unescaped.
	unescapedValue
	// unreadValue is valid JSON that the general code will read. Its number is where it starts.
	unreadValue
)

// windowValues has a window's values, each at the same index in those arrays that its kind uses.
type windowValues struct {
	count     int
	rows      []uint32
	shorts    []intern.Short
	numbers   []int64
	places    []uint8
	unescaped []byte
}

// valueRun is a range of windowValues that are of one key and kind.
type valueRun struct {
	from, to int32
	kind     valueKind
}

func (v *windowValues) reserve(more int) {
	if n := v.count + more; n > len(v.rows) {
		n += n / 2
		v.rows, v.shorts, v.numbers, v.places = resize(v.rows, n), resize(v.shorts, n), resize(v.numbers, n), resize(v.places, n)
	}
}

func resize[T any](s []T, n int) []T { return slices.Grow(s, n-len(s))[:n] }

func (v *windowValues) size() int { return len(v.rows)*(4+16+8+1) + cap(v.unescaped) }

// take gives a key the next n values, which have been written.
func (v *windowValues) take(k *windowKey, kind valueKind, n int) {
	if last := len(k.runs) - 1; last >= 0 && k.runs[last].kind == kind && int(k.runs[last].to) == v.count {
		k.runs[last].to += int32(n)
	} else if n > 0 {
		k.runs = append(k.runs, valueRun{int32(v.count), int32(v.count + n), kind})
	}
	v.count += n
}

// A kernel reads the values at some cursors, up to the first that is not plain and of its kind, and counts them.
// It writes them from v.count on, and the cursors at their ends to ended.
type kernel func(v *windowValues, data *byte, cursors []cursor, ended *cursor) int

var kernels = [unreadValue + 1]kernel{shortValue: readShorts, textValue: readTexts, decimalValue: readDecimals, boolValue: readBools}

// readValues returns the cursors at the ends of the values, and those at the starts of objects.
func (p *parser) readValues(id keyID, cursors []cursor) (ended, opened []cursor, ok bool) {
	w := &p.window
	k, v, source := w.keys[id], &w.values, p.keys[id].timeSource
	v.reserve(len(cursors))
	ended, opened = w.ended[:0], w.opened[:0]
	for len(cursors) > 0 {
		n := 0
		if source == fromTime {
			n = p.readUsualTimes(cursors, w.ended[len(ended):])
		} else if read := kernels[k.kind]; read != nil {
			n = read(v, &p.data[0], cursors, &w.ended[len(ended)])
		}
		v.take(k, k.kind, n)
		cursors, ended = cursors[n:], ended[:len(ended)+n]

		for n = 0; n < len(cursors) && p.data[cursors[n].at()] == '{'; n++ {
			v.rows[v.count+n] = cursors[n].row()
		}
		if n > 0 && (source == fromTime || p.depthOf(id) >= MaxDepth) {
			return nil, nil, false
		} else if n > 0 {
			v.take(k, noValue, n)
			cursors, opened = cursors[n:], append(opened, cursors[:n]...)
			continue
		} else if len(cursors) == 0 {
			break
		}

		c := cursors[0]
		if start := p.skipSpace(c.at()); start > c.at() {
			cursors[0] = c.moveTo(start)
			continue
		}
		kind, end := p.readUnusual(id, c)
		if end < 0 {
			return nil, nil, false
		}
		v.rows[v.count] = c.row()
		v.take(k, kind, 1)
		cursors, ended = cursors[1:], append(ended, c.moveTo(end))
	}
	return ended, opened, true
}

// depthOf returns the level of the object that a key is in.
func (p *parser) depthOf(id keyID) (depth int) {
	for ; id != 0; id = p.keys[id].parent {
		depth++
	}
	return depth
}

// readUsualTimes is the kernel for `time`.
func (p *parser) readUsualTimes(cursors, ended []cursor) int {
	w, data := &p.window, p.data[:cap(p.data)]
	rows := w.values.rows[w.values.count:]
	for i, c := range cursors {
		value := (*[33]byte)(data[c.at():])
		if value[0] != '"' {
			return i
		}
		length := p.usualTime((*[32]byte)(value[1:]))
		if length == 0 {
			return i
		}
		w.times[c.line()], w.sources[c.line()] = p.time, fromTime
		rows[i], ended[i] = c.row(), c+cursor(length+2)
	}
	return len(cursors)
}

// readUnusual writes one value that is no object at values.count, and chooses the kernel for its key's next.
func (p *parser) readUnusual(id keyID, c cursor) (kind valueKind, end int) {
	w, start := &p.window, c.at()
	k, v, source := w.keys[id], &w.values, p.keys[id].timeSource
	switch first := p.data[start]; {
	case first == 'n':
		return noValue, p.word(start, "null")
	case source == fromTime:
		nanos, end, err := p.timeAt(start)
		if err != nil || nanos < Year2000 {
			return noValue, -1
		}
		w.times[c.line()], w.sources[c.line()] = nanos, fromTime
		return noValue, end
	case source != fromArrival:
	case first == '"':
		return p.readText(k, start)
	case first == 't' || first == 'f':
		k.kind = boolValue
	case first != '[':
		k.kind = decimalValue
	}
	end = p.skipValue(start, p.depthOf(id))
	if end >= 0 && mayOverflow(p.data[start:end]) {
		end = -1
	}
	v.numbers[v.count] = int64(start)
	return unreadValue, end
}

// mayOverflow is false for any JSON value but a very long number, or one with a long exponent.
// Overflow is the only way in which the general code can refuse valid JSON.
func mayOverflow(value []byte) bool {
	n := len(value)
	if !isDigit(value[n-1]) || n < len("1e100") {
		return false
	}
	return n > 100 || isDigit(value[n-2]) && isDigit(value[n-3]) && (bytes.IndexByte(value, 'e') >= 0 || bytes.IndexByte(value, 'E') >= 0)
}

func (p *parser) readText(k *windowKey, quote int) (valueKind, int) {
	v := &p.window.values
	text, end := p.string(quote)
	if len(text) > intern.MaxShort {
		k.kind = textValue
	} else if k.kind != textValue {
		k.kind = shortValue
	}
	if len(text) == end-quote-2 { // Any escape makes it shorter.
		v.numbers[v.count] = int64(end-1)<<32 | int64(quote+1)
		return textValue, end
	}
	from := len(v.unescaped)
	v.unescaped = append(v.unescaped, text...)
	v.numbers[v.count] = int64(len(v.unescaped))<<32 | int64(from)
	return unescapedValue, end
}

// prepareFields reports whether the window's values can all be added, which they can't if an event may have a name twice.
func (p *parser) prepareFields() bool {
	w := &p.window
	for _, id := range w.visited {
		k := w.keys[id]
		if k.visits > 1 && !p.sortValues(k) {
			return false
		}
		needsField := p.keys[id].field == nil && slices.ContainsFunc(k.runs, func(r valueRun) bool { return r.kind != noValue })
		if needsField && (p.fieldFor(id) == nil || p.aliased) {
			return false
		}
	}
	return true
}

// sortValues copies a key's values into the order of their rows, unless two have the same.
func (p *parser) sortValues(k *windowKey) bool {
	v := &p.window.values
	var byLine [windowRows]valueRun
	for _, r := range k.runs {
		for ; r.from < r.to; r.from++ {
			place := &byLine[uint8(v.rows[r.from]-p.row)]
			if place.to != 0 {
				return false
			}
			*place = r
		}
	}
	v.reserve(windowRows)
	k.runs = k.runs[:0]
	for _, r := range byLine[:p.window.lines] {
		if from, to := r.from, v.count; r.to != 0 {
			v.rows[to], v.shorts[to], v.numbers[to], v.places[to] = v.rows[from], v.shorts[from], v.numbers[from], v.places[from]
			v.take(k, r.kind, 1)
		}
	}
	return true
}

func (p *parser) addValues() {
	w, first := &p.window, p.row
	for _, id := range w.visited {
		p.flush(&p.keys[id])
		for _, r := range w.keys[id].runs {
			p.addRun(id, r)
		}
	}
	for p.row = first; p.row < first+uint32(w.lines); p.row++ {
		p.builder.EndRow(w.times[uint8(p.row)])
	}
}

func (p *parser) addRun(id keyID, r valueRun) {
	w, k := &p.window, &p.keys[id]
	v := &w.values
	rows, numbers := v.rows[r.from:r.to], v.numbers[r.from:r.to]
	switch r.kind {
	case shortValue:
		k.field.AddShorts(rows, v.shorts[r.from:r.to])
	case textValue:
		k.field.AddSpans(rows, p.data, numbers)
	case unescapedValue:
		k.field.AddSpans(rows, v.unescaped, numbers)
	case decimalValue:
		k.field.AddDecimals(rows, numbers, v.places[r.from:r.to])
	case boolValue:
		k.field.AddBools(rows, numbers)
	case unreadValue:
		for i, row := range rows {
			line := uint8(row)
			p.row, p.time, p.timeSource = row, w.times[line], w.sources[line]
			p.value(int(numbers[i]), id, k, p.depthOf(id))
			w.times[line], w.sources[line] = p.time, p.timeSource
		}
	}
}
