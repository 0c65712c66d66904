package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lanternwatch/shardlog/internal/disk"
)

// A node that frees room in order to write can lose it to any other program, and on ext4 to the blocks that are kept for root.
// So a write that finds the disk full goes into pages of the reserve's own file, which never gives them up.
// The layout is in format_doc.go, and the reasons are in journal/writing-into-the-reserve.md.

// ReserveName is the file that holds a log node's reserve, from cluster version 4.
const ReserveName = "RESERVE"

const (
	pageMagic       = "SLR1"
	pageHeaderBytes = 24
	pageDataBytes   = disk.PageBytes - pageHeaderBytes
)

var (
	errPagesInUse = errors.New("the end of the reserve holds a part of the log")
	emptyPage     [disk.PageBytes]byte
)

// page is one of the reserve's. It stands in for the bytes of a segment from start on, up to the segment's next page.
type page struct {
	start int64
	index int
}

func (p page) end() int64 { return p.start + pageDataBytes }

// locate returns where the reserve has an offset of the segment.
func (p page) locate(offset int64) int64 {
	return int64(p.index)*disk.PageBytes + pageHeaderBytes + offset - p.start
}

// Overflow is a log's folder whose segments go on in the reserve's file when the disk is full.
// Its segments support only the operations that this package uses, and one goroutine at a time may write or remove them.
type Overflow struct {
	disk.Dir
	// OnFull, if set, is called by a write that has found the disk full, before it turns to the reserve.
	OnFull    func()
	usedPages atomic.Int64

	mu   sync.RWMutex
	file disk.File // nil until the folder has a reserve
	// inUse has an entry for each page of the file. None below firstFree is free.
	inUse     []bool
	firstFree int
	pages     map[Segment][]page // by start
	// removed are segments whose pages are freed once the removal is durable.
	removed []Segment
}

// OpenOverflow reads the folder's reserve, if it has one, and clears the pages that no segment owns.
func OpenOverflow(dir disk.Dir) (*Overflow, error) {
	o := &Overflow{Dir: dir, pages: map[Segment][]page{}}
	f, err := dir.Open(ReserveName)
	if errors.Is(err, fs.ErrNotExist) {
		return o, nil
	}
	if err == nil {
		o.file = f
		err = o.load()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("read %s: %w", ReserveName, err), o.Close())
	}
	return o, nil
}

// load syncs and uncaches the file first, for the reasons that replay.load gives.
func (o *Overflow) load() error {
	segments, err := listSegments(o.Dir)
	size, sizeErr := o.file.Size()
	if err := errors.Join(err, sizeErr, o.file.Sync(), o.Dir.Sync()); err != nil {
		return err
	}
	uncache(o.file, size)
	defer uncache(o.file, size)
	o.inUse = make([]bool, size/disk.PageBytes)
	var content [disk.PageBytes]byte
	var stale []page
	for index := range o.inUse {
		if _, err := o.file.ReadAt(content[:], int64(index)*disk.PageBytes); err != nil {
			return err
		}
		segment, start, intact := parsePageHeader(content[:])
		if _, exists := slices.BinarySearch(segments, segment); intact && exists {
			o.adopt(segment, page{start, index})
		} else if content != emptyPage {
			stale = append(stale, page{index: index})
		}
	}
	return o.zero(stale)
}

func putPageHeader(dst []byte, segment Segment, start int64) {
	copy(dst, pageMagic)
	le.PutUint64(dst[4:], uint64(segment))
	le.PutUint64(dst[12:], uint64(start))
	le.PutUint32(dst[20:], checksum(dst[:20]))
}

func parsePageHeader(b []byte) (segment Segment, start int64, intact bool) {
	return Segment(le.Uint64(b[4:])), int64(le.Uint64(b[12:])), string(b[:4]) == pageMagic && le.Uint32(b[20:]) == checksum(b[:20])
}

// pagesAfter returns the index of the first page that starts above an offset.
func pagesAfter(pages []page, offset int64) int {
	i, _ := slices.BinarySearchFunc(pages, offset+1, func(p page, start int64) int { return cmp.Compare(p.start, start) })
	return i
}

func (o *Overflow) adopt(segment Segment, p page) {
	pages := o.pages[segment]
	o.pages[segment], o.inUse[p.index] = slices.Insert(pages, pagesAfter(pages, p.start), p), true
	o.usedPages.Add(1)
}

