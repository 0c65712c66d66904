// Package unzstd decompresses Zstandard (RFC 8878) that is wholly in memory. The library reads the frames'
// headers and the literals. The sequences, which are most of the work, are ours: see journal/write-path-floor.md.
package unzstd

import (
	"encoding/binary"
	"errors"
	"io"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/zstd"
)

var errCorrupt = errors.New("zstd: corrupt input")

const (
	// Slack is the room beyond the text's end with which all of it is written at full speed.
	Slack = 96

	maxBlockBytes = 128 << 10
)

// Grow returns a buffer with the same contents and room for at least n more bytes.
type Grow func(dst []byte, n int) ([]byte, error)

type decoder struct {
	sequences
	// literalCode is the last block's, if hasLiteralCode. It is kept for its memory too.
	literalCode    *huff0.Scratch
	hasLiteralCode bool
	literalRoom    [maxBlockBytes + Slack]byte
}

var decoders = sync.Pool{New: func() any { return new(decoder) }}

// Decode appends the text of all of src's frames to dst. An error from grow ends it.
func Decode(dst, src []byte, grow Grow) (_ []byte, err error) {
	d := decoders.Get().(*decoder)
	defer func() {
		d.out, d.in, d.grow = nil, nil, nil
		decoders.Put(d)
	}()
	d.out, d.in, d.grow = dst, src, grow
	for at := 0; at < len(src) && err == nil; {
		at, err = d.frame(at)
	}
	return d.out, err
}

// frame, like block, takes an index into d.in, and returns the one after what it has read.
func (d *decoder) frame(at int) (_ int, err error) {
	var h zstd.Header
	if err := h.Decode(d.in[at:]); err != nil {
		return 0, err
	}
	at += h.HeaderSize
	switch {
	case h.Skippable && int64(h.SkippableSize) > int64(len(d.in)-at):
		return 0, io.ErrUnexpectedEOF
	case h.Skippable:
		return at + int(h.SkippableSize), nil
	case h.DictionaryID != 0:
		return 0, zstd.ErrUnknownDictionary
	}
	d.beginFrame()
	d.hasLiteralCode = false
	for last := false; !last; {
		at, last, err = d.block(at)
		if err != nil {
			return 0, err
		}
	}
	text := d.out[d.start:]
	switch {
	case h.HasFCS && h.FrameContentSize != uint64(len(text)):
		return 0, zstd.ErrFrameSizeMismatch
	case !h.HasCheckSum:
		return at, nil
	case len(d.in)-at < 4:
		return 0, io.ErrUnexpectedEOF
	case binary.LittleEndian.Uint32(d.in[at:]) != uint32(xxhash.Sum64(text)):
		return 0, zstd.ErrCRCMismatch
	}
	return at + 4, nil
}

// littleEndian reads up to 8 bytes.
func littleEndian(b []byte) uint64 {
	var word [8]byte
	copy(word[:], b)
	return binary.LittleEndian.Uint64(word[:])
}

// Blocks and their literals are each of these kinds.
const raw, repeated, compressed = 0, 1, 2

func (d *decoder) block(at int) (end int, last bool, err error) {
	const headerBytes = 3
	header := int(littleEndian(d.in[at:]) & (1<<(8*headerBytes) - 1))
	last, kind, size := header&1 != 0, header>>1&3, header>>3
	at += headerBytes
	end = at + size
	if kind == repeated {
		end = at + 1
	}
	switch {
	case end > len(d.in):
		return 0, false, io.ErrUnexpectedEOF
	case size > maxBlockBytes || kind > compressed:
		return 0, false, errCorrupt
	case kind == compressed:
		rest, err := d.readLiterals(d.in[at:end])
		if err == nil {
			err = d.readSequences(end-len(rest), end)
		}
		return end, last, err
	}
	room, err := d.extend(size)
	if kind == raw {
		copy(room, d.in[at:end])
	} else {
		fill(room, d.in[at])
	}
	return end, last, err
}

func fill(b []byte, with byte) {
	for n := copy(b, []byte{with}); n < len(b); {
		n += copy(b[n:], b[:n])
	}
}

// readLiterals returns the rest of the block.
func (d *decoder) readLiterals(block []byte) (rest []byte, err error) {
	header := littleEndian(block)
	kind, format := header&3, header>>2&3
	var headerBytes, size, stored int
	if kind < compressed {
		headerBytes = [...]int{1, 2, 1, 3}[format]
		size = int(header & (1<<(8*headerBytes) - 1) >> (3 + format&1))
		stored = [...]int{raw: size, repeated: 1}[kind]
	} else {
		headerBytes = [...]int{3, 3, 4, 5}[format]
		width := 4*headerBytes - 2
		size, stored = int(header>>4)&(1<<width-1), int(header>>(4+width))&(1<<width-1)
	}
	if size > maxBlockBytes || headerBytes+stored > len(block) {
		return nil, errCorrupt
	}
	coded, rest := block[headerBytes:headerBytes+stored], block[headerBytes+stored:]
	d.literals = d.literalRoom[:size]
	switch kind {
	case raw:
		copy(d.literals, coded)
		return rest, nil
	case repeated:
		fill(d.literals, coded[0])
		return rest, nil
	case compressed:
		d.literalCode, coded, err = huff0.ReadTable(coded, d.literalCode)
		d.hasLiteralCode = err == nil
	}
	if !d.hasLiteralCode {
		return nil, errCorrupt
	}
	decompress := d.literalCode.Decoder().Decompress4X
	if format == 0 {
		decompress = d.literalCode.Decoder().Decompress1X
	}
	got, err := decompress(d.literals[:0:size], coded)
	if err != nil || len(got) != size {
		return nil, errCorrupt
	}
	if size > 0 && &got[0] != &d.literals[0] {
		copy(d.literals, got)
	}
	return rest, nil
}
