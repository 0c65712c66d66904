// Package disk is the few file operations that the log and the blob service
// need, on a real folder or on a fake that can fail and lose power.
package disk

import "errors"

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
	// Free returns the bytes that can still be written.
	Free() (int64, error)
}

// File is an open file. Writes are durable only after Sync. A failed Sync may
// have dropped them for good, so the caller must stop, not retry.
type File interface {
	ReadAt(p []byte, offset int64) (int, error)
	WriteAt(p []byte, offset int64) (int, error)
	// Reserve makes the file at least size bytes long, reading as zeros, so
	// that writes below size cannot fail for lack of room.
	Reserve(size int64) error
	Truncate(size int64) error
	Size() (int64, error)
	Sync() error
	// Uncache hints that a synced range will not be read soon.
	Uncache(offset, length int64)
	Close() error
}

// ErrFull means that there is no room. The write may be partly done, and can
// be tried again once space is free.
var ErrFull = errors.New("disk full")
