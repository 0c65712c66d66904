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
	// syncWithin is how long removed files wait for a sync of their folder.
	syncWithin = 1500 * time.Millisecond
)

// removals frees the blocks of removed files a little at a time. Freeing a large
// file at once holds up every fsync on the disk, for longest where the file
// system passes discards on to it. So the file is kept open when its name goes.
type removals struct {
	mu sync.Mutex
	// unsynced files must stay whole: a power cut may yet bring their names back.
	unsynced []*os.File
	// timeout, if set, is how long they wait. They are then freed at a stroke, since not every
	// user of a folder syncs it, and the bytes of an open file stay on the disk and can be read.
	timeout time.Duration
	giveUp  *time.Timer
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
	if len(r.unsynced) == 1 && r.timeout > 0 {
		r.giveUp = time.AfterFunc(r.timeout, func() { r.release(r.take(), false) })
	}
	return true
}

// take returns the files whose removal a sync of the folder will now cover.
func (r *removals) take() (files []*os.File) {
	r.mu.Lock()
	defer r.mu.Unlock()
	files, r.unsynced = r.unsynced, nil
	if r.giveUp != nil {
		r.giveUp.Stop()
	}
	return files
}

// release follows that sync. Files may be freed gradually only if it succeeded.
func (r *removals) release(files []*os.File, gradually bool) {
	for _, f := range files {
		if !gradually || !r.queue(f) {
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
