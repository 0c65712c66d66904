package volume

import (
	"time"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/blob/checksum"
	"github.com/lanternwatch/shardlog/internal/blob/placement"
	"github.com/lanternwatch/shardlog/internal/blob/stripe"
	"github.com/lanternwatch/shardlog/internal/disk"
)

// This file keeps the index, the tallies and the segments' accounts in step.
// All of it runs under Volume.mu.

// location is what the index knows of a copy.
type location struct {
	file    fileID
	offset  uint32
	size    uint32 // of the data alone
	sum     checksum.Sum
	group   placement.Group
	large   bool
	damaged bool
	// doubtful is set for a damaged copy that may be a torn write: see doubtful.go.
	doubtful bool
}

func (at location) entry(name string) Entry {
	return Entry{Name: name, Size: at.size, Sum: at.sum, Damaged: at.damaged}
}

func (at location) samePlace(other location) bool {
	return at.file == other.file && at.offset == other.offset
}

// segment is a file of small objects.
type segment struct {
	id        fileID
	appender  *appender // set while it is being appended to
	file      disk.File // likewise
	size      int64
	liveBytes int64
	// unerased are dead records whose bytes are still there. The first marked of
	// them are in the mark file.
	unerased              []extent
	marked                int
	firstDeath, lastDeath time.Time
	// areas has that of each record in unerased.
	areas []area
	// unaccounted is set if the file may hold bytes that we cannot account for, and
	// so could not erase. Such a segment is rewritten.
	unaccounted bool
	// found is set if an earlier process wrote it.
	found bool

	// hollowedAt, which Volume.upkeepMu guards, is liveBytes when the rest was last freed in place.
	hollowedAt int64

	// Guarded by Volume.filesMu.
	markBytes     int64
	marksUnsynced bool
}

// extent is the table and data of a record, without its header.
type extent struct{ offset, length uint32 }

func extentOf(name string, at location) extent {
	return extent{at.offset + uint32(headerBytes+len(name)), uint32(bodyBytes(at.size))}
}

// install makes a durable record the copy of its name, unless the object was
// deleted, dropped or replaced while the record was being written.
func (v *Volume) install(w *write, at location) {
	current, ok := v.index.get(w.name)
	if v.deleted.has(w.name) || w.moving != nil && !(ok && current.samePlace(*w.moving)) {
		v.markDead(w.name, at)
		return
	}
	v.bind(w.name, at)
}

// bind points a name at a record, and marks any other that it had as dead.
func (v *Volume) bind(name string, at location) {
	if old, had := v.index.set(name, at); had {
		v.count(name, old, -1)
		if !old.samePlace(at) {
			v.markDead(name, old)
		}
	}
	v.count(name, at, +1)
}

func (v *Volume) unbind(name string) {
	if old, had := v.index.remove(name); had {
		v.count(name, old, -1)
		v.markDead(name, old)
	}
}

func (v *Volume) count(name string, at location, sign int) {
	if at.large {
		v.largeCopies += int(sign)
	}
	if f, ok := stripe.Parse(name); ok {
		v.countFragment(f, at, sign)
	} else {
		v.tallies[at.group].count(xxh3.HashStringSeed(name, uint64(at.sum)+1), at, sign)
		v.talliesCopy.Store(nil)
	}
	v.stats.Copies += sign
	v.stats.Bytes += int64(sign) * int64(at.size)
	if at.doubtful {
		v.stats.Doubtful += sign
	} else if at.damaged {
		v.stats.Damaged += sign
	}
	if seg := v.segments[at.file]; seg != nil {
		seg.liveBytes += int64(sign) * storedBytes(name, at.size)
	}
}

func (t *Tally) count(hash uint64, at location, sign int) {
	if at.doubtful {
		t.Doubtful += int32(sign)
		return
	}
	t.Copies += int32(sign)
	if at.damaged {
		t.Damaged += int32(sign)
	} else {
		t.Digest ^= hash
	}
}

// markDead arranges for a record that no name points at to leave the disk.
func (v *Volume) markDead(name string, at location) {
	if at.large {
		v.toRemove = append(v.toRemove, at.file)
	} else if seg := v.segments[at.file]; seg != nil {
		seg.noteDeath(v.cfg.Now())
		seg.unerased, seg.areas = append(seg.unerased, extentOf(name, at)), append(seg.areas, areaOf(name))
		v.unmarked[seg] = struct{}{}
	}
}

func (s *segment) noteDeath(now time.Time) {
	s.lastDeath = now
	if s.firstDeath.IsZero() {
		s.firstDeath = now
	}
}
