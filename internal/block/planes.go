package block

import (
	"encoding/binary"
	"errors"

	"github.com/klauspost/compress/huff0"
)

// A plane is bytes that may be skewed. It is cut into chunks, each in one of these forms.
const (
	chunkRaw = iota
	chunkRepeat
	chunkHuffman

	chunkBytes = 1 << 16
)

func (e *encoder) putPlane(plane []byte, effort Effort) {
	for len(plane) > 0 {
		chunk := plane[:min(len(plane), chunkBytes)]
		plane = plane[len(chunk):]
		if effort == Small && len(chunk) >= minCoded {
			e.huffman.Reuse = huff0.ReusePolicyNone
			e.huffman.WantLogLess = 5
			coded, _, err := huff0.Compress4X(chunk, &e.huffman)
			if err == nil {
				e.body = binary.AppendUvarint(append(e.body, chunkHuffman), uint64(len(coded)))
				e.body = append(e.body, coded...)
				continue
			}
			if errors.Is(err, huff0.ErrUseRLE) {
				e.body = append(e.body, chunkRepeat, chunk[0])
				continue
			}
		}
		e.body = append(append(e.body, chunkRaw), chunk...)
	}
}

func (d *decoder) readPlane(plane []byte) {
	for len(plane) > 0 && !d.failed() {
		n := min(len(plane), chunkBytes)
		chunk := plane[:n:n]
		plane = plane[n:]
		switch d.byte() {
		case chunkRaw:
			copy(chunk, d.take(n))
		case chunkRepeat:
			fill(chunk, d.byte())
		case chunkHuffman:
			d.readHuffman(chunk, d.take(d.count(n)))
		default:
			d.fail("bad chunk")
		}
	}
}

func (d *decoder) readHuffman(chunk, coded []byte) {
	table, coded, err := huff0.ReadTable(coded, &d.huffman)
	if err != nil {
		d.fail("bad Huffman table")
		return
	}
	// The capacity tells the library how many bytes to expect.
	out, err := table.Decoder().Decompress4X(chunk[:0], coded)
	if err != nil || len(out) != len(chunk) {
		d.fail("bad Huffman data")
	}
}
