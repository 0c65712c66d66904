package eventfile

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/lanternwatch/shardlog/internal/event"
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
		err = readArrowStream(in, counted)
	}
	if bad, ok := errors.AsType[*event.Error](err); ok {
		err = errors.New(bad.Reason)
	}
	if err != nil {
		return fmt.Errorf("row %d: %w", row, err)
	}
	return nil
}

func readArrowStream(in *bufio.Reader, emit func([]byte) error) error {
	if err := event.ArrowToJSON(in, emit); err != nil {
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
		return event.ArrowFileToJSON(whole, emit)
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
	return event.ArrowFileToJSON(io.NewSectionReader(plain, 0, size), emit)
}
