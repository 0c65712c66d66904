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
	// Runs of one byte, with others between them.
	chunkRuns

	chunkBytes = 1 << 16
)

// AppendPlane packs bytes that are skewed but seldom repeat in long strings, as encoded numbers are. That is several times as quick as zstd.
func AppendPlane(dst, plain []byte) []byte {
	e := newEncoder(Small)
	defer e.release()
	own := e.body
	e.body = dst
	e.putPlane(plain, Small)
	dst, e.body = e.body, own
	return dst
}

// ReadPlane fills plain from all that AppendPlane wrote for as many bytes. It verifies no checksum.
func ReadPlane(plain, packed []byte) error {
	d := decoders.Get()
	d.cursor = cursor{data: packed}
	d.readPlane(plain)
	if d.failed() || d.at != len(packed) {
		return damaged("a plane is malformed")
	}
	d.cursor = cursor{}
	decoders.Put(d)
	return nil
}

func (e *encoder) putPlane(plane []byte, effort Effort) {
	for len(plane) > 0 {
		chunk := plane[:min(len(plane), chunkBytes)]
		plane = plane[len(chunk):]
		if e.stripes != nil && e.putByteRuns(chunk) {
			continue
		}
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

// putByteRuns writes a chunk that is mostly long runs, as the presence of a field that goes with a key is.
func (e *encoder) putByteRuns(chunk []byte) bool {
	isRun := func(at int) bool {
		return at+8 <= len(chunk) && binary.LittleEndian.Uint64(chunk[at:]) == uint64(chunk[at])*0x0101010101010101
	}
	start, capacity := len(e.body), len(chunk)/4
	e.body = append(e.body, chunkRuns)
	for at := 0; at < len(chunk); {
		from, repeated := at, chunk[at]
		for isRun(at) && chunk[at] == repeated {
			at += 8
		}
		for at < len(chunk) && chunk[at] == repeated {
			at++
		}
		others := at
		for at < len(chunk) && at-others <= capacity && !isRun(at) {
			at++
		}
		e.body = binary.AppendUvarint(append(binary.AppendUvarint(e.body, uint64(others-from-1)), repeated), uint64(at-others))
		e.body = append(e.body, chunk[others:at]...)
		if len(e.body)-start > capacity {
			e.body = e.body[:start]
			return false
		}
	}
	return true
}

func (d *decoder) readByteRuns(chunk []byte) {
	for len(chunk) > 0 && !d.failed() {
		run := chunk[:d.count(len(chunk)-1)+1]
		run[0] = d.byte()
		for n := 1; n < len(run); n *= 2 {
			copy(run[n:], run[:n])
		}
		chunk = chunk[len(run):]
		chunk = chunk[copy(chunk, d.take(d.count(len(chunk)))):]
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
		case chunkRuns:
			d.readByteRuns(chunk)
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
