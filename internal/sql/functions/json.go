package functions

import (
	"slices"
	"strconv"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/jsontext"
)

// A JSON value is a string that holds canonical JSON text, in an expression that
// is declared JSON or JSONB. asJSON is the one way to get such an expression from
// another, so the functions here need not check their text again.

var alwaysJSONB = sql.Always(sql.Declared{Kind: sql.JSONB})

// foundText returns a part of a JSON text, which is "" if there is none.
func foundText(text string) (value.Value, sql.Problem) {
	if text == "" {
		return value.Null, sql.NoProblem
	}
	return sql.WithinLimit(value.String(text))
}

// Limited makes a function over JSON or arrays. Those have limits, and so are not for deletes.
func Limited(params []value.Type, result value.Type, declares sql.Declaration, eval func(a, b, c value.Value) (value.Value, sql.Problem)) *sql.Function {
	return &sql.Function{Params: params, Result: result, Declares: declares, OnNull: sql.NullIsTooLarge, EvalChecked: eval}
}

// ParseJSON is a cast to jsonb, followed by -> for each key.
func ParseJSON(keys []string) *sql.Function {
	return Limited(takes(tAny, tString), tString, alwaysJSONB, func(v, _, _ value.Value) (value.Value, sql.Problem) {
		if v.Kind() != value.KindString {
			return sql.CanonicalAt(sql.ScalarToJSON(v), keys)
		}
		return sql.CanonicalAt(v.Str(), keys)
	})
}

var (
	ScalarAsJSON = Limited(takes(tAny), tString, alwaysJSONB, func(v, _, _ value.Value) (value.Value, sql.Problem) {
		if len(v.Str()) > jsontext.MaxBytes {
			return value.Null, sql.PastLimit
		}
		return sql.WithinLimit(value.String(sql.ScalarToJSON(v)))
	})
	FieldAsJSON     = Limited(takes(tAny), tString, alwaysJSONB, func(v, _, _ value.Value) (value.Value, sql.Problem) { return sql.FieldToJSON(v) })
	TimestampAsJSON = Writing(tTime, func(t value.Value) string { return sql.GoTime(t).Format(`"2006-01-02T15:04:05.999999999"`) })
)

// JSONToText is what ->> does after ->.
func JSONToText(text string) value.Value {
	switch jsontext.KindOf(text) {
	case jsontext.Null:
		return value.Null
	case jsontext.String:
		return value.String(jsontext.Unquote(text))
	}
	return value.String(text)
}

var (
	JSONAsText = Limited(OneString, tString, nil, func(v, _, _ value.Value) (value.Value, sql.Problem) { return JSONToText(v.Str()), sql.NoProblem })
	JSONChild  = Limited(takes(tString, tAny), tString, LikeArgument, func(v, key, _ value.Value) (value.Value, sql.Problem) {
		switch key.Kind() {
		case value.KindString:
			return foundText(jsontext.Member(v.Str(), key.Str()))
		case value.KindInt:
			index, _ := Count(key)
			if jsontext.KindOf(v.Str()) < jsontext.Array && (index == 0 || index == -1) {
				return v, sql.NoProblem // PostgreSQL keeps a scalar as an array of one.
			}
			return foundText(jsontext.Element(v.Str(), index))
		}
		return value.Null, sql.UnsuitableValue
	})
	JSONAlongPath = Limited(TwoStrings, tString, LikeArgument, func(v, path, _ value.Value) (value.Value, sql.Problem) {
		text := v.Str()
		for step := range jsontext.Elements(path.Str()) {
			if text == "" || step == "null" {
				return value.Null, sql.NoProblem
			}
			text = jsontext.Step(text, JSONToText(step).Str())
		}
		return foundText(text)
	})
)

var RewrittenJSON = &sql.Caveat{
	Name:     "any_spacing",
	Applies:  func(v, _ value.Value) bool { return jsontext.KindOf(v.Str()) >= jsontext.Array },
	Sentence: "%s is written as jsonb is. PostgreSQL's json has other spacing, and keeps keys in their order. Use jsonb",
}

var IndexedScalar = &sql.Caveat{
	Name: "maybe_scalar",
	Applies: func(v, index value.Value) bool {
		return !v.IsNull() && index.IsNumber() && jsontext.KindOf(v.Str()) < jsontext.Array
	},
	Sentence: "%s is a scalar, and was indexed as an array of one, as jsonb is. PostgreSQL's json gives NULL. Use jsonb",
}

