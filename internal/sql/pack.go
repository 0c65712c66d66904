package sql

import (
	"encoding/binary"
	"iter"
	"maps"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql/jsontext"
)

// An Agg takes one value from each row and gives one value. Where more must pass,
// they are packed into a string of bytes, which only other functions here read.
// No such string is ever part of an answer.

// appendSortKey appends bytes that sort as value.Order sorts v, which is not NULL.
// No key begins another, so keys can be joined, and inverted to sort the other way.
func appendSortKey(dst []byte, v value.Value) []byte {
	signed := func(dst []byte, n int64) []byte { return binary.BigEndian.AppendUint64(dst, uint64(n)^1<<63) }
	float := func(dst []byte, f float64) []byte {
		bits := int64(math.Float64bits(f + 0))
		return signed(dst, bits^int64(uint64(bits>>63)>>1))
	}
	dst = append(dst, byte(v.Type()))
	switch v.Type() {
	case tNumber:
		// The nearest float, on which side of that the number lies, and if on either, all of its digits.
		side := value.Order(v, value.Float(v.Float()))
		dst = append(float(dst, v.Float()), byte(1+side))
		if side == 0 {
			return dst
		}
		return v.Decimal().AppendSortKey(dst)
	case tString:
		return append(append(dst, strings.ReplaceAll(v.Str(), "\x00", "\x00\xff")...), 0, 0)
	case tInterval:
		clock := sinceMidnight(v)
		return signed(signed(dst, int64(v.Months())*30+(v.Nanos()-clock)/value.Day), clock)
	}
	return signed(dst, v.Int())
}

// appendJSONSortKey appends bytes that sort as jsonb does.
func appendJSONSortKey(dst []byte, text string) []byte {
	kind := jsontext.KindOf(text)
	dst = append(dst, byte(kind)+1)
	if kind == jsontext.Null {
		return dst
	}
	if kind < jsontext.Array {
		return appendSortKey(dst, Declared{}.ElementValue(text))
	}
	dst = binary.BigEndian.AppendUint32(dst, uint32(jsontext.Length(text)))
	for element := range jsontext.Elements(text) {
		dst = appendJSONSortKey(dst, element)
	}
	for key, member := range jsontext.Members(text) {
		dst = appendJSONSortKey(appendSortKey(dst, value.String(key)), member)
	}
	return dst
}

var jsonSortKey = limited(oneString, tString, nil, func(v, _, _ value.Value) (value.Value, problem) {
	if v.Str() == "[]" {
		return value.String(""), noProblem // See jsontext.Compare.
	}
	return withinLimit(value.String(string(appendJSONSortKey(nil, v.Str()))))
})

func arraySortKey(d Declared, array string, _, _ value.Value) (value.Value, problem) {
	var key []byte
	for element := range jsontext.Elements(array) {
		if len(key) > jsontext.MaxBytes {
			break
		}
		v := d.ElementValue(element)
		if v.IsNull() {
			key = append(key, math.MaxUint8)
		} else {
			key = appendSortKey(key, v)
		}
	}
	return withinLimit(value.String(string(key)))
}

// sortable returns what to sort by in place of e, whose text would sort wrongly if it is JSON or an array.
func (b *builder) sortable(e *Expr) *Expr {
	switch {
	case e.isJSON():
		return b.call("json_sort_key", jsonSortKey, e)
	case e.Declared.Kind == Array:
		return b.overArray("array_sort_key", function{params: oneString, result: tString}, arraySortKey, e)
	}
	return e
}

// Order is value.Order for two values of the declared type, neither of which is NULL.
func (d Declared) Order(a, b value.Value) int {
	switch d.Kind {
	case JSON, JSONB:
		return jsontext.Compare(a.Str(), b.Str())
	case Array:
		return compareArrays(a.Str(), b.Str())
	}
	return value.Order(a, b)
}

// sortOrder is how one key sorts, as a set of flags.
type sortOrder int64

const (
	sortDescending sortOrder = 1 << iota
	sortNullsFirst
	sortNoNulls // A row whose key is NULL is left out.
)

// withSortKey appends a value's key to those before it.
var withSortKey = &function{params: takes(tString, tAny, tNumber), result: tString, acceptsNull: true, onNull: justNull,
	eval: func(before, v, flags value.Value) value.Value {
		order := sortOrder(flags.Int())
		switch {
		case before.IsNull() || v.IsNull() && order&sortNoNulls != 0:
			return value.Null
		case v.IsNull() && order&sortNullsFirst != 0:
			return value.String(before.Str() + "\x00")
		case v.IsNull():
			return value.String(before.Str() + "\xff")
		}
		var room [64]byte
		key := appendSortKey(append(room[:0], before.Str()...), v)
		for i := len(before.Str()); i < len(key) && order&sortDescending != 0; i++ {
			key[i] ^= 0xff
		}
		return value.String(string(key))
	}}

