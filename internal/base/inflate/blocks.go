package inflate

import (
	"encoding/binary"
	"io"
)

// stream is how far the input has been read, and the output written.
type stream struct {
	in []byte
	// bits has the last so many bits of in[:read], and above those zeros or the bits that follow.
	// read may be past the end, as if zeros followed, until a check finds that some of those were used.
	read  int
	bits  uint64
	count uint
	// start is where in out this member's text begins.
	out   []byte
	start int
}

// refill makes count at least 56, which is enough for a length and a distance.
func (s *stream) refill() {
	if s.read+8 <= len(s.in) {
		s.bits |= binary.LittleEndian.Uint64(s.in[s.read:]) << (s.count & 63)
		s.read += int(63-s.count) >> 3
		s.count |= 56
		return
	}
	for ; s.count < 56; s.read, s.count = s.read+1, s.count+8 {
		if s.read < len(s.in) {
			s.bits |= uint64(s.in[s.read]) << s.count
		}
	}
}

func (s *stream) take(n uint) int {
	v := s.bits & (1<<n - 1)
	s.bits, s.count = s.bits>>n, s.count-n
	return int(v)
}

func (s *stream) overran() bool { return s.read-int(s.count/8) > len(s.in) }

// toByte gives back the whole bytes that have not been used, and drops the other bits.
func (s *stream) toByte() { s.read, s.bits, s.count = s.read-int(s.count/8), 0, 0 }

type decoder struct {
	stream
	grow    Grow
	dynamic codes
}

func (d *decoder) reserve(n int) (err error) {
	if cap(d.out)-len(d.out) < n {
		d.out, err = d.grow(d.out, n)
	}
	return err
}

// blocks follows RFC 1951.
func (d *decoder) blocks() error {
	const stored, fixed, dynamic = 0, 1, 2
	for last := false; !last; {
		d.refill()
		last = d.take(1) == 1
		err := errCorrupt
		switch kind := d.take(2); {
		case kind == stored:
			err = d.storedBlock()
		case kind == fixed:
			err = d.symbols(fixedCodes)
		case kind == dynamic && d.readCodes():
			err = d.symbols(&d.dynamic)
		}
		if d.overran() {
			return io.ErrUnexpectedEOF
		}
		if err != nil {
			return err
		}
	}
	d.toByte()
	return nil
}

func (d *decoder) storedBlock() error {
	d.take(d.count % 8)
	length, complement := d.take(16), d.take(16)
	d.toByte()
	if length^complement != 0xffff {
		return errCorrupt
	}
	if d.read+length > len(d.in) {
		return io.ErrUnexpectedEOF
	}
	if err := d.reserve(length); err != nil {
		return err
	}
	d.out, d.read = append(d.out, d.in[d.read:][:length]...), d.read+length
	return nil
}

var lengthOrder = [len(lengthMeanings)]uint8{16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15}

func (d *decoder) readCodes() bool {
	const mostSymbols, mostDistances = 286, 30
	const repeatLast, fewZeros, manyZeros = 16, 17, 18
	symbols, distances := 257+d.take(5), 1+d.take(5)
	var ofLengths [len(lengthOrder)]uint8
	for _, symbol := range lengthOrder[:4+d.take(4)] {
		d.refill()
		ofLengths[symbol] = uint8(d.take(3))
	}
	c := &d.dynamic.distances // which is free until the lengths have been read
	if symbols > mostSymbols || distances > mostDistances || !c.build(ofLengths[:], lengthMeanings[:], lengthBits) {
		return false
	}
	lengths := make([]uint8, 0, mostSymbols+mostDistances)
	for len(lengths) < symbols+distances {
		d.refill()
		e := c.find(d.bits)
		d.take(e.bits())
		length, times := uint8(e>>16), 1
		switch {
		case e&unusual != 0 || length == repeatLast && len(lengths) == 0:
			return false
		case length == repeatLast:
			length, times = lengths[len(lengths)-1], 3+d.take(2)
		case length == fewZeros:
			length, times = 0, 3+d.take(3)
		case length == manyZeros:
			length, times = 0, 11+d.take(7)
		}
		if len(lengths)+times > symbols+distances {
			return false
		}
		for range times {
			lengths = append(lengths, length)
		}
	}
	return d.dynamic.build(lengths, symbols)
}

// symbols reads to the end of a block. Where there is a loop in assembly, it takes only what that has left.
func (d *decoder) symbols(c *codes) error {
	for !d.overran() {
		if hasFastLoop {
			usualSymbols(&d.stream, c)
		}
		d.refill()
		e := c.symbols.find(d.bits)
		length := e.value(d.bits)
		d.take(e.bits())
		switch {
		case e&isLiteral != 0:
			if err := d.reserve(1); err != nil {
				return err
			}
			d.out = append(d.out, byte(e>>16))
			continue
		case e.meaning() == endOfBlock:
			return nil
		}
		far := c.distances.find(d.bits)
		from := len(d.out) - far.value(d.bits)
		d.take(far.bits())
		if (e|far)&unusual != 0 || from < d.start {
			return errCorrupt
		}
		if err := d.reserve(length); err != nil {
			return err
		}
		for end := len(d.out) + length; len(d.out) < end; { // a match may overlap its own copy
			d.out = append(d.out, d.out[from:min(len(d.out), from+end-len(d.out))]...)
		}
	}
	return io.ErrUnexpectedEOF
}
