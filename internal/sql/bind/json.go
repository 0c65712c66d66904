package bind

import (
	"slices"
	"strconv"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
	"github.com/lanternwatch/shardlog/internal/sql/jsontext"
)

// asJSON casts e to jsonb: a string is read as JSON text.
func (b *builder) asJSON(e *sql.Expr) *sql.Expr {
	switch {
	case e.IsJSON():
		return e
	case e.IsField():
		return b.atPath(fieldPath{field: b.useAsObject(e)})
	case e.Declared.Kind == sql.Array:
		return b.DeclareAs(e, sql.JSONB)
	}
	parsed := b.call("parse_json", functions.ParseJSON(nil), e, b.constant(value.String("")))
	if e.IsConst() && !parsed.IsConst() {
		b.Fail("%s is not valid JSON, or is nested more than %d deep", sql.Abbreviate(e.String()), jsontext.MaxDepth)
	}
	return parsed
}

// toJSON is to_jsonb: a string becomes a JSON string.
func (b *builder) toJSON(e *sql.Expr) *sql.Expr {
	switch {
	case e.IsJSON() || e.Declared.Kind == sql.Array:
		return b.asJSON(e)
	case e.IsField():
		return b.memberAt(b.useAsObject(e))
	case e.Type == tAny:
		return b.call("field_to_json", functions.FieldAsJSON, e)
	}
	return b.scalarJSON(b.warnOfWholes(e, functions.PlacesOfWholes))
}

// scalarJSON writes e as one JSON scalar, by its declared type.
func (b *builder) scalarJSON(e *sql.Expr) *sql.Expr {
	switch d := e.DeclaredType(); {
	case d.Kind == sql.Timestamp:
		return b.DeclareAs(b.call("timestamp_to_json", functions.TimestampAsJSON, e), sql.JSONB)
	case d.Kind == sql.Numeric && d.Scale > 0:
		return b.DeclareAs(b.asText(e), sql.JSONB)
	case d.Kind == sql.Date:
		e = b.asText(e)
	case d.Kind == sql.Real || d.Kind == sql.Float:
		return b.asJSON(b.asText(e))
	}
	return b.callOnText("to_json", functions.ScalarAsJSON, e)
}

// orJSONNull turns SQL's NULL into JSON's.
func (b *builder) orJSONNull(e *sql.Expr) *sql.Expr {
	return b.coalesce(e, b.declare(b.constant(value.String("null")), e.Declared))
}

// child is the operator ->.
func (b *builder) child(parent, key *sql.Expr) *sql.Expr {
	parent = b.asJSON(parent)
	path, isInField := b.paths[parent]
	if isInField && isText(key) && len(path.keys) < jsontext.MaxDepth {
		return b.located(path.with(key.Value.Str()), parent.Declared.Kind)
	}
	if parent.Declared.Kind == sql.JSON && key.Type != tString {
		parent = b.withCaveat(parent, functions.IndexedScalar, key)
	}
	return b.call("json_child", functions.JSONChild, b.regroupedForKey(parent, key), key)
}

// descendant is the operator #>.
func (b *builder) descendant(parent, path *sql.Expr) *sql.Expr {
	parent, path = b.asJSON(parent), b.path(path)
	if !isText(path) {
		return b.alongPath(parent, path)
	}
	// Keys are followed one at a time, since they may be parts of a field's name.
	steps := slices.Collect(jsontext.Elements(path.Value.Str()))
	for len(steps) > 0 && steps[0] != "null" {
		key := b.constant(functions.JSONToText(steps[0]))
		_, err := strconv.Atoi(key.Value.Str())
		if err == nil {
			break
		}
		parent, steps = b.child(parent, key), steps[1:]
	}
	if len(steps) == 0 {
		return parent
	}
	return b.alongPath(parent, b.constant(value.String(jsontext.ArrayOf(steps))))
}

func (b *builder) alongPath(parent, path *sql.Expr) *sql.Expr {
	return b.call("json_path", functions.JSONAlongPath, b.regroupedForPath(parent, path), path)
}

