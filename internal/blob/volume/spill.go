package volume

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"maps"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/disk"
)

// Held deletes that memory has no room for are spilled to sorted files, called runs. The run of level
// n has 2^n spills, so a lookup searches few files, and a hash is rewritten once for each level.
// A run that is damaged or lost can only forget deletes, since no other name has its hashes.

const (
	runPrefix      = tombstonesName + "."
	partialRunName = runPrefix + "new"
	// On a full disk the runs are given up if they take more than one part in runsShare of it.
	runsShare = 64
)

type storedTombstone [tombstoneBytes]byte

func storedForm(key xxh3.Uint128) storedTombstone {
	var scratch storedTombstone
	return storedTombstone(wire.AppendUint64(wire.AppendUint64(scratch[:0], key.Lo), key.Hi))
}

func (t storedTombstone) compare(o storedTombstone) int { return bytes.Compare(t[:], o[:]) }

type run struct {
	disk.File
	bytes int64
}

func (r run) reader() io.Reader {
	return bufio.NewReaderSize(io.NewSectionReader(r, 0, r.bytes), 64<<10)
}

// isSound reports whether a run can be read, and is in order.
func (r run) isSound() bool {
	var last, next storedTombstone
	for source := r.reader(); ; last = next {
		if _, err := io.ReadFull(source, next[:]); err != nil || next.compare(last) < 0 {
			return err == io.EOF
		}
	}
}

// spilled is changed only under upkeepMu, which is so enough for reading it.
type spilled struct {
	mu   sync.RWMutex
	runs map[int]run // by level
}

func runName(level int) string { return runPrefix + strconv.Itoa(level) }

// has takes a failed read for a miss, which errs on the side of keeping the object.
func (s *spilled) has(name string) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, r := range s.runs {
		wanted := storedForm(xxh3.HashString128(name))
		var probe storedTombstone
		_, found := sort.Find(int(r.bytes/tombstoneBytes), func(i int) int {
			if n, _ := r.ReadAt(probe[:], int64(i)*tombstoneBytes); n < tombstoneBytes {
				return -1
			}
			return wanted.compare(probe)
		})
		if found {
			return true
		}
	}
	return false
}

func (s *spilled) bytes() (sum int64) {
	for _, r := range s.runs {
		sum += r.bytes
	}
	return sum
}

func (s *spilled) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range s.runs {
		_ = r.Close() // it was only read
	}
	s.runs = nil
}

// loadRuns passes over a run that can't be opened. A later one of its level replaces it.
func (v *Volume) loadRuns(names []string) {
	for _, name := range names {
		suffix, isRun := strings.CutPrefix(name, runPrefix)
		if level, err := strconv.Atoi(suffix); isRun && err == nil {
			if err := v.openRun(level); err != nil {
				v.logger.Error("skipping a file of deletes that a peer has missed", "file", name, "error", err)
			}
		} else if name == partialRunName {
			_ = v.cfg.Dir.Remove(name) // or else the next spill replaces it
		}
	}
}

func (v *Volume) openRun(level int) error {
	f, err := v.cfg.Dir.Open(runName(level))
	if err != nil {
		return err
	}
	size, err := f.Size()
	if err != nil {
		return errors.Join(err, f.Close())
	}
	f.ExpectRanges()
	v.spilled.mu.Lock()
	defer v.spilled.mu.Unlock()
	if v.spilled.runs == nil {
		v.spilled.runs = map[int]run{}
	}
	v.spilled.runs[level] = run{f, size}
	return nil
}

// removeRuns removes those of the levels.
func (v *Volume) removeRuns(levels []int) (err error) {
	for _, level := range levels {
		v.spilled.mu.Lock()
		r := v.spilled.runs[level]
		delete(v.spilled.runs, level)
		v.spilled.mu.Unlock()
		err = errors.Join(err, r.Close(), v.cfg.Dir.Remove(runName(level)))
	}
	return err
}

