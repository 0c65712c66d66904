package rpc

import (
	"math/bits"
	"slices"
	"sync"
	"time"
)

// Buffer is recycled memory. Zeroing and collecting a fresh slice for every
// message costs more than sending it.
type Buffer struct{ Bytes []byte }

// idleAfter is how long a buffer may go unused before it is dropped.
const idleAfter = 10 * time.Second

// kept holds released buffers, up to a limit. A sync.Pool would lose them at every second
// collection, and a process whose heap is mostly buffers collects several times a second.
var kept = bufferStacks{limit: 16 << 20}

type bufferStacks struct {
	mu           sync.Mutex
	bytes, limit int
	// byClass has four sizes for each power of two, so at most a fifth of a buffer is wasted.
	byClass [4 * 32]bufferStack
	sweptAt time.Time
}

// bufferStack has the buffer that was released first at the bottom.
type bufferStack []keptBuffer

type keptBuffer struct {
	*Buffer
	since time.Time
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
		if last := len(s.byClass[c]) - 1; last >= 0 {
			b := s.byClass[c][last].Buffer
			s.byClass[c], s.bytes = slices.Delete(s.byClass[c], last, last+1), s.bytes-cap(b.Bytes)
			return b
		}
	}
	return nil
}

func (s *bufferStacks) put(class int, b *Buffer) {
	now := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	if now.Sub(s.sweptAt).Abs() > idleAfter/8 {
		s.dropIdle(now)
	}
	if s.bytes+cap(b.Bytes) <= s.limit {
		s.byClass[class], s.bytes = append(s.byClass[class], keptBuffer{b, now}), s.bytes+cap(b.Bytes)
	}
}

func (s *bufferStacks) dropIdle(now time.Time) {
	s.sweptAt = now
	for c, stack := range &s.byClass {
		idle := 0
		for ; idle < len(stack) && now.Sub(stack[idle].since) > idleAfter; idle++ {
			s.bytes -= cap(stack[idle].Bytes)
		}
		s.byClass[c] = slices.Delete(stack, 0, idle)
	}
}
