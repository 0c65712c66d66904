package sql

import (
	"slices"
	"strconv"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql/jsontext"
)

// A JSON value is a string that holds canonical JSON text, in an expression that
// is declared JSON or JSONB. asJSON is the one way to get such an expression from
// another, so the functions here need not check their text again.

var alwaysJSONB = always(Declared{Kind: JSONB})

func (e *Expr) isJSON() bool { return e.Declared.Kind == JSON || e.Declared.Kind == JSONB }

// withinLimit passes on a value that a function has built, unless it is too long.
func withinLimit(v value.Value) (value.Value, problem) {
	if len(v.Str()) > jsontext.MaxBytes {
		return value.Null, pastLimit
	}
	return v, noProblem
}

// foundText returns a part of a JSON text, which is "" if there is none.
func foundText(text string) (value.Value, problem) {
	if text == "" {
		return value.Null, noProblem
	}
	return withinLimit(value.String(text))
}

// limited makes a function over JSON or arrays. Those have limits, and so are not for deletes.
func limited(params []value.Type, result value.Type, declares declaration, eval func(a, b, c value.Value) (value.Value, problem)) *function {
	return &function{params: params, result: result, declares: declares, onNull: tooLarge, evalChecked: eval}
}

// canonicalAt checks any text, and returns the canonical form of what some keys lead to.
func canonicalAt(text string, keys []string) (value.Value, problem) {
	if len(text) > jsontext.MaxBytes {
		return value.Null, pastLimit
	}
	if !jsontext.Valid(text) {
		return value.Null, unsuitableValue
	}
	text = jsontext.Trim(text)
	for _, key := range keys {
		text = jsontext.Member(text, key)
		if text == "" {
			return value.Null, noProblem
		}
	}
	canonical, ok := jsontext.Canonical(text)
	if !ok {
		return value.Null, pastLimit
	}
	return value.String(canonical), noProblem
}

// parseJSON is a cast to jsonb, followed by -> for each key.
func parseJSON(keys []string) *function {
	return limited(takes(tAny, tString), tString, alwaysJSONB, func(v, _, _ value.Value) (value.Value, problem) {
		if v.Kind() != value.KindString {
			return canonicalAt(scalarToJSON(v), keys)
		}
		return canonicalAt(v.Str(), keys)
	})
}

// scalarToJSON writes a value of no declared type.
func scalarToJSON(v value.Value) string {
	switch v.Type() {
	case tAny:
		return "null"
	case tBool:
		return v.String()
	case tNumber:
		return v.Decimal().String()
	case tTime:
		return goTime(v).Format(`"2006-01-02T15:04:05.999999999-07:00"`)
	}
	return jsontext.Quote(v.String())
}

// fieldToJSON is scalarToJSON for a field, in which an array is kept as its text.
func fieldToJSON(v value.Value) (value.Value, problem) {
	if v.Kind() == value.KindString && strings.HasPrefix(v.Str(), "[") {
		array, trouble := canonicalAt(v.Str(), nil)
		if trouble != unsuitableValue {
			return array, trouble
		}
	}
	if len(v.Str()) > jsontext.MaxBytes {
		return value.Null, pastLimit
	}
	return withinLimit(value.String(scalarToJSON(v)))
}

var (
	scalarAsJSON = limited(takes(tAny), tString, alwaysJSONB, func(v, _, _ value.Value) (value.Value, problem) {
		if len(v.Str()) > jsontext.MaxBytes {
			return value.Null, pastLimit
		}
		return withinLimit(value.String(scalarToJSON(v)))
	})
	fieldAsJSON     = limited(takes(tAny), tString, alwaysJSONB, func(v, _, _ value.Value) (value.Value, problem) { return fieldToJSON(v) })
	timestampAsJSON = writing(tTime, func(t value.Value) string { return goTime(t).Format(`"2006-01-02T15:04:05.999999999"`) })
)

