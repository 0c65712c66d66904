package disk

import (
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

func syncData(f *os.File) error { return onDescriptor(f, "fdatasync", syscall.Fdatasync) }

func allocate(f *os.File, size int64) error {
	if size == 0 {
		return nil
	}
	return onDescriptor(f, "fallocate", func(fd int) error { return syscall.Fallocate(fd, 0, 0, size) })
}

func (f *osFile) Punch(offset, length int64) error {
	if length == 0 {
		return nil
	}
	return classify(onDescriptor(f.File, "punch", func(fd int) error {
		return syscall.Fallocate(fd, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
	}))
}

// Uncache keeps a last, partial page, which the next append would have to read back.
func (f *osFile) Uncache(offset, length int64) {
	length -= (offset + length) % int64(os.Getpagesize())
	if length > 0 {
		_ = onDescriptor(f.File, "fadvise", func(fd int) error { return unix.Fadvise(fd, offset, length, unix.FADV_DONTNEED) })
	}
}

func (f *osFile) ExpectRanges() {
	_ = onDescriptor(f.File, "fadvise", func(fd int) error { return unix.Fadvise(fd, 0, 0, unix.FADV_RANDOM) })
}

// isLastHandle reports whether f is the only way left to its file. The kernel grants
// a write lease only if nobody else, in any process, has the file open.
func isLastHandle(f *os.File) bool {
	var st syscall.Stat_t
	return onDescriptor(f, "fstat", func(fd int) error { return syscall.Fstat(fd, &st) }) == nil && st.Nlink == 0 &&
		lease(f, syscall.F_WRLCK) == nil && lease(f, syscall.F_UNLCK) == nil
}

func lease(f *os.File, kind int) error {
	return onDescriptor(f, "fcntl", func(fd int) error {
		_, err := unix.FcntlInt(uintptr(fd), unix.F_SETLEASE, kind)
		return err
	})
}

// onDescriptor keeps a concurrent Close from handing the number to another file.
func onDescriptor(f *os.File, op string, call func(fd int) error) error {
	raw, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var callErr error
	err = raw.Control(func(fd uintptr) {
		for callErr = call(int(fd)); callErr == syscall.EINTR; {
			callErr = call(int(fd))
		}
	})
	if callErr != nil {
		return &os.PathError{Op: op, Path: f.Name(), Err: callErr}
	}
	return err
}
