package event

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/block"
)

// An event with an id is identified by its values, however they were spelt. A block keeps arrays and the field that gave an event
// its time as they were sent, so this file gives those one spelling. The hashes are stored: to change one would count events twice.

// HashRows is block.Builder.HashRows for parsed events.
func HashRows(events *block.Builder, first int) (asSpelt, byValue []xxh3.Uint128) {
	w := speller{in: NewScanner(nil)}
	defer w.in.Close()
	return events.HashRows(first, func(name, text []byte, isArray bool, time int64) []byte {
		if isArray {
			return w.spell(text)
		}
		if timeSourceOf(name) == fromArrival {
			return nil
		}
		if nanos, err := w.in.p.textTime(text); err != nil || nanos != time {
			return nil
		}
		const inNoText = 0xff
		w.out = binary.LittleEndian.AppendUint64(append(w.out[:0], inNoText), uint64(time))
		return w.out
	})
}

// Respelt returns bytes that are equal for two JSON texts if their values are. A text that is not JSON stays as it is.
func Respelt(text []byte) []byte {
	w := speller{in: NewScanner(nil)}
	defer w.in.Close()
	if out := w.spell(text); out != nil {
		return out
	}
	return text
}

// A speller writes JSON without white space, with sorted members, shortest numbers, and only quotes and backslashes escaped.
type speller struct {
	in  Scanner
	out []byte
	// members has the start and the end in out of each member of the objects that are open. spare is for sorting them.
	members [][2]int
	spare   []byte
}

// spell returns nil for what is not JSON. The result is good until the next call.
func (w *speller) spell(text []byte) []byte {
	w.in.p.data, w.in.At, w.out = text, 0, w.out[:0]
	w.value(0)
	w.in.End()
	if w.in.Failed() {
		return nil
	}
	return w.out
}

func (w *speller) value(depth int) {
	switch c := w.in.Peek(); {
	case depth > MaxDepth:
		w.in.Fail("nested too deeply")
	case c == '{':
		w.object(depth)
	case c == '[':
		w.out = append(w.out, '[')
		for more := w.in.Open('['); more; {
			w.value(depth + 1)
			more = w.in.Next(']')
			if more {
				w.out = append(w.out, ',')
			}
		}
		w.out = append(w.out, ']')
	case c == '"':
		w.quote(w.in.String())
	case c == '-' || isDigit(c):
		w.number(w.in.Raw(0))
	default:
		w.out = append(w.out, w.in.Raw(0)...)
	}
}

func (w *speller) object(depth int) {
	start, outer := len(w.out), len(w.members)
	for more := w.in.Open('{'); more; more = w.in.Next('}') {
		from := len(w.out)
		w.quote(w.in.Key())
		w.out = append(w.out, ':')
		w.value(depth + 1)
		w.members = append(w.members, [2]int{from - start, len(w.out) - start})
	}
	members := w.members[outer:]
	w.members, w.spare, w.out = w.members[:outer], append(w.spare[:0], w.out[start:]...), append(w.out[:start], '{')
	slices.SortFunc(members, func(a, b [2]int) int { return bytes.Compare(w.spare[a[0]:a[1]], w.spare[b[0]:b[1]]) })
	for i, m := range members {
		if i > 0 {
			w.out = append(w.out, ',')
		}
		w.out = append(w.out, w.spare[m[0]:m[1]]...)
	}
	w.out = append(w.out, '}')
}

func (w *speller) quote(text []byte) {
	w.out = append(w.out, '"')
	for _, c := range text {
		if c == '"' || c == '\\' {
			w.out = append(w.out, '\\')
		}
		w.out = append(w.out, c)
	}
	w.out = append(w.out, '"')
}

// number never rounds an integer, as addLiteral does not.
func (w *speller) number(literal []byte) {
	if len(literal) == 0 || len(literal) > maxDigits || isInteger(literal) && string(literal) != "-0" {
		w.out = append(w.out, literal...)
		return
	}
	switch v, err := strconv.ParseFloat(string(literal), 64); {
	case err != nil:
		w.out = append(w.out, literal...)
	case v == math.Trunc(v) && math.Abs(v) < 1<<63:
		w.out = strconv.AppendInt(w.out, int64(v), 10)
	default:
		w.out = strconv.AppendFloat(w.out, v, 'g', -1, 64)
	}
}
