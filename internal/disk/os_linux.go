package disk

import (
	"os"
	"syscall"
)

func syncData(f *os.File) error { return onDescriptor(f, "fdatasync", syscall.Fdatasync) }

func allocate(f *os.File, size int64) error {
	if size == 0 {
		return nil
	}
	return onDescriptor(f, "fallocate", func(fd int) error { return syscall.Fallocate(fd, 0, 0, size) })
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
