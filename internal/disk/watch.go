package disk

import (
	"container/list"
	"sync"
	"time"
)

// A Watch tells how long a folder's unfinished operations have waited. A hung disk returns no error, so nothing else shows it.
// The zero value is ready for use, and one may watch several folders.
type Watch struct {
	reads, writes pending
}

// OldestRead returns the age of the oldest read that is under way, or zero.
func (w *Watch) OldestRead() time.Duration { return w.reads.oldest() }

// OldestWrite returns the age of the oldest write or sync that is under way, or zero.
func (w *Watch) OldestWrite() time.Duration { return w.writes.oldest() }

// Wrap returns dir, with its reads, writes and syncs watched.
func (w *Watch) Wrap(dir Dir) Dir { return watchedDir{dir, w} }

// pending has the start times of operations, oldest first.
type pending struct {
	mu     sync.Mutex
	starts list.List
}

func (p *pending) begin() *list.Element {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.starts.PushBack(time.Now())
}

func (p *pending) end(op *list.Element) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.starts.Remove(op)
}

func (p *pending) oldest() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.starts.Len() == 0 {
		return 0
	}
	return time.Since(p.starts.Front().Value.(time.Time))
}

type watchedDir struct {
	Dir
	*Watch
}

func (d watchedDir) watched(f File, err error) (File, error) {
	if err != nil {
		return nil, err
	}
	return watchedFile{f, d.Watch}, nil
}

func (d watchedDir) Create(name string) (File, error) {
	defer d.writes.end(d.writes.begin())
	return d.watched(d.Dir.Create(name))
}

func (d watchedDir) Open(name string) (File, error) {
	defer d.reads.end(d.reads.begin())
	return d.watched(d.Dir.Open(name))
}

func (d watchedDir) Sync() error {
	defer d.writes.end(d.writes.begin())
	return d.Dir.Sync()
}

type watchedFile struct {
	File
	*Watch
}

func (f watchedFile) ReadAt(p []byte, offset int64) (int, error) {
	defer f.reads.end(f.reads.begin())
	return f.File.ReadAt(p, offset)
}

func (f watchedFile) ReadThrough(buffer []byte, offset int64) ([]byte, error) {
	defer f.reads.end(f.reads.begin())
	return f.File.ReadThrough(buffer, offset)
}

func (f watchedFile) WriteAt(p []byte, offset int64) (int, error) {
	defer f.writes.end(f.writes.begin())
	return f.File.WriteAt(p, offset)
}

func (f watchedFile) WriteThrough(offset int64, parts ...[]byte) error {
	defer f.writes.end(f.writes.begin())
	return f.File.WriteThrough(offset, parts...)
}

func (f watchedFile) Reserve(size int64) error {
	defer f.writes.end(f.writes.begin())
	return f.File.Reserve(size)
}

func (f watchedFile) Sync() error {
	defer f.writes.end(f.writes.begin())
	return f.File.Sync()
}
