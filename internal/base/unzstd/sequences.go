package unzstd

import "math/bits"

// runLength is the most sequences that usualSequences takes in one call.
const runLength = 512

// sequences decodes and executes a frame's sequences. Each copies some literals, and then some earlier text.
type sequences struct {
	// in is all of the input. A block's stream is read backwards, from bit unread down to bit first.
	in            []byte
	unread, first int

	// out has the frame's text from start on.
	out   []byte
	start int
	grow  Grow
	// literals is those that are left. It has Slack more in its capacity.
	literals []byte

	states [3]uint32
	// recent is the last three offsets, latest first.
	recent [3]uint32
	// pending is what usualSequences has decoded and not executed, unless its length is zero.
	pending sequence
	// offsets is where usualSequences keeps the recent ones, a step lower for each sequence.
	offsets [runLength + 3]uint32
	tables  [3]table
}

type sequence struct{ literals, offset, length uint32 }

// portably is set by tests, so that they cover both forms of the loop.
var portably bool

func (s *sequences) beginFrame() {
	s.start, s.recent = len(s.out), [3]uint32{1, 4, 8}
	for i := range s.tables {
		s.tables[i].isSet = false
	}
}

// extend returns the next n bytes of the text, to be filled in.
func (s *sequences) extend(n int) ([]byte, error) {
	if n > cap(s.out)-len(s.out) {
		larger, err := s.grow(s.out, n)
		if err != nil {
			return nil, err
		}
		s.out = larger
	}
	s.out = s.out[:len(s.out)+n]
	return s.out[len(s.out)-n:], nil
}

// readSequences takes the part of a block that follows its literals.
func (s *sequences) readSequences(at, end int) error {
	count, header := 0, littleEndian(s.in[at:end])
	switch first := int(header & 0xff); {
	case first < 128:
		count, at = first, at+1
	case first < 255:
		count, at = (first-128)<<8+int(header>>8&0xff), at+2
	default:
		count, at = 0x7f00+int(header>>8&0xffff), at+3
	}
	if at > end || (count == 0) != (at == end) || count > 0 && !s.openStream(at, end) {
		return errCorrupt
	}
	for left := count; left > 0; {
		// The last sequence is followed by no states. The loop reads 7 bytes before the stream, which headers cover.
		if run := min(left-1, runLength); run > 0 && hasUsualSequences && !portably && cap(s.out)-len(s.out) >= Slack {
			copy(s.offsets[run:], s.recent[:])
			undone := usualSequences(s, run)
			s.recent, left = [3]uint32(s.offsets[undone:]), left-(run-undone)
			if undone == 0 && s.pending.length == 0 {
				continue
			}
		}
		if s.pending.length == 0 {
			left--
			s.pending = s.decode(left == 0)
		}
		next := s.pending
		s.pending = sequence{}
		if err := s.execute(next); err != nil {
			return err
		}
	}
	if count > 0 && s.unread != s.first {
		return errCorrupt
	}
	room, err := s.extend(len(s.literals))
	copy(room, s.literals)
	return err
}

func (s *sequences) openStream(at, end int) bool {
	modes := s.in[at]
	at++
	for i := range s.tables {
		n := s.tables[i].read(&alphabets[i], modes>>(6-2*i)&3, s.in[at:end])
		if n < 0 {
			return false
		}
		at += n
	}
	if modes&3 != 0 || at == end || s.in[end-1] == 0 {
		return false
	}
	s.first, s.unread = 8*at, 8*(end-1)+bits.Len8(s.in[end-1])-1
	for i := range s.states {
		s.states[i] = s.take(uint8(s.tables[i].log))
	}
	return true
}

// take gives zeros once the stream has run out.
func (s *sequences) take(n uint8) uint32 {
	s.unread -= int(n)
	if s.unread < s.first {
		return 0
	}
	return uint32(littleEndian(s.in[s.unread/8:])>>(s.unread%8)) & (1<<n - 1)
}

func (s *sequences) decode(last bool) (q sequence) {
	at := func(i int) entry { return s.tables[i].entries[s.states[i]] }
	value := func(e entry) uint32 { return uint32(e>>(8*entryValue+8)) + s.take(e.byteAt(entryValue)) }
	code := 1<<at(offset).byteAt(entryValue) + value(at(offset))
	q.length = value(at(matchLength))
	q.literals = value(at(literalLength))
	for _, i := range [...]int{literalLength, matchLength, offset} {
		if e := at(i); !last {
			s.states[i] = uint32(uint16(e>>(8*entryNext))) + s.take(e.byteAt(entryStateBits))
		}
	}
	r, which := &s.recent, code
	if q.literals == 0 {
		which++
	}
	switch {
	case code > 3:
		*r = [3]uint32{code - 3, r[0], r[1]}
	case which == 2:
		*r = [3]uint32{r[1], r[0], r[2]}
	case which == 3:
		*r = [3]uint32{r[2], r[0], r[1]}
	case which == 4:
		*r = [3]uint32{r[0] - 1, r[0], r[1]}
	}
	q.offset = r[0]
	return q
}

func (s *sequences) execute(q sequence) error {
	literals := int(q.literals)
	from := len(s.out) + literals - int(q.offset)
	if s.unread < s.first || literals > len(s.literals) || q.offset == 0 || from < s.start {
		return errCorrupt
	}
	room, err := s.extend(literals + int(q.length))
	if err != nil {
		return err
	}
	copy(room, s.literals[:literals])
	s.literals = s.literals[literals:]
	for to := len(s.out) - int(q.length); to < len(s.out); {
		to += copy(s.out[to:], s.out[from:to])
	}
	return nil
}
