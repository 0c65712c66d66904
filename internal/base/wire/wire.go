// Package wire has the pieces that our binary formats are made of. Encoders
// append to the caller's buffer. A Reader remembers its first failure, so a
// decoder reads straight through and checks once.
package wire

import (
	"encoding/binary"
	"errors"
	"math"
)

// ErrMalformed means that the bytes are cut short or are not what was expected.
var ErrMalformed = errors.New("malformed encoding")

// AppendUvarint appends v in one to ten bytes.
func AppendUvarint[T ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int](dst []byte, v T) []byte {
	return binary.AppendUvarint(dst, uint64(v))
}

// AppendVarint appends a signed v in one to ten bytes.
func AppendVarint[T ~int | ~int64](dst []byte, v T) []byte {
	return binary.AppendVarint(dst, int64(v))
}

// AppendUint32 appends v in four bytes, low first.
func AppendUint32(dst []byte, v uint32) []byte { return binary.LittleEndian.AppendUint32(dst, v) }

// AppendUint64 appends v in eight bytes, low first.
func AppendUint64(dst []byte, v uint64) []byte { return binary.LittleEndian.AppendUint64(dst, v) }

// AppendBool appends one byte.
func AppendBool(dst []byte, v bool) []byte {
	if v {
		return append(dst, 1)
	}
	return append(dst, 0)
}

// AppendBytes appends b behind its length.
func AppendBytes(dst, b []byte) []byte { return append(AppendUvarint(dst, len(b)), b...) }

// AppendString appends s behind its length.
func AppendString(dst []byte, s string) []byte { return append(AppendUvarint(dst, len(s)), s...) }

// Reader decodes a buffer. After a failure every method returns zero.
type Reader struct {
	rest   []byte
	failed bool
}

// NewReader reads b without copying it.
func NewReader(b []byte) *Reader { return &Reader{rest: b} }

// Fail marks the input as malformed, for checks that the caller makes.
func (r *Reader) Fail() { r.rest, r.failed = nil, true }

// Err reports a failure so far.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// Done is Err, but also fails if bytes are left over.
func (r *Reader) Done() error {
	if len(r.rest) > 0 {
		r.Fail()
	}
	return r.Err()
}

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.rest) }

// Raw returns the next n bytes, which alias the input.
func (r *Reader) Raw(n int) []byte {
	if n < 0 || n > len(r.rest) {
		r.Fail()
		return nil
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

// Rest returns all unread bytes, which alias the input.
func (r *Reader) Rest() []byte { return r.Raw(len(r.rest)) }

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if b := r.Raw(1); len(b) == 1 {
		return b[0]
	}
	return 0
}

// Bool reads what AppendBool wrote.
func (r *Reader) Bool() bool {
	b := r.Byte()
	if b > 1 {
		r.Fail()
	}
	return b == 1
}

// Uint32 reads what AppendUint32 wrote.
func (r *Reader) Uint32() uint32 {
	if b := r.Raw(4); len(b) == 4 {
		return binary.LittleEndian.Uint32(b)
	}
	return 0
}

// Uint64 reads what AppendUint64 wrote.
func (r *Reader) Uint64() uint64 {
	if b := r.Raw(8); len(b) == 8 {
		return binary.LittleEndian.Uint64(b)
	}
	return 0
}

// Uvarint reads what AppendUvarint wrote.
func (r *Reader) Uvarint() uint64 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 {
		r.Fail()
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// Uvarints fills dst by Uvarint, and is quicker when most are small.
func (r *Reader) Uvarints(dst []uint64) {
	b, at := r.rest, 0
	for i := range dst {
		if at < len(b) && b[at] < 0x80 {
			dst[i] = uint64(b[at])
			at++
			continue
		}
		v, n := binary.Uvarint(b[at:])
		if n <= 0 {
			clear(dst)
			r.Fail()
			return
		}
		dst[i] = v
		at += n
	}
	r.rest = b[at:]
}

// Uvarint32 is Uvarint for a value that must fit 32 bits.
func (r *Reader) Uvarint32() uint32 {
	v := r.Uvarint()
	if v > math.MaxUint32 {
		r.Fail()
		return 0
	}
	return uint32(v)
}

// Varint reads what AppendVarint wrote.
func (r *Reader) Varint() int64 {
	u := r.Uvarint()
	return int64(u>>1) ^ -int64(u&1)
}

// Count reads the length of a list whose items take at least minBytes each,
// and fails if they cannot all be there. The result is safe to allocate by.
func (r *Reader) Count(minBytes int) int {
	n := r.Uvarint()
	if n > uint64(len(r.rest)/minBytes) {
		r.Fail()
		return 0
	}
	return int(n)
}

// Bytes reads what AppendBytes wrote. The result aliases the input.
func (r *Reader) Bytes() []byte { return r.Raw(r.Count(1)) }

// Text reads what AppendString wrote.
func (r *Reader) Text() string { return string(r.Bytes()) }
