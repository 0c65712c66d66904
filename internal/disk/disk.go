// Package disk is the few file operations that the log and the blob service
// need, on a real folder or on a fake that can fail and lose power.
package disk

import (
	"bytes"
	"errors"
)

// Dir is one flat folder. Creating, renaming and removing are durable only
// after Sync. A missing file is fs.ErrNotExist. It is safe for concurrent use.
type Dir interface {
	// Create makes an empty file, replacing any of that name.
	Create(name string) (File, error)
	Open(name string) (File, error)
	Rename(from, to string) error
	// Remove may leave the file's room taken until shortly after Sync.
	Remove(name string) error
	// List returns the file names, sorted.
	List() ([]string, error)
	Sync() error
	Space() (Space, error)
}

// Space describes the disk that a folder is on, which others may share.
type Space struct {
	// Free is the bytes that can still be written, out of Capacity.
	Free, Capacity int64
}

// NearlyFull reports whether it is time to warn: less than a fifth is free, beside the most that
// storage nodes keep in reserve. Compaction writes its outputs before its inputs are collected,
// which on a small disk can take more than a fifth at once. So there the margin is up to a half.
func (s Space) NearlyFull() bool {
	reserve := min(s.Capacity/8, 256<<20)
	forCompaction := min(s.Capacity/2, 512<<20)
	return s.Free < reserve+max(s.Capacity/5, forCompaction)
}

// File is an open file. Writes are durable only after Sync. A failed Sync may
// have dropped them for good, so the caller must stop, not retry.
type File interface {
	ReadAt(p []byte, offset int64) (int, error)
	WriteAt(p []byte, offset int64) (int, error)
	// WriteThrough writes parts one after another, past the page cache, and returns once they are
	// durable. It need not copy those whose addresses differ from their offsets by a multiple
	// of PageBytes. The file must have its first name still, and meanwhile only readers of earlier
	// bytes, which ExpectRanges. A failure is as that of Sync.
	WriteThrough(offset int64, parts ...[]byte) error
	// ReadThrough reads a range past the page cache, and returns the part of room that has it. Room must be
	// ThroughSlack bytes longer than the range. The handle may then only be closed.
	ReadThrough(buffer []byte, offset int64) ([]byte, error)
	// Reserve makes the file at least size bytes long, reading as zeros, so
	// that writes below size cannot fail for lack of room.
	Reserve(size int64) error
	// Punch makes a range read as zeros, and frees the whole pages in it. It needs no room, and leaves
	// the size alone. On a file system that has no holes it fails with errors.ErrUnsupported.
	Punch(offset, length int64) error
	Truncate(size int64) error
	Size() (int64, error)
	Sync() error
	// Uncache hints that a synced range will not be read soon.
	Uncache(offset, length int64)
	// ExpectRanges hints that this handle reads just the ranges that it needs, so that reading ahead is wasted.
	ExpectRanges()
	Close() error
}

// PageBytes is the unit in which a hole frees room. It suits direct I/O on every disk that we know of.
const PageBytes = 4096

// ThroughSlack lets a range be widened to whole pages, both in its file and in memory.
const ThroughSlack = 3 * PageBytes

func readCached(f File, buffer []byte, offset int64) ([]byte, error) {
	buffer = buffer[:len(buffer)-ThroughSlack]
	_, err := f.ReadAt(buffer, offset)
	return buffer, err
}

func writeParts(f File, offset int64, parts [][]byte) error {
	if len(parts) == 0 {
		return nil
	}
	joined := parts[0]
	if len(parts) > 1 {
		joined = bytes.Join(parts, nil)
	}
	_, err := f.WriteAt(joined, offset)
	return err
}

func writeAndSync(f File, offset int64, parts [][]byte) error {
	if err := writeParts(f, offset, parts); err != nil {
		return err
	}
	return f.Sync()
}

// ErrFull means that there is no room. The write may be partly done, and can
// be tried again once space is free.
var ErrFull = errors.New("disk full")
