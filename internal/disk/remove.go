package disk

import (
	"os"
	"sync"
	"time"
)

const (
	// A file gives back freeStepBytes at a time, and then rests for freePause.
	freeStepBytes = 2 << 20
	freePause     = 3 * time.Millisecond
	// maxLingering bounds the files at each stage. Any more are freed at a stroke.
	maxLingering = 64
)

// removals frees the blocks of removed files a little at a time. Freeing a large
// file at once holds up every fsync on the disk, for longest where the file
// system passes discards on to it. So the file is kept open when its name goes.
type removals struct {
	mu sync.Mutex
	// unsynced files must stay whole: a power cut may yet bring their names back.
	unsynced []*os.File
	// freeing has a goroutine at work on its first file, unless it is empty.
	freeing []*os.File
}

func (r *removals) add(path string) error {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return os.Remove(path)
	}
	err = os.Remove(path)
	if info, statErr := f.Stat(); err != nil || statErr != nil || info.Size() <= freeStepBytes || !r.keep(f) {
		f.Close()
	}
	return err
}

func (r *removals) keep(f *os.File) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.unsynced) == maxLingering {
		return false
	}
	r.unsynced = append(r.unsynced, f)
	return true
}

// take returns the files whose removal a sync of the folder will now cover.
func (r *removals) take() (files []*os.File) {
	r.mu.Lock()
	defer r.mu.Unlock()
	files, r.unsynced = r.unsynced, nil
	return files
}

// release follows that sync.
func (r *removals) release(files []*os.File, durable bool) {
	for _, f := range files {
		if !durable || !r.queue(f) {
			f.Close()
		}
	}
}

func (r *removals) queue(f *os.File) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.freeing) == maxLingering {
		return false
	}
	r.freeing = append(r.freeing, f)
	if len(r.freeing) == 1 {
		go r.free(f)
	}
	return true
}

func (r *removals) free(f *os.File) {
	for f != nil {
		shrink(f)
		f.Close()
		r.mu.Lock()
		r.freeing, f = r.freeing[1:], nil
		if len(r.freeing) > 0 {
			f = r.freeing[0]
		}
		r.mu.Unlock()
	}
}

// shrink leaves alone a file that a reader still has open, or that a backup has linked to.
func shrink(f *os.File) {
	info, err := f.Stat()
	if err != nil || !isLastHandle(f) {
		return
	}
	for size := info.Size(); size > 0; time.Sleep(freePause) {
		size = max(0, size-freeStepBytes)
		if f.Truncate(size) != nil {
			return
		}
	}
}
