// Package volume keeps one blob node's copies in one folder. It knows nothing
// of other nodes. format_doc.go describes the files.
//
// A large object is a file of its own. Small ones are appended to segments and
// share fsyncs. The few that outlive their neighbours are moved to segments of
// their own kind, so most segments are removed whole, with nothing copied.
package volume

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/checksum"
	"github.com/lanternwatch/shardlog/internal/blob/placement"
	"github.com/lanternwatch/shardlog/internal/blob/stripe"
	"github.com/lanternwatch/shardlog/internal/disk"
)

// ErrDeleted refuses a copy that arrives after its object was deleted.
var ErrDeleted = fmt.Errorf("%w: it was deleted", blob.ErrConflict)

// Config describes a volume. Only Dir is required.
type Config struct {
	Dir disk.Dir
	// SegmentBytes is the size at which a segment is closed, unless the disk is small. The default is 32 MiB.
	SegmentBytes int64
	// LargeBytes is the size from which an object gets a file. The default is 1 MiB.
	LargeBytes int
	// ManifestSlack is how many more removed objects than live ones the manifest may describe. The default is 1,000.
	ManifestSlack int
	// EraseAfter is how long deleted bytes may stay in a segment. The default is 5m.
	EraseAfter time.Duration
	// Now decides only when upkeep is due, and dates Stats.RegainedAt.
	Now func() time.Time
}

// Entry describes one copy.
type Entry struct {
	Name    string
	Size    uint32
	Sum     checksum.Sum
	Damaged bool
}

// Tally sums up the copies of one group.
type Tally struct {
	// Digest is equal on two volumes that have the same undamaged copies.
	Digest          uint64
	Copies, Damaged int32
	// Doubtful counts the copies that may be torn writes. They are in none of the above, but their entries say that they are damaged.
	Doubtful int32
}

// NeedsRepair reports whether any of the copies is damaged or doubtful.
func (t Tally) NeedsRepair() bool { return t.Damaged+t.Doubtful > 0 }

// Stats are a volume's totals. A fragment counts as a copy. So does a doubtful copy, but not as damaged.
type Stats struct {
	Copies, Damaged, Doubtful int
	// Unreadable counts the files that Volume.Unreadable names.
	Unreadable int
	// RegainedAt is when a damaged copy or an unreadable file last read well again.
	RegainedAt time.Time
	// Bytes is the data of all copies; DeadBytes is segment space not yet reclaimed.
	Bytes, DeadBytes int64
	// Full is set if the last write was refused for lack of room.
	Full bool
	// WriteFailed is set if the last write failed, for that reason or any other.
	WriteFailed bool
	// The rest count from the start of the process.
	Syncs, DiskErrors, MovedBytes, ErasedBytes, DamagedFragments, DoubtfulFound int64
}

// Volume is safe for concurrent use. Locks are taken in the order loadMu, upkeepMu,
// appender.mu, filesMu, mu, and mu is never held across I/O.
type Volume struct {
	cfg          Config
	logger       *slog.Logger
	young, old   *appender
	doubtful     *appender     // takes the doubtful copies that are moved
	slices       chan struct{} // a semaphore of maxSlices
	sliceGrowth  atomic.Int64  // bytes above the least
	full         atomic.Bool   // the last write was refused for lack of room
	refusing     atomic.Bool   // so was the last check of it
	writeFailed  atomic.Bool
	lastFull     atomic.Pointer[time.Time] // when CheckCapacity last failed
	lastRefused  atomic.Pointer[time.Time] // when a write last found no room
	segmentBytes atomic.Int64              // Config.SegmentBytes, or less on a small disk
	counters     struct{ syncs, diskErrors, damageFound, damagedFragments, doubtfulFound, movedBytes, erasedBytes atomic.Int64 }

	loadMu   sync.Mutex // held to read or remove the unreadable files
	claimMu  sync.Mutex // held while a large object claims its room
	upkeepMu sync.Mutex
	manifest manifest
	// savedTombstones counts those in their file. It is guarded by upkeepMu.
	savedTombstones int
	spilled         spilled
	filesMu         sync.Mutex // orders writes to mark files with removals
	dirDirty        bool       // guarded by filesMu

	mu       sync.RWMutex
	index    index
	tallies  [placement.Groups]Tally
	stats    Stats
	segments map[fileID]*segment
	unmarked map[*segment]struct{} // have deaths that are not in their mark file
	toRemove []fileID              // large objects' files to remove
	// unlisted has the large objects that the manifest is yet to be told of.
	unlisted    []record
	largeCopies int
	writing     map[string]chan struct{}
	deleted     tombstones
	unreadable  map[string]struct{} // by file name
	serving     bool                // Open has returned
	// heldBytes is the live and dead bytes at the last Upkeep.
	heldBytes int64
	// ballastBytes is guarded by upkeepMu.
	ballastBytes int64

	fragmentTallies map[placement.GroupSlot]Tally
	// talliesCopy is nil if tallies has changed since it was last asked for.
	talliesCopy atomic.Pointer[[placement.Groups]Tally]
}

