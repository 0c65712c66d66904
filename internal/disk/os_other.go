//go:build !linux

package disk

import (
	"errors"
	"os"
)

func syncData(f *os.File) error { return f.Sync() }

func allocate(*os.File, int64) error { return errors.ErrUnsupported }

func isLastHandle(*os.File) bool { return false }

func (osFile) Punch(_, _ int64) error { return errors.ErrUnsupported }

func (osFile) Uncache(_, _ int64) {}

func (osFile) ExpectRanges() {}

func (f osFile) WriteUncached(p []byte, offset int64) error {
	_, err := f.WriteAt(p, offset)
	return err
}
