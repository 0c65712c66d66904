package blobserver

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"

	"github.com/lanternwatch/shardlog/internal/blob/checksum"
	"github.com/lanternwatch/shardlog/internal/disk"
)

const (
	identityFile     = "IDENTITY"
	maxIdentityBytes = 4096
)

// Format marks a founder's folder as rightly empty, once in the life of a
// cluster. Nodes that join later start on an empty folder without it, and
// believe that an object is absent only once a formatted peer has refilled them.
func Format(dir disk.Dir, cluster, node string) error {
	if formatted, err := checkIdentity(dir, cluster, node); formatted || err != nil {
		return err
	}
	f, err := dir.Create(identityFile + ".new")
	if err != nil {
		return err
	}
	_, err = f.WriteAt(withCRC(identity(cluster, node)), 0)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := dir.Rename(identityFile+".new", identityFile); err != nil {
		return err
	}
	return dir.Sync()
}

func identity(cluster, node string) []byte {
	return fmt.Appendf(nil, "shardlog blob volume, format 1, cluster %q, node %q", cluster, node)
}

func withCRC(line []byte) []byte {
	return fmt.Appendf(nil, "%s\n%08x\n", line, checksum.CRC(0, line))
}

// checkIdentity refuses a folder that is someone else's, or of another format.
// A damaged identity counts as none.
func checkIdentity(dir disk.Dir, cluster, node string) (formatted bool, err error) {
	f, err := dir.Open(identityFile)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	defer f.Close()
	b := make([]byte, maxIdentityBytes)
	n, _ := f.ReadAt(b, 0)
	line, _, _ := bytes.Cut(b[:n], []byte("\n"))
	if !bytes.Equal(b[:n], withCRC(line)) {
		return false, nil
	}
	if want := identity(cluster, node); !bytes.Equal(line, want) {
		return false, fmt.Errorf("the data folder is a %s, not a %s", line, want)
	}
	return true, nil
}
