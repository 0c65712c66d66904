package loki

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"strconv"

	"github.com/lanternwatch/shardlog/internal/api/intake"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
)

// itemBytes is about what decoding takes for each item of an array or an object.
const itemBytes = 96

// readJSON reads {"streams": [{"stream": {labels}, "values": [["nanoseconds", "line", {metadata}]]}]}.
func readJSON(body []byte, events *eventWriter) error {
	if err := events.memory.Grow(2*len(body) + itemBytes*intake.CountOutsideStrings(body, ',')); err != nil {
		return err
	}
	intake.MendUTF8(body)
	intake.MendSurrogates(body)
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
	for _, stream := range request.Streams {
		if stream.Entries != nil {
			return apierr.New(apierr.BadRequest, `a stream has "stream" and "values", and no "entries"`)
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

var errBadEntry = apierr.New(apierr.BadRequest, `an entry must be ["NANOSECONDS", "LINE"], with an object of metadata or without`)

func addJSONEntry(entry []json.RawMessage, events *eventWriter) error {
	if len(entry) < 2 || len(entry) > 3 || entry[1][0] != '"' {
		return errBadEntry
	}
	nanos, err := strconv.ParseInt(string(bytes.Trim(entry[0], `"`)), 10, 64)
	if err != nil {
		nanos = badTime
	}
	var metadata map[string]json.RawMessage
	if len(entry) == 3 && json.Unmarshal(entry[2], &metadata) != nil {
		return errBadEntry
	}
	return events.addEntry(nanos, entry[1], fieldsOf(metadata))
}

// fieldsOf keeps values that are not strings, which some shippers send, as they are.
func fieldsOf(object map[string]json.RawMessage) (fields []field) {
	for _, name := range slices.Sorted(maps.Keys(object)) {
		// Outside a string a newline is only white space, but it would end the event's line.
		fields = append(fields, field{name, bytes.ReplaceAll(object[name], []byte("\n"), nil)})
	}
	return fields
}
