package volume

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/checksum"
	"github.com/lanternwatch/shardlog/internal/blob/placement"
	"github.com/lanternwatch/shardlog/internal/disk"
)

// maxRewrites bounds the segments that one Upkeep rewrites, and so its memory.
const maxRewrites = 64

type treatment int

const (
	leave   treatment = iota
	erase             // overwrite the dead records with zeros
	rewrite           // move the live records out and remove the file
)

// treatment weighs copying against waiting. The records of a segment tend to
// die together, so one that is still losing them is left to finish, unless room is short.
// They die in waves, as each shard is collected. So the more is left, the longer a lull must last.
func (s *segment) treatment(now time.Time, eraseAfter time.Duration, nearlyFull, pressed bool) treatment {
	overdue := !s.firstDeath.IsZero() && now.Sub(s.firstDeath) >= eraseAfter
	lull := time.Duration(float64(eraseAfter) * float64(s.liveBytes) / float64(max(s.size, 1)))
	quiet := now.Sub(s.lastDeath) >= max(lull, eraseAfter/10, 2*time.Second)
	closed := s.appender == nil
	switch {
	case closed && s.liveBytes*32 <= s.size,
		s.liveBytes*2 < s.size && (overdue || quiet || nearlyFull && closed),
		s.liveBytes*8 < s.size*7 && pressed,
		s.unaccounted && overdue:
		return rewrite
	case overdue:
		return erase
	}
	return leave
}

// Upkeep makes deletes durable, reclaims space, and erases deleted bytes that
// have waited EraseAfter. Call it about once a second. What fails is tried again.
func (v *Volume) Upkeep(ctx context.Context) error {
	v.upkeepMu.Lock()
	defer v.upkeepMu.Unlock()
	v.noteHeld()
	defer v.noteHeld()
	now, nearlyFull, pressed := v.cfg.Now(), v.isNearlyFull(), v.CheckCapacity() != nil || v.full.Load()
	due := map[treatment][]*segment{}
	v.mu.Lock()
	v.deleted.age(now)
	for _, seg := range v.segments {
		if t := seg.treatment(now, v.cfg.EraseAfter, nearlyFull, pressed); t != leave {
			due[t] = append(due[t], seg)
		}
	}
	// The emptiest go first: they free the most, and need the least room to do it.
	slices.SortFunc(due[rewrite], func(a, b *segment) int { return cmp.Compare(a.liveBytes, b.liveBytes) })
	v.mu.Unlock()

	stuck, err := v.rewrite(ctx, due[rewrite])
	due[erase] = append(due[erase], stuck...) // erasing needs neither room nor reads
	err = errors.Join(err, v.syncMarks())
	for _, seg := range due[erase] {
		if ctx.Err() == nil {
			err = errors.Join(err, v.erase(seg, now))
		}
	}
	if !nearlyFull && !pressed {
		v.young.listIfDue(now)
		v.old.listIfDue(now)
	}
	err = errors.Join(err, v.spillTombstones(!pressed), v.saveTombstones(!pressed))
	for _, failed := range []error{v.updateManifest(), v.keepBallast()} {
		if !errors.Is(failed, disk.ErrFull) {
			err = errors.Join(err, failed)
		}
	}
	if err != nil && ctx.Err() == nil {
		v.counters.diskErrors.Add(1)
	}
	return err
}

// rewrite returns the segments that a fault kept it from removing.
func (v *Volume) rewrite(ctx context.Context, segments []*segment) (stuck []*segment, _ error) {
	survivors := map[fileID][]record{}
	for i, seg := range segments {
		v.sealIfOpen(seg.id)
		if !v.isEmpty(seg) {
			survivors[seg.id] = nil
		}
		if len(survivors) == maxRewrites {
			segments = segments[:i+1]
			break
		}
	}
	if len(survivors) > 0 {
		// The index, unlike the segment's own table, cannot have rotted.
		for g := range placement.Group(placement.Groups) {
			v.walkGroup(g, func(name []byte, at location) {
				if records, ok := survivors[at.file]; ok {
					survivors[at.file] = append(records, record{string(name), at})
				}
			})
		}
	}
	var noCapacity error
	for i, seg := range segments {
		err := v.checkCapacityToMove(seg)
		if err != nil { // it may be taken by segments that were removed, until the folder is synced
			_ = v.syncMarks() // on a full disk the marks themselves may have to wait; Upkeep tries again
			err = v.checkCapacityToMove(seg)
		}
		if err == nil {
			err = v.move(ctx, survivors[seg.id])
		} else if errors.Is(err, disk.ErrFull) {
			err = v.moveWithoutCapacity(ctx, seg, survivors[seg.id])
		}
		if errors.Is(err, disk.ErrFull) { // the next may yet free some room in place
			stuck, noCapacity = append(stuck, seg), err
			continue
		}
		if err == nil && v.isEmpty(seg) {
			err = v.removeSegment(seg)
		} else if err == nil && v.hasUnerased(seg) {
			stuck = append(stuck, seg)
		}
		if err != nil {
			return append(stuck, segments[i:]...), err
		}
	}
	return stuck, noCapacity
}

