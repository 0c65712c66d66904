package loki

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"strconv"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/event"
)

// readJSON reads {"streams": [{"stream": {labels}, "values": [["nanoseconds", "line", {metadata}]]}]}.
func readJSON(body []byte, events *eventWriter) error {
	event.RepairJSON(body)
	var request struct {
		Streams []struct {
			Stream map[string]json.RawMessage
			Values [][]json.RawMessage
			// Entries is from an older form of the request, which must not pass for an empty stream.
			Entries json.RawMessage
		}
	}
	if err := json.Unmarshal(body, &request); err != nil || request.Streams == nil {
		return apierr.New(apierr.BadRequest, `the body must be {"streams": [{"stream": {…}, "values": [["NANOSECONDS", "LINE"]]}]}`)
	}
	namesChecked := false
	for _, stream := range request.Streams {
		if stream.Entries != nil {
			return apierr.New(apierr.BadRequest, `a stream has "stream" and "values", and no "entries"`)
		}
		if !namesChecked && (len(stream.Stream) == 0 || len(stream.Values) == 0) {
			if err := checkStreamNames(body); err != nil {
				return err
			}
			namesChecked = true
		}
		if err := events.startStream(fieldsOf(stream.Stream)); err != nil {
			return err
		}
		for _, entry := range stream.Values {
			if err := addJSONEntry(entry, events); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkStreamNames refuses a request in which labels or entries that seem to be missing may be under another name.
func checkStreamNames(body []byte) (refusal error) {
	var request struct{ Streams []json.RawMessage }
	_ = json.Unmarshal(body, &request) // it has been decoded once
	for _, stream := range request.Streams {
		_ = event.Members(stream, func(name, _ []byte) { // it fails for null, which has no names
			if refusal == nil && !bytes.EqualFold(name, []byte("stream")) && !bytes.EqualFold(name, []byte("values")) {
				refusal = apierr.New(apierr.BadRequest, `a stream has "stream" and "values", and no %.64q`, name)
			}
		})
	}
	return refusal
}

var errBadEntry = apierr.New(apierr.BadRequest, `an entry must be ["NANOSECONDS", "LINE"], with an object of metadata or without`)

func addJSONEntry(entry []json.RawMessage, events *eventWriter) error {
	if len(entry) < 2 || len(entry) > 3 || entry[1][0] != '"' {
		return errBadEntry
	}
	var metadata map[string]json.RawMessage
	if len(entry) == 3 && json.Unmarshal(entry[2], &metadata) != nil {
		return errBadEntry
	}
	return events.addEntry(jsonTime(entry[0]), entry[1], fieldsOf(metadata))
}

// jsonTime leaves what is no time as the text that was sent. Ingest refuses that, and so the entry is salvaged.
func jsonTime(sent json.RawMessage) value.Value {
	text := string(bytes.Trim(sent, `"`))
	if n, err := strconv.ParseInt(text, 10, 64); err == nil && n >= 0 {
		return timeOf(n)
	}
	if nanos, err := event.ParseTime(sent); err == nil && nanos >= event.Year2000 {
		return value.Time(nanos)
	}
	return value.String(text)
}

// fieldsOf keeps values that are not strings, which some shippers send, as they are.
func fieldsOf(object map[string]json.RawMessage) (fields []field) {
	for _, name := range slices.Sorted(maps.Keys(object)) {
		// Outside a string a newline is only white space, but it would end the event's line.
		fields = append(fields, field{name, bytes.ReplaceAll(object[name], []byte("\n"), nil)})
	}
	return fields
}
