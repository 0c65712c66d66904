package sql

import (
	"encoding/binary"
	"maps"
	"math/big"
	"slices"
	"strconv"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql/jsontext"
)

// Order is value.Order for two values of the declared type, neither of which is NULL.
func (d Declared) Order(a, b value.Value) int {
	switch d.Kind {
	case JSON, JSONB:
		return jsontext.Compare(a.Str(), b.Str())
	case Array:
		return CompareArrays(a.Str(), b.Str())
	}
	return value.Order(a, b)
}

// SortOrder is how one key sorts, as a set of flags.
type SortOrder int64

const (
	SortDescending SortOrder = 1 << iota
	SortNullsFirst
	SortNoNulls   // A row whose key is NULL is left out.
	SortByContent // Strings go by that Collation.
)

func keysOf(entry string) string {
	end := len(entry) - 4
	if end < 0 {
		return ""
	}
	return entry[:max(0, end-int(binary.BigEndian.Uint32([]byte(entry[end:]))))]
}

func PayloadOf(entry string) value.Value {
	v, _, _ := value.Decode([]byte(entry[len(keysOf(entry)):]))
	return v
}

// MostFrequent returns the result of an AggMode, given the count of each value. Of
// equally frequent values it takes the least, or the greatest if descending.
func MostFrequent[N int64 | uint64](counts map[value.Value]N, collation Collation, descending bool) (best value.Value) {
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
		if times > most || times == most && (collation.OrderForms(v, best) > 0) == descending {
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
		packed = value.AppendBinary(packed, PayloadOf(entry.Str()))
	}
	return value.String(string(packed))
}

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
