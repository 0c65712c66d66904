package rpc

import (
	"math/bits"
	"sync"
	"time"
)

// Buffer is recycled memory. Zeroing and collecting a fresh slice for every
// message costs more than sending it.
type Buffer struct{ Bytes []byte }

// idleAfter is how long a size of buffer may go unused before those that are kept are dropped.
const idleAfter = 30 * time.Second

// kept holds released buffers, up to a limit. A sync.Pool would lose them at every second
// collection, and a process whose heap is mostly buffers collects several times a second.
var kept = bufferStacks{limit: 16 << 20}

type bufferStacks struct {
	mu           sync.Mutex
	bytes, limit int
	// byClass has four sizes for each power of two, so at most a fifth of a buffer is wasted.
	byClass [4 * 32]bufferStack
}

type bufferStack struct {
	buffers  []*Buffer
	lastUsed time.Time
}

// KeepBuffers sets how many bytes of released buffers the process keeps for reuse.
func KeepBuffers(bytes int) {
	kept.mu.Lock()
	defer kept.mu.Unlock()
	kept.limit = bytes
}

func sizeClass(n int) (class, size int) {
	n = max(n, 1024) - 1
	shift := bits.Len(uint(n)) - 3
	step := n>>shift + 1 // 5 to 8
	return 4*shift + step - 5, step << shift
}

// NewBuffer returns n bytes of arbitrary content.
func NewBuffer(n int) *Buffer {
	class, size := sizeClass(n)
	b := kept.take(class)
	if b == nil {
		return &Buffer{make([]byte, n, size)}
	}
	b.Bytes = b.Bytes[:n]
	return b
}

// Release gives the memory back. Nothing may use it afterwards.
func (b *Buffer) Release() {
	class, size := sizeClass(cap(b.Bytes))
	if size == cap(b.Bytes) {
		kept.put(class, b)
	}
}

// take also looks among buffers of up to twice the size, since large ones of any one size are rare.
func (s *bufferStacks) take(class int) *Buffer {
	s.mu.Lock()
	defer s.mu.Unlock()
	for c := class; c <= min(class+4, len(s.byClass)-1); c++ {
		if len(s.byClass[c].buffers) > 0 {
			return s.pop(&s.byClass[c])
		}
	}
	return nil
}

func (s *bufferStacks) pop(stack *bufferStack) *Buffer {
	last := len(stack.buffers) - 1
	b := stack.buffers[last]
	stack.buffers[last] = nil
	stack.buffers = stack.buffers[:last]
	s.bytes -= cap(b.Bytes)
	return b
}

func (s *bufferStacks) put(class int, b *Buffer) {
	now := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.bytes+cap(b.Bytes) > s.limit {
		s.dropIdle(now)
	}
	if s.bytes+cap(b.Bytes) > s.limit {
		return
	}
	stack := &s.byClass[class]
	stack.buffers = append(stack.buffers, b)
	stack.lastUsed = now
	s.bytes += cap(b.Bytes)
}

func (s *bufferStacks) dropIdle(now time.Time) {
	for c := range s.byClass {
		stack := &s.byClass[c]
		for len(stack.buffers) > 0 && now.Sub(stack.lastUsed) > idleAfter {
			s.pop(stack)
		}
	}
}
