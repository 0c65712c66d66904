package disk

import (
	"errors"
	"io"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// stagingBytes is the most that is copied for one direct write.
	stagingBytes = 1 << 20
	// maxVectors is well within what one call may have.
	maxVectors = 512
)

// stagingBuffers are aligned as direct I/O needs.
var stagingBuffers = sync.Pool{New: func() any {
	buffer := make([]byte, stagingBytes+PageBytes)
	return (*[stagingBytes]byte)(buffer[(PageBytes-placeInPage(buffer))%PageBytes:])
}}

func placeInPage(p []byte) int { return int(uintptr(unsafe.Pointer(unsafe.SliceData(p))) % PageBytes) }

// WriteThrough writes the whole pages with O_DIRECT, where the file system has that,
// and the partial ones at either end in the usual way. No page is written both ways.
func (f *osFile) WriteThrough(offset int64, parts ...[]byte) error {
	size := 0
	for _, p := range parts {
		size += len(p)
	}
	page := max(os.Getpagesize(), PageBytes)
	headBytes := min(size, int(-offset&int64(page-1)))
	wholeBytes := (size - headBytes) / page * page
	head, rest := cutParts(parts, headBytes)
	whole, tail := cutParts(rest, wholeBytes)
	if err := writeParts(f, offset, head); err != nil {
		return err
	}
	offset += int64(headBytes)
	err := f.writeDirect(offset, whole)
	switch {
	case errors.Is(err, syscall.EINVAL), err == io.ErrShortWrite: // The usual way will say why it was short.
		return writeAndSync(f, offset, rest)
	case err != nil:
		return classify(err)
	}
	return writeAndSync(f, offset+int64(wholeBytes), tail)
}

// ReadThrough uses O_DIRECT. Whatever keeps that from giving the whole range is left to the usual way, which says why.
func (f *osFile) ReadThrough(buffer []byte, offset int64) ([]byte, error) {
	length, head := len(buffer)-ThroughSlack, int(offset%PageBytes)
	pages := buffer[-placeInPage(buffer)&(PageBytes-1):][:(head+length+PageBytes-1)&^(PageBytes-1)]
	var n int
	err := onDescriptor(f.File, "read", func(fd int) (err error) {
		if _, err := unix.FcntlInt(uintptr(fd), unix.F_SETFL, unix.O_DIRECT); err != nil {
			return nil
		}
		n, err = unix.Pread(fd, pages, offset-int64(head))
		if n < head+length && err != unix.EIO {
			_, err = unix.FcntlInt(uintptr(fd), unix.F_SETFL, 0)
		}
		return err
	})
	if err == nil && n < head+length {
		return readCached(f, buffer, offset)
	}
	return pages[head:][:length], err
}

// cutParts returns the first n bytes and the others.
func cutParts(parts [][]byte, n int) (before, after [][]byte) {
	for _, p := range parts {
		taken := min(n, len(p))
		n -= taken
		if taken > 0 {
			before = append(before, p[:taken])
		}
		if taken < len(p) {
			after = append(after, p[taken:])
		}
	}
	return before, after
}

// writeDirect writes whole pages. It fails with EINVAL where direct I/O is not to be had.
func (f *osFile) writeDirect(offset int64, parts [][]byte) error {
	if len(parts) == 0 {
		return nil
	}
	if f.direct == nil {
		var err error
		f.direct, err = openFile(f.Name(), os.O_WRONLY|syscall.O_DIRECT)
		if err != nil {
			return err
		}
	}
	staging := stagingBuffers.Get().(*[stagingBytes]byte)
	defer stagingBuffers.Put(staging)
	for len(parts) > 0 {
		var pages [][]byte
		var size, written int
		pages, size, parts = alignParts(parts, staging[:])
		err := onDescriptor(f.direct, "write", func(fd int) (err error) {
			written, err = unix.Pwritev(fd, pages, offset)
			return err
		})
		if err != nil {
			return err
		}
		if written < size {
			return io.ErrShortWrite
		}
		offset += int64(size)
	}
	return nil
}

// alignParts takes runs of whole, aligned pages from the start of parts, which it changes.
// It copies to staging only the pages that do not lie so in memory.
func alignParts(parts [][]byte, staging []byte) (pages [][]byte, size int, rest [][]byte) {
	staged := 0 // since the last run
	endRun := func() {
		if staged > 0 {
			pages, size, staging, staged = append(pages, staging[:staged]), size+staged, staging[staged:], 0
		}
	}
	for len(parts) > 0 && staged < len(staging) && len(pages) < maxVectors {
		p := parts[0]
		n, inStep := len(p), placeInPage(p) == staged%PageBytes
		if inStep && staged%PageBytes == 0 && n >= PageBytes {
			endRun()
			n -= n % PageBytes
			pages, size = append(pages, p[:n]), size+n
		} else {
			if inStep {
				n = min(n, PageBytes-staged%PageBytes)
			}
			n = copy(staging[staged:], p[:n])
			staged += n
		}
		parts[0] = p[n:]
		if n == len(p) {
			parts = parts[1:]
		}
	}
	endRun()
	return pages, size, parts
}