// unquoted makes ->> of ->.
func (b *builder) unquoted(e *sql.Expr) *sql.Expr {
	return b.call(unquoteFunction, functions.JSONAsText, b.beforeWritingJSON(e, functions.RewrittenJSON))
}

func (b *builder) beforeWritingJSON(e *sql.Expr, difference *sql.Caveat) *sql.Expr {
	if e.Declared.Kind == sql.JSON {
		return b.withCaveat(e, difference)
	}
	return e
}

var rewrittenText = &sql.Caveat{
	Name:     "any_escapes",
	Applies:  functions.AnyValue,
	Sentence: `%s is written as jsonb is. PostgreSQL's json keeps its spacing, the order of its keys, and escapes such as \u00e9. Use jsonb`,
}

// structuredOperator makes an operator over JSON or arrays, or returns nil if symbol is not one for these operands.
func (b *builder) structuredOperator(symbol string, left, right *sql.Expr) *sql.Expr {
	isArray := left.Declared.Kind == sql.Array || right.Declared.Kind == sql.Array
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
		if left.IsField() && right.Quoted && right.Value.Str() == "{}" && !b.inDelete { // an empty object, or an empty array
			return b.unlessFlattened(fieldPath{field: b.useAsObject(left)}, b.constant(value.Bool(true)), b.arrayContains(left, right))
		}
		if isArray || !left.IsJSON() && !right.IsJSON() && (IsArrayLiteral(left) || IsArrayLiteral(right)) {
			return b.arrayContains(left, right)
		}
		return b.contains(b.asJSON(left), b.asJSON(right))
	case "&&":
		return b.arraysOverlap(left, right)
	case "||":
		if isArray {
			return b.arrayConcatenation(left, right)
		}
		mayBeJSON := func(e *sql.Expr) bool {
			return e.IsJSON() || e.Quoted || e.IsField() && e.Declared.Kind == sql.Undeclared
		}
		if !b.inDelete && (left.IsField() && spellsObject(right) || right.IsField() && spellsObject(left)) {
			return b.mergedOrJoined(left, right)
		}
		if (left.IsJSON() || right.IsJSON()) && mayBeJSON(left) && mayBeJSON(right) {
			if (left.Declared.Kind == sql.JSON || right.Declared.Kind == sql.JSON) && (left.Quoted || right.Quoted) {
				b.failUnlessStored("PostgreSQL joins json and a quoted literal as text; cast it to jsonb to merge them")
			}
			return b.call("json_concat", functions.JSONConcat, b.asJSON(left), b.asJSON(right))
		}
	case "#-":
		whole, path := b.asJSON(left), b.path(right)
		return b.call("json_without_path", functions.JSONWithoutPath, b.withGap(b.regroupedForPath(whole, path), functions.UncheckedPath, path), path)
	case "-":
		if left.IsJSON() && left.Dotted && right.Declared.Kind == sql.Array {
			return b.call("dotted_without_keys", functions.DottedWithoutKeys, left, right)
		}
		if (left.IsJSON() || left.IsField()) && right.Declared.Kind == sql.Array {
			return b.call("json_without_keys", functions.JSONWithoutKeys, b.asJSON(left), right)
		}
		if left.IsJSON() || !b.textual && left.IsField() && spellsOnlyKey(right) {
			return b.call("json_without", functions.JSONWithout, b.regroupedForKey(b.asJSON(left), right), right)
		}
	}
	return nil
}

// mergedOrJoined is || between a field and a quoted object. It gives jsonb if the field is known to hold only objects.
// Otherwise it gives text: an event's object is merged, and any other value is joined.
func (b *builder) mergedOrJoined(left, right *sql.Expr) *sql.Expr {
	onlyObjects := false
	objects := sql.Map([]*sql.Expr{left, right}, func(e *sql.Expr) *sql.Expr {
		if !e.IsField() {
			return b.asJSON(e)
		}
		onlyObjects = b.answers[sql.ObjectQuestion+e.Name] != ""
		return b.rebuilt(b.useAsObject(e))
	})
	merged := b.call("json_concat", functions.JSONConcat, objects...)
	if onlyObjects {
		return merged
	}
	return b.coalesce(b.concatenation(left, right), b.asText(merged))
}

