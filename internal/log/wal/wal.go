// Package wal is the write-ahead log that all shards of a log node share.
//
// Records collect in an open batch while the previous batch is being written,
// so one fsync serves every shard that was busy meanwhile. A Log belongs to one
// goroutine, which takes batches and hands them to another to write.
package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"syscall"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/disk"
)

// maxKeptBufferBytes stops one huge batch from pinning its buffer for good.
const maxKeptBufferBytes = 8 << 20

// ErrDamaged means that a record is gone from this disk. Get it from a peer.
var ErrDamaged = errors.New("write-ahead log is damaged")

// Ref locates a record.
type Ref struct {
	Segment Segment
	Offset  int64
	Bytes   int
}

// Ticket numbers the batches of one process. They become durable in order.
type Ticket uint64

// Log appends records and reads them back.
type Log struct {
	dir          disk.Dir
	segmentBytes int64
	// maxRecordBytes is what a record's header can count.
	maxRecordBytes int64
	writer         *writer

	open    *Batch
	writing *Batch // nil while the disk is idle
	spare   []byte
	synced  Ticket

	segments   []Extent // oldest first
	rollWanted bool
	dropBefore Segment
}

func (l *Log) openBatch(at place, ticket Ticket) {
	buf := append(l.spare[:0], make([]byte, batchHeaderBytes)...)
	l.open, l.spare = &Batch{writer: l.writer, place: at, ticket: ticket, buf: buf}, nil
}

// Append adds the record that encode appends to its argument.
func (l *Log) Append(shard logtypes.Shard, encode func([]byte) []byte) Ref {
	b := l.open
	start := len(b.buf)
	b.buf = encode(append(b.buf, make([]byte, recordHeaderBytes)...))
	if bytes := len(b.buf) - start; int64(bytes) > l.maxRecordBytes {
		b.err = fmt.Errorf("a record of log %d has %d bytes, which is too many to be read back", shard, bytes)
	}
	putRecordHeader(b.buf[start:], shard)
	return Ref{b.segment, b.offset + int64(start), len(b.buf) - start}
}

// Ticket names the batch that records now go into.
func (l *Log) Ticket() Ticket { return l.open.ticket }

// Synced names the last durable batch.
func (l *Log) Synced() Ticket { return l.synced }

// Segment names the file that records now go into.
func (l *Log) Segment() Segment { return l.open.segment }

// Backlog returns the bytes that are not durable yet.
func (l *Log) Backlog() int {
	n := len(l.open.buf) - batchHeaderBytes
	if l.writing != nil {
		n += len(l.writing.buf)
	}
	return n
}

// Bytes returns the size of the segments that are still wanted.
func (l *Log) Bytes() (n int64) {
	for _, s := range l.segments {
		if l.Wants(s.Segment) {
			n += s.Bytes
		}
	}
	return n
}

// Roll asks for a new segment and returns its number. Records go there from
// the next batch on, or at once if the open batch is empty.
func (l *Log) Roll() Segment {
	b := l.open
	if !b.empty() {
		l.rollWanted = true
		return b.segment + 1
	}
	if b.offset > 0 {
		b.place = place{segment: b.segment + 1, previous: b.offset}
	}
	return b.segment
}

// DropBefore removes the segments below s, once all records so far are durable.
func (l *Log) DropBefore(s Segment) { l.dropBefore = s }

// HasWork reports whether there are records to write or segments to remove.
func (l *Log) HasWork() bool { return !l.open.empty() || l.mayDrop() }

func (l *Log) mayDrop() bool { return len(l.segments) > 0 && !l.Wants(l.segments[0].Segment) }

// Take returns the next batch to write. It returns nil if there is nothing to
// do, or if Done has not been called for the last one.
func (l *Log) Take() *Batch {
	b := l.open
	if l.writing != nil || !l.HasWork() {
		return nil
	}
	if l.mayDrop() { // one at a time, since commits wait behind it
		b.drop, l.segments = l.segments[0].Segment, l.segments[1:]
	}
	next := b.place
	if !b.empty() {
		next.offset += int64(len(b.buf))
		if b.offset == 0 {
			l.segments = append(l.segments, Extent{Segment: b.segment})
		}
		l.segments[len(l.segments)-1].Bytes = next.offset
		if l.rollWanted || next.offset >= l.segmentBytes {
			next, l.rollWanted = place{segment: b.segment + 1, previous: next.offset}, false
		}
	}
	l.writing = b
	l.openBatch(next, b.ticket+1)
	return b
}

// Done reports that the batch from Take has been written.
func (l *Log) Done() {
	if cap(l.writing.buf) <= maxKeptBufferBytes {
		l.spare = l.writing.buf
	}
	l.synced, l.writing = l.writing.ticket, nil
}

// ReadRecord returns the body of a record that is no longer buffered. It may be called from any
// goroutine. Errors other than ErrDamaged say nothing about the record, and may be temporary.
func ReadRecord(dir disk.Dir, ref Ref) ([]byte, error) {
	raw, err := readAt(dir, ref)
	if err != nil && !isLoss(err) {
		return nil, err
	}
	if rec, ok := parseRecord(raw); err == nil && ok && rec.intact {
		return rec.body, nil
	}
	return nil, fmt.Errorf("%w: %s at %d", ErrDamaged, ref.Segment.fileName(), ref.Offset)
}

func isLoss(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO)
}

// IsBuffered reports whether a record is in a batch that is not known to be written yet.
func (l *Log) IsBuffered(ref Ref) bool { return l.buffered(ref) != nil }

// ReadBuffered returns a copy of the body of such a record.
func (l *Log) ReadBuffered(ref Ref) []byte { return slices.Clone(l.buffered(ref)[recordHeaderBytes:]) }

func (l *Log) buffered(ref Ref) []byte {
	for _, b := range []*Batch{l.open, l.writing} {
		if b == nil || b.segment != ref.Segment {
			continue
		}
		if start := ref.Offset - b.offset; start >= 0 && start+int64(ref.Bytes) <= int64(len(b.buf)) {
			return b.buf[start:][:ref.Bytes]
		}
	}
	return nil
}

func readAt(dir disk.Dir, ref Ref) ([]byte, error) {
	f, err := dir.Open(ref.Segment.fileName())
	if err != nil {
		return nil, err
	}
	defer f.Close()
	raw := make([]byte, ref.Bytes)
	_, err = f.ReadAt(raw, ref.Offset)
	return raw, err
}

// Close releases the open file. No batch may be in Write.
func (l *Log) Close() error { return l.writer.close() }
