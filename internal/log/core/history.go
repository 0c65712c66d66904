package core

import (
	"errors"
	"slices"
	"sort"

	"github.com/lanternwatch/shardlog/internal/log/wal"
	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/wire"
)

// A chunk is a run of committed entries, with their verdicts, that is only on disk.
type chunk struct {
	after, through order.Position
	ref            wal.Ref
}

// loadedChunk spares a reader with small pages from decoding a chunk for each.
type loadedChunk struct {
	ref     wal.Ref
	entries []entry
}

// history is a replica's entries: chunks that follow one another, and then the
// tail in memory. Entries that are not committed are always in the tail.
type history struct {
	chunks []chunk
	base   order.Position // the position before tail[0]
	tail   []entry
	// The tail's size, below and above the commit point.
	cachedBytes, uncommittedBytes int
}

// floor is the position above which the replica has every entry.
func (h *history) floor() order.Position {
	if len(h.chunks) > 0 {
		return h.chunks[0].after
	}
	return h.base
}

func (h *history) end() order.Position { return h.base + order.Position(len(h.tail)) }

func (h *history) at(pos order.Position) *entry { return &h.tail[pos-h.base-1] }

func (r *replica) account(cached, uncommitted int) {
	r.cachedBytes += cached
	r.node.cachedBytes += cached
	r.uncommittedBytes += uncommitted
	r.node.uncommittedBytes += uncommitted
}

// last names the replica's last entry.
func (r *replica) last() mark {
	if len(r.tail) == 0 {
		return r.commit
	}
	return mark{r.tail[len(r.tail)-1].epoch, r.end()}
}

// holey reports whether damage has taken entries that readers may still ask for.
func (r *replica) holey() bool { return r.floor() > r.trimmed }

// push adds an entry at the end, copying its data. New members take effect at
// once, committed or not, so that successive majorities always overlap.
func (r *replica) push(e entry) {
	e.data, e.verdict = slices.Clone(e.data), nil
	r.tail = append(r.tail, e)
	r.account(0, e.bytes())
	if e.kind == entryMembers {
		r.latest = membership{r.end(), r.node.parseVoters(e.data)}
	}
}

// merge takes in a sequencer's entries above after, replacing any that differ.
// It returns how many at the front were here already.
func (r *replica) merge(after order.Position, entries []entry) (known int) {
	for i := range entries {
		pos := after + order.Position(i) + 1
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
func (r *replica) truncate(pos order.Position) {
	kept := slices.Clone(r.tail[r.commit.pos-r.base : pos-r.base])
	clear(r.tail[r.commit.pos-r.base:])
	r.tail, r.latest = r.tail[:r.commit.pos-r.base], r.members
	r.account(0, -r.uncommittedBytes)
	for _, e := range kept {
		r.push(e)
	}
}

// release forgets committed entries through pos.
func (r *replica) release(pos order.Position) {
	for len(r.chunks) > 0 && r.chunks[0].through <= pos {
		r.chunks = r.chunks[1:]
	}
	if len(r.chunks) == 0 {
		r.chunks = nil
		r.evict(pos)
	}
}

// evict removes committed entries through pos from memory.
func (r *replica) evict(pos order.Position) {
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
	for r.cachedBytes >= limit && r.node.wal.Backlog() < maxBacklogBytes {
		entries := prefix(r.tail[:r.commit.pos-r.base], tuning.ChunkBytes)
		c := r.writeChunk(recordEvicted, r.base, entries)
		r.chunks = append(r.chunks, c)
		r.evict(c.through)
	}
}

var errHole = errors.New("this replica has lost those entries")

// entriesAbove returns some of the entries that follow pos, and none only at
// the end of the log. They are valid until the replica next changes.
func (r *replica) entriesAbove(pos order.Position) ([]entry, error) {
	if pos >= r.base {
		return r.tail[pos-r.base:], nil
	}
	if pos < r.floor() {
		return nil, errHole
	}
	i := sort.Search(len(r.chunks), func(i int) bool { return r.chunks[i].through > pos })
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

// onDamagedChunk leaves the replica holey, which has a peer send it an image.
func (r *replica) onDamagedChunk(i int, err error) {
	r.node.cfg.Logger.Error("lost part of a log; it will be fetched from a peer", "shard", r.shard, "error", err)
	r.node.counters.Damage++
	r.node.space.rewriteWanted = r.node.space.pass == nil
	r.chunks = r.chunks[i+1:]
	if r.wake(0); r.leader != nil {
		r.ack(true)
	}
}

func (n *Node) loadChunk(c chunk) ([]entry, error) {
	if n.lastChunk.ref == c.ref {
		return n.lastChunk.entries, nil
	}
	body, err := n.wal.Read(c.ref)
	if err != nil {
		return nil, err
	}
	in := wire.NewReader(body[1:])
	after, _ := readChunkHead(in)
	entries := readEntries(nil, in)
	if in.Done() != nil || after != c.after || after+order.Position(len(entries)) != c.through {
		return nil, wal.ErrDamaged
	}
	n.lastChunk = loadedChunk{c.ref, entries}
	return entries, nil
}
