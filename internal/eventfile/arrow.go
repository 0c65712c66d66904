package eventfile

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/lanternwatch/shardlog/internal/event"
)

// readArrow reads a stream, or the one inside an Arrow file.
func readArrow(in *bufio.Reader, emit func([]byte) error) error {
	isFile := begins(in, event.ArrowFileMagic)
	if isFile {
		_, _ = in.Discard(len(event.ArrowFileMagic)) // it was peeked
		for begins(in, "\x00\x00\x00\x00") {         // some writers pad to 64 bytes
			_, _ = in.Discard(4)
		}
	}
	row := 1
	err := event.ArrowToJSON(in, func(json []byte) error {
		err := emit(json)
		if err == nil {
			row++
		}
		return err
	})
	if bad, ok := errors.AsType[*event.Error](err); ok {
		err = errors.New(bad.Reason)
	}
	if err != nil {
		return fmt.Errorf("row %d: %w", row, err)
	}
	switch rest, err := io.ReadAll(io.LimitReader(in, event.MaxBodyBytes)); {
	case err != nil:
		return err
	case isFile && !bytes.HasSuffix(rest, []byte("ARROW1")):
		return errors.New("the Arrow file is cut short")
	case !isFile && len(rest) > 0:
		return errors.New("there are bytes after the end of the Arrow stream")
	}
	return nil
}
