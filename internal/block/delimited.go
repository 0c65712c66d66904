package block

import (
	"bytes"
	"encoding/binary"
)

// A message's length takes about a byte, where a mark at its end takes a fifth of one, since it mostly
// lies within a match. So long strings that are kept end with a byte that UTF-8 never has.
const (
	delimiter          = 0xff
	minDelimitedLength = 32
)

// Text that shrinks thoroughRatio times is nearly all long matches. Looking harder for those costs little, and leaves fewer to decode.
const thoroughRatio = 12

// putDelimited writes a page's strings, if that is likely to pay.
func (e *encoder) putDelimited(t *texts, text []byte, lengths []uint32) bool {
	if e.effort != Small || e.rows < minIndexedRows || len(text) < max(minZstdBytes, minDelimitedLength*len(lengths)) || bytes.IndexByte(text, delimiter) >= 0 {
		return false
	}
	e.plane = resize(e.plane, len(text)+len(lengths))
	rest := e.plane
	for _, n := range lengths {
		rest[copy(rest, text[:n])] = delimiter
		rest, text = rest[n+1:], text[n:]
	}
	writers := quickWriters
	if t.repetitive {
		writers = thoroughWriters
	}
	e.text = compress(writers, e.text[:0], e.plane)
	t.repetitive = len(e.text) <= len(e.plane)/thoroughRatio
	e.body = append(binary.AppendUvarint(append(e.body, 0, 0), uint64(len(e.text))), e.text...)
	e.hasDelimited = true
	return true
}

// delimitedLead is how far past its place a page is decompressed. A vector that is moved back then overwrites none that is yet to be read.
const delimitedLead = 32

// spareForDelimiters is how much room past the end of a page's text lets it be decompressed in place.
func spareForDelimiters(p page) int {
	if p.count == 0 || p.textBytes < minDelimitedLength*p.count {
		return 0
	}
	return delimitedLead + p.count
}

// readDelimited fills data from bounds[0] on, and the other bounds. It may overwrite the rest of data's capacity.
func (d *decoder) readDelimited(data []byte, bounds []uint32, textBytes int) {
	end := delimitedLead + textBytes + len(bounds) - 1
	scratch := data[bounds[0]:cap(data)]
	cramped := len(scratch) < end+spareText
	if cramped {
		d.plane = resize(d.plane, end+spareText)
		scratch = d.plane
	}
	d.decompress(scratch[delimitedLead:end:end+spareText], d.take(d.count(len(d.data))))
	if d.failed() || scratch[end-1] != delimiter || !undelimit(scratch[:end], bounds) {
		d.fail("bad zstd data")
	} else if cramped {
		copy(data[bounds[0]:], scratch[:textBytes])
	}
}

// undelimit moves the strings that follow delimitedLead, the last of which must be ended, to the
// start of room. It reports whether there was one for each bound but the first.
func undelimit(scratch []byte, bounds []uint32) bool {
	if ok, done := undelimitVectors(scratch, bounds); done {
		return ok
	}
	text := scratch[delimitedLead:]
	for ; len(bounds) > 1 && len(text) > 0; bounds = bounds[1:] {
		n := copy(scratch, text[:bytes.IndexByte(text, delimiter)])
		bounds[1], scratch, text = bounds[0]+uint32(n), scratch[n:], text[n+1:]
	}
	return len(bounds) == 1 && len(text) == 0
}
