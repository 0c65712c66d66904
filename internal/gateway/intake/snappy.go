package intake

import (
	"bufio"
	"encoding/binary"
	"io"

	"github.com/klauspost/compress/snappy"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/event"
)

// snappyWindowBytes is as far back as the reference encoder and its ports refer. The format allows any distance.
const snappyWindowBytes = 64 << 10

// errBeyondWindow is for a block that may be sound, and that a node with room for all of it may have read.
var errBeyondWindow = apierr.New(apierr.TooLarge, "the block of snappy refers back more than %d KiB", snappyWindowBytes>>10)

// snappyBlockReader decodes one block of snappy, and keeps only the end of what it has decoded as it is.
type snappyBlockReader struct {
	from       *bufio.Reader
	window     [snappyWindowBytes]byte
	history    history
	done, size int64
	// left is what the current element has yet to give. That is a literal if offset is zero, and otherwise a copy.
	left, offset int64
}

func newSnappyBlockReader(from *bufio.Reader) (*snappyBlockReader, error) {
	size, err := binary.ReadUvarint(from)
	if err != nil {
		return nil, err
	}
	if size > event.MaxBodyBytes {
		return nil, ErrTooLarge
	}
	return &snappyBlockReader{from: from, size: int64(size)}, nil
}

func (s *snappyBlockReader) Read(p []byte) (n int, err error) {
	for n < len(p) {
		run, err := s.nextRun(p[n:])
		if err == io.EOF && s.done < s.size {
			return n, io.ErrUnexpectedEOF
		}
		if err != nil {
			return n, err
		}
		copy(s.window[s.done%snappyWindowBytes:], p[n:n+run])
		n, s.done, s.left = n+run, s.done+int64(run), s.left-int64(run)
		if s.done%pageBytes == 0 {
			s.history.add(s.window[(s.done-pageBytes)%snappyWindowBytes:][:pageBytes])
		}
	}
	return n, nil
}

// nextRun decodes some bytes of one element, and of one page.
func (s *snappyBlockReader) nextRun(p []byte) (int, error) {
	if s.left == 0 {
		if err := s.nextElement(); err != nil {
			return 0, err
		}
	}
	p = p[:min(int64(len(p)), s.left, pageBytes-s.done%pageBytes)]
	switch {
	case s.offset == 0:
		return io.ReadFull(s.from, p)
	case s.offset > snappyWindowBytes:
		text, err := s.history.from(s.done - s.offset)
		return copy(p, text), err
	default: // a copy may repeat its own output
		return copy(p[:min(int64(len(p)), s.offset)], s.window[(s.done-s.offset)%snappyWindowBytes:]), nil
	}
}

func (s *snappyBlockReader) nextElement() error {
	const literal, copy1, copy2, copy4 = 0, 1, 2, 3
	tag, err := s.from.ReadByte()
	if err != nil {
		return err
	}
	if s.done == s.size {
		return snappy.ErrCorrupt
	}
	kind, upper := tag&3, int64(tag>>2)
	var operand [4]byte
	operandBytes := [...]int64{literal: max(upper-59, 0), copy1: 1, copy2: 2, copy4: 4}[kind]
	for i := range operandBytes {
		operand[i], err = s.from.ReadByte()
		if err != nil {
			return err
		}
	}
	length, offset := upper+1, int64(binary.LittleEndian.Uint32(operand[:]))
	switch {
	case kind == literal && operandBytes > 0:
		length, offset = offset+1, 0
	case kind == copy1:
		length, offset = upper&7+4, upper>>3<<8|offset
	}
	switch {
	case kind != literal && offset == 0: // snappy.Decode takes zero, as S2's repeat
		return errBeyondWindow
	case offset > s.done || length > s.size-s.done:
		return snappy.ErrCorrupt
	}
	s.left, s.offset = length, offset
	return nil
}
