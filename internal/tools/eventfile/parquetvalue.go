package eventfile

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/google/uuid"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/event/ipc"
)

// converter appends a leaf's value as JSON.
type converter func(dst []byte, v parquet.Value) ([]byte, error)

var errNaN = errors.New("events cannot hold NaN")

func annotationOf(t parquet.Type) format.LogicalTypeValue {
	if t.LogicalType() == nil {
		return nil
	}
	return t.LogicalType().Value
}

// converterFor returns nil for a type that it does not know. It goes by what the footer states,
// since parquet-go drops the annotations that it lacks, and takes the others' physical types for granted.
func converterFor(name string, t parquet.Type, stated format.SchemaElement) converter {
	annotation := cmp.Or(annotationOf(t), stated.LogicalType.Value)
	if _, isNull := annotation.(*format.NullType); !isNull && t.Kind() != parquet.Kind(stated.Type.V) {
		return nil
	}
	if stated.Type.V < format.Boolean || stated.Type.V > format.FixedLenByteArray || annotation == nil && stated.ConvertedType.Valid {
		return nil // such as INTERVAL, which has no logical type
	}
	switch logical := annotation.(type) {
	case nil:
		if t.Kind() == parquet.FixedLenByteArray {
			return appendHex
		}
	case *format.StringType, *format.EnumType, *format.JsonType, *format.NullType:
	case *format.TimestampType:
		return func(dst []byte, v parquet.Value) ([]byte, error) {
			return appendTime(dst, instant(v.Int64(), logical.Unit)), nil
		}
	case *format.TimeType:
		if slices.Contains(TimeNames[:], strings.ToLower(name)) { // as a number, it would pass for a Unix time
			return func(dst []byte, v parquet.Value) ([]byte, error) {
				return instant(v.Int64(), logical.Unit).UTC().AppendFormat(dst, `"15:04:05.999999999"`), nil
			}
		}
	case *format.DateType:
		return func(dst []byte, v parquet.Value) ([]byte, error) {
			return appendTime(dst, time.Unix(int64(v.Int32())*secondsPerDay, 0)), nil
		}
	case *format.DecimalType:
		return func(dst []byte, v parquet.Value) ([]byte, error) {
			return event.AppendDecimal(dst, unscaled(v), int(logical.Scale)), nil
		}
	case *format.UUIDType:
		return func(dst []byte, v parquet.Value) ([]byte, error) {
			id, err := uuid.FromBytes(v.ByteArray())
			return appendString(dst, id.String()), err
		}
	case *format.Float16Type:
		return func(dst []byte, v parquet.Value) ([]byte, error) {
			return appendFloat(dst, ipc.Float16(binary.LittleEndian.Uint16(v.ByteArray())), 64)
		}
	case *format.IntType:
		if !logical.IsSigned {
			return appendUnsigned
		}
	default:
		return nil
	}
	return appendPlain
}

const secondsPerDay = 86400

func instant(n int64, unit format.TimeUnit) time.Time {
	switch unit.Value.(type) {
	case *format.MilliSeconds:
		return time.UnixMilli(n)
	case *format.MicroSeconds:
		return time.UnixMicro(n)
	}
	return time.Unix(0, n)
}

// warnOfBytes is for a Parquet or Arrow column whose bytes could stand for anything.
func warnOfBytes(warn func(topic, format string, args ...any), path string, isFixed bool) {
	form := "text"
	if isFixed {
		form = "hex digits"
	}
	warn("bytes "+path, "column %q holds bytes, which are saved as %s", path, form)
}

func appendRaw(dst []byte, v parquet.Value) ([]byte, error) {
	return append(dst, v.ByteArray()...), nil
}

func appendHex(dst []byte, v parquet.Value) ([]byte, error) {
	return append(hex.AppendEncode(append(dst, '"'), v.ByteArray()), '"'), nil
}

func appendUnsigned(dst []byte, v parquet.Value) ([]byte, error) {
	if v.Kind() == parquet.Int32 {
		return strconv.AppendUint(dst, uint64(v.Uint32()), 10), nil
	}
	return strconv.AppendUint(dst, v.Uint64(), 10), nil
}

func appendPlain(dst []byte, v parquet.Value) ([]byte, error) {
	switch v.Kind() {
	case parquet.Boolean:
		return strconv.AppendBool(dst, v.Boolean()), nil
	case parquet.Int32:
		return strconv.AppendInt(dst, int64(v.Int32()), 10), nil
	case parquet.Int64:
		return strconv.AppendInt(dst, v.Int64(), 10), nil
	case parquet.Int96: // Spark's and Impala's timestamp: nanoseconds into a Julian day
		const julian1970 = 2440588
		words := v.Int96()
		nanos := int64(words[1])<<32 | int64(words[0])
		// Spark's sum overflows for the latest of its times, and the same overflow here undoes that.
		micros := (int64(int32(words[2]))-julian1970)*secondsPerDay*1e6 + nanos/1e3
		return appendTime(dst, time.UnixMicro(micros).Add(time.Duration(nanos%1e3))), nil
	case parquet.Float:
		return appendFloat(dst, float64(v.Float()), 32)
	case parquet.Double:
		return appendFloat(dst, v.Double(), 64)
	}
	if !utf8.Valid(v.ByteArray()) {
		return nil, errors.New("a value is not UTF-8: cast the column to text, such as hex or base64")
	}
	return appendString(dst, string(v.ByteArray())), nil
}

func appendFloat(dst []byte, f float64, bits int) ([]byte, error) {
	switch size := math.Abs(f); {
	case math.IsNaN(f):
		return nil, errNaN
	case math.IsInf(f, 0):
		return nil, errors.New("events cannot hold an infinity")
	case size != 0 && size < 1e-6 || size > 1<<53: // whose digits must not pass for an exact integer
		return strconv.AppendFloat(dst, f, 'e', -1, bits), nil
	}
	return strconv.AppendFloat(dst, f, 'f', -1, bits), nil
}

func unscaled(v parquet.Value) *big.Int {
	switch v.Kind() {
	case parquet.Int32:
		return big.NewInt(int64(v.Int32()))
	case parquet.Int64:
		return big.NewInt(v.Int64())
	}
	digits := v.ByteArray() // big-endian, in two's complement
	n := new(big.Int).SetBytes(digits)
	if len(digits) > 0 && digits[0] >= 0x80 {
		n.Sub(n, new(big.Int).Lsh(big.NewInt(1), uint(8*len(digits))))
	}
	return n
}
