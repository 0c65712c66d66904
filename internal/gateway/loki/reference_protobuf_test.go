package loki

import (
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/event"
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

// protoField is a field of a message: its bytes, or else its number.
type protoField struct {
	number protowire.Number
	bytes  []byte
	varint int64
}

// text repairs the field in place.
func (f protoField) text() string {
	event.RepairUTF8(f.bytes)
	return string(f.bytes)
}

func eachField(message []byte, visit func(protoField) error) error {
	for len(message) > 0 {
		number, wireType, length := protowire.ConsumeField(message)
		if length < 0 {
			return errMalformed
		}
		_, _, tag := protowire.ConsumeTag(message)
		f := protoField{number: number}
		switch wireType {
		case protowire.BytesType:
			f.bytes, _ = protowire.ConsumeBytes(message[tag:])
		case protowire.VarintType:
			v, _ := protowire.ConsumeVarint(message[tag:])
			f.varint = int64(v)
		}
		if err := visit(f); err != nil {
			return err
		}
		message = message[length:]
	}
	return nil
}

func readProtobuf(body []byte, events *eventWriter) error {
	// For one label or line at a time, as JSON, in which a byte may take six.
	if err := events.memory.Grow(min(7*len(body), 2*event.MaxBodyBytes)); err != nil {
		return err
	}
	return eachField(body, func(stream protoField) error {
		if stream.number != requestStreams {
			return nil
		}
		return readStream(stream.bytes, events)
	})
}

// readStream takes two passes, since the labels may come after the entries.
func readStream(stream []byte, events *eventWriter) error {
	var labels []field
	err := eachField(stream, func(f protoField) (err error) {
		if f.number == streamLabels {
			labels, err = parseLabels(f.text())
		}
		return err
	})
	if err == nil {
		err = events.startStream(labels)
	}
	if err != nil {
		return err
	}
	return eachField(stream, func(f protoField) error {
		if f.number != streamEntries {
			return nil
		}
		return readEntry(f.bytes, events)
	})
}

func readEntry(entry []byte, events *eventWriter) error {
	var seconds, nanos int64
	var line string
	var metadata []field
	err := eachField(entry, func(f protoField) error {
		switch f.number {
		case entryLine:
			line = f.text()
		case entryTime:
			return eachField(f.bytes, func(part protoField) error {
				switch part.number {
				case timeSeconds:
					seconds = part.varint
				case timeNanos:
					nanos = int64(int32(part.varint))
				}
				return nil
			})
		case entryMetadata:
			pair, err := readPair(f.bytes)
			metadata = append(metadata, pair)
			if len(metadata) > maxItems {
				return errTooManyFields
			}
			return err
		}
		return nil
	})
	if err != nil {
		return err
	}
	at := timeOf(seconds*int64(time.Second) + nanos)
	if seconds < 0 || seconds >= endOfTime { // ingest reads that in a finer unit, or refuses it
		at = value.String(strconv.FormatInt(seconds, 10))
	}
	return events.addEntry(at, textField("", line).value, metadata)
}

func readPair(pair []byte) (field, error) {
	var name, text string
	err := eachField(pair, func(f protoField) error {
		switch f.number {
		case pairName:
			name = f.text()
		case pairValue:
			text = f.text()
		}
		return nil
	})
	return textField(name, text), err
}

// parseLabels reads a label set as Prometheus writes it: {job="api", "http.route"="/a"}.
func parseLabels(text string) (labels []field, err error) {
	bad := apierr.New(apierr.BadRequest, "the labels %.200q are not like {name=\"value\"}", text)
	rest, opened := strings.CutPrefix(strings.TrimSpace(text), "{")
	rest, closed := strings.CutSuffix(rest, "}")
	if text != "" && !(opened && closed) {
		return nil, bad
	}
	for rest = strings.TrimSpace(rest); rest != ""; rest = strings.TrimLeft(rest, ", \t\n") {
		name, after, quoted := cutQuoted(rest)
		unquoted, after, found := strings.Cut(after, "=")
		if !quoted {
			name = strings.TrimSpace(unquoted)
		}
		labelValue, after, ok := cutQuoted(strings.TrimSpace(after))
		if !found || !ok {
			return nil, bad
		}
		if len(labels) == maxItems {
			return nil, errTooManyFields
		}
		labels, rest = append(labels, textField(name, labelValue)), after
	}
	return labels, nil
}

// cutQuoted reads the string that text starts with. Some shippers escape nothing, so one
// that is not valid by Go's rules is taken as it stands.
func cutQuoted(text string) (content, rest string, ok bool) {
	if !strings.HasPrefix(text, `"`) {
		return "", text, false
	}
	for i := 1; i < len(text); i++ {
		switch text[i] {
		case '\\':
			i++
		case '"':
			content, err := strconv.Unquote(text[:i+1])
			if err != nil {
				content = text[1:i]
			}
			return content, text[i+1:], true
		}
	}
	return "", text, false
}
