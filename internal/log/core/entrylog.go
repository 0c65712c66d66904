package core

import (
	"errors"
	"slices"
	"sort"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log/wal"
)

// A chunk is a run of committed entries, with their verdicts, that is only on disk.
type chunk struct {
	after, through logtypes.Position
	ref            wal.Ref
}

// entryLog is a replica's entries: chunks that follow one another, and then the
// tail in memory. Entries that are not committed are always in the tail.
type entryLog struct {
	chunks []chunk
	base   logtypes.Position // the position before tail[0]
	tail   []entry
	// The tail's size, below and above the commit point.
	cachedBytes, uncommittedBytes int
}

// floor is the position above which the replica has every entry.
func (h *entryLog) floor() logtypes.Position {
	if len(h.chunks) > 0 {
		return h.chunks[0].after
	}
	return h.base
}

func (h *entryLog) end() logtypes.Position { return h.base + logtypes.Position(len(h.tail)) }

func (h *entryLog) at(pos logtypes.Position) *entry { return &h.tail[pos-h.base-1] }

func (r *replica) account(cached, uncommitted int) {
	r.cachedBytes += cached
	r.node.cachedBytes += cached
	r.uncommittedBytes += uncommitted
	r.node.uncommittedBytes += uncommitted
	r.node.space.uncounted += int64(max(0, cached))
}

// last names the replica's last entry.
func (r *replica) last() entryID {
	if len(r.tail) == 0 {
		return r.commit
	}
	return entryID{r.tail[len(r.tail)-1].epoch, r.end()}
}

// hasGaps reports whether damage has taken entries that readers may still ask for.
func (r *replica) hasGaps() bool { return r.floor() > r.trimmed }

// push adds an entry at the end, copying its data. New members take effect at
// once, committed or not, so that successive majorities always overlap.
func (r *replica) push(e entry) {
	e.data, e.verdict = slices.Clone(e.data), nil
	r.tail = append(r.tail, e)
	r.account(0, e.bytes())
	if e.kind == entryMembers {
		r.latest = r.node.parseMembership(r.end(), e.data)
	}
}

// merge takes in a sequencer's entries above after, replacing any that differ.
// It returns how many at the front were here already.
func (r *replica) merge(after logtypes.Position, entries []entry) (known int) {
	for i := range entries {
		pos := after + logtypes.Position(i) + 1
		if pos <= r.commit.pos || pos <= r.end() && r.at(pos).epoch == entries[i].epoch {
			known++
			continue
		}
		if pos <= r.end() {
			r.truncate(pos - 1)
		}
		r.push(entries[i])
	}
	return known
}

// truncate drops the uncommitted entries above pos.
func (r *replica) truncate(pos logtypes.Position) {
	kept := slices.Clone(r.tail[r.commit.pos-r.base : pos-r.base])
	clear(r.tail[r.commit.pos-r.base:])
	r.tail, r.latest = r.tail[:r.commit.pos-r.base], r.members
	r.account(0, -r.uncommittedBytes)
	for _, e := range kept {
		r.push(e)
	}
}

// release forgets committed entries through pos.
func (r *replica) release(pos logtypes.Position) {
	for len(r.chunks) > 0 && r.chunks[0].through <= pos {
		r.chunks = r.chunks[1:]
	}
	if len(r.chunks) == 0 {
		r.chunks = nil
		r.evict(pos)
	}
}

// evict removes committed entries through pos from memory.
func (r *replica) evict(pos logtypes.Position) {
	if pos <= r.base {
		return
	}
	gone := r.tail[:pos-r.base]
	for i := range gone {
		r.account(-gone[i].bytes(), 0)
	}
	rest := r.tail[len(gone):]
	if len(rest) < len(gone) {
		rest = append([]entry(nil), rest...) // lets go of the array
	} else {
		clear(gone)
	}
	r.base, r.tail = pos, rest
}

// tidy drops what is trimmed, and moves entries to disk if they take too much memory.
func (r *replica) tidy() {
	if r.frozen != nil { // its checkpoint will need the entries
		return
	}
	keepAbove := r.trimmed
	if r.seq != nil && r.floor() < keepAbove {
		keepAbove = min(keepAbove, r.seq.neededAbove())
	}
	r.release(keepAbove)

	tuning := &r.node.cfg.Tuning
	limit := tuning.ChunkBytes
	if r.node.cachedBytes > tuning.CacheBytes {
		limit = max(1, min(limit, tuning.CacheBytes/len(r.node.replicas)))
	}
	// Eviction writes entries a second time. On a full disk few more arrive, so memory is the better place.
	for r.cachedBytes >= limit && r.node.wal.Backlog() < maxBacklogBytes && r.node.self.health&lowOnSpace == 0 {
		entries := prefix(r.tail[:r.commit.pos-r.base], tuning.ChunkBytes)
		c := r.writeChunk(recordEvicted, r.base, entries)
		r.chunks = append(r.chunks, c)
		r.evict(c.through)
	}
}

var errGap = errors.New("this replica has lost those entries")

// entriesAbove returns some of the entries that follow pos, and none only at
// the end of the log. They are valid until the replica next changes. The error may be errReading.
func (r *replica) entriesAbove(pos logtypes.Position) ([]entry, error) {
	if pos >= r.base {
		return r.tail[pos-r.base:], nil
	}
	if pos < r.floor() {
		return nil, errGap
	}
	i := r.chunkAbove(pos)
	c := r.chunks[i]
	entries, err := r.node.loadChunk(c)
	if errors.Is(err, wal.ErrDamaged) {
		r.onDamagedChunk(i, err)
	}
	if err != nil {
		return nil, err
	}
	return entries[pos-c.after:], nil
}

// chunkAbove returns the index of the chunk with the entry after pos.
func (h *entryLog) chunkAbove(pos logtypes.Position) int {
	return sort.Search(len(h.chunks), func(i int) bool { return h.chunks[i].through > pos })
}

// onDamagedChunk leaves the replica with a gap, which has a peer send it a snapshot.
func (r *replica) onDamagedChunk(i int, err error) {
	r.node.cfg.Logger.Error("lost part of a log; it will be fetched from a peer", "shard", r.shard, "error", err)
	r.node.counters.Damage++
	r.node.space.rewriteWanted = r.node.space.rewrite == nil
	r.chunks = r.chunks[i+1:]
	r.wake(0)
	if r.leader != nil {
		r.ack(true)
	}
}
