package lokipush

import (
	"strconv"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/event/protobuf"
)

// The numbers of the fields in a push request's messages.
const (
	requestStreams                      = 1
	streamLabels, streamEntries         = 1, 2
	entryTime, entryLine, entryMetadata = 1, 2, 3
	timeSeconds, timeNanos              = 1, 2
	pairName, pairValue                 = 1, 2
)

// endOfTime is the start of 2262, in seconds.
const endOfTime = 9214646400

var errMalformed = apierr.New(apierr.BadRequest, "the body is not a Loki push request")

// Protobuf is the event.Decoder of a request in protobuf.
func Protobuf(data []byte, to *event.Records) error {
	d := newDecoder(to)
	d.ReadFrom(data, func() {
		for f := (cursor{rest: data}); d.next(&f); {
			if f.number == requestStreams {
				d.stream(f.bytes)
			}
		}
	})
	return d.Err()
}

// cursor is at a field of a message, which has bytes or else is a varint.
type cursor struct {
	number      protowire.Number
	varint      int64
	bytes, rest []byte
}

// next reports whether there is another field, and nothing has failed.
func (d *decoder) next(c *cursor) bool {
	if len(c.rest) == 0 {
		return false
	}
	tag, number, content, rest := protobuf.Next(c.rest)
	if tag == 0 {
		d.Fail(errMalformed)
	}
	if tag.Type() != protowire.VarintType {
		number = 0
	}
	c.number, c.varint, c.bytes, c.rest = tag.Number(), int64(number), content, rest
	return d.Err() == nil
}

// stream takes two passes, since the labels may come after the entries.
func (d *decoder) stream(data []byte) {
	d.labels = d.labels[:0]
	for f := (cursor{rest: data}); d.next(&f); {
		if f.number == streamLabels {
			d.parseLabels(f.bytes)
		}
	}
	d.startStream()
	for f := (cursor{rest: data}); d.next(&f); {
		if f.number == streamEntries {
			d.entry(f.bytes)
		}
	}
}

func (d *decoder) entry(data []byte) {
	var seconds, nanos int64
	var line []byte
	metadata := event.Pairs{Tag: entryMetadata<<3 | 2, Barred: [2]uint32{d.reserved, d.ofLabel}}
	for f := (cursor{rest: data}); d.next(&f); {
		switch f.number {
		case entryLine:
			line = f.bytes
		case entryTime:
			for part := (cursor{rest: f.bytes}); d.next(&part); {
				switch part.number {
				case timeSeconds:
					seconds = part.varint
				case timeNanos:
					nanos = int64(int32(part.varint))
				}
			}
		case entryMetadata:
			name, text := d.pair(f.bytes)
			d.Text(d.metadataName(d.Name(nil, name)), text)
			if d.items > maxItems {
				d.Fail(errTooManyFields)
			}
		}
		if len(f.rest) > 0 && f.rest[0] == metadata.Tag {
			rest, taken, _ := d.AddPairs(&metadata, f.rest, maxItems-d.items)
			f.rest, d.items = rest, d.items+taken
		}
	}
	at := timeOf(seconds*int64(time.Second) + nanos)
	if seconds < 0 || seconds >= endOfTime { // that is read in a finer unit, or refused
		at = value.String(strconv.FormatInt(seconds, 10))
	}
	d.Text(d.body, line)
	d.endEntry(at)
}

func (d *decoder) pair(data []byte) (name, text []byte) {
	if name, text, ok := protobuf.ShortPair(data); ok {
		return name, text
	}
	for f := (cursor{rest: data}); d.next(&f); {
		switch f.number {
		case pairName:
			name = f.bytes
		case pairValue:
			text = f.bytes
		}
	}
	return name, text
}