// spillTombstones runs under upkeepMu. Without room they wait in memory, as far as they fit there.
func (v *Volume) spillTombstones(hasCapacity bool) error {
	v.mu.RLock()
	evicted, lapsed := v.deleted.evicted, v.deleted.lapsed()
	v.mu.RUnlock()
	if len(v.spilled.runs) > 0 && (lapsed || !hasCapacity && v.runsCrowdTheDisk()) {
		return v.removeRuns(slices.Collect(maps.Keys(v.spilled.runs)))
	}
	if len(evicted) == 0 || !hasCapacity {
		return nil
	}
	var fresh []storedTombstone
	for _, age := range evicted {
		for key := range age {
			fresh = append(fresh, storedForm(key))
		}
	}
	slices.SortFunc(fresh, storedTombstone.compare)
	err := v.addRun(fresh)
	if errors.Is(err, disk.ErrFull) {
		return nil
	} else if err == nil {
		v.mu.Lock()
		v.deleted.evicted = slices.Clone(v.deleted.evicted[len(evicted):])
		v.mu.Unlock()
	}
	return err
}

func (v *Volume) runsCrowdTheDisk() bool {
	space, err := v.cfg.Dir.Space()
	return err == nil && v.spilled.bytes() > space.Capacity/runsShare
}

// addRun merges sorted tombstones with the runs below the lowest free level. It leaves
// those alone if the disk has no room for their copy. They go only once the new one is durable.
//
// It also leaves a run that is not sound. A merge would lose what can't be read just now,
// and one hash out of order would put the new run's others where no search finds them.
func (v *Volume) addRun(fresh []storedTombstone) error {
	content := make([]byte, 0, len(fresh)*tombstoneBytes)
	for _, t := range fresh {
		content = append(content, t[:]...)
	}
	sources, size := []io.Reader{bytes.NewReader(content)}, int64(len(content))
	space, err := v.cfg.Dir.Space()
	if err != nil {
		return err
	}
	var merged []int
	level := 0
	for ; v.spilled.runs[level].File != nil; level++ {
		if r := v.spilled.runs[level]; size+r.bytes <= space.Free/reserveShare && r.isSound() {
			sources = append(sources, r.reader())
			merged, size = append(merged, level), size+r.bytes
		}
	}
	dir := v.cfg.Dir
	f, err := dir.Create(partialRunName)
	if err != nil {
		return err
	}
	err = errors.Join(mergeRuns(io.NewOffsetWriter(f, 0), sources), f.Sync(), f.Close())
	if err == nil {
		err = dir.Rename(partialRunName, runName(level))
	}
	if err != nil {
		_ = dir.Remove(partialRunName) // or else the next try replaces it
		return err
	}
	if err := errors.Join(v.openRun(level), dir.Sync()); err != nil {
		return err
	}
	return v.removeRuns(merged)
}

// mergeRuns writes each tombstone of the sorted sources once, in order.
func mergeRuns(to io.Writer, sources []io.Reader) error {
	type cursor struct {
		source io.Reader
		head   storedTombstone
	}
	var unread error
	ended := func(c *cursor) bool {
		_, err := io.ReadFull(c.source, c.head[:])
		if err != io.EOF {
			unread = errors.Join(unread, err)
		}
		return err != nil
	}
	var cursors []*cursor
	for _, source := range sources {
		cursors = append(cursors, &cursor{source: source})
	}
	out := bufio.NewWriterSize(to, 1<<20)
	var least storedTombstone
	for cursors = slices.DeleteFunc(cursors, ended); len(cursors) > 0; {
		least = slices.MinFunc(cursors, func(a, b *cursor) int { return a.head.compare(b.head) }).head
		if _, err := out.Write(least[:]); err != nil {
			return err
		}
		cursors = slices.DeleteFunc(cursors, func(c *cursor) bool { return c.head == least && ended(c) })
	}
	return errors.Join(unread, out.Flush())
}