var SpacedIndex = &sql.Caveat{
	Name: "maybe_index",
	Applies: func(path, _ value.Value) bool {
		for element := range jsontext.Elements(path.Str()) {
			step := JSONToText(element).Str()
			trimmed := strings.TrimLeft(step, sql.ArraySpace)
			_, err := strconv.Atoi(trimmed)
			if trimmed != step && err == nil {
				return true
			}
		}
		return false
	},
	Sentence: "the path %s has a number after a space, which is only a key here. PostgreSQL also takes it for an array's index. Remove the space",
}

// A test of containment compares the parts of two values in pairs. These bound the
// length of the whole, times that of the part and times its number of items.
const maxBytePairs, maxItemPairs = 1 << 28, 1 << 24

func containment(test func(whole, part string) bool) *sql.Function {
	return Limited(TwoStrings, tBool, nil, func(whole, part, _ value.Value) (value.Value, sql.Problem) {
		if len(whole.Str())*len(part.Str()) > maxBytePairs || len(whole.Str())*strings.Count(part.Str(), ",") > maxItemPairs {
			return value.Null, sql.PastLimit
		}
		return value.Bool(test(whole.Str(), part.Str())), sql.NoProblem
	})
}

var (
	JSONContains       = containment(jsontext.Contains)
	JSONContainsNested = containment(jsontext.ContainsNested)
	JSONHas            = containment(jsontext.Has)
	JSONOrder          = Limited(TwoStrings, tNumber, AlwaysInteger, func(a, b, _ value.Value) (value.Value, sql.Problem) {
		return value.Int(int64(jsontext.Compare(a.Str(), b.Str()))), sql.NoProblem
	})
	JSONConcat = Limited(TwoStrings, tString, alwaysJSONB, func(a, b, _ value.Value) (value.Value, sql.Problem) {
		return foundText(concatJSON(a.Str(), b.Str()))
	})
	JSONWithout = Limited(takes(tString, tAny), tString, alwaysJSONB, func(v, key, _ value.Value) (value.Value, sql.Problem) {
		rest := withoutChild(v.Str(), key)
		if rest == "" {
			return value.Null, sql.UnsuitableValue
		}
		return value.String(rest), sql.NoProblem
	})
)

func membersOf(objects ...string) (members []jsontext.Pair) {
	for _, object := range objects {
		for key, member := range jsontext.Members(object) {
			members = append(members, jsontext.Pair{Key: key, Value: member})
		}
	}
	return members
}

// concatJSON merges two objects. Anything else it joins as arrays.
func concatJSON(a, b string) string {
	if jsontext.KindOf(a) == jsontext.Object && jsontext.KindOf(b) == jsontext.Object {
		return jsontext.ObjectOf(membersOf(a, b))
	}
	var insides []string
	for _, text := range []string{a, b} {
		if jsontext.KindOf(text) == jsontext.Array {
			text = text[1 : len(text)-1]
		}
		if text != "" {
			insides = append(insides, text)
		}
	}
	return jsontext.ArrayOf(insides)
}

// withoutChild is the operator -. It returns "" if that does not apply.
func withoutChild(text string, key value.Value) string {
	elements := slices.Collect(jsontext.Elements(text))
	switch kind := jsontext.KindOf(text); {
	case kind == jsontext.Object && key.Kind() == value.KindString:
		return jsontext.ObjectOf(slices.DeleteFunc(membersOf(text), func(m jsontext.Pair) bool { return m.Key == key.Str() }))
	case kind == jsontext.Array && key.Kind() == value.KindString:
		quoted := jsontext.Quote(key.Str())
		return jsontext.ArrayOf(slices.DeleteFunc(elements, func(element string) bool { return element == quoted }))
	case kind == jsontext.Array && key.Kind() == value.KindInt:
		i, _ := Count(key)
		if i < 0 {
			i += len(elements)
		}
		if i >= 0 && i < len(elements) {
			elements = slices.Delete(elements, i, i+1)
		}
		return jsontext.ArrayOf(elements)
	}
	return ""
}

