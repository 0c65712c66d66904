package disk

import (
	"io"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
)

// sectorBytes is the unit in which a power cut keeps or drops writes.
const sectorBytes = 512

// Op names an operation for a Fake's hook.
type Op string

// The operations that a hook sees.
const (
	OpCreate   Op = "create"
	OpRename   Op = "rename"
	OpRemove   Op = "remove"
	OpSyncDir  Op = "syncdir"
	OpRead     Op = "read"
	OpWrite    Op = "write"
	OpReserve  Op = "reserve"
	OpPunch    Op = "punch"
	OpTruncate Op = "truncate"
	OpSync     Op = "sync"
)

// Fake is a Dir in memory that knows what has been synced.
type Fake struct {
	mu       sync.Mutex
	rng      *rand.Rand
	names    map[string]*inode
	synced   map[string]*inode
	pending  []rebind // changes to names since the last Sync, in order
	capacity int64
	hook     func(op Op, name string) error
}

// rebind is one atomic change of the folder: from loses its file, to gets it.
type rebind struct {
	from, to string
	file     *inode
}

func (r rebind) apply(names map[string]*inode) {
	delete(names, r.from)
	if r.to != "" {
		names[r.to] = r.file
	}
}

type inode struct {
	data, synced []byte
	dirty        map[int]struct{} // sectors written since the last Sync
	holes        map[int]struct{} // pages that take no room
}

// NewFake returns an empty folder whose crashes are drawn from rng.
func NewFake(rng *rand.Rand) *Fake {
	return &Fake{rng: rng, names: map[string]*inode{}, synced: map[string]*inode{}, capacity: math.MaxInt64}
}

// SetCapacity limits the bytes in all files together.
func (d *Fake) SetCapacity(bytes int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.capacity = bytes
}

// SetHook has hook called before each operation, with no lock held. If it
// returns an error, the operation fails with it and does nothing.
func (d *Fake) SetHook(hook func(op Op, name string) error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.hook = hook
}

// Crash returns the folder as a power cut now might leave it: all that was
// synced, some of the sectors that were not, and the first few of the unsynced
// changes to names. The receiver is unchanged, and the result has no hook.
func (d *Fake) Crash() *Fake {
	d.mu.Lock()
	defer d.mu.Unlock()
	names := maps.Clone(d.synced)
	for _, r := range d.pending[:d.rng.IntN(len(d.pending)+1)] {
		r.apply(names)
	}
	return d.copyOf(names, func(f *inode) []byte { return f.afterCrash(d.rng) })
}

// Clone returns a copy with everything written so far, as a backup would be.
func (d *Fake) Clone() *Fake {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.copyOf(d.names, func(f *inode) []byte { return slices.Clone(f.data) })
}

func (d *Fake) copyOf(names map[string]*inode, content func(*inode) []byte) *Fake {
	out := NewFake(rand.New(rand.NewPCG(d.rng.Uint64(), d.rng.Uint64())))
	out.capacity = d.capacity
	for _, name := range slices.Sorted(maps.Keys(names)) {
		data := content(names[name])
		holes := maps.Clone(names[name].holes)
		maps.DeleteFunc(holes, func(page int, _ struct{}) bool { // a power cut may have undone it
			end := (page + 1) * PageBytes
			return end > len(data) || [PageBytes]byte(data[end-PageBytes:end]) != [PageBytes]byte{}
		})
		out.names[name] = &inode{data: data, synced: slices.Clone(data), holes: holes}
	}
	out.synced = maps.Clone(out.names)
	return out
}

func (f *inode) afterCrash(rng *rand.Rand) []byte {
	out := slices.Clone(f.synced)
	if len(f.dirty) == 0 && len(f.data) == len(out) {
		return out
	}
	keepQuarters := rng.IntN(5) // so that "none" and "all" are common too
	if rng.IntN(4) < keepQuarters {
		out = resize(out, len(f.data))
	}
	for _, sector := range slices.Sorted(maps.Keys(f.dirty)) {
		if rng.IntN(4) < keepQuarters {
			out = f.copySector(out, sector)
		}
	}
	return out
}

func (f *inode) copySector(to []byte, sector int) []byte {
	start, end := sector*sectorBytes, min((sector+1)*sectorBytes, len(f.data))
	if start < end {
		to = resize(to, max(len(to), end))
		copy(to[start:], f.data[start:end])
	}
	return to
}

func (f *inode) touch(start, end int) {
	if f.dirty == nil {
		f.dirty = map[int]struct{}{}
	}
	for s := start / sectorBytes; s*sectorBytes < end; s++ {
		f.dirty[s] = struct{}{}
	}
}

func resize(b []byte, n int) []byte {
	if n <= len(b) {
		return b[:n]
	}
	return append(b, make([]byte, n-len(b))...)
}

// FlipBit damages a file, and reports whether it has such a bit.
func (d *Fake) FlipBit(name string, bit int64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	f := d.names[name]
	if f == nil || bit/8 >= int64(len(f.data)) {
		return false
	}
	f.data[bit/8] ^= 1 << (bit % 8)
	if bit/8 < int64(len(f.synced)) {
		f.synced[bit/8] ^= 1 << (bit % 8)
	}
	return true
}

// Used returns the bytes in all files together.
func (d *Fake) Used() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.used()
}

func (d *Fake) used() (n int64) {
	for _, f := range d.names {
		n += int64(len(f.data) - len(f.holes)*PageBytes)
	}
	return n
}

