package value

import (
	"encoding/binary"
	"errors"
	"math"
	"math/big"

	"github.com/lanternwatch/shardlog/internal/base/numeric"
	"github.com/lanternwatch/shardlog/internal/base/wire"
)

// ErrMalformed means that bytes given to Decode did not come from AppendBinary.
var ErrMalformed = errors.New("value: malformed encoding")

// maxBigDigits bounds the work of decoding a Big. No float64 has more digits.
const maxBigDigits = 310

// AppendBinary appends v's self-delimiting encoding. Values that are == encode
// alike, so encodings joined together serve as a GROUP BY key.
func AppendBinary(dst []byte, v Value) []byte {
	switch {
	case v.tag < uint32(KindNumeric):
	case v.IsDouble():
		return binary.LittleEndian.AppendUint64(append(dst, byte(KindFloat)), math.Float64bits(v.Float()))
	default:
		return v.Decimal().Encode(append(dst, byte(KindNumeric)))
	}
	dst = append(dst, byte(v.Kind()))
	switch v.Kind() {
	case KindNull:
		return dst
	case KindString, KindBig:
		return append(binary.AppendUvarint(dst, uint64(len(v.s))), v.s...)
	case KindFloat, KindTime:
		return binary.LittleEndian.AppendUint64(dst, uint64(v.n))
	case KindInterval:
		dst = binary.AppendVarint(dst, int64(v.months))
		dst = binary.AppendVarint(dst, v.Days())
	}
	return binary.AppendVarint(dst, v.n)
}

// AppendKey is AppendBinary, but the same for all numbers that are equal.
func AppendKey(dst []byte, v Value) []byte { return AppendBinary(dst, v.Canonical()) }

func decodeNumeric(src []byte) (Value, []byte, error) {
	r := wire.NewReader(src)
	v := Numeric(numeric.Read(r))
	if r.Err() != nil || v.IsNull() {
		return Null, nil, ErrMalformed
	}
	return v, r.Rest(), nil
}

// Decode reads one value from the front of src, and returns what follows it.
// The value does not refer to src.
func Decode(src []byte) (v Value, rest []byte, err error) {
	if len(src) == 0 {
		return Null, nil, ErrMalformed
	}
	kind, src := Kind(src[0]), src[1:]
	switch kind {
	case KindNull:
		return Null, src, nil
	case KindBool, KindInt:
		if n, size := binary.Varint(src); size > 0 && (kind == KindInt || n == 0 || n == 1) {
			return Value{tag: uint32(kind), n: n}, src[size:], nil
		}
	case KindFloat:
		if len(src) >= 8 {
			if v := Double(math.Float64frombits(binary.LittleEndian.Uint64(src))); !v.IsNull() {
				return v, src[8:], nil
			}
		}
	case KindTime:
		if len(src) >= 8 {
			return Time(int64(binary.LittleEndian.Uint64(src))), src[8:], nil
		}
	case KindString, KindBig:
		return decodeText(kind, src)
	case KindInterval:
		return decodeInterval(src)
	case KindNumeric:
		return decodeNumeric(src)
	}
	return Null, nil, ErrMalformed
}

func decodeInterval(src []byte) (Value, []byte, error) {
	var parts [3]int64
	for i := range parts {
		n, size := binary.Varint(src)
		if size <= 0 {
			return Null, nil, ErrMalformed
		}
		parts[i], src = n, src[size:]
	}
	months, days, nanos := parts[0], parts[1], parts[2]
	if months != int64(int32(months)) {
		return Null, nil, ErrMalformed
	}
	return Interval(int32(months), nanos).WithDays(days), src, nil
}

func decodeText(kind Kind, src []byte) (Value, []byte, error) {
	length, size := binary.Uvarint(src)
	if size <= 0 || length > uint64(len(src)-size) {
		return Null, nil, ErrMalformed
	}
	text, rest := string(src[size:][:length]), src[size:][length:]
	if kind == KindString {
		return String(text), rest, nil
	}
	if length <= maxBigDigits {
		if n, ok := new(big.Int).SetString(text, 10); ok {
			return Big(n), rest, nil
		}
	}
	return Null, nil, ErrMalformed
}
