package jsontext

import (
	"slices"
	"strconv"
	"strings"
)

// An event does not keep whether a name's dots were levels of nesting. So in JSON that was made from one, {"a.b": 1} and
// {"a": {"b": 1}} answer to the same keys. The functions here take canonical values, and a key that is there comes first.

// DottedMember is Member for such a value.
func DottedMember(text, key string) string {
	if member := Member(text, key); member != "" {
		return member
	}
	member, _ := splitOff(text, key)
	return member
}

// splitOff returns what a key finds, or "", and the object's other members.
func splitOff(text, key string) (member string, rest []Pair) {
	var below []Pair
	for name, value := range Members(text) {
		rest = append(rest, Pair{name, value})
	}
	if i := slices.IndexFunc(rest, func(p Pair) bool { return p.Key == key }); i >= 0 {
		member = rest[i].Value
		return member, slices.Delete(rest, i, i+1)
	}
	rest = slices.DeleteFunc(rest, func(p Pair) bool {
		name, isBelow := cutLevels(p.Key, key)
		if isBelow {
			below = append(below, Pair{name, p.Value})
		}
		return isBelow
	})
	if below != nil {
		return nested(below, 1), rest
	}
	for i, p := range rest {
		if inner, isAbove := cutLevels(key, p.Key); isAbove {
			if member, others := splitOff(p.Value, inner); member != "" {
				rest[i].Value = ObjectOf(others)
				return member, rest
			}
		}
	}
	return "", rest
}

// cutLevels returns what follows the levels and a dot in a name.
func cutLevels(name, levels string) (rest string, found bool) {
	rest, found = strings.CutPrefix(name, levels)
	if !found {
		return "", false
	}
	return strings.CutPrefix(rest, ".")
}

// nested makes levels of the dots in some keys. Beside a plain a, the key a.b keeps its dot.
func nested(members []Pair, depth int) string {
	isKey := map[string]bool{}
	for _, m := range members {
		isKey[m.Key] = true
	}
	var pairs []Pair
	objects := map[string][]Pair{}
	for _, m := range members {
		if first, rest, hasDot := strings.Cut(m.Key, "."); hasDot && !isKey[first] && depth < MaxDepth/2 {
			objects[first] = append(objects[first], Pair{rest, m.Value})
		} else {
			pairs = append(pairs, m)
		}
	}
	for key, inner := range objects {
		pairs = append(pairs, Pair{key, nested(inner, depth+1)})
	}
	return ObjectOf(pairs)
}

// Regroup returns the value with the same leaves in which a path, as far as it leads anywhere, is made of plain steps.
// PostgreSQL's own operators can then follow it.
func Regroup(text string, path []string) string {
	if len(path) == 0 || len(path) == 1 && (KindOf(text) != Object || Member(text, path[0]) != "") {
		return text
	}
	if KindOf(text) == Array {
		elements := slices.Collect(Elements(text))
		index, err := strconv.Atoi(path[0])
		if index < 0 {
			index += len(elements)
		}
		if err != nil || index < 0 || index >= len(elements) {
			return text
		}
		elements[index] = Regroup(elements[index], path[1:])
		return ArrayOf(elements)
	}
	member, rest := splitOff(text, path[0])
	if member == "" {
		return text
	}
	return ObjectOf(append(rest, Pair{path[0], Regroup(member, path[1:])}))
}
