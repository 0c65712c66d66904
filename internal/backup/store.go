// Package backup copies a running cluster to a folder or to S3, and reads such a copy back.
// docs/operations/backup.md is the user's view, and format_doc.go has the layout.
package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobs3"
	"github.com/lanternwatch/shardlog/internal/cluster"
)

// objects is a folder or a bucket. An object is whole and durable once put returns.
//
// A request to a bucket that timed out may take effect at any later time, even after its repeat has succeeded.
// So a name is never put after it has been removed, and is never put with other bytes than at first.
type objects interface {
	put(ctx context.Context, name string, data []byte) error
	// replace is put for an object that is there, and damaged.
	replace(ctx context.Context, name string, data []byte) error
	// get returns blob.ErrNotFound for an object that is not there.
	get(ctx context.Context, name string) ([]byte, error)
	// sizes cheaply says how many bytes each object under a prefix has.
	sizes(ctx context.Context, prefix string) (map[string]int64, error)
	// list returns, in order, every name under a prefix that ends in a slash.
	list(ctx context.Context, prefix string) ([]string, error)
	remove(ctx context.Context, names []string) error
}

// Destination holds one cluster's backups.
type Destination struct{ objects }

// Open takes a folder, or an s3:// URL as blobs3.Open does. It creates nothing.
func Open(address string) (*Destination, error) {
	if !strings.HasPrefix(address, "s3://") {
		return &Destination{folder(address)}, nil
	}
	store, err := blobs3.Open(address)
	return &Destination{bucket{store}}, err
}

// ErrDamaged means that an object of a backup is not what was written.
var ErrDamaged = errors.New("it is damaged")

// checksum covers the name too, so that one object cannot pass for another.
func checksum(name string, data []byte) []byte {
	h := sha256.New()
	fmt.Fprintf(h, "%s\x00", name)
	h.Write(data)
	return h.Sum(nil)
}

func (d *Destination) write(ctx context.Context, name string, data []byte) error {
	return writeBy(ctx, d.put, name, data)
}

func writeBy(ctx context.Context, put func(context.Context, string, []byte) error, name string, data []byte) error {
	if err := put(ctx, name, append(slices.Clip(data), checksum(name, data)...)); err != nil {
		return fmt.Errorf("writing %s to the backup: %w", name, err)
	}
	return nil
}

func (d *Destination) read(ctx context.Context, name string) ([]byte, error) {
	data, err := d.get(ctx, name)
	end := len(data) - sha256.Size
	if err == nil && (end < 0 || !bytes.Equal(data[end:], checksum(name, data[:end]))) {
		err = ErrDamaged
	}
	if err != nil {
		return nil, fmt.Errorf("reading %s from the backup: %w", name, err)
	}
	return data[:end], nil
}

type folder string

func (f folder) path(name string) string { return filepath.Join(string(f), filepath.FromSlash(name)) }

// put writes under a temporary name in the same folder. If it is cut short, the next run's
// pruning finds that file among those that no backup needs.
func (f folder) put(_ context.Context, name string, data []byte) error {
	path := f.path(name)
	if err := makeDurably(filepath.Dir(path)); err != nil {
		return err
	}
	partial, err := os.CreateTemp(filepath.Dir(path), partialPrefix+"*")
	if err != nil {
		return err
	}
	_, err = partial.Write(data)
	err = errors.Join(err, partial.Sync(), partial.Close())
	switch {
	case err != nil:
	case strings.HasPrefix(name, manifestPrefix):
		err = renameToNew(partial.Name(), path)
	default:
		err = cluster.Rename(partial.Name(), path)
	}
	if err != nil {
		os.Remove(partial.Name())
	}
	return err
}

func (f folder) replace(ctx context.Context, name string, data []byte) error {
	return f.put(ctx, name, data)
}

const partialPrefix = ".partial-"

