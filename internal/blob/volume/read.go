package volume

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/checksum"
	"github.com/lanternwatch/shardlog/internal/blob/stripe"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/rpc"
)

// Reading is verified data, widened to whole chunks, in borrowed memory.
type Reading struct {
	checksum.Span
	// Size is that of the whole object.
	Size   int64
	buffer *rpc.Buffer
	// badHeader is set if a whole record was read, of which only the header is damaged.
	badHeader bool
}

// flaw returns why a copy that could be read should still be replaced, if it should.
func (r Reading) flaw() error {
	if r.badHeader {
		return errChecksum
	}
	return nil
}

// Release gives the memory back.
func (r Reading) Release() { r.buffer.Release() }

var errChecksum = fmt.Errorf("%w: checksum mismatch", blob.ErrDamaged)

// ErrDiskFailed comes with blob.ErrDamaged when a copy's bytes were never seen.
// The copy is worth replacing, but it may well be intact.
var ErrDiskFailed = errors.New("the disk failed to read")

// Read returns a range of an object. If the copy turns out to be damaged, it
// is flagged for repair.
func (v *Volume) Read(name string, offset, length int64) (Reading, error) {
	return v.read(name, offset, length, false)
}

// ReadOnce is Read for bytes that nobody is expected to ask for again.
func (v *Volume) ReadOnce(name string, offset, length int64) (Reading, error) {
	return v.read(name, offset, length, true)
}

// DirectBytes is the size from which an object that is read once is read past the page cache.
// Finding pages for it would cost several times what the read does.
const DirectBytes = 64 << 10

func (v *Volume) read(name string, offset, length int64, once bool) (Reading, error) {
	for {
		at, open, ok := v.locate(name)
		if !ok {
			return Reading{}, blob.ErrNotFound
		}
		end, err := blob.RangeEnd(int64(at.size), offset, length)
		if err != nil {
			return Reading{}, err
		}
		if open != nil && !once {
			// The appender may close this under us, so its failures prove nothing.
			if r, err := readRange(open, name, at, offset, end, false); err == nil {
				return r, nil
			}
		}
		r, err := v.readAt(name, at, offset, end, once)
		if !errors.Is(err, blob.ErrDamaged) || v.flagDamaged(name, at, err) {
			return r, err
		}
		// It was moved or deleted meanwhile.
	}
}

// locate also returns the segment's file, if that is open.
func (v *Volume) locate(name string) (at location, open disk.File, ok bool) {
	v.mu.RLock()
	defer v.mu.RUnlock()
	at, ok = v.index.get(name)
	if seg := v.segments[at.file]; seg != nil {
		open = seg.file
	}
	return at, open, ok
}

// readAt opens the file afresh. That costs a few microseconds, and spares us
// both a limit on files and counting references to them.
func (v *Volume) readAt(name string, at location, offset, end int64, once bool) (Reading, error) {
	f, err := v.cfg.Dir.Open(at.fileName())
	if errors.Is(err, fs.ErrNotExist) {
		return Reading{}, fmt.Errorf("%w: its file is gone", blob.ErrDamaged)
	}
	if outOfResources(err) {
		return Reading{}, err
	}
	if err != nil {
		return Reading{}, fmt.Errorf("%w: %w: %w", blob.ErrDamaged, ErrDiskFailed, err)
	}
	defer f.Close()
	if !at.large || end-offset < int64(at.size) {
		f.ExpectRanges() // What follows is other columns or objects, which would push useful pages out of the cache.
	}
	return readRange(f, name, at, offset, end, once)
}

// outOfResources reports whether an error is about this process, and says nothing of the file.
func outOfResources(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

func readRange(f disk.File, name string, at location, offset, end int64, once bool) (Reading, error) {
	r := Reading{Size: int64(at.size)}
	from, to := checksum.Widen(r.Size, offset, end)
	var intact bool
	var err error
	if to-from == r.Size {
		var record []byte
		if size := int(recordBytes(name, at.size)); once && at.size >= DirectBytes {
			r.buffer = rpc.NewBuffer(size + disk.ThroughSlack)
			record, err = f.ReadThrough(r.buffer.Bytes, int64(at.offset))
		} else {
			r.buffer = rpc.NewBuffer(size)
			record = r.buffer.Bytes
			_, err = f.ReadAt(record, int64(at.offset))
		}
		if err == nil {
			r.Span, intact = parseBody(record, name, at)
			r.badHeader = !hasHeader(record, name, at)
		}
	} else {
		table, split := int64(extentOf(name, at).offset), checksum.TableBytes(to-from)
		r.buffer = rpc.NewBuffer(int(split + to - from))
		r.Span = checksum.Span{Start: from, Table: r.buffer.Bytes[:split], Data: r.buffer.Bytes[split:]}
		_, err = f.ReadAt(r.Table, table+checksum.TableBytes(from))
		if err == nil {
			_, err = f.ReadAt(r.Data, table+checksum.TableBytes(r.Size)+from)
		}
		intact = err == nil && r.Intact(name)
	}
	if intact {
		return r, nil
	}
	r.Release()
	if errors.Is(err, io.EOF) {
		return Reading{}, fmt.Errorf("%w: its file is too short", blob.ErrDamaged)
	}
	if err != nil {
		return Reading{}, fmt.Errorf("%w: %w: %w", blob.ErrDamaged, ErrDiskFailed, err)
	}
	return Reading{}, errChecksum
}

// flagDamaged reports whether the copy is still where it was read.
func (v *Volume) flagDamaged(name string, at location, cause error) bool {
	v.mu.Lock()
	current, ok := v.index.get(name)
	still := ok && current.samePlace(at)
	fresh := still && !current.damaged
	if fresh {
		current.damaged = true
		v.bind(name, current)
	}
	v.mu.Unlock()
	if fresh {
		v.sealIfOpen(at.file) // the repaired copy should not go to the same file
		v.counters.damageFound.Add(1)
		if stripe.IsFragment(name) {
			v.counters.damagedFragments.Add(1)
		}
		if errors.Is(cause, ErrDiskFailed) {
			v.counters.diskErrors.Add(1)
		}
		v.logger.Warn("found a damaged copy", "name", name, "file", at.fileName(), "error", cause)
	}
	return still
}

// Verify reads a whole copy from its file, and flags it if it is damaged. One
// that reads well again loses its flag: the fault may have been passing, and no
// peer would fetch a flagged copy, even if it were the last.
func (v *Volume) Verify(name string) {
	at, _, ok := v.locate(name)
	if !ok {
		return
	}
	if err := v.check(name, at); err == nil && at.damaged {
		v.clearFlag(name, at)
	} else if errors.Is(err, blob.ErrDamaged) {
		v.flagDamaged(name, at, err)
	}
}

// Uncache has the next read of a copy go to the disk. It drops the neighbours too, since memory is given up in large pieces.
func (v *Volume) Uncache(name string) {
	const margin = 4 << 20
	at, _, ok := v.locate(name)
	if !ok {
		return
	}
	if f, err := v.cfg.Dir.Open(at.fileName()); err == nil {
		f.Uncache(max(int64(at.offset)-margin, 0), recordBytes(name, at.size)+2*margin)
		f.Close()
	}
}

func (v *Volume) clearFlag(name string, at location) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if current, ok := v.index.get(name); ok && current.samePlace(at) {
		current.damaged, current.doubtful, v.stats.RegainedAt = false, false, v.cfg.Now()
		v.bind(name, current)
	}
}

// DamageFound counts the damaged copies found since Open.
func (v *Volume) DamageFound() int64 { return v.counters.damageFound.Load() }