// withPayload makes an entry: sort keys, then a value, then that value's length.
var withPayload = &function{params: takes(tString, tAny), result: tString, acceptsNull: true, onNull: justNull,
	eval: func(keys, v, _ value.Value) value.Value {
		if keys.IsNull() {
			return keys
		}
		var room [128]byte
		entry := value.AppendBinary(append(room[:0], keys.Str()...), v)
		return value.String(string(binary.BigEndian.AppendUint32(entry, uint32(len(entry)-len(keys.Str())))))
	}}

func keysOf(entry string) string {
	end := len(entry) - 4
	if end < 0 {
		return ""
	}
	return entry[:max(0, end-int(binary.BigEndian.Uint32([]byte(entry[end:]))))]
}

func payloadOf(entry string) value.Value {
	v, _, _ := value.Decode([]byte(entry[len(keysOf(entry)):]))
	return v
}

// MostFrequent returns the result of an AggMode, given the count of each value. Of
// equally frequent values it takes the least, or the greatest if descending.
func MostFrequent[N int64 | uint64](counts map[value.Value]N, descending bool) (best value.Value) {
	type tally struct {
		least value.Value
		times N
	}
	// Equal numbers count together, whatever their forms. Most values have only the canonical one.
	forms := map[value.Value]tally{}
	for v, times := range counts {
		if key := v.Canonical(); key != v {
			t, isKnown := forms[key]
			if !isKnown {
				t = tally{key, counts[key]}
			}
			if t.times == 0 || value.OrderForms(v, t.least) < 0 {
				t.least = v
			}
			forms[key] = tally{t.least, t.times + times}
		}
	}
	var most N
	for v, times := range counts {
		if t, hasForms := forms[v.Canonical()]; hasForms {
			v, times = t.least, t.times
		}
		if times > most || times == most && (value.Order(v, best) > 0) == descending {
			best, most = v, times
		}
	}
	return best
}

// PackCollection returns the result of an AggCollect, given the count of each entry.
func PackCollection[N int64 | uint64](counts map[value.Value]N) value.Value {
	if len(counts) == 0 {
		return value.Null
	}
	var packed []byte
	var lastKeys string
	for _, entry := range slices.SortedFunc(maps.Keys(counts), value.Order) {
		count, keys := int64(counts[entry]), keysOf(entry.Str())
		if keys == lastKeys {
			count = -count // It is the one before in another form, as 1.00 is 1.0.
		}
		lastKeys = keys
		packed = value.AppendBinary(packed, value.Int(count))
		packed = value.AppendBinary(packed, payloadOf(entry.Str()))
	}
	return value.String(string(packed))
}

// collected yields the payloads of a collection in order, each as often as it was added, or with distinct once.
func collected(collection value.Value, distinct bool) iter.Seq[value.Value] {
	return func(yield func(value.Value) bool) {
		for v, count := range collectedCounts(collection) {
			if distinct {
				count = min(max(count, 0), 1)
			}
			for range max(count, -count) {
				if !yield(v) {
					return
				}
			}
		}
	}
}

// collectedCounts yields each payload of a collection once, with how often it occurs. That is
// negated if it equals the one before.
func collectedCounts(collection value.Value) iter.Seq2[value.Value, int64] {
	return func(yield func(value.Value, int64) bool) {
		for rest := []byte(collection.Str()); len(rest) > 0; {
			var count, v value.Value
			count, rest, _ = value.Decode(rest)
			v, rest, _ = value.Decode(rest)
			if !yield(v, count.Int()) {
				return
			}
		}
	}
}

var packPair = &function{params: takes(tNumber, tNumber), result: tString, eval: func(x, y, _ value.Value) value.Value {
	var room [32]byte
	return value.String(string(value.AppendBinary(value.AppendBinary(room[:0], x), y)))
}}

// UnpackPair returns the numbers in the argument of an AggPairMoments.
func UnpackPair(pair value.Value) (x, y value.Value) {
	x, rest, _ := value.Decode([]byte(pair.Str()))
	y, _, _ = value.Decode(rest)
	return x, y
}

// PackMoments returns the result of an AggMoments, given the greatest ScaleOf any x, the count and the sums of
// x and x². That of an AggPairMoments also has those of y, y² and xy.
func PackMoments(scale int, count uint64, sums []*big.Rat) value.Value {
	packed := strconv.Itoa(scale) + " " + strconv.FormatUint(count, 10)
	for _, sum := range sums {
		packed += " " + sum.RatString()
	}
	return value.String(packed)
}

func unpackMoments(packed value.Value) (m moments) {
	parts := []**big.Rat{&m.n, &m.x, &m.xx, &m.y, &m.yy, &m.xy}
	texts := strings.Fields(packed.Str())
	m.scale, _ = strconv.Atoi(texts[0])
	for i, text := range texts[1:] {
		*parts[i], _ = new(big.Rat).SetString(text)
	}
	return m
}
