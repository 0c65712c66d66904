package kafka

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/event/otel"
	"github.com/lanternwatch/shardlog/internal/tools/eventfile"
)

// A batch is the events of consecutive messages, as NDJSON. They depend on nothing but the messages.
type batch struct {
	body []byte
	each []message
}

type message struct {
	record *kgo.Record
	// bytes is the length of its events in the body, and unparsed how many of them stand for a fault.
	bytes, unparsed int
}

func (b batch) halves() (first, second batch) {
	middle, bytes := len(b.each)/2, 0
	for _, m := range b.each[:middle] {
		bytes += m.bytes
	}
	return batch{b.body[:bytes], b.each[:middle]}, batch{b.body[bytes:], b.each[middle:]}
}

// readMessages makes a batch of the first records, which ends once it has so many bytes.
func readMessages(format string, records []*kgo.Record, enough int) batch {
	check := eventfile.NewChecker()
	defer check.Close()
	var b batch
	size := 0
	for _, r := range records {
		size += len(r.Value)
	}
	b.body = make([]byte, 0, min(size, enough)*9/8)
	for _, r := range records {
		if len(b.body) >= enough {
			break
		}
		b.add(formats[format], r, math.MaxInt, check.Event)
	}
	return b
}

// A format gives emit each event of a message as a line of JSON. leftOut is the reason if it passed over some.
type format func(value []byte, emit func(line []byte) error) (leftOut string, err error)

var formats = map[string]format{
	"json":        readJSON,
	"lines":       readLine,
	"otlp-logs":   otlp(event.Body{Format: event.OTLPLogs, Decoder: otel.Logs}, event.Body{Format: event.OTLPLogsJSON, Decoder: otel.LogsJSON}),
	"otlp-traces": otlp(event.Body{Format: event.OTLPSpans, Decoder: otel.Spans}, event.Body{Format: event.OTLPSpansJSON, Decoder: otel.SpansJSON}),
}

func (b *batch) add(read format, r *kgo.Record, valueBytes int, check func(line []byte) (eventfile.Verdict, error)) {
	m, start := message{record: r}, len(b.body)
	addUnparsed := func(at int, reason string, text []byte) {
		b.body = appendUnparsed(b.body[:at], r, reason, text, len(text), valueBytes)
		m.unparsed++
	}
	if !r.Attrs.IsControl() {
		leftOut, err := read(r.Value, func(line []byte) error {
			verdict, err := check(line)
			err = cmp.Or(checkObject(line), err)
			switch {
			case err != nil:
				addUnparsed(len(b.body), err.Error(), line)
			case verdict.Undated:
				b.body = append(appendDated(b.body, r, line), '\n')
			default:
				b.body = append(append(b.body, line...), '\n')
			}
			return nil
		})
		switch {
		case err != nil:
			m.unparsed = 0
			addUnparsed(start, err.Error(), r.Value)
		case leftOut != "":
			addUnparsed(len(b.body), leftOut, r.Value)
		case len(b.body) == start:
			addUnparsed(start, "the message has no event", r.Value)
		}
	}
	m.bytes = len(b.body) - start
	b.each = append(b.each, m)
}

// readJSON reads objects, and arrays of them, laid out in any way. A bad one is emitted as it is, to be refused alone.
func readJSON(text []byte, emit func([]byte) error) (string, error) {
	text = bytes.TrimSpace(bytes.TrimPrefix(text, []byte("\uFEFF")))
	if bytes.HasPrefix(text, []byte("{")) && bytes.IndexByte(text, '\n') < 0 && event.Members(text, func(_, _ []byte) {}) == nil {
		return "", emit(text)
	}
	var line bytes.Buffer
	for part := range jsonParts(text) {
		line.Reset()
		if json.Compact(&line, part) == nil {
			part = line.Bytes()
		}
		if err := emit(part); err != nil {
			return "", err
		}
	}
	return "", nil
}

