package sql

import (
	"slices"
	"strconv"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql/jsontext"
)

// The functions that make a changed copy of a JSON value.

func init() {
	for prefix, kind := range map[string]DeclaredKind{"json": JSON, "jsonb": JSONB} {
		define(prefix+"_strip_nulls", 1, 1, nil, func(t *translator, args []*Expr) *Expr {
			return t.declareAs(t.call("json_strip_nulls", stripNulls, t.asJSON(args[0])), kind)
		})
		define(prefix+"_object", 2, 2, nil, func(t *translator, args []*Expr) *Expr {
			return t.declareAs(t.call("json_object", objectFromArrays, t.asArray(args[0]), t.asArray(args[1])), kind)
		})
	}
	define("jsonb_pretty", 1, 1, nil, func(t *translator, args []*Expr) *Expr { return t.call("json_pretty", prettyJSON, t.asJSON(args[0])) })
	define("jsonb_set", 3, 4, takes(tAny, tAny, tAny, tBool), func(t *translator, args []*Expr) *Expr {
		whole, path, part := t.asJSON(args[0]), t.path(args[1]), t.asJSON(args[2])
		whole = t.withGap(whole, uncheckedPath, path)
		creating, replacing := t.call("json_set", settingJSON(true), whole, path, part), t.call("json_replace", settingJSON(false), whole, path, part)
		if len(args) == 3 {
			return creating
		}
		return t.choose([]*Expr{args[3], t.not(args[3])}, []*Expr{creating, replacing, t.null(tAny)})
	})
}

// path reads e as the steps of a JSON path.
func (b *builder) path(e *Expr) *Expr { return b.withCaveat(b.asArray(e), spacedIndex) }

var stripNulls = limited(oneString, tString, alwaysJSONB, func(v, _, _ value.Value) (value.Value, problem) {
	return foundText(jsontext.WithoutNulls(v.Str()))
})

var prettyJSON = limited(oneString, tString, nil, func(v, _, _ value.Value) (value.Value, problem) {
	text, fits := jsontext.Pretty(v.Str())
	if !fits {
		return value.Null, pastLimit
	}
	return value.String(text), noProblem
})

var objectFromArrays = limited(twoStrings, tString, alwaysJSONB, func(keys, values, _ value.Value) (value.Value, problem) {
	names, texts := slices.Collect(jsontext.Elements(keys.Str())), slices.Collect(jsontext.Elements(values.Str()))
	if len(names) != len(texts) || slices.Contains(names, "null") {
		return value.Null, unsuitableValue
	}
	members := make([]jsontext.Pair, len(names))
	for i, name := range names {
		members[i] = jsontext.Pair{Key: jsonToText(name).Str(), Value: texts[i]}
		if texts[i] != "null" {
			members[i].Value = jsontext.Quote(jsonToText(texts[i]).Str())
		}
	}
	return foundText(jsontext.ObjectOf(members))
})

// settingJSON is jsonb_set. With create, the path's last step need not exist yet.
func settingJSON(create bool) *function {
	return limited(takes(tString, tString, tString), tString, alwaysJSONB, func(whole, path, part value.Value) (value.Value, problem) {
		return changeAtPath(whole.Str(), path.Str(), part.Str(), create)
	})
}

var jsonWithoutPath = limited(twoStrings, tString, alwaysJSONB, func(whole, path, _ value.Value) (value.Value, problem) {
	return changeAtPath(whole.Str(), path.Str(), "", false)
})

var jsonWithoutKeys = limited(twoStrings, tString, alwaysJSONB, func(whole, keys, _ value.Value) (value.Value, problem) {
	unwanted := map[string]bool{}
	for key := range jsontext.Elements(keys.Str()) {
		unwanted[key] = jsontext.KindOf(key) == jsontext.String
	}
	switch text := whole.Str(); jsontext.KindOf(text) {
	case jsontext.Object:
		return foundText(jsontext.ObjectOf(slices.DeleteFunc(membersOf(text), func(m jsontext.Pair) bool { return unwanted[jsontext.Quote(m.Key)] })))
	case jsontext.Array:
		return foundText(jsontext.ArrayOf(slices.DeleteFunc(slices.Collect(jsontext.Elements(text)), func(e string) bool { return unwanted[e] })))
	}
	return value.Null, unsuitableValue
})

// changeAtPath puts part at the end of a path, or if part is "", removes what is there.
func changeAtPath(whole, path, part string, create bool) (value.Value, problem) {
	var steps []string
	for step := range jsontext.Elements(path) {
		if step == "null" {
			return value.Null, unsuitableValue
		}
		steps = append(steps, jsonToText(step).Str())
	}
	if jsontext.KindOf(whole) < jsontext.Array {
		return value.Null, unsuitableValue
	}
	changed, ok := withPart(whole, steps, part, create)
	switch {
	case !ok:
		return value.Null, unsuitableValue
	case len(changed) > jsontext.MaxBytes || !jsontext.Valid(changed): // It may now be nested too deeply.
		return value.Null, pastLimit
	}
	return value.String(changed), noProblem
}

// withPart fails if a step into an array is not a number.
func withPart(text string, steps []string, part string, create bool) (changed string, ok bool) {
	if len(steps) == 0 || jsontext.KindOf(text) < jsontext.Array {
		return text, true
	}
	isLast := len(steps) == 1
	if jsontext.KindOf(text) == jsontext.Object {
		old := jsontext.Member(text, steps[0])
		if old == "" && !(isLast && create) {
			return text, true
		}
		members := slices.DeleteFunc(membersOf(text), func(m jsontext.Pair) bool { return m.Key == steps[0] })
		ok = true
		if !isLast {
			part, ok = withPart(old, steps[1:], part, create)
		}
		if part != "" {
			members = append(members, jsontext.Pair{Key: steps[0], Value: part})
		}
		return jsontext.ObjectOf(members), ok
	}

	index, err := strconv.Atoi(strings.TrimLeft(steps[0], arraySpace))
	elements := slices.Collect(jsontext.Elements(text))
	if index < 0 {
		index += len(elements)
	}
	ok = err == nil
	switch exists := index >= 0 && index < len(elements); {
	case !ok:
	case !exists && isLast && create:
		elements = slices.Insert(elements, min(max(index, 0), len(elements)), part)
	case !exists:
	case !isLast:
		elements[index], ok = withPart(elements[index], steps[1:], part, create)
	case part == "":
		elements = slices.Delete(elements, index, index+1)
	default:
		elements[index] = part
	}
	return jsontext.ArrayOf(elements), ok
}
