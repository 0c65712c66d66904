package loki

import (
	"encoding/json"
	"strconv"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
)

// The reference_* files are a second decoder, which the product's is compared with. It was
// once the product's own, and writes each entry as JSON.

// field is a label, or an item of an entry's structured metadata.
type field struct {
	name  string
	value json.RawMessage
}

func textField(name, text string) field {
	return field{name, value.AppendJSON(nil, value.String(text))}
}

// maxItems bounds the labels of a stream, and the metadata of an entry. No shipper sends so many.
const maxItems = 4 * event.MaxEventFields

var errTooManyFields = apierr.New(apierr.BadEvent, "an entry has more than %d labels or items of metadata", maxItems)

// timeOf takes what should be nanoseconds. Zero stands for no time.
func timeOf(nanos int64) value.Value {
	if nanos == 0 {
		return value.Value{}
	}
	return value.Time(event.RepairNanos(nanos))
}

// eventWriter writes each entry as a line of JSON. What it writes depends on the request alone.
type eventWriter struct {
	memory *intake.Reservation
	out    []byte
	// labels is the present stream's part of each event, and labelNames the names in it.
	labels     []byte
	labelNames map[string]bool
}

// appendField puts prefix before a name that is taken. If that is taken too, it also gets a number after it.
func appendField(dst []byte, f field, prefix string, own, others map[string]bool) []byte {
	if f.name == "" || f.name == "time" || f.name == "body" || others[f.name] {
		f.name = prefix + f.name
	}
	if own[f.name] || others[f.name] {
		taken := f.name
		for n := len(own); own[f.name] || others[f.name]; n++ {
			f.name = taken + "_" + strconv.Itoa(n)
		}
	}
	own[f.name] = true
	dst = value.AppendJSON(append(dst, ','), value.String(f.name))
	return append(append(dst, ':'), f.value...)
}

func (w *eventWriter) startStream(labels []field) error {
	if len(labels) > maxItems {
		return errTooManyFields
	}
	w.labels, w.labelNames = w.labels[:0], map[string]bool{}
	for _, label := range labels {
		w.labels = appendField(w.labels, label, "labels.", w.labelNames, nil)
	}
	return nil
}

// addEntry takes the line as a JSON string. An entry with no time gets that of its arrival.
func (w *eventWriter) addEntry(at value.Value, line json.RawMessage, metadata []field) (err error) {
	const (
		fixedBytes   = 64 // for the time, and the names time and body
		maxEscapeLen = len(`\u0000`)
	)
	size := fixedBytes + len(line) + len(w.labels)
	if at.Kind() == value.KindString {
		size += maxEscapeLen * len(at.Str())
	}
	for _, f := range metadata {
		size += len(`,"metadata._10000":`) + maxEscapeLen*len(f.name) + len(f.value)
	}
	w.out, err = w.memory.Extend(w.out, size)
	if err != nil {
		return err
	}
	w.out = append(append(w.out, `{"body":`...), line...)
	if !at.IsNull() {
		w.out = value.AppendJSON(append(w.out, `,"time":`...), at)
	}
	w.out = append(w.out, w.labels...)
	names := map[string]bool{}
	for _, f := range metadata {
		w.out = appendField(w.out, f, "metadata.", names, w.labelNames)
	}
	w.out = append(w.out, "}\n"...)
	if len(w.out) > event.MaxBodyBytes {
		return intake.ErrTooLarge
	}
	return nil
}