// asJSON casts e to jsonb: a string is read as JSON text.
func (b *builder) asJSON(e *Expr) *Expr {
	switch {
	case e.isJSON():
		return e
	case e.isField():
		return b.atPath(fieldPath{field: b.useAsObject(e)})
	case e.Declared.Kind == Array:
		return b.declareAs(e, JSONB)
	}
	parsed := b.call("parse_json", parseJSON(nil), e, b.constant(value.String("")))
	if e.isConst() && !parsed.isConst() {
		b.fail("%s is not valid JSON, or is nested more than %d deep", abbreviate(e.String()), jsontext.MaxDepth)
	}
	return parsed
}

// toJSON is to_jsonb: a string becomes a JSON string.
func (b *builder) toJSON(e *Expr) *Expr {
	switch {
	case e.isJSON() || e.Declared.Kind == Array:
		return b.asJSON(e)
	case e.isField():
		return b.memberAt(b.useAsObject(e))
	case e.Type == tAny:
		return b.call("field_to_json", fieldAsJSON, e)
	}
	return b.scalarJSON(b.warnOfWholes(e, placesOfWholes))
}

// scalarJSON writes e as one JSON scalar, by its declared type.
func (b *builder) scalarJSON(e *Expr) *Expr {
	switch d := e.declared(); {
	case d.Kind == Timestamp:
		return b.declareAs(b.call("timestamp_to_json", timestampAsJSON, e), JSONB)
	case d.Kind == Numeric && d.Scale > 0:
		return b.declareAs(b.asText(e), JSONB)
	case d.Kind == Date:
		e = b.asText(e)
	case d.Kind == Real || d.Kind == Float:
		return b.asJSON(b.asText(e))
	}
	return b.callOnText("to_json", scalarAsJSON, e)
}

// orJSONNull turns SQL's NULL into JSON's.
func (b *builder) orJSONNull(e *Expr) *Expr {
	return b.coalesce(e, b.declare(b.constant(value.String("null")), e.Declared))
}

// jsonToText is what ->> does after ->.
func jsonToText(text string) value.Value {
	switch jsontext.KindOf(text) {
	case jsontext.Null:
		return value.Null
	case jsontext.String:
		return value.String(jsontext.Unquote(text))
	}
	return value.String(text)
}

var (
	jsonAsText = limited(oneString, tString, nil, func(v, _, _ value.Value) (value.Value, problem) { return jsonToText(v.Str()), noProblem })
	jsonChild  = limited(takes(tString, tAny), tString, likeArgument, func(v, key, _ value.Value) (value.Value, problem) {
		switch key.Kind() {
		case value.KindString:
			return foundText(jsontext.Member(v.Str(), key.Str()))
		case value.KindInt:
			index, _ := count(key)
			if jsontext.KindOf(v.Str()) < jsontext.Array && (index == 0 || index == -1) {
				return v, noProblem // PostgreSQL keeps a scalar as an array of one.
			}
			return foundText(jsontext.Element(v.Str(), index))
		}
		return value.Null, unsuitableValue
	})
	jsonAlongPath = limited(twoStrings, tString, likeArgument, func(v, path, _ value.Value) (value.Value, problem) {
		text := v.Str()
		for step := range jsontext.Elements(path.Str()) {
			if text == "" || step == "null" {
				return value.Null, noProblem
			}
			text = jsontext.Step(text, jsonToText(step).Str())
		}
		return foundText(text)
	})
)

// child is the operator ->.
func (b *builder) child(parent, key *Expr) *Expr {
	parent = b.asJSON(parent)
	path, isInField := b.paths[parent]
	if isInField && key.isText() && len(path.keys) < jsontext.MaxDepth {
		return b.located(path.with(key.Value.Str()), parent.Declared.Kind)
	}
	if parent.Declared.Kind == JSON && key.Type != tString {
		parent = b.withCaveat(parent, indexedScalar, key)
	}
	return b.call("json_child", jsonChild, parent, key)
}

