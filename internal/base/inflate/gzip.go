// Package inflate decompresses gzip that is wholly in memory. Go's libraries stream, through a window
// that they copy out of, and take over twice as long: see journal/direct-decoders.md.
package inflate

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"sync"
)

var (
	errHeader   = errors.New("gzip: invalid header")
	errChecksum = errors.New("gzip: invalid checksum")
	errCorrupt  = errors.New("gzip: corrupt input")
)

// Slack is the room beyond the text's end with which all of it is written at full speed.
const Slack = longestMatch + 64

// Grow returns a buffer with the same contents and room for at least n more bytes.
type Grow func(dst []byte, n int) ([]byte, error)

// SizeHint returns what the end of a gzip file says that its text's length is. That is only the
// last member's, and nothing has checked it, but it is no more than the file could hold.
func SizeHint(src []byte) int {
	const maxRatio = 4 * longestMatch
	if len(src) < 4 {
		return 0
	}
	return int(min(int64(binary.LittleEndian.Uint32(src[len(src)-4:])), maxRatio*int64(len(src))))
}

var decoders = sync.Pool{New: func() any { return new(decoder) }}

// Gunzip appends the text of all of src's members to dst. An error from grow ends it.
func Gunzip(dst, src []byte, grow Grow) ([]byte, error) {
	d := decoders.Get().(*decoder)
	defer func() {
		d.stream, d.grow = stream{}, nil
		decoders.Put(d)
	}()
	d.grow = grow
	for {
		body, err := cutHeader(src)
		if err != nil {
			return nil, err
		}
		d.stream = stream{in: body, out: dst, start: len(dst)}
		if err := d.blocks(); err != nil {
			return nil, err
		}
		dst, src = d.out, body[d.read:]
		if len(src) < 8 {
			return nil, io.ErrUnexpectedEOF
		}
		if text := dst[d.start:]; binary.LittleEndian.Uint32(src) != crc32.ChecksumIEEE(text) || binary.LittleEndian.Uint32(src[4:]) != uint32(len(text)) {
			return nil, errChecksum
		}
		src = src[8:]
		if len(src) == 0 {
			return dst, nil
		}
	}
}

// cutHeader follows RFC 1952.
func cutHeader(src []byte) (rest []byte, err error) {
	const fixedBytes, hasChecksum, hasExtra, hasName, hasComment = 10, 2, 4, 8, 16
	if len(src) < fixedBytes {
		return nil, io.ErrUnexpectedEOF
	}
	if string(src[:3]) != "\x1f\x8b\x08" {
		return nil, errHeader
	}
	flags, rest := src[3], src[fixedBytes:]
	if flags&hasExtra != 0 && len(rest) >= 2 {
		rest = rest[min(len(rest), 2+int(binary.LittleEndian.Uint16(rest))):]
	}
	for _, text := range [...]byte{hasName, hasComment} {
		if flags&text != 0 {
			_, rest, _ = bytes.Cut(rest, []byte{0})
		}
	}
	if len(rest) < 2 {
		return nil, io.ErrUnexpectedEOF
	}
	if flags&hasChecksum == 0 {
		return rest, nil
	}
	if binary.LittleEndian.Uint16(rest) != uint16(crc32.ChecksumIEEE(src[:len(src)-len(rest)])) {
		return nil, errHeader
	}
	return rest[2:], nil
}
