package functions

import (
	"encoding/binary"
	"iter"
	"math"
	"math/big"
	"strconv"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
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
		return appendSortKey(dst, sql.Declared{}.ElementValue(text))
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

var JSONSortKey = Limited(OneString, tString, nil, func(v, _, _ value.Value) (value.Value, sql.Problem) {
	if v.Str() == "[]" {
		return value.String(""), sql.NoProblem // See jsontext.Compare.
	}
	return sql.WithinLimit(value.String(string(appendJSONSortKey(nil, v.Str()))))
})

func ArraySortKey(d sql.Declared, array string, _, _ value.Value) (value.Value, sql.Problem) {
	return sql.WithinLimit(value.String(string(appendElementKeys(nil, d, array))))
}

// appendContentKey is appendSortKey under sql.ByContent.
func appendContentKey(dst []byte, v value.Value) []byte {
	switch {
	case sql.HoldsArray(v):
		return append(appendElementKeys(append(dst, byte(tString), '[', 0, 1), sql.Declared{}, v.Str()), 0)
	case v.Kind() == value.KindString:
		v = value.String(sql.TimeSortText(v.Str()))
	}
	return appendSortKey(dst, v)
}

func appendElementKeys(key []byte, d sql.Declared, array string) []byte {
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
	return key
}

// WithSortKey appends a value's key to those before it.
var WithSortKey = &sql.Function{Params: takes(tString, tAny, tNumber), Result: tString, AcceptsNull: true, OnNull: sql.NullIsPlain,
	Eval: func(before, v, flags value.Value) value.Value {
		order := sql.SortOrder(flags.Int())
		switch {
		case before.IsNull() || v.IsNull() && order&sql.SortNoNulls != 0:
			return value.Null
		case v.IsNull() && order&sql.SortNullsFirst != 0:
			return value.String(before.Str() + "\x00")
		case v.IsNull():
			return value.String(before.Str() + "\xff")
		}
		var scratch [64]byte
		key := append(scratch[:0], before.Str()...)
		if order&sql.SortByContent != 0 {
			key = appendContentKey(key, v)
		} else {
			key = appendSortKey(key, v)
		}
		for i := len(before.Str()); i < len(key) && order&sql.SortDescending != 0; i++ {
			key[i] ^= 0xff
		}
		return value.String(string(key))
	}}

// WithPayload makes an entry: sort keys, then a value, then that value's length.
var WithPayload = &sql.Function{Params: takes(tString, tAny), Result: tString, AcceptsNull: true, OnNull: sql.NullIsPlain,
	Eval: func(keys, v, _ value.Value) value.Value {
		if keys.IsNull() {
			return keys
		}
		var scratch [128]byte
		entry := value.AppendBinary(append(scratch[:0], keys.Str()...), v)
		return value.String(string(binary.BigEndian.AppendUint32(entry, uint32(len(entry)-len(keys.Str())))))
	}}

// Collected yields the payloads of a collection in order, each as often as it was added, or with distinct once.
func Collected(collection value.Value, distinct bool) iter.Seq[value.Value] {
	return func(yield func(value.Value) bool) {
		for v, count := range CollectedCounts(collection) {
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

// CollectedCounts yields each payload of a collection once, with how often it occurs. That is
// negated if it equals the one before.
func CollectedCounts(collection value.Value) iter.Seq2[value.Value, int64] {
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

var PackPair = &sql.Function{Params: takes(tNumber, tNumber), Result: tString, Eval: func(x, y, _ value.Value) value.Value {
	var scratch [32]byte
	return value.String(string(value.AppendBinary(value.AppendBinary(scratch[:0], x), y)))
}}

func UnpackMoments(packed value.Value) (m Moments) {
	parts := []**big.Rat{&m.n, &m.x, &m.xx, &m.y, &m.yy, &m.xy}
	texts := strings.Fields(packed.Str())
	m.Scale, _ = strconv.Atoi(texts[0])
	for i, text := range texts[1:] {
		*parts[i], _ = new(big.Rat).SetString(text)
	}
	return m
}