func (v *Volume) hasUnerased(seg *segment) bool {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return len(seg.unerased) > 0
}

func (v *Volume) isEmpty(seg *segment) bool {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return seg.liveBytes == 0
}

// move copies records to the old appender.
func (v *Volume) move(ctx context.Context, records []record) error {
	slices.SortFunc(records, byOffset)
	for len(records) > 0 {
		count, _ := prefixOf(records, 4*batchBytes)
		if err := cmp.Or(ctx.Err(), v.moveBatch(records[:count])); err != nil {
			return err
		}
		records = records[count:]
	}
	return nil
}

func byOffset(a, b record) int { return cmp.Compare(a.at.offset, b.at.offset) }

// prefixOf returns how many of the records it takes to reach a size, and at least one.
func prefixOf(records []record, size int64) (count int, bytes int64) {
	for ; count < len(records) && bytes < max(size, 1); count++ {
		bytes += storedBytes(records[count].name, records[count].at.size)
	}
	return count, bytes
}

func (v *Volume) moveBatch(records []record) error {
	var certain, doubtful batch
	for _, rec := range records {
		r, err := v.readAt(rec.name, rec.at, 0, int64(rec.at.size), true)
		damaged := errors.Is(err, blob.ErrDamaged)
		if damaged {
			v.flagDamaged(rec.name, rec.at, err)
			// The other copies may be damaged too, so this one moves as it is, with the chunks that are intact.
			r.Span, err = v.readUnchecked(rec)
		} else if err == nil {
			defer r.Release()
		}
		if damaged && err != nil {
			continue // bytes that were never seen keep their segment until they can be read or are replaced
		}
		if err != nil {
			return err
		}
		w := &write{name: rec.name, object: r.Span, sum: rec.at.sum, moving: &rec.at, damaged: damaged, doubtful: damaged && rec.at.doubtful}
		if w.doubtful {
			doubtful.add(w)
		} else {
			certain.add(w)
		}
	}
	if err := v.old.commitMoves(&certain); err != nil {
		return err
	}
	return v.doubtful.commitMoves(&doubtful)
}

