package rpc

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"net"

	"github.com/lanternwatch/shardlog/internal/base/crc32c"
)

type kind uint16

const (
	kindRaw    kind = iota + 1 // a handshake step, or a frame of a Conn
	kindCall                   // the first frame of a request
	kindReply                  // the first frame of a reply
	kindMore                   // a later frame of either
	kindCancel                 // the caller gave up; no more of its request follows
	kindPing
	kindPong
)

// header precedes every frame. It has a checksum of its own, so that no length
// is believed, and no memory set aside, on the word of damaged bytes.
type header struct {
	kind      kind
	code      Code   // of a reply; 0 is success
	size      uint32 // of this frame's body
	sum       uint32 // of this frame's body
	id        uint64 // of the call
	total     uint32 // size of the whole message
	method    uint32
	timeoutMS uint32 // 0 is none
}

const (
	headerBytes     = 36
	readBufferBytes = 32 << 10
)

func methodID(name string) uint32 { return crc32.ChecksumIEEE([]byte(name)) }

func (h header) append(b []byte) []byte {
	le, start := binary.LittleEndian, len(b)
	b = le.AppendUint16(b, uint16(h.kind))
	b = le.AppendUint16(b, uint16(h.code))
	b = le.AppendUint32(b, h.size)
	b = le.AppendUint32(b, h.sum)
	b = le.AppendUint64(b, h.id)
	b = le.AppendUint32(b, h.total)
	b = le.AppendUint32(b, h.method)
	b = le.AppendUint32(b, h.timeoutMS)
	return le.AppendUint32(b, crc32c.Checksum(b[start:]))
}

// describe sets the size and checksum of a frame whose body is parts.
func (h *header) describe(parts [][]byte) {
	h.size, h.sum = 0, 0
	for _, p := range parts {
		h.size += uint32(len(p))
		h.sum = crc32c.Update(h.sum, p)
	}
}

func sizeOf(parts [][]byte) (n int) {
	for _, p := range parts {
		n += len(p)
	}
	return n
}

type frameReader struct{ r *bufio.Reader }

func newFrameReader(c net.Conn) frameReader {
	return frameReader{bufio.NewReaderSize(c, readBufferBytes)}
}

// header reads the next header, which may announce up to limit bytes.
func (f frameReader) header(limit uint32) (header, error) {
	b, err := f.r.Peek(headerBytes)
	if err != nil {
		return header{}, err
	}
	le := binary.LittleEndian
	if le.Uint32(b[32:]) != crc32c.Checksum(b[:32]) {
		return header{}, fmt.Errorf("%w: header checksum", ErrBadFrame)
	}
	h := header{
		kind: kind(le.Uint16(b)), code: Code(le.Uint16(b[2:])),
		size: le.Uint32(b[4:]), sum: le.Uint32(b[8:]), id: le.Uint64(b[12:]),
		total: le.Uint32(b[20:]), method: le.Uint32(b[24:]), timeoutMS: le.Uint32(b[28:]),
	}
	if h.size > limit || h.total > limit {
		return header{}, fmt.Errorf("%w: %d bytes, and the limit is %d", ErrBadFrame, max(h.size, h.total), limit)
	}
	_, err = f.r.Discard(headerBytes)
	return h, err
}

// body fills dst, which must be h.size long, and verifies it.
func (f frameReader) body(h header, dst []byte) error {
	if _, err := io.ReadFull(f.r, dst); err != nil {
		return err
	}
	if crc32c.Checksum(dst) != h.sum {
		return fmt.Errorf("%w: body checksum", ErrBadFrame)
	}
	return nil
}

func (f frameReader) skip(h header) error {
	_, err := f.r.Discard(int(h.size))
	return err
}

// incoming is a message that is being read frame by frame into its final place.
type incoming struct {
	data   []byte
	filled int
}

// read adds one frame and reports whether the message is whole.
func (m *incoming) read(f frameReader, h header) (bool, error) {
	if int(h.size) > len(m.data)-m.filled {
		return false, fmt.Errorf("%w: message longer than announced", ErrBadFrame)
	}
	end := m.filled + int(h.size)
	if err := f.body(h, m.data[m.filled:end]); err != nil {
		return false, err
	}
	m.filled = end
	return end == len(m.data), nil
}