// descendant is the operator #>.
func (b *builder) descendant(parent, path *Expr) *Expr {
	parent, path = b.asJSON(parent), b.path(path)
	if !path.isText() {
		return b.call("json_path", jsonAlongPath, parent, path)
	}
	// Keys are followed one at a time, since they may be parts of a field's name.
	steps := slices.Collect(jsontext.Elements(path.Value.Str()))
	for len(steps) > 0 && steps[0] != "null" {
		key := b.constant(jsonToText(steps[0]))
		_, err := strconv.Atoi(key.Value.Str())
		if err == nil {
			break
		}
		parent, steps = b.child(parent, key), steps[1:]
	}
	if len(steps) == 0 {
		return parent
	}
	return b.call("json_path", jsonAlongPath, parent, b.constant(value.String(jsontext.ArrayOf(steps))))
}

// unquoted makes ->> of ->.
func (b *builder) unquoted(e *Expr) *Expr {
	return b.call("json_text", jsonAsText, b.beforeWritingJSON(e, rewrittenJSON))
}

func (b *builder) beforeWritingJSON(e *Expr, difference *caveat) *Expr {
	if e.Declared.Kind == JSON {
		return b.withCaveat(e, difference)
	}
	return e
}

var rewrittenJSON = &caveat{
	name:     "any_spacing",
	applies:  func(v, _ value.Value) bool { return jsontext.KindOf(v.Str()) >= jsontext.Array },
	sentence: "%s is written as jsonb is. PostgreSQL's json has other spacing, and keeps keys in their order. Use jsonb",
}

var rewrittenText = &caveat{
	name:     "any_escapes",
	applies:  anyValue,
	sentence: `%s is written as jsonb is. PostgreSQL's json keeps its spacing, the order of its keys, and escapes such as \u00e9. Use jsonb`,
}

var indexedScalar = &caveat{
	name: "maybe_scalar",
	applies: func(v, index value.Value) bool {
		return !v.IsNull() && index.IsNumber() && jsontext.KindOf(v.Str()) < jsontext.Array
	},
	sentence: "%s is a scalar, and was indexed as an array of one, as jsonb is. PostgreSQL's json gives NULL. Use jsonb",
}

var spacedIndex = &caveat{
	name: "maybe_index",
	applies: func(path, _ value.Value) bool {
		for element := range jsontext.Elements(path.Str()) {
			step := jsonToText(element).Str()
			trimmed := strings.TrimLeft(step, arraySpace)
			_, err := strconv.Atoi(trimmed)
			if trimmed != step && err == nil {
				return true
			}
		}
		return false
	},
	sentence: "the path %s has a number after a space, which is only a key here. PostgreSQL also takes it for an array's index. Remove the space",
}

// A test of containment compares the parts of two values in pairs. These bound the
// length of the whole, times that of the part and times its number of items.
const maxBytePairs, maxItemPairs = 1 << 28, 1 << 24

func containment(test func(whole, part string) bool) *function {
	return limited(twoStrings, tBool, nil, func(whole, part, _ value.Value) (value.Value, problem) {
		if len(whole.Str())*len(part.Str()) > maxBytePairs || len(whole.Str())*strings.Count(part.Str(), ",") > maxItemPairs {
			return value.Null, pastLimit
		}
		return value.Bool(test(whole.Str(), part.Str())), noProblem
	})
}

