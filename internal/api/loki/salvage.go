package loki

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/api/intake"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/event"
)

// The fields of an entry that could not be saved as it came.
const errorField, restField = "shardlog.error", "shardlog.rest"

// salvage rewrites an event that would be refused. Loki's reply has no way to say that one entry was left
// out and the others saved, so every entry is kept, and says itself what was wrong. What can't be a field
// goes into restField as JSON text. Strings are cut to valueBytes.
func salvage(line []byte, fault *apierr.Error, valueBytes int) []byte {
	const maxNameBytes = 256
	out := []byte{'{'}
	add := func(name, text string) {
		out = append(value.AppendJSON(out, value.String(name)), ':')
		out = append(value.AppendJSON(out, value.String(strings.ToValidUTF8(text[:min(len(text), valueBytes)], ""))), ',')
	}
	var fields map[string]json.RawMessage
	var rest []string
	if json.Unmarshal(line, &fields) != nil {
		add("body", string(line)) // It is nested past any use.
	}
	kept := 0
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		var text string
		fits := fields[name][0] == '"' && json.Unmarshal(fields[name], &text) == nil
		switch name {
		case "body":
		case "time":
			_, err := event.ParseTime(fields[name])
			fits = err == nil
		default:
			fits = fits && fault != intake.ErrTooManyNames && len(name) <= maxNameBytes && kept < event.MaxEventFields/2 && name != errorField && name != restField
		}
		if fits {
			add(name, text)
			kept++
		} else {
			rest = append(rest, string(value.AppendJSON(nil, value.String(name)))+":"+string(fields[name]))
		}
	}
	if rest != nil {
		add(restField, "{"+strings.Join(rest, ",")+"}")
	}
	add(errorField, fault.Message)
	return append(out[:len(out)-1], "}\n"...)
}
