package event

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/event/ipc"
)

// Nulls, dictionaries and views let a small stream stand for any amount of data,
// so the walk is charged for what it keeps and for what it visits.
const (
	maxUnfoldedBytes = 8 * MaxBodyBytes
	maxVisits        = 4 * MaxBodyBytes
	valueBytes       = 16
	reserveStep      = 256 << 10
)

// arrowWalk reads a stream row by row, but for its plain columns. Its methods that can fail return false,
// and set stop if the fault is not an event's.
type arrowWalk struct {
	*parser
	// columnKeys has the key of each column that is a struct's, once it is known.
	columnKeys []columnKey
	// timeValues and timeIndex locate the last value of `time`.
	timeValues *ipc.Array
	timeIndex  int
	// openLists counts the lists that are being written as text.
	openLists        int
	mostDecompressed int

	reserve                                     func(int) error
	held, reserved, decompressed, visits, texts int
	stop                                        error
}

// columnKey records its parent since a column under a map has many.
type columnKey struct{ parent, id keyID }

func (p *parser) parseArrow(data []byte, reserve func(int) error) error {
	if bytes.HasPrefix(data, []byte(ArrowFileMagic)) {
		return &Error{1, "this is an Arrow file (Feather), not an Arrow stream: write it as a stream, or use `shardlog send`"}
	}
	w := &arrowWalk{parser: p, reserve: reserve, mostDecompressed: MaxBodyBytes}
	return w.step(func() {
		r := ipc.NewReader(data, w)
		for batch := w.next(r); batch != nil; batch = w.next(r) {
			w.batch(batch, r.Columns())
		}
	})
}

// ArrowFileMagic begins an Arrow file. A stream follows it, and then an index.
const ArrowFileMagic = "ARROW1\x00\x00"

// step returns how a part of the walk has failed, if it has.
func (w *arrowWalk) step(walk func()) (err error) {
	defer func() {
		if r := recover(); ipc.Malformed(r) {
			err = &Error{int(w.row-w.firstRow) + 1, "invalid Arrow stream: it is cut short, or points outside itself"}
		} else if r != nil {
			panic(r)
		}
	}()
	walk()
	if w.stop == nil && w.reason != "" {
		return &Error{int(w.row-w.firstRow) + 1, w.reason}
	}
	return w.stop
}

// next returns nil at the stream's end, and once the walk has failed.
func (w *arrowWalk) next(r *ipc.Reader) *ipc.Array {
	if w.reason != "" || w.stop != nil {
		return nil
	}
	batch, err := r.Next()
	if err == nil {
		return batch
	}
	if err != io.EOF {
		w.fail("invalid Arrow stream: %v", err)
	}
	return nil
}

func (w *arrowWalk) batch(batch *ipc.Array, columns int) {
	if w.columnKeys == nil {
		w.columnKeys = make([]columnKey, columns)
	}
	if int(w.row)+batch.Len > block.MaxRows {
		w.stop = ErrTooLarge
		return
	}
	others, withFaulty, sound := w.plainColumns(batch)
	rest := &ipc.Array{Column: batch.Column, Len: batch.Len, Children: others}
	for i := range batch.Len {
		if i == sound { // which finds the fault again, and says what it is
			rest.Children = withFaulty
		}
		if w.Hold(valueBytes) != nil || !w.members(rest, i, 0, 1) || w.doubtful.given && !w.resolveTimeMember() || !w.endEvent() {
			return
		}
	}
}

// Decompress implements ipc.Budget.
func (w *arrowWalk) Decompress(bytes int) error {
	w.decompressed += bytes
	if w.decompressed > w.mostDecompressed {
		w.stop = ErrTooLarge
		return w.stop
	}
	return w.Hold(bytes)
}

// Hold implements ipc.Budget.
func (w *arrowWalk) Hold(bytes int) error {
	w.held += bytes
	if w.held > w.reserved {
		w.reserveMore()
	}
	return w.stop
}