// Open reads the folder, and makes all that it finds durable before vouching for it.
func Open(cfg Config, logger *slog.Logger) (*Volume, error) {
	cfg.SegmentBytes = cmp.Or(cfg.SegmentBytes, 32<<20)
	cfg.LargeBytes = cmp.Or(cfg.LargeBytes, 1<<20)
	cfg.ManifestSlack = cmp.Or(cfg.ManifestSlack, 1000)
	cfg.EraseAfter = cmp.Or(cfg.EraseAfter, 5*time.Minute)
	if cfg.Now == nil {
		cfg.Now = time.Now
	}
	v := &Volume{
		cfg: cfg, logger: logger,
		segments: map[fileID]*segment{}, unmarked: map[*segment]struct{}{}, writing: map[string]chan struct{}{},
		slices: make(chan struct{}, maxSlices), unreadable: map[string]struct{}{},
	}
	v.segmentBytes.Store(cfg.SegmentBytes)
	v.young, v.old, v.doubtful = &appender{volume: v}, &appender{volume: v}, &appender{volume: v}
	if err := v.load(); err != nil {
		return nil, fmt.Errorf("open blob volume: %w", err)
	}
	return v, nil
}

// Close spares the next Open some work. No other call may be under way.
func (v *Volume) Close() error {
	v.young.seal(nil)
	v.old.seal(nil)
	v.doubtful.seal(nil)
	v.spilled.close()
	return v.syncMarks()
}

// Delete removes objects, and for a while refuses copies of them. It survives
// a crash at once, and a power cut after the next Upkeep.
func (v *Volume) Delete(names []string) {
	v.mu.Lock()
	for _, name := range names {
		v.deleted.add(name)
		v.unbind(name)
		for _, fragment := range v.fragmentsOf(name) {
			v.unbind(fragment.Name)
		}
	}
	v.mu.Unlock()
	v.recordDeaths()
}

// Drop removes this node's copies of objects that may live on elsewhere. A copy
// with another Sum, or one that was repaired meanwhile, is left alone.
func (v *Volume) Drop(entries []Entry) {
	v.mu.Lock()
	for _, e := range entries {
		if at, ok := v.index.get(e.Name); ok && at.sum == e.Sum && (at.damaged || !e.Damaged) {
			v.unbind(e.Name)
		}
	}
	v.mu.Unlock()
	v.recordDeaths()
}

// Deleted reports whether the name is remembered as deleted.
func (v *Volume) Deleted(name string) bool {
	v.mu.RLock()
	recent := v.deleted.has(name)
	v.mu.RUnlock()
	return recent || v.spilled.has(stripe.ObjectOf(name)) // in this order, since one leaves memory only once it is on disk
}

// Stat describes the copy of an object, if there is one.
func (v *Volume) Stat(name string) (Entry, bool) {
	v.mu.RLock()
	defer v.mu.RUnlock()
	at, ok := v.index.get(name)
	return at.entry(name), ok
}