// OnlyEditsJSON reports whether - or || with this operand on its right takes a field on its left for JSON.
func OnlyEditsJSON(symbol string, right *sql.Expr) bool {
	return symbol == "-" && spellsOnlyKey(right) || symbol == "||" && spellsObject(right)
}

// spellsObject reports whether e is a quoted JSON object that has members.
func spellsObject(e *sql.Expr) bool {
	text := jsontext.Trim(e.Value.Str())
	return e.Quoted && strings.HasPrefix(text, "{") && strings.Contains(text, ":") && jsontext.Valid(text)
}

// spellsOnlyKey reports whether e is a quoted literal that no arithmetic could subtract.
func spellsOnlyKey(e *sql.Expr) bool {
	if !e.Quoted {
		return false
	}
	_, isTime := sql.ParseTime(e.Value.Str())
	return !isTime && sql.ParseNumber(e.Value.Str()).IsNull() && sql.ParseInterval(e.Value.Str()).IsNull()
}

func (b *builder) hasKeys(e, keys *sql.Expr, all bool) *sql.Expr {
	if !keys.IsConst() {
		b.Fail("?| and ?& need a constant array")
	}
	var tests []*sql.Expr
	for _, key := range b.constantElements(keys) {
		if !key.IsNull() {
			tests = append(tests, b.hasKey(e, key))
		}
	}
	if tests == nil {
		return b.choose([]*sql.Expr{b.not(b.isNull(e))}, []*sql.Expr{b.constant(value.Bool(all)), b.null(tAny)})
	}
	if all {
		return b.logic(sql.OpAnd, tests...)
	}
	return b.logic(sql.OpOr, tests...)
}

// structuredOrder compares JSON values or arrays, and gives -1, 0 or 1. It returns nil for other operands.
func (b *builder) structuredOrder(left, right *sql.Expr) *sql.Expr {
	switch {
	case left.IsJSON() || right.IsJSON():
		return b.call("json_order", functions.JSONOrder, b.asJSON(left), b.asJSON(right))
	case left.Declared.Kind == sql.Array || right.Declared.Kind == sql.Array:
		left, right = b.arraysAlike(left, right)
		return b.call("array_order", functions.ArrayOrder, left, right)
	}
	return nil
}

// structuredAlike casts all alternative results to JSON, or to an array, if one of them is that.
func (b *builder) structuredAlike(results []*sql.Expr) []*sql.Expr {
	i := slices.IndexFunc(results, (*sql.Expr).IsStructured)
	if i < 0 {
		return results
	}
	alike, common := make([]*sql.Expr, len(results)), results[i].Declared
	for j, e := range results {
		if results[i].IsJSON() {
			alike[j] = b.asJSON(e)
		} else {
			_, alike[j] = b.arraysAlike(results[i], e)
		}
	}
	if common.Kind == sql.Array {
		common = commonArray(alike...)
	}
	for j, e := range alike {
		alike[j] = b.declare(e, common)
	}
	return alike
}

func (b *builder) pair(key, member *sql.Expr) *sql.Expr {
	return b.call("json_pair", functions.JSONPair, b.asText(key), b.orJSONNull(b.toJSON(member)))
}

func (b *builder) buildObject(args []*sql.Expr) *sql.Expr {
	if len(args)%2 != 0 {
		b.Fail("an object is built from keys and values in turn")
	}
	pairs := []*sql.Expr{b.asJSON(b.constant(value.String("{}")))}
	for pair := range slices.Chunk(args, 2) {
		pairs = append(pairs, b.pair(pair[0], pair[1]))
	}
	return joinAll(pairs, func(left, right *sql.Expr) *sql.Expr { return b.call("json_concat", functions.JSONConcat, left, right) })
}