// holdText counts text past a body's worth, which only a dictionary can make, along
// with the copies that encoding makes of it.
func (w *arrowWalk) holdText(bytes int) bool {
	const copies = 4
	w.texts += bytes
	if w.texts > MaxBodyBytes {
		bytes *= copies
	}
	return w.Hold(bytes) == nil
}

func (w *arrowWalk) reserveMore() {
	more := w.held - w.reserved + min(w.held, reserveStep)
	if w.held > maxUnfoldedBytes {
		w.stop = ErrTooLarge
	} else {
		w.reserved += more
		if w.reserve != nil && w.stop == nil {
			w.stop = w.reserve(more)
		}
	}
}

func (w *arrowWalk) visit(n int) bool {
	w.visits += n
	if w.visits > maxVisits {
		w.stop = ErrTooLarge
	}
	return w.stop == nil
}

func (w *arrowWalk) validText(text []byte) bool {
	if IsPlain(text) || utf8.Valid(text) {
		return true
	}
	w.fail("invalid UTF-8")
	return false
}

// members adds the members of a struct or a map, like those of a JSON object.
func (w *arrowWalk) members(a *ipc.Array, i int, parent keyID, depth int) bool {
	if depth > MaxDepth {
		w.tooDeep()
		return false
	}
	if a.Type == ipc.Map {
		return w.eachEntry(a, i, func(name []byte, values *ipc.Array, at int) bool {
			id := w.child(parent, name)
			return id != 0 && w.member(values, at, id, depth)
		})
	}
	for _, c := range a.Children {
		k := &w.columnKeys[c.ID]
		if k.id == 0 || k.parent != parent {
			if !w.visit(len(c.Name)) || !w.validText(c.Name) {
				return false
			}
			*k = columnKey{parent, w.child(parent, c.Name)}
		}
		if k.id == 0 || !w.member(c, i, k.id, depth) {
			return false
		}
	}
	return w.visit(len(a.Children))
}

func (w *arrowWalk) eachEntry(a *ipc.Array, i int, each func(name []byte, values *ipc.Array, at int) bool) bool {
	for from, to := a.Items(i); from < to; from++ {
		entry, at := a.Children[0].Resolve(from)
		var names *ipc.Array
		var nameAt int
		if entry != nil {
			names, nameAt = entry.Children[0].Resolve(at)
		}
		if names == nil || names.Type != ipc.Text {
			w.fail("the keys of a map must be strings")
			return false
		}
		name := names.Text(nameAt)
		if !w.visit(1+len(name)) || !w.validText(name) || !each(name, entry.Children[1], at) {
			return false
		}
	}
	return true
}

func (w *arrowWalk) member(a *ipc.Array, i int, id keyID, depth int) bool {
	k := &w.keys[id]
	if k.seen == w.row+1 {
		w.givenTwice(id)
		return false
	}
	k.seen = w.row + 1
	a, i = a.Resolve(i)
	switch {
	case a == nil:
		return true
	case k.timeSource == fromTime:
		w.timeValues, w.timeIndex = a, i
		w.takeTime(w.timeOf(a, i))
		return w.reason == "" && w.stop == nil
	case a.Type == ipc.Struct || a.Type == ipc.Map:
		return w.members(a, i, id, depth+1)
	}
	f := w.fieldFor(id)
	if f == nil || w.Hold(valueBytes) != nil || !w.add(f, a, i, depth) {
		return false
	}
	if k.timeSource != fromArrival && w.timeSource != fromTime {
		dated := a.Type == ipc.Text || a.Type == ipc.Timestamp || a.Type == ipc.Date
		if nanos, err := w.timeOf(a, i); err == nil && (dated || nanos >= Year2000) {
			w.offerTime(k.timeSource, nanos)
		}
	}
	return w.stop == nil
}

