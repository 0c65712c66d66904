package blobserver

import (
	"bytes"
	"errors"
	"io/fs"

	"github.com/lanternwatch/shardlog/internal/disk"
)

// A note is a file with one line and its CRC. It is one sector, which is written in place, and so needs no room on a full disk.
const noteBytes = 512

// readNote returns "" for one that is missing or damaged.
func readNote(dir disk.Dir, name string) string {
	f, err := dir.Open(name)
	if err != nil {
		return ""
	}
	defer f.Close()
	b := make([]byte, noteBytes)
	n, _ := f.ReadAt(b, 0)
	line, _, _ := bytes.Cut(b[:n], []byte("\n"))
	if !bytes.HasPrefix(b[:n], withCRC(line)) {
		return ""
	}
	return string(line)
}

func writeNote(dir disk.Dir, name, line string) error {
	f, err := dir.Open(name)
	isNew := errors.Is(err, fs.ErrNotExist)
	if isNew {
		f, err = dir.Create(name)
	}
	if err != nil {
		return err
	}
	b := withCRC([]byte(line))
	_, err = f.WriteAt(append(b, make([]byte, noteBytes-len(b))...), 0)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil || !isNew {
		return err
	}
	return dir.Sync()
}