// checkObject refuses what is not one object on one line, though it might pass for NDJSON.
func checkObject(text []byte) error {
	switch {
	case bytes.HasPrefix(text, []byte("{")) && bytes.IndexByte(text, '\n') < 0:
		return nil
	case json.Valid(text):
		return errors.New("an event must be a JSON object")
	}
	return fmt.Errorf("invalid JSON: %w", json.Unmarshal(text, new(json.RawMessage)))
}

func readLine(text []byte, emit func([]byte) error) (string, error) {
	if text == nil {
		return "", nil
	}
	text = bytes.TrimSuffix(bytes.TrimSuffix(text, []byte("\n")), []byte("\r"))
	return "", emit(append(appendText([]byte(`{"body":`), string(text)), '}'))
}

// otlp reads an export request. One in protobuf never begins with a brace, but may with a line end and a brace.
func otlp(inProtobuf, inJSON event.Body) format {
	return func(data []byte, emit func([]byte) error) (string, error) {
		body := inProtobuf
		if bytes.HasPrefix(bytes.TrimLeft(data, event.ByteOrderMark+" \t\r"), []byte("{")) || json.Valid(data) {
			body, data = inJSON, bytes.Clone(data)
			event.RepairJSON(data)
		}
		body.Data = data
		notes, err := event.Lines(body, func(line []byte) error { return emit(bytes.TrimSpace(line)) })
		if notes.Rejected > 0 {
			return fmt.Sprintf("%d of its records were left out, the first because %s", notes.Rejected, notes.Reason), err
		}
		return "", err
	}
}

// appendDated gives an event that has no time its message's, which is not that of its arrival when a backlog is read.
func appendDated(dst []byte, r *kgo.Record, object []byte) []byte {
	dst = appendTime(dst, r)
	if len(bytes.TrimSpace(object[1:])) > len("}") && !bytes.Contains(object, []byte(`"time"`)) && !bytes.Contains(object, []byte(`\u`)) {
		return append(dst, object[1:]...)
	}
	_ = event.Members(object, func(name, value []byte) { // it has been checked
		if string(name) != block.TimeField { // which has no value
			dst = append(append(append(appendText(dst, string(name)), ':'), value...), ',')
		}
	})
	return append(bytes.TrimSuffix(dst, []byte(",")), '}')
}

// appendTime opens an object, with the message's time and a comma if it has a time.
func appendTime(dst []byte, r *kgo.Record) []byte {
	if year := r.Timestamp.Year(); year < 2000 || year > 2260 {
		return append(dst, '{')
	}
	return append(strconv.AppendInt(append(dst, `{"time":`...), r.Timestamp.UnixMilli(), 10), ',')
}

func appendText(dst []byte, text string) []byte { return value.AppendJSON(dst, value.String(text)) }

// appendUnparsed writes the event that stands for a message, or a part of one, with up to keep of its bytes.
// None of its strings has more than valueBytes.
func appendUnparsed(dst []byte, r *kgo.Record, reason string, text []byte, keep, valueBytes int) []byte {
	cut := func(s string) string { return strings.ToValidUTF8(s[:min(len(s), valueBytes)], "") }
	dst = appendText(append(appendTime(dst, r), `"shardlog.error":`...), cut(reason))
	dst = appendText(append(dst, `,"kafka.topic":`...), cut(r.Topic))
	dst = fmt.Appendf(dst, `,"kafka.partition":%d,"kafka.offset":%d`, r.Partition, r.Offset)
	var field, content string
	if utf8.Valid(text) {
		field, content = `,"body":`, cut(string(text[:min(keep, len(text))]))
		keep = len(content)
	} else {
		keep = min(keep, len(text), base64.StdEncoding.DecodedLen(valueBytes))
		field, content = `,"shardlog.base64":`, base64.StdEncoding.EncodeToString(text[:keep])
	}
	if keep < len(text) {
		dst = fmt.Appendf(dst, `,"shardlog.cut_bytes":%d`, len(text)-keep)
	}
	return append(appendText(append(dst, field...), content), "}\n"...)
}
