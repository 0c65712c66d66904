package rpc

import (
	"math/bits"
	"sync"
)

// Buffers come in four sizes per power of two, so at most a fifth is wasted.
var buffers [4 * 32]sync.Pool

func sizeClass(n int) (class, size int) {
	n = max(n, 1024) - 1
	shift := bits.Len(uint(n)) - 3
	step := n>>shift + 1 // 5 to 8
	return 4*shift + step - 5, step << shift
}

// Buffer is recycled memory. Zeroing and collecting a fresh slice for every
// message costs more than sending it.
type Buffer struct{ Bytes []byte }

// NewBuffer returns n bytes of arbitrary content.
func NewBuffer(n int) *Buffer {
	class, size := sizeClass(n)
	if b, ok := buffers[class].Get().(*Buffer); ok {
		b.Bytes = b.Bytes[:n]
		return b
	}
	return &Buffer{make([]byte, n, size)}
}

// Release gives the memory back. Nothing may use it afterwards.
func (b *Buffer) Release() {
	if class, size := sizeClass(cap(b.Bytes)); size == cap(b.Bytes) {
		buffers[class].Put(b)
	}
}
