package functions

import (
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/jsontext"
)

// EventChild is -> for an event's JSON, whose keys have dots. It gives the field with that name, or else the object of its members.
var EventChild = Limited(takes(tString, tString), tString, LikeArgument, func(event, key, _ value.Value) (value.Value, sql.Problem) {
	var members []jsontext.Pair
	prefix := key.Str() + "."
	for name, text := range jsontext.Members(event.Str()) {
		if name == key.Str() {
			return foundText(text)
		}
		if rest, isMember := strings.CutPrefix(name, prefix); isMember {
			members = append(members, jsontext.Pair{Key: rest, Value: text})
		}
	}
	if members == nil {
		return value.Null, sql.NoProblem
	}
	return foundText(nestedObject(members, 1))
})

// nestedObject makes levels of the dots in some keys. Beside a plain a, the key a.b keeps its dot.
func nestedObject(members []jsontext.Pair, depth int) string {
	isKey := map[string]bool{}
	for _, m := range members {
		isKey[m.Key] = true
	}
	var pairs []jsontext.Pair
	objects := map[string][]jsontext.Pair{}
	for _, m := range members {
		if first, rest, hasDot := strings.Cut(m.Key, "."); hasDot && !isKey[first] && depth < jsontext.MaxDepth/2 {
			objects[first] = append(objects[first], jsontext.Pair{Key: rest, Value: m.Value})
		} else {
			pairs = append(pairs, m)
		}
	}
	for key, inner := range objects {
		pairs = append(pairs, jsontext.Pair{Key: key, Value: nestedObject(inner, depth+1)})
	}
	return jsontext.ObjectOf(pairs)
}