var (
	jsonContains       = containment(jsontext.Contains)
	jsonContainsNested = containment(jsontext.ContainsNested)
	jsonHas            = containment(jsontext.Has)
	jsonOrder          = limited(twoStrings, tNumber, alwaysInteger, func(a, b, _ value.Value) (value.Value, problem) {
		return value.Int(int64(jsontext.Compare(a.Str(), b.Str()))), noProblem
	})
	jsonConcat = limited(twoStrings, tString, alwaysJSONB, func(a, b, _ value.Value) (value.Value, problem) {
		return foundText(concatJSON(a.Str(), b.Str()))
	})
	jsonWithout = limited(takes(tString, tAny), tString, alwaysJSONB, func(v, key, _ value.Value) (value.Value, problem) {
		rest := withoutChild(v.Str(), key)
		if rest == "" {
			return value.Null, unsuitableValue
		}
		return value.String(rest), noProblem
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
		i, _ := count(key)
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

// structuredOperator makes an operator over JSON or arrays, or returns nil if symbol is not one for these operands.
func (b *builder) structuredOperator(symbol string, left, right *Expr) *Expr {
	isArray := left.Declared.Kind == Array || right.Declared.Kind == Array
	switch symbol {
	case "->":
		return b.child(left, right)
	case "->>":
		return b.unquoted(b.child(left, right))
	case "#>":
		return b.descendant(left, right)
	case "#>>":
		return b.unquoted(b.descendant(left, right))
	case "?":
		return b.hasKey(b.asJSON(left), right)
	case "?|", "?&":
		return b.hasKeys(b.asJSON(left), b.asArray(right), symbol == "?&")
	case "<@":
		return b.structuredOperator("@>", right, left)
	case "@>":
		if isArray || !left.isJSON() && !right.isJSON() && (isArrayLiteral(left) || isArrayLiteral(right)) {
			return b.arrayContains(left, right)
		}
		return b.contains(b.asJSON(left), b.asJSON(right))
	case "&&":
		return b.arraysOverlap(left, right)
	case "||":
		if isArray {
			return b.arrayConcatenation(left, right)
		}
		mayBeJSON := func(e *Expr) bool { return e.isJSON() || e.quoted || e.isField() && e.Declared.Kind == Undeclared }
		if (left.isJSON() || right.isJSON()) && mayBeJSON(left) && mayBeJSON(right) {
			if (left.Declared.Kind == JSON || right.Declared.Kind == JSON) && (left.quoted || right.quoted) {
				b.failUnlessStored("PostgreSQL joins json and a quoted literal as text; cast it to jsonb to merge them")
			}
			return b.call("json_concat", jsonConcat, b.asJSON(left), b.asJSON(right))
		}
	case "#-":
		whole, path := b.asJSON(left), b.path(right)
		return b.call("json_without_path", jsonWithoutPath, b.withGap(whole, uncheckedPath, path), path)
	case "-":
		if (left.isJSON() || left.isField()) && right.Declared.Kind == Array {
			return b.call("json_without_keys", jsonWithoutKeys, b.asJSON(left), right)
		}
		if left.isJSON() {
			return b.call("json_without", jsonWithout, left, right)
		}
	}
	return nil
}

func (b *builder) hasKeys(e, keys *Expr, all bool) *Expr {
	if !keys.isConst() {
		b.fail("?| and ?& need a constant array")
	}
	var tests []*Expr
	for _, key := range b.constantElements(keys) {
		if !key.isNull() {
			tests = append(tests, b.hasKey(e, key))
		}
	}
	if tests == nil {
		return b.choose([]*Expr{b.not(b.isNull(e))}, []*Expr{b.constant(value.Bool(all)), b.null(tAny)})
	}
	if all {
		return b.logic(OpAnd, tests...)
	}
	return b.logic(OpOr, tests...)
}

// structuredOrder compares JSON values or arrays, and gives -1, 0 or 1. It returns nil for other operands.
func (b *builder) structuredOrder(left, right *Expr) *Expr {
	switch {
	case left.isJSON() || right.isJSON():
		return b.call("json_order", jsonOrder, b.asJSON(left), b.asJSON(right))
	case left.Declared.Kind == Array || right.Declared.Kind == Array:
		left, right = b.arraysAlike(left, right)
		return b.call("array_order", arrayOrder, left, right)
	}
	return nil
}

// structuredAlike casts all alternative results to JSON, or to an array, if one of them is that.
func (b *builder) structuredAlike(results []*Expr) []*Expr {
	i := slices.IndexFunc(results, (*Expr).isStructured)
	if i < 0 {
		return results
	}
	alike, common := make([]*Expr, len(results)), results[i].Declared
	for j, e := range results {
		if results[i].isJSON() {
			alike[j] = b.asJSON(e)
		} else {
			_, alike[j] = b.arraysAlike(results[i], e)
		}
	}
	if common.Kind == Array {
		common = commonArray(alike...)
	}
	for j, e := range alike {
		alike[j] = b.declare(e, common)
	}
	return alike
}

func (e *Expr) isStructured() bool { return e.isJSON() || e.Declared.Kind == Array }

var (
	jsonTypeOf = limited(oneString, tString, nil, func(v, _, _ value.Value) (value.Value, problem) {
		return value.String(jsontext.KindOf(v.Str()).String()), noProblem
	})
	jsonArrayLength = limited(oneString, tNumber, alwaysInteger, func(v, _, _ value.Value) (value.Value, problem) {
		if jsontext.KindOf(v.Str()) != jsontext.Array {
			return value.Null, unsuitableValue
		}
		return value.Int(int64(jsontext.Length(v.Str()))), noProblem
	})
	jsonPair = limited(twoStrings, tString, alwaysJSONB, func(key, member, _ value.Value) (value.Value, problem) {
		return foundText(jsontext.ObjectOf([]jsontext.Pair{{Key: key.Str(), Value: member.Str()}}))
	})
)

func (b *builder) pair(key, member *Expr) *Expr {
	return b.call("json_pair", jsonPair, b.asText(key), b.orJSONNull(b.toJSON(member)))
}

func (b *builder) buildObject(args []*Expr) *Expr {
	if len(args)%2 != 0 {
		b.fail("an object is built from keys and values in turn")
	}
	pairs := []*Expr{b.asJSON(b.constant(value.String("{}")))}
	for pair := range slices.Chunk(args, 2) {
		pairs = append(pairs, b.pair(pair[0], pair[1]))
	}
	return joinAll(pairs, func(left, right *Expr) *Expr { return b.call("json_concat", jsonConcat, left, right) })
}

func init() {
	for prefix, kind := range map[string]DeclaredKind{"json": JSON, "jsonb": JSONB} {
		define(prefix+"_typeof", 1, 1, nil, func(t *translator, args []*Expr) *Expr { return t.call("json_typeof", jsonTypeOf, t.asJSON(args[0])) })
		define(prefix+"_array_length", 1, 1, nil, func(t *translator, args []*Expr) *Expr {
			return t.call("json_array_length", jsonArrayLength, t.asJSON(args[0]))
		})
		define(prefix+"_extract_path", 2, maxArguments, nil, func(t *translator, args []*Expr) *Expr {
			return t.descendant(args[0], t.arrayOf(args[1:]))
		})
		define(prefix+"_extract_path_text", 2, maxArguments, nil, func(t *translator, args []*Expr) *Expr {
			return t.unquoted(t.descendant(args[0], t.arrayOf(args[1:])))
		})
		define("to_"+prefix, 1, 1, nil, func(t *translator, args []*Expr) *Expr { return t.declareAs(t.toJSON(args[0]), kind) })
		define(prefix+"_build_object", 0, maxArguments, nil, func(t *translator, args []*Expr) *Expr { return t.declareAs(t.buildObject(args), kind) })
		define(prefix+"_build_array", 0, maxArguments, nil, func(t *translator, args []*Expr) *Expr {
			elements := make([]*Expr, len(args))
			for i, arg := range args {
				elements[i] = t.toJSON(arg)
			}
			return t.declareAs(t.joinElements(elements), kind)
		})
	}
	define("array_to_json", 1, 1, nil, func(t *translator, args []*Expr) *Expr { return t.declareAs(t.asArray(args[0]), JSON) })
	define("jsonb_exists", 2, 2, nil, func(t *translator, args []*Expr) *Expr { return t.hasKey(t.asJSON(args[0]), args[1]) })
}
