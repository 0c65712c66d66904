package volume

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strconv"

	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/blob/checksum"
	"github.com/lanternwatch/shardlog/internal/blob/placement"
)

// fileID is random rather than counted, so that a folder that was rolled back
// never gives an old name to a new file. Every checksum that is about a file's
// structure starts from it.
type fileID uint64

const (
	segmentSuffix = ".seg"
	tableSuffix   = ".toc"
	marksSuffix   = ".del"
	largeSuffix   = ".obj"
	partialSuffix = ".tmp"
)

func newFileID() fileID { return fileID(rand.Uint64() | 1) }

func (id fileID) name(suffix string) string { return fmt.Sprintf("%016x%s", uint64(id), suffix) }
func (id fileID) seed() uint32              { return uint32(id) ^ uint32(id>>32) }

func parseFileName(name string) (id fileID, suffix string, ok bool) {
	if len(name) != 20 {
		return 0, "", false
	}
	n, err := strconv.ParseUint(name[:16], 16, 64)
	return fileID(n), name[16:], err == nil
}

func (at location) fileName() string {
	if at.large {
		return at.file.name(largeSuffix)
	}
	return at.file.name(segmentSuffix)
}

// A record is a header, the name, the checksum table and the data.
const (
	recordMagic = "\xb1ob1"
	headerBytes = 17 // magic, CRC, size, sum, name length
)

func bodyBytes(size uint32) int64 { return checksum.TableBytes(int64(size)) + int64(size) }

func recordBytes(name string, size uint32) int64 {
	return int64(headerBytes+len(name)) + bodyBytes(size)
}

// appendHeader ties the header to its place, so that a scan never mistakes
// data that looks like a record for one.
func appendHeader(b []byte, name string, at location) []byte {
	start := len(b)
	b = append(b, recordMagic+"\x00\x00\x00\x00"...)
	b = appendDescription(b, name, at)
	binary.LittleEndian.PutUint32(b[start+4:], checksum.CRC(at.file.seed()+at.offset, b[start+8:]))
	return b
}

func appendDescription(b []byte, name string, at location) []byte {
	b = wire.AppendUint32(b, at.size)
	b = wire.AppendUint32(b, uint32(at.sum))
	return append(append(b, byte(len(name))), name...)
}

// record is a name and where it was found.
type record struct {
	name string
	at   location
}

func readDescription(r *wire.Reader, file fileID, offset uint32) record {
	at := location{file: file, offset: offset, size: r.Uint32(), sum: checksum.Sum(r.Uint32())}
	name := string(r.Raw(int(r.Byte())))
	at.group = placement.GroupOf(name)
	return record{name, at}
}

// parseHeader reads the header at the start of b, which lay at offset in file.
func parseHeader(b []byte, file fileID, offset uint32) (record, bool) {
	r := wire.NewReader(b)
	magic, crc := r.Raw(len(recordMagic)), r.Uint32()
	rec := readDescription(r, file, offset)
	ok := r.Err() == nil && string(magic) == recordMagic &&
		crc == checksum.CRC(file.seed()+offset, b[8:headerBytes+len(rec.name)])
	return rec, ok
}

// hasHeader reports whether b begins with the intact header of that record.
func hasHeader(b []byte, name string, at location) bool {
	rec, ok := parseHeader(b, at.file, at.offset)
	return ok && rec.name == name && rec.at.size == at.size
}

// An echo repeats a record's header behind its data, under the same fsync. So a copy is named
// in two places from the moment it is acknowledged, and damage to both has passed over its data.
const (
	echoMagic = "\xb1ob2"
	// magicPrefix begins both kinds of magic.
	magicPrefix     = "\xb1ob"
	echoOffsetBytes = 4
)

func echoBytes(name string) int64 { return int64(headerBytes + len(name) + echoOffsetBytes) }

// storedBytes is the room that a copy takes. It errs high for the copies of earlier builds, which have no echo.
func storedBytes(name string, size uint32) int64 { return recordBytes(name, size) + echoBytes(name) }

func appendEcho(b []byte, name string, at location) []byte {
	start := len(b)
	b = append(b, echoMagic+"\x00\x00\x00\x00"...)
	b = appendDescription(wire.AppendUint32(b, at.offset), name, at)
	binary.LittleEndian.PutUint32(b[start+4:], checksum.CRC(at.file.seed(), b[start+8:]))
	return b
}

// parseEcho returns the record of the echo at the start of b.
func parseEcho(b []byte, file fileID) (record, bool) {
	r := wire.NewReader(b)
	magic, crc := r.Raw(len(echoMagic)), r.Uint32()
	rec := readDescription(r, file, r.Uint32())
	ok := r.Err() == nil && string(magic) == echoMagic && crc == checksum.CRC(file.seed(), b[8:echoBytes(rec.name)])
	return rec, ok
}

// parseBody verifies the table and the data of a whole record, which must fill b.
func parseBody(b []byte, name string, at location) (checksum.Span, bool) {
	body, split := b[headerBytes+len(name):], checksum.TableBytes(int64(at.size))
	object := checksum.Span{Table: body[:split], Data: body[split:]}
	return object, object.Intact(name) && object.Sum() == at.sum
}

// A table of contents lists a closed segment's records, so that Open need not
// read the segment. It lists the gaps between them too, so offsets are left out.

func appendGap(b []byte, bytes int64) []byte {
	if bytes == 0 {
		return b
	}
	return appendDescription(b, "", location{size: uint32(bytes)})
}

func sealTable(id fileID, descriptions []byte) []byte {
	return wire.AppendUint32(descriptions, checksum.CRC(id.seed(), descriptions))
}

// parseTable also returns the size that the segment had when it was sealed.
func parseTable(b []byte, id fileID) (_ []record, sealedSize int64, ok bool) {
	end := len(b) - 4
	if end < 0 || binary.LittleEndian.Uint32(b[end:]) != checksum.CRC(id.seed(), b[:end]) {
		return nil, 0, false
	}
	var records []record
	offset, r := int64(0), wire.NewReader(b[:end])
	for r.Len() > 0 && r.Err() == nil {
		rec := readDescription(r, id, uint32(offset))
		if rec.name == "" {
			offset += int64(rec.at.size)
			continue
		}
		records = append(records, rec)
		offset += recordBytes(rec.name, rec.at.size)
	}
	if r.Done() != nil {
		return nil, 0, false
	}
	return records, offset, true
}

// A mark file lists a segment's dead records. An entry with offset 0, which no
// extent has, says that the bytes of all those before it have been erased.
const markBytes = 12

var allErased = extent{}

func appendMark(b []byte, id fileID, e extent) []byte {
	b = wire.AppendUint32(wire.AppendUint32(b, e.offset), e.length)
	return wire.AppendUint32(b, checksum.CRC(id.seed(), b[len(b)-8:]))
}

// parseMarks skips damaged entries. Their objects come back, to be deleted again.
func parseMarks(b []byte, id fileID) (dead map[extent]bool, unerased []extent) {
	dead = make(map[extent]bool, len(b)/markBytes)
	for le := binary.LittleEndian; len(b) >= markBytes; b = b[markBytes:] {
		switch e := (extent{le.Uint32(b), le.Uint32(b[4:])}); {
		case le.Uint32(b[8:]) != checksum.CRC(id.seed(), b[:8]):
		case e == allErased:
			unerased = nil
		default:
			dead[e], unerased = true, append(unerased, e)
		}
	}
	return dead, unerased
}