func init() {
	for prefix, kind := range map[string]sql.DeclaredKind{"json": sql.JSON, "jsonb": sql.JSONB} {
		define(prefix+"_typeof", 1, 1, nil, func(t *Binder, args []*sql.Expr) *sql.Expr {
			return t.call("json_typeof", functions.JSONTypeOf, t.asJSON(args[0]))
		})
		define(prefix+"_array_length", 1, 1, nil, func(t *Binder, args []*sql.Expr) *sql.Expr {
			return t.call("json_array_length", functions.JSONArrayLength, t.asJSON(args[0]))
		})
		define(prefix+"_extract_path", 2, MaxArguments, nil, func(t *Binder, args []*sql.Expr) *sql.Expr {
			return t.descendant(args[0], t.arrayOf(args[1:]))
		})
		define(prefix+"_extract_path_text", 2, MaxArguments, nil, func(t *Binder, args []*sql.Expr) *sql.Expr {
			return t.unquoted(t.descendant(args[0], t.arrayOf(args[1:])))
		})
		define("to_"+prefix, 1, 1, nil, func(t *Binder, args []*sql.Expr) *sql.Expr { return t.DeclareAs(t.toJSON(args[0]), kind) })
		define(prefix+"_build_object", 0, MaxArguments, nil, func(t *Binder, args []*sql.Expr) *sql.Expr { return t.DeclareAs(t.buildObject(args), kind) })
		define(prefix+"_build_array", 0, MaxArguments, nil, func(t *Binder, args []*sql.Expr) *sql.Expr {
			elements := sql.Map(args, t.toJSON)
			return t.DeclareAs(t.joinElements(elements), kind)
		})
	}
	define("array_to_json", 1, 1, nil, func(t *Binder, args []*sql.Expr) *sql.Expr { return t.DeclareAs(t.asArray(args[0]), sql.JSON) })
	define("jsonb_exists", 2, 2, nil, func(t *Binder, args []*sql.Expr) *sql.Expr { return t.hasKey(t.asJSON(args[0]), args[1]) })
}

// The functions that make a changed copy of a JSON value.

func init() {
	for prefix, kind := range map[string]sql.DeclaredKind{"json": sql.JSON, "jsonb": sql.JSONB} {
		define(prefix+"_strip_nulls", 1, 1, nil, func(t *Binder, args []*sql.Expr) *sql.Expr {
			return t.DeclareAs(t.call("json_strip_nulls", functions.StripNulls, t.asJSON(args[0])), kind)
		})
		define(prefix+"_object", 2, 2, nil, func(t *Binder, args []*sql.Expr) *sql.Expr {
			return t.DeclareAs(t.call("json_object", functions.ObjectFromArrays, t.asArray(args[0]), t.asArray(args[1])), kind)
		})
	}
	define("jsonb_pretty", 1, 1, nil, func(t *Binder, args []*sql.Expr) *sql.Expr {
		return t.call("json_pretty", functions.PrettyJSON, t.asJSON(args[0]))
	})
	define("jsonb_set", 3, 4, takes(tAny, tAny, tAny, tBool), func(t *Binder, args []*sql.Expr) *sql.Expr {
		whole, path, part := t.asJSON(args[0]), t.path(args[1]), t.asJSON(args[2])
		whole = t.withGap(t.regroupedForPath(whole, path), functions.UncheckedPath, path)
		creating, replacing := t.call("json_set", functions.SettingJSON(true), whole, path, part), t.call("json_replace", functions.SettingJSON(false), whole, path, part)
		if len(args) == 3 {
			return creating
		}
		return t.choose([]*sql.Expr{args[3], t.not(args[3])}, []*sql.Expr{creating, replacing, t.null(tAny)})
	})
}

// path reads e as the steps of a JSON path.
func (b *builder) path(e *sql.Expr) *sql.Expr {
	return b.withCaveat(b.asArray(e), functions.SpacedIndex)
}
