package wal

import (
	"fmt"

	"github.com/lanternwatch/shardlog/internal/disk"
)

// Extent is the start of a segment, which is durable and will not change.
type Extent struct {
	Segment Segment
	Bytes   int64
}

// Extents lists what is durable and still wanted.
func (l *Log) Extents() (extents []Extent) {
	for _, e := range l.segments {
		if w := l.writing; w != nil && w.segment == e.Segment {
			e.Bytes = w.offset
		}
		if l.Wants(e.Segment) && e.Bytes > 0 {
			extents = append(extents, e)
		}
	}
	return extents
}

// Wants reports whether the segment is still part of the log.
func (l *Log) Wants(s Segment) bool { return s >= l.dropBefore }

// Verify rereads an extent, from any goroutine, and returns ErrDamaged unless
// it is all intact. A segment that was dropped meanwhile looks damaged too.
func Verify(dir disk.Dir, e Extent) error {
	// The cache would go on giving the bytes as they were written, and each scrub would keep it warm.
	if f, err := dir.Open(e.Segment.fileName()); err == nil {
		uncache(f, e.Bytes)
		f.Close()
	}
	file, err := readAt(dir, Ref{Segment: e.Segment, Bytes: int(e.Bytes)})
	if err != nil && !isLoss(err) {
		return err
	}
	var p replay
	for offset, intact := int64(0), err == nil; intact; {
		if offset == e.Bytes {
			return nil
		}
		h, ok := batchHeaderAt(file, e.Segment, offset)
		start := offset + batchHeaderBytes
		offset = start + h.bodyBytes
		if !ok || offset > e.Bytes {
			break
		}
		_, intact = p.split(file[start:offset])
	}
	return fmt.Errorf("%w: %s", ErrDamaged, e.Segment.fileName())
}

// uncache has the next read of a file's first bytes come from the device. Only whole pages
// are dropped, and the kernel may cache a file in very large ones, so it reaches well past the end.
func uncache(f disk.File, bytes int64) { f.Uncache(0, bytes+4<<20) }