// zero clears pages durably. They may hold deleted text, and a torn write must not find older records in them.
func (o *Overflow) zero(pages []page) error {
	if len(pages) == 0 {
		return nil
	}
	for _, p := range pages {
		if _, err := o.file.WriteAt(emptyPage[:], int64(p.index)*disk.PageBytes); err != nil {
			return err
		}
	}
	return fatal(o.file.Sync())
}

// free gives a segment's pages back to the reserve.
func (o *Overflow) free(segment Segment) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	pages := o.pages[segment]
	if err := o.zero(pages); err != nil {
		return err
	}
	for _, p := range pages {
		o.inUse[p.index], o.firstFree = false, min(o.firstFree, p.index)
	}
	o.usedPages.Add(-int64(len(pages)))
	delete(o.pages, segment)
	o.removed = slices.DeleteFunc(o.removed, func(s Segment) bool { return s == segment })
	return nil
}

// Used returns how much of the reserve holds parts of segments.
func (o *Overflow) Used() int64 { return o.usedPages.Load() * disk.PageBytes }

// Create implements disk.Dir.
func (o *Overflow) Create(name string) (disk.File, error) {
	if segment, ok := parseFileName(name); ok {
		if err := o.free(segment); err != nil {
			return nil, err
		}
	}
	return o.open(name, o.Dir.Create)
}

// Open implements disk.Dir.
func (o *Overflow) Open(name string) (disk.File, error) { return o.open(name, o.Dir.Open) }

func (o *Overflow) open(name string, open func(string) (disk.File, error)) (disk.File, error) {
	f, err := open(name)
	if segment, ok := parseFileName(name); ok && err == nil {
		return &segmentFile{File: f, overflow: o, segment: segment}, nil
	}
	return f, err
}

// Remove implements disk.Dir.
func (o *Overflow) Remove(name string) error {
	err := o.Dir.Remove(name)
	if segment, ok := parseFileName(name); ok && (err == nil || errors.Is(err, fs.ErrNotExist)) {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.removed = append(o.removed, segment)
	}
	return err
}

// Sync implements disk.Dir. Where overwriting needs room, the pages of a removed segment may have to wait for a later call.
func (o *Overflow) Sync() error {
	o.mu.RLock()
	removed := slices.Clone(o.removed)
	o.mu.RUnlock()
	if err := o.Dir.Sync(); err != nil {
		return err
	}
	for _, segment := range removed {
		if err := o.free(segment); err != nil && !errors.Is(err, disk.ErrFull) {
			return err
		}
	}
	return nil
}

// Close closes the reserve's file.
func (o *Overflow) Close() error {
	if o.file == nil {
		return nil
	}
	return o.file.Close()
}

// HasReserve reports whether the folder has the reserve's file.
func (o *Overflow) HasReserve() bool {
	o.mu.RLock()
	defer o.mu.RUnlock()
	return o.file != nil
}

// Reserve returns the reserve's file, which it creates if need be. The caller, one goroutine at a time, only sets its size.
func (o *Overflow) Reserve() (disk.File, error) {
	if !o.HasReserve() {
		f, err := o.Dir.Create(ReserveName)
		if err != nil {
			return nil, err
		}
		if err := o.Dir.Sync(); err != nil {
			return nil, errors.Join(err, f.Close())
		}
		o.mu.Lock()
		o.file = f
		o.mu.Unlock()
	}
	return reserveFile{o.file, o}, nil
}

// reserveFile keeps the list of pages in step with the file's size. It does no I/O under the lock, which every write takes.
type reserveFile struct {
	disk.File
	overflow *Overflow
}

func (f reserveFile) Reserve(size int64) error {
	if err := f.File.Reserve(size); err != nil {
		return err
	}
	o := f.overflow
	o.mu.Lock()
	defer o.mu.Unlock()
	o.inUse = append(o.inUse, make([]bool, max(0, int(size/disk.PageBytes)-len(o.inUse)))...)
	return nil
}

