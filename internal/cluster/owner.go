package cluster

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
)

// ownLike gives a new file the owner and mode of the one at path, if there is one, and any further permissions that it needs.
// Otherwise a command that root runs would lock the service out.
func ownLike(f *os.File, path string, needs fs.FileMode) error {
	old, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) || os.Geteuid() != 0 {
		return nil
	}
	if err != nil {
		return err
	}
	owner := old.Sys().(*syscall.Stat_t)
	return errors.Join(f.Chown(int(owner.Uid), int(owner.Gid)), f.Chmod(old.Mode().Perm()|needs))
}
