package wal

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/lanternwatch/shardlog/internal/disk"
)

// Batch is the records that share one fsync. It survives a crash whole or not at all.
type Batch struct {
	place
	writer *writer
	ticket Ticket
	buf    []byte
	drop   Segment // to remove afterwards, unless zero
	err    error   // why it must not be written, nor any file removed
}

func (b *Batch) empty() bool { return len(b.buf) == batchHeaderBytes }

// Bytes is the room that the batch takes on the disk.
func (b *Batch) Bytes() int { return len(b.buf) }

// RemovesAFile reports whether Write frees room.
func (b *Batch) RemovesAFile() bool { return b.drop != 0 }

// Write makes the batch durable. After disk.ErrFull, call it again when there
// may be room. After any other error the node must stop.
func (b *Batch) Write() error {
	if b.err != nil {
		return b.err
	}
	if !b.empty() {
		if err := b.writer.write(b); err != nil {
			return fmt.Errorf("write %s: %w", b.segment.fileName(), err)
		}
	}
	if b.drop == 0 {
		return nil
	}
	if err := b.writer.dir.Remove(b.drop.fileName()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fatal(b.writer.dir.Sync())
}

// writer holds the file that is being appended to.
type writer struct {
	dir     disk.Dir
	owner   uint64
	segment Segment
	file    disk.File
}

func (w *writer) write(b *Batch) error {
	if w.file == nil || w.segment != b.segment {
		if err := w.create(b.segment); err != nil {
			return err
		}
	}
	putBatchHeader(b.buf, w.owner, b.place, len(b.buf)-batchHeaderBytes)
	if _, err := w.file.WriteAt(b.buf, b.offset); err != nil {
		return err
	}
	if err := w.file.Sync(); err != nil {
		return fatal(err)
	}
	// An empty batch behind this one says that its fsync returned, so a bad
	// checksum in it is damage and not a torn write. The next batch overwrites
	// it. It is only evidence, so it needs no fsync and may fail.
	end := b.place
	end.offset += int64(len(b.buf))
	var receipt [batchHeaderBytes]byte
	putBatchHeader(receipt[:], w.owner, end, 0)
	_, _ = w.file.WriteAt(receipt[:], end.offset)
	return nil
}

func (w *writer) create(segment Segment) error {
	if err := w.close(); err != nil {
		return fatal(err)
	}
	f, err := w.dir.Create(segment.fileName())
	if err != nil {
		return err
	}
	w.file, w.segment = f, segment
	return fatal(w.dir.Sync())
}

func (w *writer) close() error {
	f := w.file
	if f == nil {
		return nil
	}
	w.file = nil
	return f.Close()
}

// fatal hides a failed sync's cause from errors.Is: even if it was a full
// disk, the pages may be gone, and a retry would report a false success.
func fatal(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("sync failed, so the node must stop: %v", err)
}
