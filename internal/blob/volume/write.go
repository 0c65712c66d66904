package volume

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/blob/checksum"
	"github.com/lanternwatch/shardlog/internal/blob/placement"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/rpc"
)

const (
	// batchBytes is the size at which a batch takes no more writes.
	batchBytes = 1 << 20
	// syncSpacing is the least time between the fsyncs of a busy lane, unless a
	// batch fills. An fsync costs far more CPU than the put that it is for.
	syncSpacing = 4 * time.Millisecond
	// Large objects are synced in slices, maxSlices at a time. Slices grow slowly from
	// leastSliceBytes, and fall back to it when one takes the disk longer than slowSlice.
	maxSlices                       = 2
	leastSliceBytes, mostSliceBytes = 512 << 10, 4 << 20
	slowSlice                       = 20 * time.Millisecond
)

// write is an object on its way to the disk.
type write struct {
	name   string
	object checksum.Span
	sum    checksum.Sum
	spare  bool
	moving *location // where it is now, if it is being moved
}

func (w *write) placedAt(file fileID, offset int64) location {
	return location{
		file: file, offset: uint32(offset), size: uint32(len(w.object.Data)),
		sum: w.sum, group: placement.GroupOf(w.name),
	}
}

// batch is the writes that share one fsync.
type batch struct {
	writes       []*write
	bytes        int64
	callers      int
	filled, done chan struct{}
	err          error
}

func (b *batch) add(w *write) {
	b.writes = append(b.writes, w)
	b.bytes += recordBytes(w.name, uint32(len(w.object.Data)))
}

// lane appends to one segment after another.
type lane struct {
	volume *Volume

	formingMu sync.Mutex
	forming   *batch

	mu       sync.Mutex // held while writing
	segment  *segment
	contents []byte // the segment's table of contents so far
	nextSync time.Time
}

// submit joins the batch that is forming. Its first caller commits it for all,
// once the batch before is done.
func (l *lane) submit(writes []*write) error {
	l.formingMu.Lock()
	b, first := l.forming, l.forming == nil
	if first {
		b = &batch{filled: make(chan struct{}), done: make(chan struct{})}
		l.forming = b
	}
	for _, w := range writes {
		b.add(w)
	}
	if b.callers++; b.bytes >= batchBytes {
		l.forming = nil
		close(b.filled)
	}
	l.formingMu.Unlock()
	if !first {
		<-b.done
		return b.err
	}

	defer close(b.done)
	l.mu.Lock()
	defer l.mu.Unlock()
	if wait := time.Until(l.nextSync); wait > 0 {
		select {
		case <-b.filled:
		case <-time.After(wait):
		}
	}
	l.formingMu.Lock()
	if l.forming == b {
		l.forming = nil
	}
	l.formingMu.Unlock()
	if b.callers > 1 { // a lone caller would gain nothing by waiting
		l.nextSync = time.Now().Add(syncSpacing)
	}
	if b.err = l.volume.checkRoom(b.bytes); b.err == nil {
		b.err = l.commit(b)
	}
	return b.err
}

// commit makes a batch durable, and then visible. The caller holds l.mu.
func (l *lane) commit(b *batch) error {
	if l.segment == nil {
		if err := l.startSegment(); err != nil {
			return err
		}
	}
	v, seg := l.volume, l.segment
	buffer := rpc.NewBuffer(int(b.bytes))
	defer buffer.Release()
	records, places := buffer.Bytes[:0], make([]location, len(b.writes))
	for i, w := range b.writes {
		places[i] = w.placedAt(seg.id, seg.size+int64(len(records)))
		records = append(append(appendHeader(records, w.name, places[i]), w.object.Table...), w.object.Data...)
	}
	_, err := seg.file.WriteAt(records, seg.size)
	if err == nil {
		err = v.sync(seg.file)
	}
	if err != nil {
		l.abandon()
		return err
	}
	if !slices.ContainsFunc(b.writes, func(w *write) bool { return !w.spare }) {
		seg.file.Uncache(seg.size, b.bytes)
	}
	v.mu.Lock()
	seg.size += b.bytes
	for i, w := range b.writes {
		v.install(w, places[i])
		l.contents = appendDescription(l.contents, w.name, places[i])
	}
	v.mu.Unlock()
	if seg.size >= v.cfg.SegmentBytes {
		l.closeSegment()
	}
	return nil
}

