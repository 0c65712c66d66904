package rpc

import (
	"net"
	"slices"
	"sync"
	"time"
)

const (
	// copyBytes is the size up to which copying a part beats another iovec.
	copyBytes = 2 << 10
	// smallBytes is the largest message that goes ahead of the streams.
	smallBytes = 64 << 10
	// chunkBytes is how much of a stream is sent before others get a turn.
	chunkBytes = 256 << 10
	// mediumBytes is the largest stream that does not queue with the huge ones.
	mediumBytes = 2 << 20
	// maxStreams is how many streams of one queue take turns.
	maxStreams = 8
	// stallTimeout ends a caller's connection whose peer has stopped reading.
	stallTimeout = 30 * time.Second
)

// batch gathers frames for one vectored write.
type batch struct {
	copied []byte
	refs   []ref
	sent   []func()
	iovecs net.Buffers
}

// ref is a part that is written from where it lies, after copied[:at].
type ref struct {
	at   int
	data []byte
}

func (b *batch) add(h header, parts [][]byte) {
	b.copied = h.append(b.copied)
	for _, p := range parts {
		if len(p) <= copyBytes {
			b.copied = append(b.copied, p...)
		} else {
			b.refs = append(b.refs, ref{len(b.copied), p})
		}
	}
}

func (b *batch) flush(nc net.Conn) error {
	defer b.reset()
	from := 0
	for _, r := range b.refs {
		if r.at > from {
			b.iovecs = append(b.iovecs, b.copied[from:r.at])
		}
		b.iovecs, from = append(b.iovecs, r.data), r.at
	}
	if from < len(b.copied) {
		b.iovecs = append(b.iovecs, b.copied[from:])
	}
	all := b.iovecs
	err := writeBuffers(nc, &b.iovecs)
	b.iovecs = all
	return err
}

func (b *batch) reset() {
	for _, sent := range b.sent {
		sent()
	}
	clear(b.refs)
	clear(b.sent)
	clear(b.iovecs)
	b.copied, b.refs, b.sent, b.iovecs = b.copied[:0], b.refs[:0], b.sent[:0], b.iovecs[:0]
	if cap(b.copied) > chunkBytes {
		b.copied = nil
	}
}

// stream is a large message that goes out a chunk at a time.
type stream struct {
	header header
	rest   [][]byte
	sent   func()
}

// cut takes the next frame off the stream, appending its body to parts.
func (s *stream) cut(parts [][]byte) (header, [][]byte) {
	for capacity := chunkBytes; len(s.rest) > 0; s.rest = s.rest[1:] {
		p := s.rest[0]
		if len(p) > capacity {
			parts, s.rest[0] = append(parts, p[:capacity]), p[capacity:]
			break
		}
		parts, capacity = append(parts, p), capacity-len(p)
	}
	h := s.header
	s.header = header{kind: kindMore, id: h.id}
	return h, parts
}

type queue []*stream

// sender owns the writing half of a multiplexed connection. Whatever is queued
// while one write is under way shares the next.
type sender struct {
	nc   net.Conn
	wake chan struct{}
	// timeout is how long one write may take.
	timeout time.Duration

	mu      sync.Mutex
	small   batch
	queues  [2]queue // of medium and of huge messages; each write serves both
	backlog int      // bytes queued and not yet handed to the writer
	closed  bool
}

func newSender(nc net.Conn, timeout time.Duration) *sender {
	return &sender{nc: nc, wake: make(chan struct{}, 1), timeout: timeout}
}

// send queues a message without blocking; callers bound the queue by looking at
// queuedBytes. It calls sent, if not nil, once the parts are no longer needed.
func (s *sender) send(h header, parts [][]byte, sent func()) {
	size := sizeOf(parts)
	h.total = uint32(size)
	if size <= smallBytes {
		h.describe(parts)
	}
	s.mu.Lock()
	switch {
	case s.closed:
		if sent != nil {
			defer sent()
		}
	case size > smallBytes:
		q := &s.queues[min(size/mediumBytes, 1)]
		*q = append(*q, &stream{h, slices.Clone(parts), sent})
	default:
		s.small.add(h, parts)
		if sent != nil {
			s.small.sent = append(s.small.sent, sent)
		}
	}
	s.backlog += size + headerBytes
	s.mu.Unlock()
	s.signal()
}

func (s *sender) signal() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

func (s *sender) queuedBytes() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.backlog
}

// abandon drops what is left of a call's large message.
func (s *sender) abandon(id uint64) {
	s.mu.Lock()
	defer s.signal()
	defer s.mu.Unlock()
	s.drop(func(st *stream) bool { return st.header.id == id })
}

func (s *sender) drop(unwanted func(*stream) bool) {
	for i := range s.queues {
		s.queues[i] = slices.DeleteFunc(s.queues[i], func(st *stream) bool {
			if !unwanted(st) {
				return false
			}
			s.backlog -= sizeOf(st.rest) + headerBytes
			if st.sent != nil {
				// A chunk of it may be in the write that is under way.
				s.small.sent = append(s.small.sent, st.sent)
			}
			return true
		})
	}
}

func (s *sender) close() {
	s.mu.Lock()
	s.closed = true
	s.drop(func(*stream) bool { return true })
	s.mu.Unlock()
	s.nc.Close()
	s.signal()
}

// run writes until the sender is closed or a write fails, which closes the
// connection and so stops its reader too.
func (s *sender) run() {
	var (
		out     batch
		chunks  [len(s.queues)][][]byte
		renewAt time.Time
	)
	for range s.wake {
		var headers [len(s.queues)]header
		s.mu.Lock()
		out, s.small = s.small, out
		if s.closed {
			s.mu.Unlock()
			out.reset()
			return
		}
		s.backlog -= len(out.copied)
		for _, r := range out.refs {
			s.backlog -= len(r.data)
		}
		for i := range s.queues {
			if q := &s.queues[i]; len(*q) > 0 {
				headers[i], chunks[i] = s.nextChunk(q, &out, chunks[i][:0])
			}
		}
		if len(s.queues[0])+len(s.queues[1]) > 0 {
			s.signal()
		}
		s.mu.Unlock()
		for i, h := range headers {
			if h.kind != 0 {
				h.describe(chunks[i])
				out.add(h, chunks[i])
				clear(chunks[i])
			}
		}
		if now := time.Now(); now.After(renewAt) {
			s.nc.SetWriteDeadline(now.Add(s.timeout))
			renewAt = now.Add(s.timeout / 16)
		}
		if out.flush(s.nc) != nil {
			s.close()
		}
	}
}

// nextChunk cuts a frame from a queue's first stream, and moves that stream behind
// the others that are taking turns.
func (s *sender) nextChunk(q *queue, out *batch, parts [][]byte) (header, [][]byte) {
	st := (*q)[0]
	h, parts := st.cut(parts)
	s.backlog -= sizeOf(parts)
	if len(st.rest) > 0 {
		turn := min(len(*q), maxStreams)
		copy(*q, (*q)[1:turn])
		(*q)[turn-1] = st
		return h, parts
	}
	s.backlog -= headerBytes
	*q = slices.Delete(*q, 0, 1)
	if st.sent != nil {
		out.sent = append(out.sent, st.sent)
	}
	return h, parts
}