func (a *appender) commitMoves(b *batch) error {
	if len(b.writes) == 0 {
		return nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if err := a.commit(b); err != nil {
		return err
	}
	if a.segment != nil && slices.ContainsFunc(b.writes, func(w *write) bool { return w.damaged }) {
		a.closeSegment() // which lists the old appender's record at once, so that a restart does not doubt it
	}
	a.volume.counters.movedBytes.Add(b.bytes)
	return nil
}

// readUnchecked returns what the disk has of a record, with zeros for what its file lacks.
func (v *Volume) readUnchecked(rec record) (checksum.Span, error) {
	body, split := make([]byte, bodyBytes(rec.at.size)), checksum.TableBytes(int64(rec.at.size))
	f, err := v.cfg.Dir.Open(rec.at.fileName())
	if err == nil {
		defer f.Close()
		_, err = f.ReadAt(body, int64(extentOf(rec.name, rec.at).offset))
	}
	if errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return checksum.Span{Table: body[:split], Data: body[split:]}, err
}

// removeSegment removes the segment before its marks, or a crash between the
// two would revive its records.
func (v *Volume) removeSegment(seg *segment) error {
	v.filesMu.Lock()
	defer v.filesMu.Unlock()
	if err := v.remove(seg.id.name(segmentSuffix)); err != nil {
		return err
	}
	v.mu.Lock()
	delete(v.segments, seg.id)
	delete(v.unmarked, seg)
	v.mu.Unlock()
	return errors.Join(v.remove(seg.id.name(tableSuffix)), v.remove(seg.id.name(marksSuffix)))
}

func (v *Volume) remove(name string) error {
	v.dirDirty = true
	if err := v.cfg.Dir.Remove(name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// erase zeroes dead records and leaves their headers, which a scan steps by.
// If a record's mark is lost, it comes back as a damaged copy.
func (v *Volume) erase(seg *segment, now time.Time) error {
	v.mu.RLock()
	extents := slices.Clone(seg.unerased)
	v.mu.RUnlock()
	if err := v.zero(seg, extents); err != nil {
		return err
	}
	return v.noteErased(seg, len(extents), now)
}

func (v *Volume) zero(seg *segment, extents []extent) error {
	f, err := v.cfg.Dir.Open(seg.id.name(segmentSuffix))
	if err != nil {
		return err
	}
	defer f.Close()
	var zeros []byte
	size := v.sizeOf(seg)
	for _, e := range extents {
		if int64(e.offset) >= size {
			continue // it went when the segment was shortened, and zeros would take its room again
		}
		// A hole also frees the room, where zeros would fill the holes that are there already.
		err := f.Punch(int64(e.offset), int64(e.length))
		if errors.Is(err, errors.ErrUnsupported) {
			if len(zeros) < int(e.length) {
				zeros = make([]byte, e.length)
			}
			_, err = f.WriteAt(zeros[:e.length], int64(e.offset))
		}
		if err != nil {
			return err
		}
		v.counters.erasedBytes.Add(int64(e.length))
	}
	return v.sync(f)
}

// noteErased forgets the first count dead records. The mark that it writes
// covers all before it, so later deaths are marked again after it.
func (v *Volume) noteErased(seg *segment, count int, now time.Time) error {
	v.filesMu.Lock()
	defer v.filesMu.Unlock()
	v.mu.RLock()
	marked := seg.marked
	marks := slices.Concat(seg.unerased[min(marked, count):count], []extent{allErased}, seg.unerased[count:])
	total := len(seg.unerased)
	v.mu.RUnlock()
	if err := v.appendMarks(seg, marks); err != nil {
		return err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	seg.unerased, seg.marked = slices.Clone(seg.unerased[count:]), total-count
	seg.areas = slices.Clone(seg.areas[count:])
	if len(seg.unerased) > 0 {
		seg.firstDeath = now
	} else if !seg.unaccounted {
		seg.firstDeath = time.Time{}
	}
	return nil
}

// recordDeaths removes dead large objects and marks dead small ones. On a full
// or failing disk it leaves the rest for next time, and the delete still counts.
func (v *Volume) recordDeaths() (err error) {
	v.filesMu.Lock()
	defer v.filesMu.Unlock()
	v.mu.Lock()
	toRemove, unmarked := v.toRemove, slices.Collect(maps.Keys(v.unmarked))
	v.toRemove = nil
	v.mu.Unlock()
	for _, id := range toRemove {
		if failed := v.remove(id.name(largeSuffix)); failed != nil {
			err = failed
			v.mu.Lock()
			v.toRemove = append(v.toRemove, id)
			v.mu.Unlock()
		}
	}
	for _, seg := range unmarked {
		v.mu.RLock()
		marks := seg.unerased[seg.marked:]
		v.mu.RUnlock()
		if failed := v.appendMarks(seg, marks); failed != nil {
			err = failed
			continue
		}
		v.mu.Lock()
		seg.marked += len(marks)
		if seg.marked == len(seg.unerased) {
			delete(v.unmarked, seg)
		}
		v.mu.Unlock()
	}
	return err
}

// appendMarks runs under filesMu.
func (v *Volume) appendMarks(seg *segment, marks []extent) error {
	name := seg.id.name(marksSuffix)
	f, err := v.cfg.Dir.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		v.dirDirty = true
		f, err = v.cfg.Dir.Create(name)
	}
	if err != nil {
		return err
	}
	defer f.Close()
	var b []byte
	for _, e := range marks {
		b = appendMark(b, seg.id, e)
	}
	if _, err := f.WriteAt(b, seg.markBytes); err != nil {
		return err
	}
	seg.markBytes += int64(len(b))
	seg.marksUnsynced = true
	return nil
}

// syncMarks makes deletes durable. It is not retried after a failed fsync: a
// lost mark only brings back an object that will be deleted again.
func (v *Volume) syncMarks() error {
	err := v.recordDeaths()
	var names []string
	v.filesMu.Lock()
	v.mu.RLock()
	for _, seg := range v.segments {
		if seg.marksUnsynced {
			names, seg.marksUnsynced = append(names, seg.id.name(marksSuffix)), false
		}
	}
	v.mu.RUnlock()
	dirDirty := v.dirDirty
	v.dirDirty = false
	v.filesMu.Unlock()
	for _, name := range names {
		f, failed := v.cfg.Dir.Open(name)
		if failed == nil {
			failed = errors.Join(v.sync(f), f.Close())
		}
		err = cmp.Or(err, failed)
	}
	if dirDirty {
		err = errors.Join(err, v.cfg.Dir.Sync())
	}
	return err
}
