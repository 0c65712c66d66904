package blob

import (
	"fmt"
	"strings"
)

// MaxNameBytes bounds a name.
const MaxNameBytes = 255

// CheckName accepts paths whose parts hold letters, digits, '-', '_' and '.',
// and are neither empty nor "." nor "..". Such a name means the same to every
// store, and can lead nowhere if it is ever used as a file name.
func CheckName(name string) error {
	if len(name) > MaxNameBytes {
		return fmt.Errorf("%w: a name of %d bytes", ErrInvalid, len(name))
	}
	for i := range len(name) {
		c := name[i]
		if !('a' <= c && c <= 'z' || '-' <= c && c <= '9' || 'A' <= c && c <= 'Z' || c == '_') {
			return fmt.Errorf("%w: character %q in name %q", ErrInvalid, c, name)
		}
	}
	for part := range strings.SplitSeq(name, "/") {
		if part == "" || part == "." || part == ".." {
			return fmt.Errorf("%w: part %q in name %q", ErrInvalid, part, name)
		}
	}
	return nil
}

// CheckPut checks the arguments of Store.Put.
func CheckPut(name string, data []byte) error {
	if len(data) > MaxObjectBytes {
		return fmt.Errorf("%w: %s has %d bytes, and the limit is %d", ErrInvalid, name, len(data), MaxObjectBytes)
	}
	return CheckName(name)
}

// CheckNames checks the argument of Store.Delete.
func CheckNames(names []string) error {
	for _, name := range names {
		if err := CheckName(name); err != nil {
			return err
		}
	}
	return nil
}

// CheckLimit checks the limit of Store.List.
func CheckLimit(limit int) error {
	if limit <= 0 {
		return fmt.Errorf("%w: a listing of %d names", ErrInvalid, limit)
	}
	return nil
}

// RangeEnd returns where a read ends in an object of the given size. A range
// that reaches outside the object is invalid, never shortened.
func RangeEnd(size, offset, length int64) (int64, error) {
	if offset < 0 || offset > size || length < ToEnd || length > size-offset {
		return 0, fmt.Errorf("%w: %d bytes at %d of %d", ErrInvalid, length, offset, size)
	}
	if length == ToEnd {
		return size, nil
	}
	return offset + length, nil
}