// do runs one operation: the hook first, then change under the lock.
func (d *Fake) do(op Op, name string, change func() error) error {
	d.mu.Lock()
	hook := d.hook
	d.mu.Unlock()
	if hook != nil {
		if err := hook(op, name); err != nil {
			return err
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return change()
}

func (d *Fake) rebind(r rebind) error {
	if r.file == nil {
		return &fs.PathError{Op: "find", Path: r.from, Err: fs.ErrNotExist}
	}
	r.apply(d.names)
	d.pending = append(d.pending, r)
	return nil
}

// Create implements Dir.
func (d *Fake) Create(name string) (File, error) {
	f := &fakeFile{dir: d, name: name, inode: &inode{}}
	if err := d.do(OpCreate, name, func() error { return d.rebind(rebind{to: name, file: f.inode}) }); err != nil {
		return nil, err
	}
	return f, nil
}

// Open implements Dir.
func (d *Fake) Open(name string) (File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.names[name] == nil {
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	}
	return &fakeFile{dir: d, name: name, inode: d.names[name]}, nil
}

// Rename implements Dir.
func (d *Fake) Rename(from, to string) error {
	return d.do(OpRename, from, func() error { return d.rebind(rebind{from, to, d.names[from]}) })
}

// Remove implements Dir.
func (d *Fake) Remove(name string) error {
	return d.do(OpRemove, name, func() error { return d.rebind(rebind{from: name, file: d.names[name]}) })
}

// List implements Dir.
func (d *Fake) List() ([]string, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Sorted(maps.Keys(d.names)), nil
}

// Sync implements Dir.
func (d *Fake) Sync() error {
	return d.do(OpSyncDir, "", func() error {
		d.synced, d.pending = maps.Clone(d.names), nil
		return nil
	})
}

// Space implements Dir.
func (d *Fake) Space() (Space, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return Space{Free: max(0, d.capacity-d.used()), Capacity: d.capacity}, nil
}

type fakeFile struct {
	*inode
	dir    *Fake
	name   string
	closed bool
}

func (f *fakeFile) do(op Op, change func() error) error {
	return f.dir.do(op, f.name, func() error {
		if f.closed {
			return fs.ErrClosed
		}
		return change()
	})
}

func (f *fakeFile) grow(size int64) error {
	extra := size - int64(len(f.data))
	if extra <= 0 {
		return nil
	}
	if f.dir.capacity != math.MaxInt64 && extra > f.dir.capacity-f.dir.used() {
		return ErrFull
	}
	f.data = resize(f.data, int(size))
	return nil
}

func (f *fakeFile) fillHoles(start, end int) error {
	for page := start / PageBytes; len(f.holes) > 0 && page*PageBytes < end; page++ {
		if _, hole := f.holes[page]; hole && f.dir.capacity-f.dir.used() < PageBytes {
			return ErrFull
		}
		delete(f.holes, page)
	}
	return nil
}

func (f *fakeFile) Punch(offset, length int64) error {
	return f.do(OpPunch, func() error {
		start, end := min(int(offset), len(f.data)), min(int(offset+length), len(f.data))
		clear(f.data[start:end])
		f.touch(start, end)
		if f.holes == nil {
			f.holes = map[int]struct{}{}
		}
		for page := (start + PageBytes - 1) / PageBytes; page < end/PageBytes; page++ {
			f.holes[page] = struct{}{}
		}
		return nil
	})
}

func (f *fakeFile) ReadAt(p []byte, offset int64) (n int, err error) {
	err = f.do(OpRead, func() error {
		n = copy(p, f.data[min(offset, int64(len(f.data))):])
		if n < len(p) {
			return io.EOF
		}
		return nil
	})
	return n, err
}

func (f *fakeFile) WriteAt(p []byte, offset int64) (n int, err error) {
	err = f.do(OpWrite, func() error {
		if err := f.grow(offset + int64(len(p))); err != nil {
			return err
		}
		if err := f.fillHoles(int(offset), int(offset)+len(p)); err != nil {
			return err
		}
		n = copy(f.data[offset:], p)
		f.touch(int(offset), int(offset)+n)
		return nil
	})
	return n, err
}

func (f *fakeFile) Reserve(size int64) error {
	return f.do(OpReserve, func() error {
		if err := f.grow(size); err != nil {
			return err
		}
		return f.fillHoles(0, int(size))
	})
}

func (f *fakeFile) Truncate(size int64) error {
	return f.do(OpTruncate, func() error {
		if int(size) >= len(f.data) {
			return f.grow(size)
		}
		f.touch(int(size), len(f.data))
		f.data = f.data[:size]
		maps.DeleteFunc(f.holes, func(page int, _ struct{}) bool { return page >= int(size)/PageBytes })
		return nil
	})
}

func (f *fakeFile) Size() (int64, error) {
	f.dir.mu.Lock()
	defer f.dir.mu.Unlock()
	return int64(len(f.data)), nil
}

func (f *fakeFile) Sync() error {
	return f.do(OpSync, func() error {
		f.synced = resize(f.synced, len(f.data))
		for sector := range f.dirty {
			f.synced = f.copySector(f.synced, sector)
		}
		clear(f.dirty)
		return nil
	})
}

func (f *fakeFile) ReadThrough(buffer []byte, offset int64) ([]byte, error) {
	return readCached(f, buffer, offset)
}

func (f *fakeFile) WriteThrough(offset int64, parts ...[]byte) error {
	return writeAndSync(f, offset, parts)
}

func (*fakeFile) Uncache(_, _ int64) {}

func (*fakeFile) ExpectRanges() {}

func (f *fakeFile) Close() error {
	f.dir.mu.Lock()
	defer f.dir.mu.Unlock()
	f.closed = true
	return nil
}