func (w *arrowWalk) add(f *block.Field, a *ipc.Array, i, depth int) bool {
	w.text = w.text[:0]
	switch a.Type {
	case ipc.Bool:
		f.AddBool(w.row, a.Bool(i))
	case ipc.Int:
		f.AddInt(w.row, a.Int(i))
	case ipc.Uint:
		if n := a.Uint(i); n <= math.MaxInt64 {
			f.AddInt(w.row, int64(n))
		} else {
			return w.appendJSON(a, i, depth) && w.addLiteral(f, w.text)
		}
	case ipc.Float:
		v := a.Float(i)
		if v-v != 0 {
			w.notFinite()
			return false
		}
		f.AddFloat(w.row, v)
	case ipc.Decimal:
		return w.appendJSON(a, i, depth) && w.addLiteral(f, w.text)
	case ipc.List:
		if !w.appendJSON(a, i, depth) {
			return false
		}
		f.AddText(w.row, w.text)
	default:
		text, ok := w.textOf(a, i)
		if !ok {
			return false
		}
		f.AddText(w.row, text)
	}
	return true
}

// textOf spells the types that become strings. The text is valid until w.scratch
// is next used.
func (w *arrowWalk) textOf(a *ipc.Array, i int) ([]byte, bool) {
	switch a.Type {
	case ipc.Text:
		text := a.Text(i)
		return text, w.holdText(len(text)) && w.validText(text)
	case ipc.Bytes:
		if w.Hold(2*len(a.Bytes(i))) != nil {
			return nil, false
		}
		return hex.AppendEncode(nil, a.Bytes(i)), true
	}
	n, layout := a.Int(i), time.RFC3339Nano
	if a.Type == ipc.Date {
		layout = time.DateOnly
	}
	var t time.Time
	if perSecond := 1e9 / a.Unit; perSecond > 0 {
		t = time.Unix(n/perSecond, n%perSecond*a.Unit)
	} else {
		t = time.Unix(n*(a.Unit/1e9), 0)
	}
	w.scratch = t.UTC().AppendFormat(w.scratch[:0], layout)
	return w.scratch, w.holdText(len(w.scratch))
}

var (
	errTimeOfDay = errors.New("time is a time of day, with no date")
	errDuration  = errors.New("time is a duration, not a date and time")
)

func (w *arrowWalk) timeOf(a *ipc.Array, i int) (int64, error) {
	switch {
	case a.Span == ipc.TimeOfDay:
		return 0, errTimeOfDay
	case a.Span == ipc.Duration:
		return 0, errDuration
	case a.Type == ipc.Timestamp || a.Type == ipc.Date:
		return scaleTime(a.Int(i), a.Unit)
	case a.Type == ipc.Int:
		return unixNanos(a.Int(i))
	case a.Type == ipc.Text && w.visit(len(a.Text(i))/8):
		return w.textTime(a.Text(i))
	case a.Type == ipc.Uint || a.Type == ipc.Float || a.Type == ipc.Decimal:
		w.text = w.text[:0]
		if w.appendJSON(a, i, 1) {
			return w.numberTime(w.text)
		}
	}
	return 0, errTimeType
}

func (w *arrowWalk) resolveTimeMember() bool {
	var text []byte
	if w.timeValues.Type == ipc.Text {
		text = w.timeValues.Text(w.timeIndex)
	}
	return w.resolveTime(text, func(id keyID) bool { return w.member(w.timeValues, w.timeIndex, id, 1) })
}

