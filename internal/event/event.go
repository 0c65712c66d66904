// Package event parses the body of a request into columns, and enforces every
// rule that the API has for events. It does no I/O.
package event

import (
	"errors"
	"fmt"

	"github.com/lanternwatch/shardlog/internal/base/pool"
	"github.com/lanternwatch/shardlog/internal/block"
)

// The bounds on events. All but the last are the API's.
const (
	// MaxBodyBytes bounds a body once it is decompressed.
	MaxBodyBytes = 64 << 20
	// MaxDepth bounds nested objects and arrays. The event itself is level 1.
	MaxDepth = 32
	// MaxEventFields bounds the values in one event. Its time does not count, since every saved event has one.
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
	// Bulk is NDJSON in which each event follows a line that is passed over, as in Elasticsearch's bulk API.
	Bulk
	// OTLPLogs and those after it are shippers' requests, in protobuf or else JSON. Each needs its Decoder.
	OTLPLogs
	OTLPLogsJSON
	OTLPSpans
	OTLPSpansJSON
	Loki
	LokiJSON
	// RemoteWrite1 and RemoteWrite2 have samples of metrics. Package samples reads them, and a Parser does not.
	RemoteWrite1
	RemoteWrite2
)

// IsSamples reports whether a body of this format has samples.
func (f Format) IsSamples() bool { return f == RemoteWrite1 || f == RemoteWrite2 }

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
	// Decoder is for the formats that this package does not read itself.
	Decoder Decoder
	// Data is at most MaxBodyBytes. Parse neither changes nor keeps it.
	Data []byte
	// Arrival is the time of events that give none, in nanoseconds since 1970.
	Arrival int64
	// Reserve, if set, is told as an Arrow stream or a Decoder comes to need more memory, and
	// its error ends the parse. JSON cannot unfold like that, and never calls it.
	Reserve func(bytes int) error
	// MaxTextBytes, if set, has Lines cut a longer string to just over that. With its escapes, the whole might not fit any batch.
	MaxTextBytes int
}

var parsers pool.Of[parser]

// Parser adds the events of one or more bodies to a builder. It learns their keys
// once for all of them, and applies the bound on a batch's fields to them together.
type Parser struct{ p *parser }

// NewParser takes an empty builder. Close it.
func NewParser(b *block.Builder) Parser {
	p := parsers.Get()
	p.start(b)
	return Parser{p}
}

// Close leaves the builder as it is.
func (p Parser) Close() { p.p.release() }

// Add returns an *Error, ErrTooLarge or what Reserve did, after which the parser
// may only be closed and the builder only reset.
func (p Parser) Add(body Body) error { return p.p.add(body) }

// Keys counts the keys of the bodies so far, those of objects and nulls among them.
func (p Parser) Keys() int { return len(p.p.keys) - 1 }

// KeyName returns the dotted name of one of those, in the order of their coming.
func (p Parser) KeyName(i int) []byte { return p.p.name(keyID(i + 1)) }

// Parse fills an empty builder with one body's events.
func Parse(b *block.Builder, body Body) error {
	p := NewParser(b)
	defer p.Close()
	return p.Add(body)
}

func (p *parser) add(body Body) (err error) {
	if len(body.Data) > MaxBodyBytes {
		return ErrTooLarge
	}
	if mark := string(body.Data[:min(2, len(body.Data))]); body.Decoder == nil && (mark == "\xff\xfe" || mark == "\xfe\xff") {
		return &Error{1, "the body is UTF-16, and must be UTF-8"}
	}
	p.arrival, p.time, p.firstRow = body.Arrival, body.Arrival, p.row
	p.timeSource, p.doubtful = fromArrival, doubtfulTime{}
	switch {
	case body.Decoder != nil:
		err = p.decode(body, nil)
	case body.Format == NDJSON || body.Format == Bulk:
		err = p.parseLines(body.Data, body.Format == Bulk)
	case body.Format == JSON:
		err = p.parseDocument(body.Data)
	case body.Format == Arrow:
		err = p.parseArrow(body.Data, body.Reserve)
	default:
		err = fmt.Errorf("unknown event format %d", body.Format)
	}
	p.flushAll()
	if err == nil && p.row == p.firstRow {
		return &Error{1, "the batch has no events"}
	}
	return err
}
