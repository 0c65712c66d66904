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

// putDelimited writes a page's strings, if that is likely to pay.
func (e *encoder) putDelimited(text []byte, lengths []uint32) bool {
	if e.effort != Small || e.rows < minIndexedRows || len(text) < max(minZstdBytes, minDelimitedLength*len(lengths)) || bytes.IndexByte(text, delimiter) >= 0 {
		return false
	}
	e.plane = resize(e.plane, len(text)+len(lengths))
	rest := e.plane
	for _, n := range lengths {
		rest[copy(rest, text[:n])] = delimiter
		rest, text = rest[n+1:], text[n:]
	}
	e.text = compress(e.text[:0], e.plane)
	e.body = append(binary.AppendUvarint(append(e.body, 0, 0), uint64(len(e.text))), e.text...)
	e.hasDelimited = true
	return true
}

// readDelimited fills data from bounds[0] on, and the other bounds.
func (d *decoder) readDelimited(data []byte, bounds []uint32, textBytes int) {
	size := textBytes + len(bounds) - 1
	d.plane = resize(d.plane, size+spareText)
	text, err := zstdReader().DecodeAll(d.take(d.count(len(d.data))), d.plane[:0:size+spareText])
	if err != nil || len(text) != size || text[size-1] != delimiter || bytes.Count(text, []byte{delimiter}) != len(bounds)-1 {
		d.fail("bad zstd data")
		return
	}
	if &text[0] != &d.plane[0] { // The library found other room, which may have none to spare.
		text = d.plane[:copy(d.plane, text)]
	}
	undelimit(data[:int(bounds[0])+textBytes+spareText], text, bounds)
}

// undelimit copies text, which has a delimiter for each bound but the first and ends with one, to data.
func undelimit(data, text []byte, bounds []uint32) {
	if undelimitVectors(data, text, bounds) {
		return
	}
	for i := 1; i < len(bounds); i++ {
		n := copy(data[bounds[i-1]:], text[:bytes.IndexByte(text, delimiter)])
		bounds[i], text = bounds[i-1]+uint32(n), text[n+1:]
	}
}