// appendJSON appends to w.text a value that lies inside depth levels.
func (w *arrowWalk) appendJSON(a *ipc.Array, i, depth int) bool {
	a, i = a.Resolve(i)
	if a == nil {
		w.text = append(w.text, "null"...)
		return w.Hold(valueBytes) == nil
	}
	before := len(w.text)
	switch a.Type {
	case ipc.Bool:
		w.text = strconv.AppendBool(w.text, a.Bool(i))
	case ipc.Int:
		w.text = strconv.AppendInt(w.text, a.Int(i), 10)
	case ipc.Uint:
		w.text = strconv.AppendUint(w.text, a.Uint(i), 10)
	case ipc.Float:
		v, format := a.Float(i), byte('f')
		if v-v != 0 {
			w.notFinite()
			return false
		}
		// Outside a list the digits are read again, and must not pass for an exact integer.
		if size := math.Abs(v); size != 0 && (size < 1e-6 || size >= 1e21 || size > 1<<53 && w.openLists == 0) {
			format = 'e'
		}
		w.text = strconv.AppendFloat(w.text, v, format, -1, 64)
	case ipc.Decimal:
		w.text = AppendDecimal(w.text, a.Unscaled(i), a.Scale)
	case ipc.List, ipc.Struct, ipc.Map:
		return w.Hold(valueBytes) == nil && w.appendNested(a, i, depth+1)
	default:
		text, ok := w.textOf(a, i)
		return ok && w.appendQuoted(text)
	}
	return w.Hold(2*(len(w.text)-before+1)) == nil
}

func (w *arrowWalk) appendNested(a *ipc.Array, i, depth int) bool {
	if depth > MaxDepth {
		w.tooDeep()
		return false
	}
	item := func(values *ipc.Array, at int) bool {
		ok := w.appendJSON(values, at, depth)
		w.text = append(w.text, ',')
		return ok
	}
	named := func(name []byte, values *ipc.Array, at int) bool {
		ok := w.validText(name) && w.appendQuoted(name)
		w.text = append(w.text, ':')
		return ok && item(values, at)
	}
	ok, brackets := true, "{}"
	if a.Type == ipc.List {
		brackets = "[]"
	}
	w.text = append(w.text, brackets[0])
	switch a.Type {
	case ipc.List:
		w.openLists++
		for from, to := a.Items(i); ok && from < to; from++ {
			ok = item(a.Children[0], from)
		}
		w.openLists--
	case ipc.Map:
		ok = w.eachEntry(a, i, named)
	default:
		for _, c := range a.Children {
			ok = ok && named(c.Name, c, i)
		}
	}
	if last := len(w.text) - 1; w.text[last] == ',' {
		w.text = w.text[:last]
	}
	w.text = append(w.text, brackets[1])
	return ok
}

func (w *arrowWalk) appendQuoted(text []byte) bool {
	const longestEscape = len(`\u0000`)
	if w.Hold(2*len(text)+valueBytes) != nil {
		return false
	}
	w.text = append(w.text, '"')
	for _, c := range text {
		switch {
		case c == '"' || c == '\\':
			w.text = append(w.text, '\\', c)
		case c >= ' ':
			w.text = append(w.text, c)
		case w.Hold(2*longestEscape) != nil:
			return false
		case c == '\b' || c == '\t' || c == '\n' || c == '\f' || c == '\r':
			w.text = append(w.text, '\\', "btn.fr"[c-'\b'])
		default:
			w.text = hex.AppendEncode(append(w.text, `\u00`...), []byte{c})
		}
	}
	w.text = append(w.text, '"')
	return true
}

// AppendDecimal writes n with so many decimal places as a JSON number. It leaves out
// the zeros that end a fraction, so that a whole number stays exact.
func AppendDecimal(dst []byte, n *big.Int, scale int) []byte {
	const mostZeros = 76 // the widest decimal's digits
	start := len(dst)
	dst = n.Append(dst, 10)
	if n.Sign() == 0 {
		return dst
	}
	for ; scale > 0 && dst[len(dst)-1] == '0'; scale-- {
		dst = dst[:len(dst)-1]
	}
	if n.Sign() < 0 {
		start++
	}
	switch point := len(dst) - scale; {
	case scale <= 0 && scale >= -mostZeros:
		return append(dst, strings.Repeat("0", -scale)...)
	case scale > 0 && point > start:
		return slices.Insert(dst, point, '.')
	}
	return strconv.AppendInt(append(dst, 'e'), int64(-scale), 10)
}
