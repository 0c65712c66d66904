package volume

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"
)

const loadWorkers = 8

// load builds the index. Damage loses only the records that it touches, which
// repair then brings back from other nodes.
func (v *Volume) load() error {
	dir := v.cfg.Dir
	names, err := dir.List()
	if err != nil {
		return err
	}
	segments, unread := map[fileID]bool{}, map[fileID]struct{}{}
	for _, name := range names {
		switch id, suffix, ok := parseFileName(name); {
		case ok && suffix == segmentSuffix:
			segments[id] = true
		case ok && suffix == largeSuffix:
			unread[id] = struct{}{}
		}
	}
	v.loadTombstones(names)
	v.loadManifest(unread)
	v.manifest.absent = !slices.Contains(names, manifestName)
	if slices.Contains(names, ballastName) {
		v.ballastBytes = 1 // keepBallast sees to its size
	}
	var workers errgroup.Group
	workers.SetLimit(loadWorkers)
	for _, name := range names {
		id, suffix, ok := parseFileName(name)
		sidecar := suffix == tableSuffix || suffix == marksSuffix
		switch {
		case name == manifestDraftName:
			workers.Go(func() error { return dir.Remove(name) })
		case !ok:
		case suffix == segmentSuffix:
			workers.Go(func() error { return v.loadFile(name) })
		case suffix == partialSuffix, sidecar && !segments[id]:
			workers.Go(func() error { return dir.Remove(name) })
		}
	}
	for _, id := range slices.Sorted(maps.Keys(unread)) {
		workers.Go(func() error { return v.loadFile(id.name(largeSuffix)) })
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	v.deleted.turnedAt, v.serving = v.cfg.Now(), true
	return dir.Sync()
}

// loadFile takes in a segment or a large object's file. One that can't be read must not keep
// the node from starting, and is noted for LoadUnreadable.
func (v *Volume) loadFile(name string) error {
	load := v.loadSegment
	id, suffix, _ := parseFileName(name)
	if suffix == largeSuffix {
		load = v.loadLarge
	}
	err := load(id)
	if outOfResources(err) {
		return err
	}
	v.mu.Lock()
	_, known := v.unreadable[name]
	if err != nil {
		v.unreadable[name] = struct{}{}
	} else if known {
		delete(v.unreadable, name)
		v.stats.RegainedAt = v.cfg.Now()
	}
	v.mu.Unlock()
	if err != nil && !known {
		v.counters.diskErrors.Add(1)
		v.logger.Error("skipping a file until it can be read", "file", name, "error", err)
	}
	return nil
}

// Unreadable names the files that have not been read since Open. Any object may be in them.
func (v *Volume) Unreadable() []string {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return slices.Sorted(maps.Keys(v.unreadable))
}

// HasUnreadable reports whether there are any.
func (v *Volume) HasUnreadable() bool {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return len(v.unreadable) > 0
}

// LoadUnreadable tries those files again.
func (v *Volume) LoadUnreadable(ctx context.Context) {
	v.loadMu.Lock()
	defer v.loadMu.Unlock()
	for _, name := range v.Unreadable() {
		if ctx.Err() != nil || v.loadFile(name) != nil {
			return
		}
	}
}

// DiscardUnreadable removes those files, so that no deleted bytes stay in them.
// The caller must know that other nodes have whatever they held.
func (v *Volume) DiscardUnreadable() error {
	v.loadMu.Lock()
	defer v.loadMu.Unlock()
	for _, name := range v.Unreadable() {
		var err error
		if id, suffix, _ := parseFileName(name); suffix == segmentSuffix {
			err = v.removeSegment(&segment{id: id})
		} else {
			v.filesMu.Lock()
			err = v.remove(name)
			v.filesMu.Unlock()
		}
		if err != nil {
			return err
		}
		v.mu.Lock()
		delete(v.unreadable, name)
		v.mu.Unlock()
		v.logger.Error("removed a file that stayed unreadable", "file", name)
	}
	return nil
}

func (v *Volume) loadLarge(id fileID) error {
	f, err := v.cfg.Dir.Open(id.name(largeSuffix))
	if err != nil {
		return err
	}
	defer f.Close()
	rec, ok, err := identifyLarge(f, id) // the scrub finds any damage
	if err != nil {
		return err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if !ok {
		v.counters.damageFound.Add(1)
		v.toRemove = append(v.toRemove, id)
		return nil
	}
	rec.at.large = true
	v.adopt(rec)
	v.unlisted = append(v.unlisted, rec)
	return nil
}

func (v *Volume) loadSegment(id fileID) error {
	f, err := v.cfg.Dir.Open(id.name(segmentSuffix))
	if err != nil {
		return err
	}
	defer f.Close()
	seg := &segment{id: id, found: true}
	seg.size, err = f.Size()
	if err != nil {
		return err
	}
	table, _ := v.readSidecar(id.name(tableSuffix)) // a scan finds the same
	marks, err := v.readSidecar(id.name(marksSuffix))
	if err != nil { // without its marks, the segment would bring deleted objects back
		return err
	}
	records, sealedSize, ok := parseTable(table, id)
	if ok && seg.size < sealedSize {
		// The segment has been shortened. A record that the cut passes through may still have intact chunks.
		records, seg.unaccounted = slices.DeleteFunc(records, func(rec record) bool { return int64(rec.at.offset) >= seg.size }), true
	} else if !ok || seg.size > sealedSize {
		// After a kill, the tail may be in the page cache and nowhere else.
		content := make([]byte, seg.size)
		if _, err := f.ReadAt(content, 0); err != nil {
			return err
		}
		if err := v.sync(f); err != nil {
			return err
		}
		records, seg.unaccounted = append(records, scan(content, id, int(sealedSize))...), true
	}
	dead, unerased := parseMarks(marks, id)
	seg.unerased, seg.marked, seg.markBytes = unerased, len(unerased), int64(len(marks)/markBytes*markBytes)
	seg.marksUnsynced, seg.areas = len(unerased) > 0, slices.Repeat([]area{anyArea}, len(unerased))
	if seg.unaccounted || len(unerased) > 0 {
		// Nothing says how long these bytes have waited. If the wait began again at each
		// start, a node that restarts often would never erase them.
		seg.noteDeath(v.cfg.Now().Add(-v.cfg.EraseAfter))
	}
	records = slices.DeleteFunc(records, func(rec record) bool { return dead[extentOf(rec.name, rec.at)] })
	v.mu.Lock()
	defer v.mu.Unlock()
	// Of two records of a name, the one that is given up is erased. If neither can be read, the other
	// may be a hole, so the segment must wait. That is settled before anything is changed.
	spare := map[uint32]bool{} // by offset
	for _, rec := range records {
		is, err := v.isSpare(rec)
		if err != nil {
			return err
		}
		if is {
			spare[rec.at.offset] = true
		}
	}
	v.segments[id] = seg
	for _, rec := range records {
		if spare[rec.at.offset] {
			v.markDead(rec.name, rec.at)
		} else {
			v.adopt(rec)
		}
	}
	return nil
}

// adopt takes in a record that Open found. A crash during a move or a repair
// leaves two of one name, and the one that is kept must be intact.
func (v *Volume) adopt(rec record) {
	if spare, _ := v.isSpare(rec); spare {
		v.markDead(rec.name, rec.at)
		return
	}
	v.bind(rec.name, rec.at)
	if rec.at.doubtful {
		v.counters.doubtfulFound.Add(1)
	}
}

// isSpare reports whether a record that Open found is not needed. It fails
// if the name has another record, and the disk shows neither.
func (v *Volume) isSpare(rec record) (bool, error) {
	other, twice := v.index.get(rec.name)
	if v.deleted.has(rec.name) || twice && !other.damaged && v.isOwnWrite(other) {
		return true, nil // its file was read late, and the object has been deleted or fetched again meanwhile
	}
	if !twice {
		return false, nil
	}
	// This is I/O under the lock, but it is rare, and mostly before any call is served.
	first := v.check(rec.name, other)
	if first == nil {
		return true, nil
	}
	switch second := v.check(rec.name, rec.at); {
	case wasUnseen(first) && wasUnseen(second):
		return false, second // either may be a hole already, so a read that merely fails proves nothing
	case second == nil, wasUnseen(second):
		return false, nil
	case wasUnseen(first):
		return true, nil
	}
	return v.unite(record{rec.name, other}, rec)
}

// wasUnseen reports whether a read failed without showing anything about the record.
func wasUnseen(err error) bool { return errors.Is(err, ErrDiskFailed) || outOfResources(err) }

// check reads a whole record.
func (v *Volume) check(name string, at location) error {
	r, err := v.readAt(name, at, 0, int64(at.size), true)
	if err == nil {
		err = r.flaw()
		r.Release()
	}
	return err
}

// isOwnWrite reports whether a record can be trusted without reading it: a segment that this process wrote has no live hole.
func (v *Volume) isOwnWrite(at location) bool {
	seg := v.segments[at.file]
	return v.serving && (at.large || seg != nil && !seg.found)
}

// readSidecar returns what can be read of a file that may not exist.
func (v *Volume) readSidecar(name string) ([]byte, error) {
	f, err := v.cfg.Dir.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	b := make([]byte, size)
	n, err := f.ReadAt(b, 0)
	if err == io.EOF {
		err = nil
	}
	return b[:n], err
}
