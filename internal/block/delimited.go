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
	if err != nil || len(text) != size {
		d.fail("bad zstd data")
		return
	}
	at := int(bounds[0])
	end := at + textBytes
	for i := 1; i < len(bounds); i++ {
		n := bytes.IndexByte(text, delimiter)
		if n < 0 || n > end-at {
			break
		}
		at += copy(data[at:], text[:n])
		bounds[i], text = uint32(at), text[n+1:]
	}
	if at != end || len(text) != 0 {
		d.fail("lengths do not add up")
	}
}