var (
	JSONTypeOf = Limited(OneString, tString, nil, func(v, _, _ value.Value) (value.Value, sql.Problem) {
		return value.String(jsontext.KindOf(v.Str()).String()), sql.NoProblem
	})
	JSONArrayLength = Limited(OneString, tNumber, AlwaysInteger, func(v, _, _ value.Value) (value.Value, sql.Problem) {
		if jsontext.KindOf(v.Str()) != jsontext.Array {
			return value.Null, sql.UnsuitableValue
		}
		return value.Int(int64(jsontext.Length(v.Str()))), sql.NoProblem
	})
	JSONPair = Limited(TwoStrings, tString, alwaysJSONB, func(key, member, _ value.Value) (value.Value, sql.Problem) {
		return foundText(jsontext.ObjectOf([]jsontext.Pair{{Key: key.Str(), Value: member.Str()}}))
	})
)

var StripNulls = Limited(OneString, tString, alwaysJSONB, func(v, _, _ value.Value) (value.Value, sql.Problem) {
	return foundText(jsontext.WithoutNulls(v.Str()))
})

var PrettyJSON = Limited(OneString, tString, nil, func(v, _, _ value.Value) (value.Value, sql.Problem) {
	text, fits := jsontext.Pretty(v.Str())
	if !fits {
		return value.Null, sql.PastLimit
	}
	return value.String(text), sql.NoProblem
})

var ObjectFromArrays = Limited(TwoStrings, tString, alwaysJSONB, func(keys, values, _ value.Value) (value.Value, sql.Problem) {
	names, texts := slices.Collect(jsontext.Elements(keys.Str())), slices.Collect(jsontext.Elements(values.Str()))
	if len(names) != len(texts) || slices.Contains(names, "null") {
		return value.Null, sql.UnsuitableValue
	}
	members := make([]jsontext.Pair, len(names))
	for i, name := range names {
		members[i] = jsontext.Pair{Key: JSONToText(name).Str(), Value: texts[i]}
		if texts[i] != "null" {
			members[i].Value = jsontext.Quote(JSONToText(texts[i]).Str())
		}
	}
	return foundText(jsontext.ObjectOf(members))
})

// SettingJSON is jsonb_set. With create, the path's last step need not exist yet.
func SettingJSON(create bool) *sql.Function {
	return Limited(takes(tString, tString, tString), tString, alwaysJSONB, func(whole, path, part value.Value) (value.Value, sql.Problem) {
		return changeAtPath(whole.Str(), path.Str(), part.Str(), create)
	})
}

var JSONWithoutPath = Limited(TwoStrings, tString, alwaysJSONB, func(whole, path, _ value.Value) (value.Value, sql.Problem) {
	return changeAtPath(whole.Str(), path.Str(), "", false)
})

var JSONWithoutKeys = Limited(TwoStrings, tString, alwaysJSONB, func(whole, keys, _ value.Value) (value.Value, sql.Problem) {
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
	return value.Null, sql.UnsuitableValue
})

// changeAtPath puts part at the end of a path, or if part is "", removes what is there.
func changeAtPath(whole, path, part string, create bool) (value.Value, sql.Problem) {
	var steps []string
	for step := range jsontext.Elements(path) {
		if step == "null" {
			return value.Null, sql.UnsuitableValue
		}
		steps = append(steps, JSONToText(step).Str())
	}
	if jsontext.KindOf(whole) < jsontext.Array {
		return value.Null, sql.UnsuitableValue
	}
	changed, ok := withPart(whole, steps, part, create)
	switch {
	case !ok:
		return value.Null, sql.UnsuitableValue
	case len(changed) > jsontext.MaxBytes || !jsontext.Valid(changed): // It may now be nested too deeply.
		return value.Null, sql.PastLimit
	}
	return value.String(changed), sql.NoProblem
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

	index, err := strconv.Atoi(strings.TrimLeft(steps[0], sql.ArraySpace))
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

// FieldType is typeof for a field and its DerivedHasMembers. It is NULL only if the event has neither.
var FieldType = &sql.Function{Params: takes(tAny, tAny), Result: tString, AcceptsNull: true, OnNull: sql.NullIsPlain,
	Eval: func(v, hasMembers, _ value.Value) value.Value {
		switch {
		case !v.IsNull():
			return value.String(v.Type().String())
		case !hasMembers.IsNull():
			return value.String("object")
		}
		return value.Null
	}}
