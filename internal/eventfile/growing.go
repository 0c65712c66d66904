package eventfile

import (
	"bytes"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/event"
)

// resolveTime is how long a file that ends in mid-line must have stood still to be taken for finished.
const resolveTime = 500 * time.Millisecond

// IsRegular reports whether the file can be read more than once.
func (f *File) IsRegular() bool { return f.regular }

// Size returns how many bytes of a regular file are read.
func (f *File) Size() int64 { return f.size }

// notLines has the starts of files in which the byte of a line end ends no event:
// gzip, zstd, Parquet, Arrow streams and files, and UTF-16.
var notLines = []string{"\x1f\x8b", "\x28\xb5\x2f\xfd", "PAR1", "\xff\xff", event.ArrowFileMagic, "\xff\xfe", "\xfe\xff"}

// EndsInMidLine reports whether a regular file is plain text with no line end after its last line.
// A failure to read it comes again in Each.
func (f *File) EndsInMidLine() bool {
	var start [8]byte
	var last [1]byte
	n, _ := f.file.ReadAt(start[:], 0)
	_, err := f.file.ReadAt(last[:], f.size-1)
	return err == nil && last[0] != '\n' && last[0] != '\r' &&
		!slices.ContainsFunc(notLines, func(magic string) bool { return bytes.HasPrefix(start[:n], []byte(magic)) })
}

// IsGrowing reports whether a regular file has grown since Open. If it was written to just now, that takes a moment to tell.
func (f *File) IsGrowing() bool {
	info, err := f.file.Stat()
	if err == nil && info.Size() == f.size {
		time.Sleep(min(resolveTime, resolveTime-time.Since(info.ModTime())))
		info, err = f.file.Stat()
	}
	return err == nil && info.Size() > f.size
}

// OmitLastLine leaves out what follows the last line end of a file that EndsInMidLine. It must come before Each.
func (f *File) OmitLastLine() error {
	for buffer := make([]byte, bufferBytes); f.size > 0; {
		tail := buffer[:min(f.size, bufferBytes)]
		f.size -= int64(len(tail))
		if _, err := f.file.ReadAt(tail, f.size); err != nil {
			return err
		}
		if end := bytes.LastIndexByte(tail, '\n'); end >= 0 {
			f.size += int64(end) + 1
			break
		}
	}
	return nil
}
