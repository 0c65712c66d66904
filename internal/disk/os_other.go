//go:build !linux

package disk

import (
	"errors"
	"os"
)

func syncData(f *os.File) error { return f.Sync() }

func allocate(*os.File, int64) error { return errors.ErrUnsupported }

func isLastHandle(*os.File) bool { return false }

func (*osFile) Punch(_, _ int64) error { return errors.ErrUnsupported }

func (*osFile) Uncache(_, _ int64) {}

func (*osFile) ExpectRanges() {}

func (f *osFile) ReadThrough(buffer []byte, offset int64) ([]byte, error) {
	return readCached(f, buffer, offset)
}

func (f *osFile) WriteThrough(offset int64, parts ...[]byte) error {
	return writeAndSync(f, offset, parts)
}
