package volume

import (
	"bytes"
	"io"
	"iter"
	"maps"
	"slices"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/disk"
)

// This file finds the records that no list has, by their headers or else by their echoes.

// scan finds a segment's records from an offset on, of which anything is intact.
func scan(content []byte, id fileID, from int) (records []record) {
	found := map[uint32]record{}
	for offset := from; offset < len(content); {
		rec, next, ok := nextRecord(content, id, offset)
		if !ok {
			break
		}
		if at := int(rec.at.offset); from <= at && at < len(content) {
			found[rec.at.offset] = rec
		}
		offset = next
	}
	for _, rec := range slices.SortedFunc(maps.Values(found), byOffset) {
		end := min(int(rec.end()), len(content))
		b, cut := content[rec.at.offset:end], int(rec.end())-end
		if cut > 0 {
			b = slices.Concat(b, make([]byte, cut))
		}
		object, intact := parseBody(b, rec.name, rec.at)
		if !intact || cut > 0 || !hasHeader(b, rec.name, rec.at) {
			rec.at.damaged, rec.at.doubtful = true, true
		}
		if intact && cut == 0 || chunksOf(rec.name, object).intact() > 0 {
			records = append(records, rec)
		}
	}
	return records
}

// nextRecord returns the record of the first header or echo from an offset at which one may begin, and the next such
// offset. It begins there, or past the zeros that fill the page. Otherwise nextRecord searches for one that is intact.
func nextRecord(content []byte, id fileID, offset int) (_ record, next int, _ bool) {
	at, pageEnd := offset, min(offset+-offset&(disk.PageBytes-1), len(content))
	if bytes.Equal(content[offset:pageEnd], zeroPage[:pageEnd-offset]) {
		at = pageEnd
	}
	for readHeader := correctHeader; ; readHeader = parseHeader {
		if rec, ok := parseEcho(content[at:], id); ok && rec.at.size <= blob.MaxObjectBytes {
			return rec, at + int(echoBytes(rec.name)), true
		}
		if rec, ok := readHeader(content[at:], id, uint32(at)); ok && rec.at.size <= blob.MaxObjectBytes {
			return rec, int(rec.end()), true
		}
		skip := bytes.Index(content[offset:], []byte(magicPrefix))
		if skip < 0 {
			return record{}, 0, false
		}
		at, offset = offset+skip, offset+skip+1
	}
}

// echoesIn yields the place in b of each intact echo, and its record.
func echoesIn(b []byte, id fileID) iter.Seq2[int, record] {
	return func(yield func(int, record) bool) {
		for at := 0; ; at++ {
			skip := bytes.Index(b[at:], []byte(echoMagic))
			if skip < 0 {
				return
			}
			at += skip
			if rec, ok := parseEcho(b[at:], id); ok && !yield(at, rec) {
				return
			}
		}
	}
}

// identifyLarge returns the record that is in a large object's file.
func identifyLarge(f disk.File, id fileID) (_ record, ok bool, _ error) {
	b := make([]byte, echoBytes("")+blob.MaxNameBytes)
	n, frontErr := f.ReadAt(b, 0)
	if rec, ok := correctHeader(b[:n], id, 0); ok {
		return rec, true, nil
	}
	size, err := f.Size()
	if err != nil {
		return record{}, false, err
	}
	n, err = f.ReadAt(b, max(size-int64(len(b)), 0))
	for _, rec := range echoesIn(b[:n], id) {
		return rec, true, nil
	}
	for _, err := range []error{frontErr, err} {
		if err != nil && err != io.EOF {
			return record{}, false, err // what was not seen may be intact
		}
	}
	return record{}, false, nil
}
