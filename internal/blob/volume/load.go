package volume

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/blob"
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
	v.loadManifest(unread)
	var workers errgroup.Group
	workers.SetLimit(loadWorkers)
	for _, name := range names {
		id, suffix, ok := parseFileName(name)
		sidecar := suffix == tableSuffix || suffix == marksSuffix
		switch {
		case !ok:
		case suffix == segmentSuffix:
			workers.Go(func() error { return v.tolerate(name, v.loadSegment(id)) })
		case suffix == partialSuffix, sidecar && !segments[id]:
			workers.Go(func() error { return dir.Remove(name) })
		}
	}
	for _, id := range slices.Sorted(maps.Keys(unread)) {
		workers.Go(func() error { return v.tolerate(id.name(largeSuffix), v.loadLarge(id)) })
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	v.deleted.turnedAt = v.cfg.Now()
	return dir.Sync()
}

var errUnreadable = errors.New("unreadable")

// tolerate lets a node with a bad sector start. The file stays, in case the
// fault passes.
func (v *Volume) tolerate(name string, err error) error {
	if !errors.Is(err, errUnreadable) {
		return err
	}
	v.counters.diskErrors.Add(1)
	v.logger.Error("skipping a file", "file", name, "error", err)
	return nil
}

func (v *Volume) loadLarge(id fileID) error {
	f, err := v.cfg.Dir.Open(id.name(largeSuffix))
	if err != nil {
		return err
	}
	defer f.Close()
	front := make([]byte, headerBytes+blob.MaxNameBytes)
	n, err := f.ReadAt(front, 0)
	if err != nil && err != io.EOF {
		return fmt.Errorf("%w: %w", errUnreadable, err)
	}
	rec, ok := parseHeader(front[:n], id, 0)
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
	seg := &segment{id: id}
	seg.size, err = f.Size()
	if err != nil {
		return err
	}
	table, tableErr := v.readSidecar(id.name(tableSuffix))
	marks, marksErr := v.readSidecar(id.name(marksSuffix))
	if err := errors.Join(tableErr, marksErr); err != nil {
		return err
	}
	records, ok := parseTable(table, id, seg.size)
	if !ok {
		// After a kill, the tail may be in the page cache and nowhere else.
		content := make([]byte, seg.size)
		if _, err := f.ReadAt(content, 0); err != nil {
			return fmt.Errorf("%w: %w", errUnreadable, err)
		}
		if err := v.sync(f); err != nil {
			return fmt.Errorf("%w: %w", errUnreadable, err)
		}
		records, seg.unaccounted = scan(content, id), true
	}
	dead, unerased := parseMarks(marks, id)
	seg.unerased, seg.marked, seg.markBytes = unerased, len(unerased), int64(len(marks)/markBytes*markBytes)
	seg.marksUnsynced = len(unerased) > 0
	if seg.unaccounted || len(unerased) > 0 {
		seg.noteDeath(v.cfg.Now())
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.segments[id] = seg
	for _, rec := range records {
		if !dead[extentOf(rec.name, rec.at)] {
			v.adopt(rec)
		}
	}
	return nil
}

// adopt takes in a record that Open found. A crash during a move or a repair
// leaves two of one name, and the one that is kept must be intact.
func (v *Volume) adopt(rec record) {
	if other, twice := v.index.get(rec.name); twice {
		// No call is being served yet, so I/O under the lock holds up only Open.
		if r, err := v.readAt(rec.name, other, 0, int64(other.size)); err == nil {
			r.Release()
			v.markDead(rec.name, rec.at)
			return
		}
	}
	v.bind(rec.name, rec.at)
}

// readSidecar returns what can be read of a file that we can do without.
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
	n, _ := f.ReadAt(b, 0)
	return b[:n], nil
}

// scan finds the intact records of a segment that has no table of contents.
func scan(content []byte, id fileID) (records []record) {
	for offset := 0; ; {
		skip := bytes.Index(content[offset:], []byte(recordMagic))
		if skip < 0 {
			return records
		}
		offset += skip
		rec, ok := parseHeader(content[offset:], id, uint32(offset))
		end := offset + int(recordBytes(rec.name, rec.at.size))
		if !ok || end > len(content) {
			offset++
			continue
		}
		if _, intact := parseRecord(content[offset:end], rec.name, rec.at); intact {
			records = append(records, rec)
		}
		offset = end
	}
}
