package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// The layout is drawn in format_doc.go.
const (
	batchMagic        = "SLW1"
	batchHeaderBytes  = 48
	recordHeaderBytes = 16
	segmentSuffix     = ".wal"
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	le         = binary.LittleEndian
)

func checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

// Segment numbers the files, from one, without gaps.
type Segment uint64

func (s Segment) fileName() string { return fmt.Sprintf("%016x%s", uint64(s), segmentSuffix) }

func parseFileName(name string) (Segment, bool) {
	digits, ok := strings.CutSuffix(name, segmentSuffix)
	n, err := strconv.ParseUint(digits, 16, 64)
	return Segment(n), ok && err == nil && Segment(n).fileName() == name
}

// A place is where a batch starts.
type place struct {
	segment Segment
	offset  int64
	// previous is the length of the segment before, which shows if it is cut short later.
	previous int64
}

// putBatchHeader makes a header name its own place, so that stale or copied
// bytes are never taken for one.
func putBatchHeader(dst []byte, owner uint64, at place, bodyBytes int) {
	copy(dst, batchMagic)
	le.PutUint64(dst[4:], uint64(at.segment))
	le.PutUint64(dst[12:], uint64(at.offset))
	le.PutUint64(dst[20:], uint64(at.previous))
	le.PutUint64(dst[28:], uint64(bodyBytes))
	le.PutUint64(dst[36:], owner)
	le.PutUint32(dst[44:], checksum(dst[:44]))
}

type batchHeader struct {
	place
	bodyBytes int64
	owner     uint64
}

func batchHeaderAt(file []byte, segment Segment, offset int64) (batchHeader, bool) {
	if offset+batchHeaderBytes > int64(len(file)) {
		return batchHeader{}, false
	}
	b := file[offset:]
	h := batchHeader{
		place:     place{Segment(le.Uint64(b[4:])), int64(le.Uint64(b[12:])), int64(le.Uint64(b[20:]))},
		bodyBytes: int64(le.Uint64(b[28:])),
		owner:     le.Uint64(b[36:]),
	}
	return h, string(b[:4]) == batchMagic && le.Uint32(b[44:]) == checksum(b[:44]) &&
		h.segment == segment && h.offset == offset && h.bodyBytes >= 0 && h.bodyBytes < 1<<40
}

// findBatchHeader returns the first intact header at or after offset.
func findBatchHeader(file []byte, segment Segment, offset int64) (batchHeader, bool) {
	for ; offset < int64(len(file)); offset++ {
		skip := bytes.Index(file[offset:], []byte(batchMagic))
		if skip < 0 {
			break
		}
		offset += int64(skip)
		if h, ok := batchHeaderAt(file, segment, offset); ok {
			return h, true
		}
	}
	return batchHeader{}, false
}

// putRecordHeader gives the header a checksum of its own, so that damage to a
// body can be pinned on one shard.
func putRecordHeader(record []byte, shard logtypes.Shard) {
	body := record[recordHeaderBytes:]
	le.PutUint32(record, uint32(len(body)))
	le.PutUint32(record[4:], uint32(shard))
	le.PutUint32(record[8:], checksum(body))
	le.PutUint32(record[12:], checksum(record[:12]))
}

type record struct {
	shard  logtypes.Shard
	body   []byte
	intact bool
}

// parseRecord reads the record at the start of b. It fails if even the header is unreadable.
func parseRecord(b []byte) (record, bool) {
	if len(b) < recordHeaderBytes || le.Uint32(b[12:]) != checksum(b[:12]) {
		return record{}, false
	}
	end := recordHeaderBytes + int(le.Uint32(b))
	if end > len(b) {
		return record{}, false
	}
	body := b[recordHeaderBytes:end]
	return record{logtypes.Shard(le.Uint32(b[4:])), body, le.Uint32(b[8:]) == checksum(body)}, true
}
