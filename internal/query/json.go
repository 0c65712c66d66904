package query

import (
	"encoding/json"
	"maps"
	"slices"
	"strconv"

	"github.com/lanternwatch/shardlog/internal/base/grow"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/value"
)

// MarshalJSON returns what AppendJSON appends.
func (a *Answer) MarshalJSON() ([]byte, error) { return a.AppendJSON(nil), nil }

// AppendJSON appends the answer as the public API has it. It spares large
// answers the reflection and second pass of encoding/json.
func (a *Answer) AppendJSON(dst []byte) []byte { return a.StreamJSON(dst, nil) }

// streamBytes is how much of the JSON StreamJSON gathers before it passes it on.
const streamBytes = 256 << 10

// StreamJSON is AppendJSON that calls send, unless that is nil, with pieces of a long answer, and
// returns only the rest. JSON can be six times the size of the rows, which is all that was charged.
func (a *Answer) StreamJSON(dst []byte, send func(chunk []byte)) []byte {
	dst = appendList(append(dst, `{"columns":`...), a.Columns, func(dst []byte, c Column) []byte {
		dst = appendText(append(dst, `{"name":`...), c.Name)
		dst = appendText(append(dst, `,"type":`...), c.Type)
		if c.Interval {
			dst = append(dst, `,"interval":true`...)
		}
		return append(dst, '}')
	})
	dst = appendRows(append(dst, `,"rows":`...), a.Rows, send)
	dst = a.AppendCoverage(append(dst, ','))
	dst = value.AppendJSON(append(dst, `,"now":`...), value.Time(a.Now.UnixNano()))
	dst = strconv.AppendBool(append(dst, `,"partial":`...), a.Partial)
	if a.Weighted {
		dst = append(dst, `,"weighted":true`...)
	}
	dst = appendList(append(dst, `,"missing_shards":`...), a.MissingShards, appendUint)
	dst = appendList(append(dst, `,"warnings":`...), a.Warnings, appendText)
	stats, _ := json.Marshal(a.Stats) // Finite numbers cannot fail.
	return append(append(append(dst, `,"stats":`...), stats...), '}')
}

// AppendCoverage appends the members of the answer's JSON that say which events it covers.
func (a *Answer) AppendCoverage(dst []byte) []byte {
	dst = appendByShard(append(dst, `"positions":`...), a.Positions, appendUint)
	if a.Datasets == nil {
		return appendByShard(append(dst, `,"expired":`...), a.Expired, appendExpiry)
	}
	dst = a.appendByDataset(append(dst, `,"shards_by_dataset":`...), func(dst []byte, r *DatasetReading) []byte {
		return appendList(dst, r.Shards, appendUint)
	})
	return a.appendByDataset(append(dst, `,"expired_by_dataset":`...), func(dst []byte, r *DatasetReading) []byte {
		return appendByShard(dst, r.Expired, appendExpiry)
	})
}

func appendExpiry(dst []byte, e Expiry) []byte {
	dst = appendUint(append(dst, `{"position":`...), e.Position)
	return append(value.AppendJSON(append(dst, `,"before":`...), value.Time(e.Before.UnixNano())), '}')
}

func (a *Answer) appendByDataset(dst []byte, one func([]byte, *DatasetReading) []byte) []byte {
	dst = append(dst, '{')
	for i, name := range slices.Sorted(maps.Keys(a.Datasets)) {
		if i > 0 {
			dst = append(dst, ',')
		}
		dst = one(append(appendText(dst, name), ':'), a.Datasets[name])
	}
	return append(dst, '}')
}

// appendRows copies a time that is the last one again, as a chart's buckets mostly
// are. That is several times cheaper than writing it.
func appendRows(dst []byte, rows [][]value.Value, send func([]byte)) []byte {
	var last value.Value
	var from, to int // where last is in dst
	appendValue := func(dst []byte, v value.Value) []byte {
		if send != nil && len(dst) >= streamBytes {
			send(dst)
			dst, last = dst[:0], value.Null
		}
		switch {
		case v.Kind() != value.KindTime:
			return value.AppendJSON(dst, v)
		case v == last:
			return append(dst, dst[from:to]...)
		}
		last, from = v, len(dst)
		dst = value.AppendJSON(dst, v)
		to = len(dst)
		return dst
	}
	return appendList(dst, rows, func(dst []byte, row []value.Value) []byte {
		const usualRowBytes = 1 << 10
		return appendList(grow.By(dst, usualRowBytes), row, appendValue)
	})
}

func appendText(dst []byte, s string) []byte { return value.AppendJSON(dst, value.String(s)) }

func appendUint[T ~uint32 | ~uint64](dst []byte, n T) []byte {
	return strconv.AppendUint(dst, uint64(n), 10)
}

func appendList[T any](dst []byte, list []T, one func([]byte, T) []byte) []byte {
	dst = append(dst, '[')
	for i, v := range list {
		if i > 0 {
			dst = append(dst, ',')
		}
		dst = one(dst, v)
	}
	return append(dst, ']')
}

func appendByShard[T any](dst []byte, m map[logtypes.Shard]T, one func([]byte, T) []byte) []byte {
	dst = append(dst, '{')
	for i, s := range slices.Sorted(maps.Keys(m)) {
		if i > 0 {
			dst = append(dst, ',')
		}
		dst = one(append(appendUint(append(dst, '"'), s), `":`...), m[s])
	}
	return append(dst, '}')
}