func (l *lane) startSegment() error {
	v, id := l.volume, newFileID()
	f, err := v.cfg.Dir.Create(id.name(segmentSuffix))
	if err != nil {
		return err
	}
	l.segment = &segment{id: id, lane: l, file: f}
	v.mu.Lock()
	v.segments[id] = l.segment
	v.mu.Unlock()
	if err := v.cfg.Dir.Sync(); err != nil {
		l.abandon()
		return err
	}
	return nil
}

// abandon gives up a segment after a failed write or fsync, which a later fsync
// of the same file would not make good. It cuts off the doubtful bytes, or else
// a restart might find them in the page cache and take them for durable.
func (l *lane) abandon() {
	v, seg := l.volume, l.segment
	if seg.file.Truncate(seg.size) != nil {
		v.mu.Lock()
		seg.murky = true
		seg.noteDeath(v.cfg.Now())
		v.mu.Unlock()
	}
	l.closeSegment()
}

// seal closes the lane's segment, if it is only or if only is nil.
func (l *lane) seal(only *segment) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.segment != nil && (only == nil || only == l.segment) {
		l.closeSegment()
	}
}

func (v *Volume) sealIfOpen(id fileID) {
	var l *lane
	v.mu.RLock()
	seg := v.segments[id]
	if seg != nil {
		l = seg.lane
	}
	v.mu.RUnlock()
	if l != nil {
		l.seal(seg)
	}
}

// closeSegment neither syncs the table of contents nor minds if it can't be
// written: without it, Open reads the segment instead.
func (l *lane) closeSegment() {
	v, seg := l.volume, l.segment
	if f, err := v.cfg.Dir.Create(seg.id.name(tableSuffix)); err == nil {
		f.WriteAt(sealTable(seg.id, l.contents), 0)
		f.Close()
	}
	f := seg.file
	v.mu.Lock()
	seg.lane, seg.file = nil, nil
	v.mu.Unlock()
	f.Close()
	l.segment, l.contents = nil, nil
}

// writeLarge gives the file its name only once it is durable, so that Open can
// believe the header without reading the rest.
func (v *Volume) writeLarge(w *write) error {
	at := w.placedAt(newFileID(), 0)
	at.large = true
	if err := v.checkRoom(recordBytes(w.name, at.size)); err != nil {
		return err
	}
	dir, partial := v.cfg.Dir, at.file.name(partialSuffix)
	f, err := dir.Create(partial)
	if err != nil {
		return err
	}
	front := append(appendHeader(nil, w.name, at), w.object.Table...)
	_, err = f.WriteAt(front, 0)
	for rest, offset := w.object.Data, len(front); len(rest) > 0 && err == nil; {
		n := min(len(rest), leastSliceBytes+int(v.sliceGrowth.Load()))
		err = v.writeSlice(f, rest[:n], offset)
		if rest, offset = rest[n:], offset+n; w.spare {
			f.Uncache(0, int64(offset))
		}
	}
	if err = errors.Join(err, f.Close()); err == nil {
		err = dir.Rename(partial, at.fileName())
	}
	if err == nil {
		err = dir.Sync()
	}
	if err != nil {
		dir.Remove(partial)
		dir.Remove(at.fileName())
		dir.Sync() // or the room stays taken, on a disk that may be full
		return err
	}
	v.mu.Lock()
	v.install(w, at)
	v.mu.Unlock()
	return nil
}

// writeSlice lets large objects reach the disk one slice at a time. A disk serves
// in order, so each small fsync on it would otherwise wait for all of them whole.
func (v *Volume) writeSlice(f disk.File, slice []byte, offset int) error {
	if _, err := f.WriteAt(slice, int64(offset)); err != nil {
		return err
	}
	v.slices <- struct{}{}
	defer func() { <-v.slices }()
	began := time.Now()
	err := v.sync(f)
	if time.Since(began) > slowSlice {
		v.sliceGrowth.Store(0)
	} else {
		v.sliceGrowth.Store(min(v.sliceGrowth.Load()+leastSliceBytes/8, mostSliceBytes-leastSliceBytes))
	}
	return err
}

func (v *Volume) sync(f disk.File) error {
	v.counters.syncs.Add(1)
	return f.Sync()
}
