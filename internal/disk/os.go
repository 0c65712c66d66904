package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// OpenDir returns the folder at path, durably creating it if need be.
func OpenDir(path string) (Dir, error) {
	path = filepath.Clean(path)
	if err := mkdirDurably(path); err != nil {
		return nil, err
	}
	return &osDir{root: path, removed: removals{timeout: syncWithin}}, nil
}

func mkdirDurably(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(path)
	if err := mkdirDurably(parent); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return classify(err)
	}
	return syncDir(parent)
}

type osDir struct {
	root    string
	removed removals
}

func (d *osDir) path(name string) (string, error) {
	if !filepath.IsLocal(name) || strings.ContainsRune(name, filepath.Separator) {
		return "", fmt.Errorf("file name %q: %w", name, fs.ErrInvalid)
	}
	return filepath.Join(d.root, name), nil
}

func (d *osDir) open(name string, flags int) (File, error) {
	path, err := d.path(name)
	if err != nil {
		return nil, err
	}
	f, err := openFile(path, os.O_RDWR|flags)
	if flags == 0 && errors.Is(err, syscall.EROFS) {
		// A file system turns read-only after an error. What it holds can still be read.
		f, err = os.Open(path)
	}
	if err != nil {
		return nil, classify(err)
	}
	return &osFile{File: f}, nil
}

// openFile is os.OpenFile without its five system calls that try to make a file pollable.
func openFile(path string, flags int) (*os.File, error) {
	for {
		fd, err := syscall.Open(path, flags|syscall.O_CLOEXEC, 0o600)
		if err == nil {
			return os.NewFile(uintptr(fd), path), nil
		}
		if err != syscall.EINTR {
			return nil, &fs.PathError{Op: "open", Path: path, Err: err}
		}
	}
}

func (d *osDir) Create(name string) (File, error) { return d.open(name, os.O_CREATE|os.O_TRUNC) }
func (d *osDir) Open(name string) (File, error)   { return d.open(name, 0) }

func (d *osDir) Rename(from, to string) error {
	fromPath, fromErr := d.path(from)
	toPath, toErr := d.path(to)
	if err := errors.Join(fromErr, toErr); err != nil {
		return err
	}
	return classify(os.Rename(fromPath, toPath))
}

func (d *osDir) Remove(name string) error {
	path, err := d.path(name)
	if err != nil {
		return err
	}
	return d.removed.add(path)
}

func (d *osDir) List() ([]string, error) {
	f, err := os.Open(d.root)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	// A folder may have millions of files, so this holds only a few entries at a time.
	var names []string
	for err == nil {
		var entries []fs.DirEntry
		entries, err = f.ReadDir(4096)
		for _, e := range entries {
			if !e.IsDir() {
				names = append(names, e.Name())
			}
		}
	}
	if err != io.EOF {
		return nil, err
	}
	slices.Sort(names)
	return names, nil
}

func (d *osDir) Sync() error {
	removed := d.removed.take()
	err := syncDir(d.root)
	d.removed.release(removed, err == nil && !d.needsRoomOf(removed))
	return err
}

// needsRoomOf reports whether the files hold more than is free. Whoever removed them may then want their room at once, before others take it.
func (d *osDir) needsRoomOf(files []*os.File) bool {
	var held int64
	for _, f := range files {
		if info, err := f.Stat(); err == nil {
			held += info.Size()
		}
	}
	if held == 0 {
		return false
	}
	space, err := d.Space()
	return err == nil && space.Free < held
}

func syncDir(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

func (d *osDir) Space() (Space, error) {
	var st syscall.Statfs_t
	if err := syscall.Statfs(d.root, &st); err != nil {
		return Space{}, err
	}
	return Space{Free: int64(st.Bavail) * int64(st.Bsize), Capacity: int64(st.Blocks) * int64(st.Bsize)}, nil
}

type osFile struct {
	*os.File
	direct *os.File // the same file, once WriteThrough has opened it
}

func (f *osFile) Close() error {
	if f.direct != nil {
		f.direct.Close() // Sync has reported on all that it wrote
	}
	return f.File.Close()
}

func (f *osFile) WriteAt(p []byte, offset int64) (int, error) {
	n, err := f.File.WriteAt(p, offset)
	return n, classify(err)
}

func (f *osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// Sync never reports ErrFull, whatever the cause: it must not be tried again.
func (f *osFile) Sync() error { return syncData(f.File) }

func (f *osFile) Reserve(size int64) error {
	err := allocate(f.File, size)
	if !errors.Is(err, errors.ErrUnsupported) {
		return classify(err)
	}
	have, err := f.Size()
	zeros := make([]byte, 1<<20)
	for ; err == nil && have < size; have += int64(len(zeros)) {
		_, err = f.WriteAt(zeros[:min(int64(len(zeros)), size-have)], have)
	}
	return err
}

func classify(err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}
