package wal

import (
	"errors"
	"fmt"
	"math"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/disk"
)

// Replayer is told what a disk holds, in the order in which it was written.
type Replayer interface {
	// Record must not keep body.
	Record(shard logtypes.Shard, ref Ref, body []byte) error
	// Lost says that a durable record of the shard is unreadable.
	Lost(shard logtypes.Shard)
	// LostAny says that durable records are unreadable, and not whose they were.
	LostAny()
}

var (
	// ErrNotEmpty means that a folder already holds a log.
	ErrNotEmpty = errors.New("folder already holds a log")
	// ErrForeign means that a folder holds another owner's log.
	ErrForeign = errors.New("folder holds the log of another cluster")
)

// Options describes a log.
type Options struct {
	Dir disk.Dir
	// Owner is written into every batch, and must match at every start.
	Owner uint64
	// SegmentBytes is the size past which a new file is begun.
	SegmentBytes int64
}

// Open replays the folder and returns a log that continues in a new segment.
// It repairs nothing, so damage is reported at every start until it is dropped.
func Open(o Options, to Replayer) (*Log, error) {
	dir := o.Dir
	segments, err := listSegments(dir)
	if err != nil {
		return nil, err
	}
	l := &Log{dir: dir, segmentBytes: o.SegmentBytes, maxRecordBytes: math.MaxUint32, writer: &writer{dir: dir, owner: o.Owner}}
	p := replay{to: to, owner: o.Owner}
	for _, segment := range segments {
		file, err := p.load(dir, segment)
		if err != nil {
			return nil, fmt.Errorf("read %s: %w", segment.fileName(), err)
		}
		if err := p.segment(file, segment); err != nil {
			return nil, fmt.Errorf("replay %s: %w", segment.fileName(), err)
		}
		extent := Extent{Segment: segment}
		if p.end.segment == segment {
			extent.Bytes = p.end.offset
		}
		l.segments = append(l.segments, extent)
	}
	// A crash can leave one file without a batch: the one after the last that has any. That is written
	// over. Any later one shows that files which held batches have been emptied or removed. Those all stay,
	// and the log goes on behind them, so that every start sees the gap until a rewrite has dropped it.
	next := place{segment: p.end.segment + 1, previous: p.end.offset}
	if n := len(segments); n > 0 && segments[n-1] > next.segment {
		to.LostAny()
		next = place{segment: segments[n-1] + 1}
	} else if n > 0 && segments[n-1] == next.segment {
		if err := dir.Remove(next.segment.fileName()); err != nil {
			return nil, err
		}
		l.segments = l.segments[:n-1]
	}
	l.openBatch(next, 1)
	return l, fatal(dir.Sync())
}

// Scan replays the extents of an open log, from any goroutine. None may be dropped meanwhile.
func Scan(o Options, extents []Extent, to Replayer) error {
	p := replay{to: to, owner: o.Owner}
	for _, e := range extents {
		file, err := readAt(o.Dir, Ref{Segment: e.Segment, Bytes: int(e.Bytes)})
		if err == nil || isLoss(err) {
			err = p.segment(file, e.Segment)
		}
		if err != nil {
			return fmt.Errorf("replay %s: %w", e.Segment.fileName(), err)
		}
		if p.end.segment != e.Segment || p.end.offset != e.Bytes { // all of it was durable, so nothing is merely torn
			to.LostAny()
		}
	}
	return nil
}

// Create starts a log in a folder that has none.
func Create(o Options) (*Log, error) {
	if segments, err := listSegments(o.Dir); err != nil {
		return nil, err
	} else if len(segments) > 0 {
		return nil, ErrNotEmpty
	}
	return Open(o, nil)
}

func listSegments(dir disk.Dir) ([]Segment, error) {
	names, err := dir.List()
	var segments []Segment
	for _, name := range names {
		if s, ok := parseFileName(name); ok {
			segments = append(segments, s)
		}
	}
	return segments, err
}

type replay struct {
	to      Replayer
	owner   uint64
	end     place // of the last batch that counts
	buf     []byte
	records []record
}

// load syncs a file, since after a mere process crash it may hold writes that look durable and
// are not. It then reads the device: after a failed sync the cache has pages that never got there.
func (p *replay) load(dir disk.Dir, segment Segment) ([]byte, error) {
	f, err := dir.Open(segment.fileName())
	if err != nil {
		return nil, err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil || size == 0 {
		return nil, err
	}
	if int64(cap(p.buf)) < size {
		p.buf = make([]byte, size)
	}
	if err := f.Sync(); err != nil {
		return nil, fatal(err)
	}
	uncache(f, size)
	if _, err := f.ReadAt(p.buf[:size], 0); err != nil {
		return nil, err
	}
	return p.buf[:size], nil
}

// segment replays one file. Batches are written one after another, each only
// once the last is durable, so a bad batch is damaged if any header follows
// it, and otherwise torn.
func (p *replay) segment(file []byte, segment Segment) error {
	for offset := int64(0); ; {
		h, ok := findBatchHeader(file, segment, offset)
		if !ok {
			return nil
		}
		if h.owner != p.owner {
			return ErrForeign
		}
		follows := p.end.segment == 0 || p.end.segment == segment ||
			p.end.segment == segment-1 && p.end.offset == h.previous
		if h.offset != offset || !follows {
			p.to.LostAny()
			p.end = h.place
		}
		if h.bodyBytes == 0 {
			return nil
		}
		start := h.offset + batchHeaderBytes
		offset = start + h.bodyBytes
		framed, intact := p.split(file[start:min(offset, int64(len(file)))])
		if !intact || offset > int64(len(file)) {
			if _, synced := findBatchHeader(file, segment, offset); !synced {
				return nil
			}
		}
		if err := p.deliver(segment, start); err != nil {
			return err
		}
		if !framed {
			p.to.LostAny()
		}
		p.end = place{segment: segment, offset: offset}
	}
}

// split finds a batch's records, and reports whether it found all of them and
// whether all are intact.
func (p *replay) split(body []byte) (framed, intact bool) {
	p.records, intact = p.records[:0], true
	for len(body) > 0 {
		rec, ok := parseRecord(body)
		if !ok {
			return false, false
		}
		p.records, intact = append(p.records, rec), intact && rec.intact
		body = body[recordHeaderBytes+len(rec.body):]
	}
	return true, intact
}

func (p *replay) deliver(segment Segment, offset int64) error {
	for _, rec := range p.records {
		ref := Ref{segment, offset, recordHeaderBytes + len(rec.body)}
		offset += int64(ref.Bytes)
		if !rec.intact {
			p.to.Lost(rec.shard)
		} else if err := p.to.Record(rec.shard, ref, rec.body); err != nil {
			return fmt.Errorf("log %d at offset %d: %w", rec.shard, ref.Offset, err)
		}
	}
	return nil
}
