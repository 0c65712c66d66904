package eventfile

import (
	"errors"
	"fmt"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

// valueAt returns one of a page's values, as its physical type.
type valueAt func(i int) parquet.Value

var errFewValues = errors.New("a page has fewer values than it states")

// unsupported is a fault of this reader, and not of the file.
type unsupported struct{ error }

func unsupportedEncoding(encoding format.Encoding) error {
	return unsupported{fmt.Errorf("its encoding %v (%d) is not supported: write the file again with the default encodings", encoding, encoding)}
}

// plainBytes returns the size of a value in the PLAIN encoding, or 0 if that is not a fixed number of bytes.
func plainBytes(column format.SchemaElement) int {
	switch column.Type.V {
	case format.Int32, format.Float:
		return 4
	case format.Int64, format.Double:
		return 8
	case format.Int96:
		return 12
	case format.FixedLenByteArray:
		return int(column.TypeLength.V)
	}
	return 0
}

// decodeValues reads count values. Some writers, such as fastparquet, pad a page with further bytes.
func decodeValues(column format.SchemaElement, encoding format.Encoding, page []byte, count int) (valueAt, error) {
	if count == 0 {
		return nil, nil
	}
	if count < 0 {
		return nil, errFewValues
	}
	width := plainBytes(column)
	if encoding == format.Plain && width > 0 {
		page = page[:min(len(page), count*width)]
	}
	decoder := parquet.LookupEncoding(encoding)
	if decoder.Encoding() != encoding {
		return nil, unsupportedEncoding(encoding)
	}
	switch column.Type.V {
	case format.Boolean:
		data, err := decoder.DecodeBoolean(nil, page)
		at := func(i int) parquet.Value { return parquet.BooleanValue(data[i/8]>>(i%8)&1 == 1) }
		return at, checkCount(8*len(data), count, err)
	case format.Int32:
		if encoding == format.DeltaBinaryPacked {
			// Some writers, such as DuckDB, work out these deltas in 64 bits, and parquet-go misreads those that need 33.
			// The encoding is the same for INT64, whose lower half is right whichever way the writer went.
			return decodeFixed(decoder.DecodeInt64, func(n int64) parquet.Value { return parquet.Int32Value(int32(n)) }, page, count)
		}
		return decodeFixed(decoder.DecodeInt32, parquet.Int32Value, page, count)
	case format.Int64:
		return decodeFixed(decoder.DecodeInt64, parquet.Int64Value, page, count)
	case format.Int96:
		return decodeFixed(decoder.DecodeInt96, parquet.Int96Value, page, count)
	case format.Float:
		return decodeFixed(decoder.DecodeFloat, parquet.FloatValue, page, count)
	case format.Double:
		return decodeFixed(decoder.DecodeDouble, parquet.DoubleValue, page, count)
	case format.FixedLenByteArray:
		data, err := decoder.DecodeFixedLenByteArray(nil, page, width)
		at := func(i int) parquet.Value { return parquet.FixedLenByteArrayValue(data[i*width:][:width]) }
		return at, checkCount(len(data), count*width, err)
	}
	data, offsets, err := decoder.DecodeByteArray(make([]byte, 0, len(page)), page, make([]uint32, 0, min(count, len(page))+1))
	at := func(i int) parquet.Value { return parquet.ByteArrayValue(data[offsets[i]:offsets[i+1]]) }
	return at, checkCount(len(offsets)-1, count, err)
}

func checkCount(decoded, stated int, err error) error {
	if err == nil && decoded < stated {
		return errFewValues
	}
	return err
}

func decodeFixed[T any](decode func([]T, []byte) ([]T, error), valueOf func(T) parquet.Value, page []byte, count int) (valueAt, error) {
	values, err := decode(make([]T, 0, min(count, len(page))), page)
	return func(i int) parquet.Value { return valueOf(values[i]) }, checkCount(len(values), count, err)
}

// withWholeLastGroup pads runs of levels or indexes. Their bits are packed in groups of eight values,
// and fastparquet leaves out the unused end of the last group.
func withWholeLastGroup(runs []byte) []byte {
	const mostGroupBytes = 32
	return slices.Concat(runs, make([]byte, mostGroupBytes))
}

func decodeIndexes(dictionary valueAt, page []byte, count int) (valueAt, error) {
	switch {
	case count == 0:
		return nil, nil
	case dictionary == nil:
		return nil, errors.New("a page refers to a dictionary that is not there")
	case len(page) > 0 && page[0] == 0: // Indexes of no bits are all zero, and writers differ in what they store for them.
		return func(int) parquet.Value { return dictionary(0) }, nil
	}
	entry := func(i int32) parquet.Value { return dictionary(int(uint32(i))) }
	return decodeFixed(parquet.RLEDictionary.DecodeInt32, entry, withWholeLastGroup(page), count)
}
