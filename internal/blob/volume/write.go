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
	// bulkBytes is the size from which a batch is written past the page cache, in whole pages.
	// So too one caller's writes start a page, as they do in its memory, and need not be copied.
	bulkBytes = 96 << 10
	// syncSpacing is the least time between the fsyncs of a busy appender, unless a
	// batch fills. An fsync costs far more CPU than the put that it is for.
	syncSpacing = 4 * time.Millisecond
	// Large objects are synced in slices, maxSlices at a time. Slices grow slowly from
	// leastSliceBytes, and fall back to it when one takes the disk longer than slowSlice.
	maxSlices                       = 2
	leastSliceBytes, mostSliceBytes = 512 << 10, 4 << 20
	slowSlice                       = 20 * time.Millisecond
	// listEvery is how often a segment that stays open gets a table of contents for what it has so far.
	listEvery = 30 * time.Second
)

// write is an object on its way to the disk.
type write struct {
	name   string
	object checksum.Span
	sum    checksum.Sum
	spare  bool
	// startsPage is set for the first of a caller's writes, if they are many.
	startsPage bool
	moving     *location // where it is now, if it is being moved
	// damaged is set for a moved copy that failed its checks, and doubtful if it was so before.
	damaged, doubtful bool
}

func (w *write) placedAt(file fileID, offset int64) location {
	return location{
		file: file, offset: uint32(offset), size: uint32(len(w.object.Data)),
		sum: w.sum, group: placement.GroupOf(w.name), damaged: w.damaged, doubtful: w.doubtful,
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

func (b *batch) isBulk() bool { return b.bytes >= bulkBytes }

func (b *batch) add(w *write) {
	b.writes = append(b.writes, w)
	b.bytes += storedBytes(w.name, uint32(len(w.object.Data)))
}

// appender appends to one segment after another.
type appender struct {
	volume *Volume

	formingMu sync.Mutex
	forming   *batch

	mu       sync.Mutex // held while writing
	segment  *segment
	contents []byte // the segment's table of contents so far
	// listed is how much of that was last written, at listedAt.
	listed   int
	listedAt time.Time
	nextSync time.Time
}

// submit joins the batch that is forming. Its first caller commits it for all,
// once the batch before is done. It reports whether the batch was written past the page cache.
func (a *appender) submit(writes []*write) (uncached bool, _ error) {
	a.formingMu.Lock()
	b, first := a.forming, a.forming == nil
	if first {
		b = &batch{filled: make(chan struct{}), done: make(chan struct{})}
		a.forming = b
	}
	before := b.bytes
	for _, w := range writes {
		b.add(w)
	}
	writes[0].startsPage = b.bytes-before >= bulkBytes
	b.callers++
	if b.bytes >= batchBytes {
		a.forming = nil
		close(b.filled)
	}
	a.formingMu.Unlock()
	if !first {
		<-b.done
		return b.isBulk(), b.err
	}

	defer close(b.done)
	a.mu.Lock()
	defer a.mu.Unlock()
	if wait := time.Until(a.nextSync); wait > 0 {
		select {
		case <-b.filled:
		case <-time.After(wait):
		}
	}
	a.formingMu.Lock()
	if a.forming == b {
		a.forming = nil
	}
	a.formingMu.Unlock()
	if b.callers > 1 { // a lone caller would gain nothing by waiting
		a.nextSync = time.Now().Add(syncSpacing)
	}
	b.err = a.volume.checkCapacity(b.bytes)
	if b.err == nil {
		b.err = a.commit(b)
	}
	return b.isBulk(), b.err
}

// commit makes a batch durable, and then visible. The caller holds a.mu.
func (a *appender) commit(b *batch) error {
	if a.segment == nil {
		if err := a.startSegment(); err != nil {
			return err
		}
	}
	v, seg := a.volume, a.segment
	parts, places, end := b.layOut(seg)
	var err error
	if b.isBulk() {
		err = v.writeThrough(seg.file, seg.size, parts)
	} else {
		err = v.writeCached(seg.file, seg.size, parts, b.bytes)
	}
	if err != nil {
		a.abandon()
		return err
	}
	if !b.isBulk() && !slices.ContainsFunc(b.writes, func(w *write) bool { return !w.spare }) {
		seg.file.Uncache(seg.size, b.bytes)
	}
	v.mu.Lock()
	for i, w := range b.writes {
		v.install(w, places[i])
		a.contents = appendDescription(appendGap(a.contents, int64(places[i].offset)-seg.size), w.name, places[i])
		seg.size = int64(places[i].offset) + recordBytes(w.name, places[i].size)
	}
	a.contents, seg.size = appendGap(a.contents, end-seg.size), end
	v.mu.Unlock()
	if seg.size >= v.segmentBytes.Load() {
		a.closeSegment()
	}
	return nil
}

var zeroPage [disk.PageBytes]byte

// layOut returns the bytes to append to a segment, where the writes then lie, and its new size.
func (b *batch) layOut(seg *segment) (parts [][]byte, places []location, end int64) {
	parts, places, end = make([][]byte, 0, 2*len(b.writes)+3), make([]location, len(b.writes)), seg.size
	endPage := func() {
		if gap := -end & (disk.PageBytes - 1); gap > 0 && b.isBulk() {
			parts, end = append(parts, zeroPage[:gap]), end+gap
		}
	}
	fronts := make([]byte, 0, 256*len(b.writes))
	for i, w := range b.writes {
		if w.startsPage {
			endPage()
		}
		places[i] = w.placedAt(seg.id, end)
		start := len(fronts)
		fronts = append(appendHeader(fronts, w.name, places[i]), w.object.Table...)
		parts, end = append(parts, fronts[start:], w.object.Data), end+recordBytes(w.name, places[i].size)
	}
	// The echoes come last, so that the records lie as they do in their requests.
	start := len(fronts)
	for i, w := range b.writes {
		fronts = appendEcho(fronts, w.name, places[i])
	}
	parts, end = append(parts, fronts[start:]), end+int64(len(fronts)-start)
	endPage()
	return parts, places, end
}

func (v *Volume) writeCached(f disk.File, offset int64, parts [][]byte, bytes int64) error {
	buffer := rpc.NewBuffer(int(bytes))
	defer buffer.Release()
	joined := buffer.Bytes[:0]
	for _, p := range parts {
		joined = append(joined, p...)
	}
	if _, err := f.WriteAt(joined, offset); err != nil {
		return err
	}
	return v.sync(f)
}

func (v *Volume) writeThrough(f disk.File, offset int64, parts [][]byte) error {
	v.counters.syncs.Add(1)
	return f.WriteThrough(offset, parts...)
}

func (a *appender) startSegment() error {
	v, id := a.volume, newFileID()
	f, err := v.cfg.Dir.Create(id.name(segmentSuffix))
	if err != nil {
		return err
	}
	f.ExpectRanges()
	a.segment, a.listed, a.listedAt = &segment{id: id, appender: a, file: f}, 0, v.cfg.Now()
	v.mu.Lock()
	v.segments[id] = a.segment
	v.mu.Unlock()
	if err := v.cfg.Dir.Sync(); err != nil {
		a.abandon()
		return err
	}
	return nil
}

// abandon gives up a segment after a failed write or fsync, which a later fsync
// of the same file would not make good. It cuts off the doubtful bytes, or else
// a restart might find them in the page cache and take them for durable.
func (a *appender) abandon() {
	v, seg := a.volume, a.segment
	if seg.file.Truncate(seg.size) != nil {
		v.mu.Lock()
		seg.unaccounted = true
		seg.noteDeath(v.cfg.Now())
		v.mu.Unlock()
	}
	a.closeSegment()
}

// seal closes the appender's segment, if it is only or if only is nil.
func (a *appender) seal(only *segment) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.segment != nil && (only == nil || only == a.segment) {
		a.closeSegment()
	}
}

func (v *Volume) sealIfOpen(id fileID) {
	var a *appender
	v.mu.RLock()
	seg := v.segments[id]
	if seg != nil {
		a = seg.appender
	}
	v.mu.RUnlock()
	if a != nil {
		a.seal(seg)
	}
}

// listIfDue lets a start tell an open segment's damaged records from torn writes, and know those whose headers are damaged.
func (a *appender) listIfDue(now time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.segment != nil && len(a.contents) > a.listed && now.Sub(a.listedAt) >= listEvery {
		a.writeContents()
		a.listed, a.listedAt = len(a.contents), now
	}
}

// writeContents neither syncs the table of contents nor minds if it can't be
// written: without it, Open reads the segment instead.
func (a *appender) writeContents() {
	if a == a.volume.doubtful {
		return // a table would vouch for its records
	}
	if f, err := a.volume.cfg.Dir.Create(a.segment.id.name(tableSuffix)); err == nil {
		f.WriteAt(sealTable(a.segment.id, a.contents), 0)
		f.Close()
	}
}

func (a *appender) closeSegment() {
	v, seg := a.volume, a.segment
	a.writeContents()
	f := seg.file
	v.mu.Lock()
	seg.appender, seg.file = nil, nil
	v.mu.Unlock()
	f.Close()
	a.segment, a.contents = nil, nil
}

// writeLarge gives the file its name only once it is durable, so that Open can
// believe the header without reading the rest.
func (v *Volume) writeLarge(w *write) error {
	at := w.placedAt(newFileID(), 0)
	at.large = true
	if err := v.checkCapacity(storedBytes(w.name, at.size)); err != nil {
		return err
	}
	dir, partial := v.cfg.Dir, at.file.name(partialSuffix)
	f, err := dir.Create(partial)
	if err != nil {
		return err
	}
	front := append(appendHeader(nil, w.name, at), w.object.Table...)
	err = v.claimCapacity(f, storedBytes(w.name, at.size))
	for rest, offset := w.object.Data, 0; len(rest) > 0 && err == nil; {
		n := min(len(rest), leastSliceBytes+int(v.sliceGrowth.Load())-len(front)) // so that it ends with a page
		slice := [][]byte{front, rest[:n]}
		if n == len(rest) {
			slice = append(slice, appendEcho(nil, w.name, at))
		}
		err = v.writeSlice(f, offset, slice)
		front, rest, offset = nil, rest[n:], offset+len(front)+n
	}
	err = errors.Join(err, f.Close())
	if err == nil {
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
	v.unlisted = append(v.unlisted, record{w.name, at})
	v.mu.Unlock()
	return nil
}

// writeSlice lets large objects reach the disk one slice at a time. A disk serves
// in order, so each small fsync on it would otherwise wait for all of them whole.
func (v *Volume) writeSlice(f disk.File, offset int, slice [][]byte) error {
	v.slices <- struct{}{}
	defer func() { <-v.slices }()
	began := time.Now()
	// Large objects are merged blocks, of which queries read a few columns if any.
	// Finding pages to cache them whole would be the largest cost of storing them.
	err := v.writeThrough(f, int64(offset), slice)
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
