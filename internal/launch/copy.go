package launch

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/blob/blobserver"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/disk"
)

// A copy of a cluster's folder has the original's id and secret, and logs that name none of the
// blobs written since. If it reached a blob store or a node of the original's, it would delete those
// blobs as orphans. The store's fence stops whichever of the two comes second, but that may be the original,
// if it was stopped. So Up notes which folder it ran in, and
// takes any other for a copy unless the operator says that the original is gone.

// folderName is the file in which Up notes that.
const folderName = "folder.json"

// folder identifies a folder. The path alone would not do: a copy in another
// container, or on another machine, often has the same one. Nor would the inode, which is the
// same at the root of every volume, nor the device, which each machine numbers alike.
type folder struct {
	Path   string `json:"path"`
	Device uint64 `json:"device"`
	Inode  uint64 `json:"inode"`
	// Born is when the folder was made, which no copy keeps. It is zero if the file system does not say.
	Born int64 `json:"born,omitempty"`
}

func folderAt(path string) (folder, error) {
	var stat syscall.Stat_t
	if err := syscall.Stat(path, &stat); err != nil {
		return folder{}, fmt.Errorf("%s: %w", path, err)
	}
	return folder{path, uint64(stat.Dev), stat.Ino, birthTime(path)}, nil
}

// is allows for a folder that was renamed, or else for a device that got another number at a
// reboot. A snapshot of a file system keeps the inode, but has another path and another device.
func (f folder) is(o folder) bool {
	bornApart := f.Born != 0 && o.Born != 0 && f.Born != o.Born
	return f.Inode == o.Inode && !bornApart && (f.Device == o.Device || f.Path == o.Path)
}

// folderNote is what folderName holds.
type folderNote struct {
	folder
	// Stores are the folders of the log and blob nodes, each of which may be a disk of its own.
	Stores []folder `json:"stores,omitempty"`
}

// storesIn returns those folders, as far as they exist.
func storesIn(dir string, file *cluster.File) (stores []folder) {
	for _, n := range file.Nodes {
		if store, err := folderAt(filepath.Join(dir, n.Name)); err == nil && n.Role.Stores() {
			stores = append(stores, store)
		}
	}
	return stores
}

// noteFolder records that the cluster in dir belongs there. Whatever founds one calls it before the topology has its name.
func noteFolder(dir string, file *cluster.File) error {
	here, err := folderAt(dir)
	if err != nil {
		return err
	}
	stores := storesIn(dir, file)
	if noted, ok := notedFolder(dir); ok && noted.folder == here && slices.Equal(noted.Stores, stores) {
		return nil
	}
	return cluster.WriteJSON(filepath.Join(dir, folderName), folderNote{here, stores})
}

func notedFolder(dir string) (noted folderNote, ok bool) {
	text, err := os.ReadFile(filepath.Join(dir, folderName))
	return noted, err == nil && json.Unmarshal(text, &noted) == nil
}

// checkOwnsStores fails if the copy in dir would write to the original's files, through a mount or a link.
func checkOwnsStores(here folder, file *cluster.File, original folderNote) error {
	dir := here.Path
	root, err := filepath.EvalSymlinks(dir)
	if err != nil {
		return err
	}
	for _, store := range storesIn(dir, file) {
		paths := []string{store.Path}
		entries, err := os.ReadDir(store.Path)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			paths = append(paths, filepath.Join(store.Path, entry.Name()))
		}
		shared := slices.ContainsFunc(original.Stores, store.is)
		if len(original.Stores) == 0 { // an earlier build ran it, so any mounted disk may be one of its own
			shared = store.Device != here.Device || isMountPoint(store.Path)
		}
		if shared || slices.ContainsFunc(paths, func(path string) bool { return isLinkedOutside(root, path) }) {
			return fmt.Errorf("%s is not the folder in which this cluster last ran, at %s, and may share %s with it through a link or a mount. "+
				"A copy would delete the original's events there: copy the files themselves, as 'cp -rL' does. If the original will never run again, add --original-is-gone",
				dir, original.Path, filepath.Base(store.Path))
		}
	}
	return nil
}

// isLinkedOutside reports whether a path leads out of root, or to a file that has another name too.
func isLinkedOutside(root, path string) bool {
	target, err := filepath.EvalSymlinks(path)
	var stat syscall.Stat_t
	if err != nil || syscall.Stat(target, &stat) != nil {
		return false // it leads nowhere
	}
	return !strings.HasPrefix(target, root+string(filepath.Separator)) || stat.Mode&syscall.S_IFMT == syscall.S_IFREG && stat.Nlink > 1
}

// separateCopy makes sure that, if dir is a copy, its cluster can't harm the original.
// It must see the file as it was loaded, and the caller must save it before noteFolder.
func separateCopy(dir string, file *cluster.File, log *slog.Logger) error {
	here, err := folderAt(dir)
	if err != nil {
		return err
	}
	original, ok := notedFolder(dir)
	if !ok { // an earlier build ran it, and left only the path
		path := filepath.Dir(file.Nodes[0].Dir)
		original.folder, _ = folderAt(path) // if there is nothing there, it is no match
		original.Path = path
	}
	if here.is(original.folder) {
		return nil
	}
	if file.BlobStore != "" || slices.ContainsFunc(file.Nodes, func(n cluster.Node) bool { return n.Joins }) {
		return fmt.Errorf("%s is not the folder in which this cluster last ran, at %s. A copy would share the original's blob store, or the nodes that joined it, "+
			"and delete its events there. If the original will never run again, add --original-is-gone. For a second cluster, use 'shardlog backup' and 'restore'",
			dir, original.Path)
	}
	if err := checkOwnsStores(here, file, original); err != nil {
		return err
	}
	// Nodes that only the control log lists may still be the original's. They refuse another secret.
	log.Warn("this folder is a copy, so its cluster gets a secret of its own, and needs its own place for backups", "original", original.Path)
	file.Secret, file.Copy = cluster.NewSecret(), rand.Text()
	for _, store := range storesIn(dir, file) { // the original may have made a claim while it was being copied
		folder, err := disk.OpenDir(store.Path)
		if err == nil {
			err = blobserver.ForgetClaims(folder)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// takeOverStore gives the running cluster the operator's word that the original is gone.
func takeOverStore(ctx context.Context, file *cluster.File, path string) error {
	ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	admin, err := adminOf(file, path)
	if err != nil {
		return err
	}
	plan, err := admin.Recover(ctx, client.Recovery{Review: &client.Review{OriginalIsGone: true}})
	if err == nil && len(plan.Waiting) > 0 {
		return errors.New("not every log serves")
	}
	return err
}
