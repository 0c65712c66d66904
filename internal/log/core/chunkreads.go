package core

import (
	"errors"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/log/wal"
)

// Chunks are read in the background, since a read from a cold disk would hold up every log on the
// node. Whoever needs one gets errReading, and asks again later. A record never changes and its
// reference is never reused, so the result is good whatever has happened to the replica meanwhile.

const (
	// maxChunkReads bounds the chunks that are being read, or have been and are not yet taken.
	maxChunkReads = 64
	// keepUntakenFor is how long a chunk waits for whoever asked for it.
	keepUntakenFor = 2 * second
)

// errReading means that a chunk is not in memory yet.
var errReading = errors.New("those entries are still being read from the disk")

type chunkRead struct {
	done   bool
	doneAt Ticks
	body   []byte
	err    error
	// waiters are clients' reads. Followers and rewrites ask again by themselves, at each flush.
	waiters []request
}

// loadedChunk spares a reader with small pages from reading and decoding a chunk for each.
type loadedChunk struct {
	ref     wal.Ref
	entries []entry
}

// readChunk returns a chunk's record, which the caller owns, or errReading.
func (n *Node) readChunk(ref wal.Ref) ([]byte, error) {
	if n.wal.IsBuffered(ref) {
		return n.wal.ReadBuffered(ref), nil
	}
	read := n.chunkReads[ref]
	if read != nil && read.done {
		delete(n.chunkReads, ref)
		return read.body, read.err
	}
	n.startChunkRead(ref)
	return nil, errReading
}

// startChunkRead does nothing if too many are under way, or if the chunk is not in its file yet.
func (n *Node) startChunkRead(ref wal.Ref) {
	if n.chunkReads[ref] != nil || len(n.chunkReads) >= maxChunkReads || n.wal.IsBuffered(ref) {
		return
	}
	read, dir := &chunkRead{}, n.cfg.Dir
	n.chunkReads[ref] = read
	n.cfg.Background(func() func() {
		body, err := wal.ReadRecord(dir, ref)
		return func() { n.finishChunkRead(read, body, err) }
	})
}

func (n *Node) finishChunkRead(read *chunkRead, body []byte, err error) {
	waiters := read.waiters
	*read = chunkRead{done: true, doneAt: n.now, body: body, err: err}
	for i := range waiters {
		n.repeatRead(&waiters[i])
	}
}

// readAhead starts to read about that many bytes of the chunks above a position, if the
// disk has little else to do. Small chunks would otherwise take a round trip to it each.
func (r *replica) readAhead(above logtypes.Position, bytes int) {
	for _, c := range r.chunks[r.chunkAbove(above):] {
		if bytes <= 0 || len(r.node.chunkReads) >= maxChunkReads/2 {
			return
		}
		r.node.startChunkRead(c.ref)
		bytes -= c.ref.Bytes
	}
}

// awaitChunk has a client's read repeated once the chunk above a position is in memory.
func (r *replica) awaitChunk(q *request, above logtypes.Position) {
	read := r.node.chunkReads[r.chunks[r.chunkAbove(above)].ref]
	q.Payload = nil
	if read == nil {
		r.node.deferredReads = append(r.node.deferredReads, *q)
	} else {
		read.waiters = append(read.waiters, *q)
	}
}

// resumeDeferredReads repeats the clients' reads that found too many chunks being read. It
// leaves some room, so that a crowd of readers can't starve followers and rewrites.
func (n *Node) resumeDeferredReads() {
	for len(n.deferredReads) > 0 && len(n.chunkReads) < maxChunkReads*3/4 {
		q := n.deferredReads[0]
		n.deferredReads = dropFront(n.deferredReads, 1)
		n.repeatRead(&q)
	}
}

func (n *Node) repeatRead(q *request) {
	slot, _ := n.slotOf(q.Shard)
	n.replicas[slot].read(q)
}

func (n *Node) dropUntakenChunks() {
	for ref, read := range n.chunkReads {
		if read.done && n.now-read.doneAt > keepUntakenFor {
			delete(n.chunkReads, ref)
		}
	}
}

// loadChunk returns a chunk's entries, or errReading.
func (n *Node) loadChunk(c chunk) ([]entry, error) {
	if n.lastChunk.ref == c.ref {
		return n.lastChunk.entries, nil
	}
	body, err := n.readChunk(c.ref)
	if err != nil {
		return nil, err
	}
	in := wire.NewReader(body[1:])
	after, _ := readChunkHead(in)
	entries := readEntries(nil, in)
	if in.Done() != nil || after != c.after || after+logtypes.Position(len(entries)) != c.through {
		return nil, wal.ErrDamaged
	}
	n.lastChunk = loadedChunk{c.ref, entries}
	return entries, nil
}
