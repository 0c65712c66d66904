package dict

import (
	"errors"
	"unsafe"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/base/wire"
)

// HoldsValues reports whether b is exactly n encoded values.
func HoldsValues(b []byte, n int) bool {
	for ok := true; n > 0; n-- {
		_, b, ok = ReadValue(b)
		if !ok {
			return false
		}
	}
	return len(b) == 0
}

// ReadValue is value.Decode, except that a short string shares b's memory,
// which must not change while the value is in use.
func ReadValue(b []byte) (v value.Value, rest []byte, ok bool) {
	if len(b) > 2 && value.Kind(b[0]) == value.KindString && b[1] < 0x80 && int(b[1]) <= len(b)-2 {
		return value.String(unsafe.String(&b[2], b[1])), b[2+b[1]:], true
	}
	v, rest, err := value.Decode(b)
	return v, rest, err == nil
}

// ReadKeys fills dst as by in.Bytes, with a shortcut for short ones.
func ReadKeys(in *wire.Reader, dst [][]byte) {
	rest := *in
	b, at := rest.Rest(), 0
	for len(dst) > 0 && at < len(b) && b[at] < 0x80 && at+int(b[at]) < len(b) {
		end := at + 1 + int(b[at])
		dst[0], dst, at = b[at+1:end], dst[1:], end
	}
	in.Raw(at)
	for i := range dst {
		dst[i] = in.Bytes()
	}
}

// ErrMalformed means that bytes are not an encoded partial of this plan.
var ErrMalformed = errors.New("malformed partial result")
