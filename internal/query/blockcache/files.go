package blockcache

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"io/fs"
	"log/slog"
	"strconv"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/disk"
)

const (
	// diskTimeout is how long a query waits for the disk before it asks the
	// blob service instead.
	diskTimeout = 100 * time.Millisecond
	// maxReads bounds the threads that a stuck disk can hold.
	maxReads = 64
	// maxWrites bounds the columns that wait to be written. More are not cached.
	maxWrites = 8
	pageBytes = 4096
	// stepBytes is how much of a file is encrypted and written at a time.
	stepBytes = 256 << 10
	// maxStuck is how many files may await another try before nothing more is cached.
	maxStuck = 1024
	// removeAgainAfter is the pause after a file could not be removed.
	removeAgainAfter = 5 * time.Second
)

// file is a column's bytes on disk, and nothing else. Its name, checksum and key are
// kept only in memory, so there is no format and nothing to sync or recover.
type file struct {
	name   string
	length int
	sum    uint64
	// key encrypts this file alone. A node that is switched off can't remove
	// its files when their rows are deleted, so they must be of no use by then.
	key [16]byte
}

func newFile(serial uint64, data []byte) file {
	f := file{name: strconv.FormatUint(serial, 36) + ".column", length: len(data), sum: xxh3.Hash(data)}
	rand.Read(f.key[:])
	return f
}

func (f file) keyStream() cipher.Stream {
	block, _ := aes.NewCipher(f.key[:]) // only a key of another length fails
	return cipher.NewCTR(block, make([]byte, aes.BlockSize))
}

func (f file) diskBytes() int { return (f.length + pageBytes - 1) / pageBytes * pageBytes }

type write struct {
	data []byte
	// index takes charge of the file, or says that it is not wanted.
	index func(file) bool
}

// files is the cache's folder. One goroutine makes every change to it, so that
// no query waits for a write.
type files struct {
	dir     disk.Dir
	logger  *slog.Logger
	reads   chan struct{}
	writes  chan write
	wake    chan struct{}
	stop    chan struct{}
	stopped chan struct{}

	mu     sync.Mutex
	doomed []string // no more than there are files
}

func openFiles(dir disk.Dir, logger *slog.Logger) *files {
	d := &files{
		dir: dir, logger: logger,
		reads: make(chan struct{}, maxReads), writes: make(chan write, maxWrites),
		wake: make(chan struct{}, 1), stop: make(chan struct{}), stopped: make(chan struct{}),
	}
	go d.run()
	return d
}

func (d *files) close() {
	close(d.stop)
	<-d.stopped
}

func (d *files) run() {
	defer close(d.stopped)
	// What an earlier process left may hold rows that were deleted since.
	// Nothing is cached until that is gone, since the names are used again.
	for {
		old, err := d.dir.List()
		if err != nil {
			d.logger.Warn("cannot list the cache folder", "error", err)
		} else if len(d.remove(old)) == 0 {
			break
		}
		select {
		case <-d.stop:
			return
		case <-time.After(removeAgainAfter):
		}
	}
	var stuck []string
	var again <-chan time.Time
	for serial := uint64(0); ; serial++ {
		select {
		case <-d.stop:
			return
		case <-d.wake:
		case <-again:
			stuck, again = d.remove(stuck), nil
		case w := <-d.writes:
			f := newFile(serial, w.data)
			if len(stuck) > maxStuck || !d.hasCapacity() || d.create(f, w.data) != nil || !w.index(f) {
				d.discard(f)
			}
		}
		d.mu.Lock()
		doomed := d.doomed
		d.doomed = nil
		d.mu.Unlock()
		stuck = append(stuck, d.remove(doomed)...)
		if len(stuck) > 0 && again == nil {
			again = time.After(removeAgainAfter)
		}
	}
}

func (d *files) create(f file, data []byte) error {
	open, err := d.dir.Create(f.name)
	if err != nil {
		return err
	}
	stream, buffer := f.keyStream(), make([]byte, min(len(data), stepBytes)) // queries are reading data
	for at := 0; at < len(data) && err == nil; at += stepBytes {
		step := buffer[:min(len(data)-at, stepBytes)]
		stream.XORKeyStream(step, data[at:at+len(step)])
		_, err = open.WriteAt(step, int64(at))
	}
	return errors.Join(err, open.Close())
}

// remove returns the files that are still there. They may hold deleted rows, so they must not be forgotten.
func (d *files) remove(names []string) (stuck []string) {
	for _, name := range names {
		if err := d.dir.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			if len(stuck) == 0 {
				d.logger.Warn("cannot remove a cache file", "file", name, "error", err)
			}
			stuck = append(stuck, name)
		}
	}
	return stuck
}

func (d *files) write(data []byte, index func(file) bool) {
	select {
	case d.writes <- write{data, index}:
	default:
	}
}

func (d *files) discard(f file) {
	d.mu.Lock()
	d.doomed = append(d.doomed, f.name)
	d.mu.Unlock()
	select {
	case d.wake <- struct{}{}:
	default:
	}
}

// read returns the file's bytes, or nil if it is lost or the disk is slow.
func (d *files) read(ctx context.Context, f file) (data []byte, lost bool) {
	select {
	case d.reads <- struct{}{}:
	default:
		return nil, false
	}
	result := make(chan []byte, 1)
	go func() {
		result <- d.readVerified(f)
		<-d.reads
	}()
	timer := time.NewTimer(diskTimeout)
	defer timer.Stop()
	select {
	case data = <-result:
		return data, data == nil
	case <-timer.C:
	case <-ctx.Done():
	}
	return nil, false
}

func (d *files) readVerified(f file) []byte {
	open, err := d.dir.Open(f.name)
	if err != nil {
		return nil
	}
	defer open.Close()
	data := make([]byte, f.length)
	n, _ := open.ReadAt(data, 0)
	f.keyStream().XORKeyStream(data, data)
	if n != len(data) || xxh3.Hash(data) != f.sum {
		return nil
	}
	return data
}

// hasCapacity keeps the cache out of the space that storage nodes on the same disk need in order to free any.
func (d *files) hasCapacity() bool {
	space, err := d.dir.Space()
	return err == nil && space.Free > min(space.Capacity/4, 1<<30)
}
