package loki

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// The fields of an entry that could not be saved as it came.
const errorField, restField = "shardlog.error", "shardlog.rest"

// A member is an entry's time, its line, a label or an item of metadata.
type member struct {
	// text is its name and its value, as in a JSON object.
	text string
	// fields are those that it gives the event, if it fits one.
	fields []shard.FieldHash
	fits   bool
	// isNew is set if the request's earlier events lack any of them.
	isNew bool
}

// salvage rewrites an event that would be refused. Loki's reply has no way to say that one entry was left
// out and the others saved, so every entry is kept, with all of its fields that can be, and says itself what was wrong.
// The others go into restField as JSON text. Strings are cut to the limit.
func salvage(refused intake.Refused, limits quota.Limits) []byte {
	members := membersOf(refused, limits)
	room := event.MaxEventFields - intake.SpareNames
	kept, rest := []string{stringMember(errorField, refused.Fault.Message, limits)}, []string(nil)
	for _, isNew := range []bool{false, true} {
		for _, m := range members {
			switch {
			case m.isNew != isNew:
			case !m.fits || isNew && refused.Fault == intake.ErrTooManyNames || max(1, len(m.fields)) > room:
				rest = append(rest, m.text)
			default:
				kept, room = append(kept, m.text), room-max(1, len(m.fields))
			}
		}
	}
	slices.Sort(kept)
	slices.Sort(rest)
	if rest != nil {
		kept = append(kept, stringMember(restField, "{"+strings.Join(rest, ",")+"}", limits))
	}
	return []byte("{" + strings.Join(kept, ",") + "}\n")
}

// membersOf returns the time and the line first. The others follow from the outside in, since labels come last in an event.
func membersOf(refused intake.Refused, limits quota.Limits) (members []member) {
	if !json.Valid(refused.Line) { // It is nested past any use.
		return []member{{text: stringMember("body", string(refused.Line), limits), fits: true}}
	}
	var others []member
	uses := map[shard.FieldHash]int{shard.Field{Name: errorField}.Hash(): 1, shard.Field{Name: restField}.Hash(): 1}
	in, scratch := json.NewDecoder(bytes.NewReader(refused.Line)), new(block.Builder)
	for _, _ = in.Token(); in.More(); { // The line is a valid object.
		key, _ := in.Token()
		var raw json.RawMessage
		_ = in.Decode(&raw)
		name, text := key.(string), ""
		m := member{text: quote(name) + ":" + string(raw)}
		if raw[0] == '"' && json.Unmarshal(raw, &text) == nil {
			m.text = stringMember(name, text, limits)
		}
		m.fields, m.fits = intake.FieldsOf([]byte("{"+m.text+"}"), limits, scratch)
		if name == "time" || name == "body" {
			members = append(members, m)
			continue
		}
		m.isNew = slices.ContainsFunc(m.fields, func(f shard.FieldHash) bool { return !refused.Known[f] })
		others = append(others, m)
		for _, f := range m.fields {
			uses[f]++
		}
	}
	for i, m := range others { // Nothing says which of two values for one field is meant.
		others[i].fits = m.fits && !slices.ContainsFunc(m.fields, func(f shard.FieldHash) bool { return uses[f] > 1 })
	}
	for i := range others {
		members = append(members, others[[]int{len(others) - 1 - i/2, i / 2}[i%2]])
	}
	return members
}

func stringMember(name, text string, limits quota.Limits) string {
	return quote(name) + ":" + quote(strings.ToValidUTF8(text[:min(len(text), int(limits.Get(quota.ValueBytes)))], ""))
}

func quote(text string) string { return string(value.AppendJSON(nil, value.String(text))) }