func (f reserveFile) Truncate(size int64) error {
	o := f.overflow
	o.mu.Lock()
	kept := min(int(size/disk.PageBytes), len(o.inUse))
	inUse := slices.Contains(o.inUse[kept:], true)
	if !inUse {
		o.inUse, o.firstFree = o.inUse[:kept], min(o.firstFree, kept)
	}
	o.mu.Unlock()
	if inUse {
		return errPagesInUse
	}
	return f.File.Truncate(size)
}

// Close leaves the file to Overflow.Close.
func (reserveFile) Close() error { return nil }

// segmentFile is a segment's own file, with its pages in the reserve laid over it.
type segmentFile struct {
	disk.File
	overflow *Overflow
	segment  Segment
}

// span returns the page that has an offset, if any does, and where that page's or the file's own bytes end, up to a limit.
func (f *segmentFile) span(offset, limit int64) (p page, inPage bool, end int64) {
	f.overflow.mu.RLock()
	defer f.overflow.mu.RUnlock()
	pages := f.overflow.pages[f.segment]
	i := pagesAfter(pages, offset)
	if i < len(pages) {
		limit = min(limit, pages[i].start)
	}
	if i > 0 && offset < pages[i-1].end() {
		return pages[i-1], true, min(limit, pages[i-1].end())
	}
	return page{}, false, limit
}

// pagesEnd returns where the segment's last page ends, or zero if it has none.
func (f *segmentFile) pagesEnd() int64 {
	f.overflow.mu.RLock()
	defer f.overflow.mu.RUnlock()
	if pages := f.overflow.pages[f.segment]; len(pages) > 0 {
		return pages[len(pages)-1].end()
	}
	return 0
}

func (f *segmentFile) ReadAt(b []byte, offset int64) (done int, err error) {
	for done < len(b) && err == nil {
		at := offset + int64(done)
		p, inPage, end := f.span(at, offset+int64(len(b)))
		part, n := b[done:end-offset], 0
		if inPage {
			n, err = f.overflow.file.ReadAt(part, p.locate(at))
		} else {
			n, err = f.File.ReadAt(part, at)
		}
		if err == io.EOF && !inPage && at < f.pagesEnd() {
			clear(part[n:]) // a page is missing, which the batches' checksums will show
			n, err = len(part), nil
		}
		done += n
	}
	return done, err
}

func (f *segmentFile) WriteAt(b []byte, offset int64) (done int, err error) {
	var full error // once it is set, the segment's own file is not tried again
	for done < len(b) && err == nil {
		at := offset + int64(done)
		p, inPage, end := f.span(at, offset+int64(len(b)))
		part := b[done : end-offset]
		switch {
		case inPage:
			_, err = f.overflow.file.WriteAt(part, p.locate(at))
		case full == nil:
			_, err = f.File.WriteAt(part, at)
			if errors.Is(err, disk.ErrFull) {
				full, err, part = err, nil, nil
				if f.overflow.OnFull != nil {
					f.overflow.OnFull()
				}
			}
		default:
			part = part[:min(len(part), pageDataBytes)]
			err = f.takePage(part, at, full)
		}
		if err == nil {
			done += len(part)
		}
	}
	return done, err
}

// takePage writes data into a free page, or returns full if there is none.
func (f *segmentFile) takePage(data []byte, start int64, full error) error {
	o := f.overflow
	o.mu.Lock()
	defer o.mu.Unlock()
	skipped := slices.Index(o.inUse[o.firstFree:], false)
	if skipped < 0 {
		return full
	}
	o.firstFree += skipped
	var content [disk.PageBytes]byte
	putPageHeader(content[:], f.segment, start)
	copy(content[pageHeaderBytes:], data)
	if _, err := o.file.WriteAt(content[:], int64(o.firstFree)*disk.PageBytes); err != nil {
		return err
	}
	o.adopt(f.segment, page{start, o.firstFree})
	return nil
}

func (f *segmentFile) Size() (int64, error) {
	size, err := f.File.Size()
	return max(size, f.pagesEnd()), err
}

func (f *segmentFile) Sync() error {
	if err := f.File.Sync(); err != nil || f.pagesEnd() == 0 {
		return err
	}
	return f.overflow.file.Sync()
}

func (f *segmentFile) Uncache(offset, length int64) {
	f.File.Uncache(offset, length)
	if f.pagesEnd() > 0 {
		if size, err := f.overflow.file.Size(); err == nil {
			uncache(f.overflow.file, size)
		}
	}
}
