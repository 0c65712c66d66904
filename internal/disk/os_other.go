//go:build !linux

package disk

import (
	"errors"
	"os"
)

func syncData(f *os.File) error { return f.Sync() }

func allocate(*os.File, int64) error { return errors.ErrUnsupported }

func isLastHandle(*os.File) bool { return false }

func (osFile) Uncache(_, _ int64) {}