// renameToNew never replaces a file, as a bucket never replaces an object. A run that was paused
// after its last look at its lease would otherwise put its manifest over that of the run which
// took over, and which has pruned what the paused one's manifest names.
func renameToNew(from, to string) error {
	if os.Link(from, to) == nil {
		_ = os.Remove(from) // or else pruning does
		return syncFolder(filepath.Dir(to))
	}
	if _, err := os.Lstat(to); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, errors.New("another run has finished a backup of that number: run it again"))
	}
	// The file system has no hard links. A run that takes over removes from when it prunes, so
	// this can replace its manifest only in the moment before that.
	return cluster.Rename(from, to)
}

func syncFolder(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// makeDurably creates a folder for its owner alone, since a backup holds events.
func makeDurably(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := makeDurably(filepath.Dir(dir)); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncFolder(filepath.Dir(dir))
}

func (f folder) get(_ context.Context, name string) ([]byte, error) {
	data, err := os.ReadFile(f.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		err = blob.ErrNotFound
	}
	return data, err
}

func (f folder) sizes(ctx context.Context, prefix string) (map[string]int64, error) {
	names, err := f.list(ctx, prefix)
	sizes := map[string]int64{}
	for _, name := range names {
		switch info, err := os.Stat(f.path(name)); {
		case err == nil:
			sizes[name] = info.Size()
		case !errors.Is(err, fs.ErrNotExist):
			return nil, err
		}
	}
	return sizes, err
}

func (f folder) list(_ context.Context, prefix string) (names []string, err error) {
	err = fs.WalkDir(os.DirFS(string(f)), strings.TrimSuffix(prefix, "/"), func(name string, entry fs.DirEntry, err error) error {
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		if err == nil && !entry.IsDir() {
			names = append(names, name)
		}
		return err
	})
	slices.Sort(names)
	return names, err
}

// remove is durable when it returns, so that a backup's parts never go before its manifest.
func (f folder) remove(_ context.Context, names []string) error {
	dirs := map[string]bool{}
	for _, name := range names {
		if err := os.Remove(f.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		dirs[filepath.Dir(f.path(name))] = true
	}
	for path := range dirs {
		if err := syncFolder(path); err != nil {
			return err
		}
	}
	return nil
}

type bucket struct{ store *blobs3.Store }

func (b bucket) replace(ctx context.Context, name string, data []byte) error {
	return Retry(ctx, func(ctx context.Context) error { return b.store.Replace(ctx, name, data) })
}

func (b bucket) put(ctx context.Context, name string, data []byte) error {
	return Retry(ctx, func(ctx context.Context) error { return b.store.Put(ctx, name, data) })
}

func (b bucket) get(ctx context.Context, name string) ([]byte, error) {
	data, err := fetch(ctx, b.store, name)
	if errors.Is(err, blob.ErrDamaged) {
		err = ErrDamaged
	}
	return data, err
}

func (b bucket) list(ctx context.Context, prefix string) ([]string, error) {
	sizes, err := b.sizes(ctx, prefix)
	return slices.Sorted(maps.Keys(sizes)), err
}

func (b bucket) sizes(ctx context.Context, prefix string) (map[string]int64, error) {
	const pageNames = 1000
	all, after := map[string]int64{}, ""
	for page := (blob.Listing{More: true}); page.More; {
		var sizes []int64
		err := Retry(ctx, func(ctx context.Context) (err error) {
			page, sizes, err = b.store.ListSizes(ctx, prefix, after, pageNames)
			return err
		})
		if err != nil {
			return nil, err
		}
		if page.Incomplete || page.More && len(page.Names) == 0 {
			return nil, errors.New("the bucket's listing is incomplete")
		}
		for i, name := range page.Names {
			all[name], after = sizes[i], name
		}
	}
	return all, nil
}

func (b bucket) remove(ctx context.Context, names []string) error {
	return Retry(ctx, func(ctx context.Context) error { return b.store.Delete(ctx, names) })
}