// Tallies returns a snapshot of every group's tally. Callers share it, and must not change it.
func (v *Volume) Tallies() *[placement.Groups]Tally {
	v.mu.RLock()
	defer v.mu.RUnlock()
	if v.talliesCopy.Load() == nil {
		v.talliesCopy.Store(new(v.tallies))
	}
	return v.talliesCopy.Load()
}

// NextGroup returns the first group from one on that has a copy or a fragment, or placement.Groups.
func (v *Volume) NextGroup(g placement.Group) placement.Group {
	v.mu.RLock()
	defer v.mu.RUnlock()
	for g < placement.Groups && len(v.index.groups[g].branches)+len(v.index.fragments[g].branches) == 0 {
		g++
	}
	return g
}

// Stats returns a snapshot of the totals.
func (v *Volume) Stats() Stats {
	v.mu.RLock()
	s := v.stats
	s.Unreadable = len(v.unreadable)
	for _, seg := range v.segments {
		s.DeadBytes += max(seg.size-seg.liveBytes, 0)
	}
	v.mu.RUnlock()
	c := &v.counters
	s.Full, s.Syncs, s.DiskErrors = v.full.Load(), c.syncs.Load(), c.diskErrors.Load()
	s.WriteFailed, s.DamagedFragments = v.writeFailed.Load(), c.damagedFragments.Load()
	s.MovedBytes, s.ErasedBytes, s.DoubtfulFound = c.movedBytes.Load(), c.erasedBytes.Load(), c.doubtfulFound.Load()
	return s
}

// List returns up to limit objects with the prefix, in order, above after. Each is described by its first part.
func (v *Volume) List(prefix, after string, limit int) []Entry {
	var entries []Entry
	want := []byte(prefix)
	v.mu.RLock()
	groups := v.index.groupsWith(prefix)
	v.mu.RUnlock()
	v.walk(Both, &groups, max(prefix, after+stripe.Past), func(name []byte, at location) bool {
		if !bytes.HasPrefix(name, want) {
			return false
		}
		if object := stripe.ObjectOf(string(name)); len(entries) == 0 || entries[len(entries)-1].Name != object {
			entries = append(entries, at.entry(object))
		}
		return len(entries) < limit
	})
	return entries
}

// Select returns up to limit copies in the groups, in order, above after and,
// unless through is empty, not above through.
func (v *Volume) Select(groups *placement.Set, after, through string, limit int) []Entry {
	return v.SelectOf(Copies, groups, after, through, limit)
}

// SelectOf is Select for any kind of part.
func (v *Volume) SelectOf(kind Kind, groups *placement.Set, after, through string, limit int) []Entry {
	var entries []Entry
	v.walk(kind, groups, after+"\x00", func(name []byte, at location) bool {
		if through != "" && string(name) > through {
			return false
		}
		entries = append(entries, at.entry(string(name)))
		return len(entries) < limit
	})
	return entries
}

// walk visits the groups' copies in order from a name on, letting writers in now and then.
// Visit runs under the lock.
func (v *Volume) walk(kind Kind, groups *placement.Set, from string, visit visitor) {
	const stride = 4 * placement.Groups // well above what it takes to find its place again
	for more := true; more; {
		more = false
		seen := 0
		v.mu.RLock()
		v.index.ascend(kind, groups, from, func(name []byte, at location) bool {
			seen++
			if seen > stride {
				from, more = string(name), true
				return false
			}
			return visit(name, at)
		})
		v.mu.RUnlock()
	}
}

// walkGroup visits all of one group's parts, under the lock.
func (v *Volume) walkGroup(g placement.Group, visit func(name []byte, at location)) {
	v.mu.RLock()
	defer v.mu.RUnlock()
	for _, t := range v.index.treesOf(g) {
		for c, ok := t.seek(""); ok; ok = c.advance() {
			visit(c.name(), c.rest.location(0))
		}
	}
}
