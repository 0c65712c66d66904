package eventfile

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/event/ipc"
)

// readArrow reads a stream or a file.
func (f *File) readArrow(in *bufio.Reader, emit func([]byte) error) (err error) {
	row := 1
	counted := func(json []byte) error {
		err := emit(json)
		if err == nil {
			row++
		}
		return err
	}
	if begins(in, event.ArrowFileMagic) {
		err = f.readArrowFile(in, counted)
	} else {
		err = f.readArrowStream(in, counted)
	}
	if bad, ok := errors.AsType[*event.Error](err); ok {
		err = errors.New(bad.Reason)
	}
	if err != nil {
		return fmt.Errorf("row %d: %w", row, err)
	}
	return nil
}

// warnOfTypes tells of the columns whose values are saved as they are stored, though they may mean something else.
func (f *File) warnOfTypes(columns []*ipc.Column) { f.warnOfTypesUnder("", columns) }

func (f *File) warnOfTypesUnder(prefix string, columns []*ipc.Column) {
	for _, c := range columns {
		path := prefix + string(c.Name)
		if c.IsBinary {
			warnOfBytes(f.warn, path, c.Type == ipc.Bytes)
		} else if c.Extension != nil && c.Type != ipc.Text {
			f.warn("type "+path, "column %q has the type %.64q, so its values are saved as they are stored", path, c.Extension)
		}
		f.warnOfTypesUnder(path+".", c.Children)
	}
}

func (f *File) readArrowStream(in *bufio.Reader, emit func([]byte) error) error {
	if err := event.ArrowToJSON(in, f.warnOfTypes, emit); err != nil {
		return err
	}
	if _, err := in.Peek(1); err != io.EOF {
		return cmp.Or(err, errors.New("there are bytes after the end of the Arrow stream"))
	}
	return nil
}

// readArrowFile begins at the file's end, and so makes a copy of one that is compressed or comes by a pipe.
func (f *File) readArrowFile(in io.Reader, emit func([]byte) error) error {
	if whole := io.NewSectionReader(f.file, 0, f.size); f.regular && begins(bufio.NewReader(whole), event.ArrowFileMagic) {
		return event.ArrowFileToJSON(whole, f.warnOfTypes, emit)
	}
	plain, err := os.CreateTemp("", "shardlog-arrow-")
	if err != nil {
		return err
	}
	defer plain.Close()
	if err := os.Remove(plain.Name()); err != nil {
		return err
	}
	size, err := io.Copy(plain, in)
	if err != nil {
		return err
	}
	return event.ArrowFileToJSON(io.NewSectionReader(plain, 0, size), f.warnOfTypes, emit)
}
