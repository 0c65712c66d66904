package eventfile

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/encoding/htmlindex"

	"github.com/lanternwatch/shardlog/internal/event"
)

const (
	// resolveTime is how long a file that ends in mid-line is watched for growth.
	resolveTime = 500 * time.Millisecond
	// settleTime is how long it must have stood still to pass for finished, where nothing else shows that.
	settleTime = time.Minute
)

// IsRegular reports whether the file can be read more than once.
func (f *File) IsRegular() bool { return f.regular }

// Size returns how many bytes of a regular file are read.
func (f *File) Size() int64 { return f.size }

// notLines has the starts of files in which the byte of a line end ends no event.
var notLines = []string{gzipMagic, zstdMagic, pzstdMagic, parquetMagic, arrowStreamMagic, event.ArrowFileMagic}

// lineEnds returns what ends a line for a regular file's reader, in the file's encoding, or nil if it is not plain text.
func (f *File) lineEnds() []string {
	var start [8]byte
	n, _ := f.file.ReadAt(start[:], 0) // a failure comes again in Each
	has := func(magic string) bool { return bytes.HasPrefix(start[:n], []byte(magic)) }
	lf := "\n"
	switch named, err := htmlindex.Get(f.options.Encoding); {
	case slices.ContainsFunc(notLines, has):
		return nil
	case has("\xff\xfe"):
		lf = "\n\x00"
	case has("\xfe\xff"):
		lf = "\x00\n"
	case err == nil && !has(byteOrderMark):
		lf, _ = named.NewEncoder().String(lf) // every encoding has it
	}
	if f.options.formatOf(f.file.Name()) == "lines" {
		return []string{lf}
	}
	return []string{lf, strings.Replace(lf, "\n", "\r", 1)}
}

// EndsInMidLine reports whether a regular file is plain text with no line end after its last line.
func (f *File) EndsInMidLine() bool {
	ends := f.lineEnds()
	if ends == nil {
		return false
	}
	last := make([]byte, len(ends[0]))
	_, err := f.file.ReadAt(last, f.size-int64(len(last)))
	return f.size%int64(len(last)) != 0 || err == nil && !slices.Contains(ends, string(last))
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

// CheckFinished fails if a regular file may end in half a line which would pass for a whole one.
func (f *File) CheckFinished() error {
	if !f.EndsInMidLine() {
		return nil
	}
	info, err := f.file.Stat()
	if err != nil || f.options.formatOf(f.file.Name()) == "json" {
		return err
	}
	switch isOpen, known := isOpenForWriting(f.file); {
	case isOpen:
		return errors.New("its last line has no line end, and a program has it open for writing")
	case !known && time.Since(info.ModTime()) < settleTime:
		return errors.New("its last line has no line end, and it was written to just now")
	}
	return nil
}

// OmitLastLine leaves out what follows the last line end of a file that EndsInMidLine. It must come before Each.
func (f *File) OmitLastLine() error {
	ends := f.lineEnds()
	if ends == nil {
		return errors.New("it was changed while it was being read")
	}
	width := len(ends[0])
	f.size -= f.size % int64(width)
	for buffer := make([]byte, bufferBytes); f.size > 0; {
		tail := buffer[:min(f.size, bufferBytes)]
		f.size -= int64(len(tail))
		if _, err := f.file.ReadAt(tail, f.size); err != nil {
			return err
		}
		for n := len(tail); n > 0; n -= width {
			if slices.Contains(ends, string(tail[n-width:n])) {
				f.size += int64(n)
				return nil
			}
		}
	}
	return nil
}
