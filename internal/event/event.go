// Package event parses the body of a request into columns, and enforces every
// rule that the API has for events. It does no I/O.
package event

import (
	"errors"
	"fmt"
	"sync"

	"github.com/lanternwatch/shardlog/internal/block"
)

// The bounds on events. All but the last are the API's.
const (
	// MaxBodyBytes bounds a body once it is decompressed.
	MaxBodyBytes = 64 << 20
	// MaxDepth bounds nested objects and arrays. The event itself is level 1.
	MaxDepth = 32
	// MaxEventFields bounds the values in one event, its time among them.
	MaxEventFields = 1024
	// MaxBatchFields bounds the distinct field names in one batch.
	MaxBatchFields = 8192
)

// Format is how a body spells its events.
type Format uint8

const (
	// NDJSON is one object on each line.
	NDJSON Format = iota
	// JSON is an object, or an array of them.
	JSON
	// Arrow is an Arrow IPC stream.
	Arrow
)

// Error is a bad event, which refuses its whole batch.
type Error struct {
	// Line counts from 1: lines in NDJSON, and events in the other formats.
	Line   int
	Reason string
}

func (e *Error) Error() string { return fmt.Sprintf("line %d: %s", e.Line, e.Reason) }

// ErrTooLarge means that a body unfolds into more than one batch may hold.
var ErrTooLarge = errors.New("the batch is too large once decoded: send it in parts")

// Body is what Parse needs to know of a request.
type Body struct {
	Format Format
	// Data is at most MaxBodyBytes. Parse neither changes nor keeps it.
	Data []byte
	// Arrival is the time of events that give none, in nanoseconds since 1970.
	Arrival int64
	// Reserve, if set, is told as an Arrow stream comes to need more memory, and
	// its error ends the parse. JSON cannot unfold like that, and never calls it.
	Reserve func(bytes int) error
}

var parsers = sync.Pool{New: func() any { return new(parser) }}

// Parse fills an empty builder with a body's events. It returns an *Error,
// ErrTooLarge or what Reserve did, and the builder must then be reset.
func Parse(b *block.Builder, body Body) error {
	if len(body.Data) > MaxBodyBytes {
		return ErrTooLarge
	}
	p := parsers.Get().(*parser)
	defer p.release()
	p.start(b, body.Arrival)
	var err error
	switch body.Format {
	case NDJSON:
		err = p.parseLines(body.Data)
	case JSON:
		err = p.parseDocument(body.Data)
	case Arrow:
		err = p.parseArrow(body.Data, body.Reserve)
	default:
		err = fmt.Errorf("unknown event format %d", body.Format)
	}
	if err == nil && b.Rows() == 0 {
		return &Error{1, "the batch has no events"}
	}
	return err
}
