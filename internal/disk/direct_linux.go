package disk

import (
	"errors"
	"os"
	"sync"
	"syscall"
	"unsafe"
)

const (
	// directAlignment suits every disk that we know of, for memory, offsets and lengths.
	directAlignment = 4096
	// stagingBytes is the most that one direct write takes.
	stagingBytes = 1 << 20
)

// stagingBuffers are aligned as direct I/O needs, which the caller's bytes are not.
var stagingBuffers = sync.Pool{New: func() any {
	room := make([]byte, stagingBytes+directAlignment)
	skip := -int(uintptr(unsafe.Pointer(&room[0]))) & (directAlignment - 1)
	return (*[stagingBytes]byte)(room[skip:])
}}

// WriteUncached writes the whole pages with O_DIRECT, where the file system has that,
// and the partial ones at either end in the usual way. No page is written both ways.
func (f osFile) WriteUncached(p []byte, offset int64) error {
	head := min(len(p), int(-offset&(directAlignment-1)))
	_, err := f.WriteAt(p[:head], offset)
	if err != nil {
		return err
	}
	p, offset = p[head:], offset+int64(head)
	written, err := f.writeDirect(p[:len(p)/directAlignment*directAlignment], offset)
	if err != nil && !errors.Is(err, syscall.EINVAL) {
		return classify(err)
	}
	_, err = f.WriteAt(p[written:], offset+int64(written))
	return err
}

// writeDirect fails with EINVAL where direct I/O is not to be had.
func (f osFile) writeDirect(pages []byte, offset int64) (written int, err error) {
	if len(pages) == 0 {
		return 0, nil
	}
	direct, err := os.OpenFile(f.Name(), os.O_WRONLY|syscall.O_DIRECT, 0)
	if err != nil {
		return 0, err
	}
	defer direct.Close()
	staging := stagingBuffers.Get().(*[stagingBytes]byte)
	defer stagingBuffers.Put(staging)
	for written < len(pages) {
		n := copy(staging[:], pages[written:])
		_, err = direct.WriteAt(staging[:n], offset+int64(written))
		if err != nil {
			return written, err
		}
		written += n
	}
	return written, nil
}
