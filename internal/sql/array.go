package sql

import (
	"cmp"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql/jsontext"
)

// An array is a string that holds a canonical JSON array, in an expression that
// is declared Array. It has one dimension. The elements of a field's array may be
// of any types, and one that is itself an array or an object is its JSON text.

func arrayDeclared(element *Expr) Declared {
	d := element.declared()
	return Declared{Kind: Array, Scale: d.Scale, ElementType: element.Type, ElementKind: d.Kind}
}

// Element returns the declared type of an Array's elements.
func (d Declared) Element() Declared { return Declared{Kind: d.ElementKind, Scale: d.Scale} }

// ElementValue returns the value of an element of an Array, given its JSON text.
func (d Declared) ElementValue(text string) value.Value {
	switch kind := jsontext.KindOf(text); {
	case kind == jsontext.Null:
		return value.Null
	case d.ElementKind == JSON || d.ElementKind == JSONB || kind >= jsontext.Array:
		return value.String(text)
	case kind == jsontext.Boolean:
		return value.Bool(text == "true")
	case kind == jsontext.Number && d.ElementKind == Float:
		return value.Float(parseNumber(text).Float())
	case kind == jsontext.Number && d.Scale == scaleOfValue:
		return parseExactly(text)
	case kind == jsontext.Number:
		return parseNumber(text)
	case d.ElementType == tTime:
		return parseInstant(jsontext.Unquote(text))
	case d.ElementType == tInterval:
		return parseInterval(jsontext.Unquote(text))
	}
	return value.String(jsontext.Unquote(text))
}

// elementText is an element cast to text.
func (d Declared) elementText(text string) string {
	v := d.ElementValue(text)
	switch {
	case v.Kind() == value.KindBool:
		return text[:1]
	case d.ElementKind == Date:
		return jsontext.Unquote(text)
	case d.ElementKind == Timestamp:
		return goTime(v).Format(timestampLayout)
	case d.ElementKind == Float || d.ElementKind == Real:
		return floatText(v.Float(), 64)
	case v.IsNumber() && d.ElementKind != Undeclared:
		return text
	}
	return textOf(v)
}

// ArrayText writes an Array as PostgreSQL does, as in {a,"b c",NULL}.
func (d Declared) ArrayText(array string) string {
	escape := strings.NewReplacer(`"`, `\"`, `\`, `\\`)
	var items []string
	for element := range jsontext.Elements(array) {
		if element == "null" {
			items = append(items, "NULL")
			continue
		}
		text := d.elementText(element)
		if text == "" || strings.EqualFold(text, "null") || strings.ContainsAny(text, "{},\"\\"+arraySpace) {
			text = `"` + escape.Replace(text) + `"`
		}
		items = append(items, text)
	}
	return "{" + strings.Join(items, ",") + "}"
}

const arraySpace = " \t\n\r\v\f"

// ParseArrayLiteral is parseArrayLiteral for the PostgreSQL port's parameters.
func ParseArrayLiteral(text string) (array string, ok bool) { return parseArrayLiteral(text) }

// parseArrayLiteral reads PostgreSQL's form of an array as a JSON array of strings.
func parseArrayLiteral(text string) (array string, ok bool) {
	text = strings.Trim(text, arraySpace)
	if len(text) < 2 || text[0] != '{' || text[len(text)-1] != '}' {
		return "", false
	}
	var elements []string
	for rest := strings.Trim(text[1:len(text)-1], arraySpace); rest != "" || elements != nil; {
		var element string
		element, rest, ok = cutArrayElement(strings.TrimLeft(rest, arraySpace))
		elements = append(elements, element)
		rest = strings.TrimLeft(rest, arraySpace)
		if !ok || rest != "" && rest[0] != ',' {
			return "", false
		}
		if rest == "" {
			break
		}
		rest = rest[1:]
	}
	return jsontext.ArrayOf(elements), true
}

func cutArrayElement(text string) (element, rest string, ok bool) {
	if !strings.HasPrefix(text, `"`) {
		end := strings.IndexByte(text, ',')
		if end < 0 {
			end = len(text)
		}
		element = strings.TrimRight(text[:end], arraySpace)
		if strings.EqualFold(element, "null") {
			return "null", text[end:], true
		}
		return jsontext.Quote(element), text[end:], element != "" && !strings.ContainsAny(element, `{}"\`)
	}
	var out strings.Builder
	for i := 1; i < len(text); i++ {
		if text[i] == '"' {
			return jsontext.Quote(out.String()), text[i+1:], true
		}
		if text[i] == '\\' && i+1 < len(text) {
			i++
		}
		out.WriteByte(text[i])
	}
	return "", "", false
}

// isArrayLiteral reports whether e is a quoted literal such as '{a,b}', and not JSON.
func isArrayLiteral(e *Expr) bool {
	_, ok := parseArrayLiteral(e.Value.Str())
	return e.quoted && ok
}

var parseArray = limited(oneString, tString, always(Declared{Kind: Array}), func(v, _, _ value.Value) (value.Value, problem) {
	if len(v.Str()) > jsontext.MaxBytes {
		return value.Null, pastLimit
	}
	array, isLiteral := parseArrayLiteral(v.Str())
	if isLiteral {
		return withinLimit(value.String(array))
	}
	if !strings.HasPrefix(jsontext.Trim(v.Str()), "[") {
		return value.Null, unsuitableValue
	}
	return canonicalAt(v.Str(), nil)
})

// asArray reads a string as an array, be it JSON or as PostgreSQL writes one.
func (b *builder) asArray(e *Expr) *Expr {
	if e.Declared.Kind == Array {
		return e
	}
	array := b.call("parse_array", parseArray, e)
	if e.isConst() && !array.isConst() {
		b.fail("%s is not an array of one dimension", abbreviate(e.String()))
	}
	return array
}

// arraysAlike returns two arrays, with a quoted literal read as the other's type.
func (b *builder) arraysAlike(left, right *Expr) (*Expr, *Expr) {
	like := func(e, other *Expr) *Expr {
		array, d := b.asArray(e), other.Declared
		if !e.quoted || d.Kind != Array || d.ElementType == tAny {
			return array
		}
		model := b.declare(b.null(d.ElementType), d.Element())
		return b.mapElements(array, func(element *Expr) *Expr {
			if element.isText() {
				_, element = b.comparable(model, b.quoted(element.Value.Str()))
			}
			return element
		})
	}
	return like(left, right), like(right, left)
}

// elementJSON writes e as an array's element.
func (b *builder) elementJSON(e *Expr) *Expr {
	switch {
	case e.Declared.Kind == Array:
		b.fail("arrays of arrays are not supported; use jsonb")
	case e.isJSON():
		return b.withQueryCaveat(e, nullInJSONArray)
	}
	return b.scalarJSON(e)
}

var jsonSingleton = &function{params: oneString, result: tString, declares: alwaysJSONB,
	eval: func(element, _, _ value.Value) value.Value { return value.String("[" + element.Str() + "]") }}

// joinElements makes the JSON array of some JSON values.
func (b *builder) joinElements(elements []*Expr) *Expr {
	if !slices.ContainsFunc(elements, func(e *Expr) bool { return !e.isConst() }) {
		texts := make([]string, len(elements))
		for i, e := range elements {
			texts[i] = cmp.Or(e.Value.Str(), "null")
		}
		return b.declareAs(b.constant(value.String(jsontext.ArrayOf(texts))), JSONB)
	}
	singletons := make([]*Expr, len(elements))
	for i, e := range elements {
		singletons[i] = b.call("json_singleton", jsonSingleton, b.orJSONNull(e))
	}
	return joinAll(singletons, func(left, right *Expr) *Expr { return b.call("json_concat", jsonConcat, left, right) })
}

// arrayOf is ARRAY[...].
func (b *builder) arrayOf(items []*Expr) *Expr {
	items = b.alike(items)
	elements := make([]*Expr, len(items))
	for i, item := range items {
		elements[i] = b.elementJSON(item)
	}
	return b.declare(b.joinElements(elements), arrayDeclared(&Expr{Op: OpCoalesce, Type: commonType(items), Declared: commonDeclared(items)}))
}

// constantElements returns those of a constant array.
func (b *builder) constantElements(array *Expr) (elements []*Expr) {
	if array.isNull() {
		return []*Expr{b.null(tAny)}
	}
	for text := range jsontext.Elements(array.Value.Str()) {
		element := b.constant(array.Declared.ElementValue(text))
		if array.Declared.ElementKind != Undeclared {
			element = b.declare(element, array.Declared.Element())
		}
		elements = append(elements, element)
	}
	return elements
}

// placeholder is a slot of a small row of its own, over which an expression is evaluated for each element.
func (b *builder) placeholder(slot int, t value.Type, d Declared) *Expr {
	if b.inDelete {
		b.fail("an array's elements can't be read at a bounded cost, as a delete must be")
	}
	name := [...]string{"element", "operand"}[slot]
	return b.intern(Expr{Op: OpSlot, Slot: slot, Name: derivedMark + name, Type: t, Declared: d, source: placeholderName(name)})
}

type placeholderName string

func (n placeholderName) String() string { return string(n) }

func (b *builder) elementPlaceholder(array *Expr) *Expr {
	return b.placeholder(0, array.Declared.ElementType, array.Declared.Element())
}

// forEachElement evaluates inner, which reads only placeholders, for each element until visit returns false.
func forEachElement(inner *Expr, d Declared, array string, operand value.Value, visit func(value.Value) bool) problem {
	const mostElements = 1 << 17 // since these evaluations can't be cancelled
	if len(array) > mostElements && jsontext.Length(array) > mostElements {
		return pastLimit
	}
	var w Warnings
	for text := range jsontext.Elements(array) {
		if !visit(inner.Eval([]value.Value{d.ElementValue(text), operand}, &w)) || w&TooLarge != 0 {
			break
		}
	}
	switch {
	case w&TooLarge != 0:
		return pastLimit
	case w != 0:
		return unsuitableValue
	}
	return noProblem
}

// mapElements returns the array of what convert makes of each element.
func (b *builder) mapElements(array *Expr, convert func(*Expr) *Expr) *Expr {
	if array.isText() && array.Value.Str() != "[]" {
		elements := b.constantElements(array)
		for i, element := range elements {
			elements[i] = convert(element)
		}
		return b.arrayOf(elements)
	}
	converted := convert(b.elementPlaceholder(array))
	inner, from := b.orJSONNull(b.elementJSON(converted)), array.Declared
	new(layout).place(inner)
	f := limited(oneString, tString, always(arrayDeclared(converted)), func(v, _, _ value.Value) (value.Value, problem) {
		var elements []string
		size := 0
		trouble := forEachElement(inner, from, v.Str(), value.Null, func(element value.Value) bool {
			elements, size = append(elements, element.Str()), size+len(element.Str())+len(", ")
			return size <= jsontext.MaxBytes
		})
		if size > jsontext.MaxBytes {
			return value.Null, pastLimit
		}
		return value.String(jsontext.ArrayOf(elements)), trouble
	})
	return b.call("each["+inner.String()+"]"+from.suffix(), f, array)
}

// suffix goes after the name of a function whose results depend on an Array's declared type.
func (d Declared) suffix() string {
	return "_" + string([]byte{'0' + byte(d.ElementType), 'a' + byte(d.ElementKind)})
}

// quantifiedOver is left op ANY (array), or ALL, where the array need not be written out.
func (b *builder) quantifiedOver(symbol string, left, right *Expr, all bool) *Expr {
	array := b.asArray(right)
	if array.isConst() {
		elements := b.constantElements(array)
		for i, element := range elements {
			if isArrayLiteral(right) && element.isText() {
				elements[i] = b.quoted(element.Value.Str())
			}
		}
		return b.quantified(symbol, left, elements, all)
	}
	if !slices.Contains(symbols[OpEq:OpGe+1], symbol) {
		b.fail("with %s, ANY and ALL need a constant array", symbol)
	}
	operand := left
	if !left.isConst() {
		operand = b.placeholder(1, left.Type, left.Declared)
	}
	inner, from := b.binary(symbol, operand, b.elementPlaceholder(array)), array.Declared
	new(layout).place(inner)
	f := limited(takes(tAny, tAny), tBool, nil, func(v, elements, _ value.Value) (value.Value, problem) {
		if elements.IsNull() {
			return value.Null, noProblem
		}
		result := value.Bool(all)
		trouble := forEachElement(inner, from, elements.Str(), v, func(holds value.Value) bool {
			if holds != value.Bool(all) {
				result = holds
			}
			return result != value.Bool(!all)
		})
		return result, trouble
	})
	f.acceptsNull = true // Nothing is in an empty array, not even NULL.
	name := "any["
	if all {
		name = "all["
	}
	return b.call(name+inner.String()+"]"+from.suffix(), f, left, array)
}

// overArray calls a function whose first argument is an array, and which needs its declared type.
func (b *builder) overArray(name string, f function, eval func(d Declared, array string, b, c value.Value) (value.Value, problem), args ...*Expr) *Expr {
	d := args[0].Declared
	f.onNull = tooLarge
	f.evalChecked = func(array, b, c value.Value) (value.Value, problem) {
		if array.IsNull() {
			return value.Null, noProblem
		}
		return eval(d, array.Str(), b, c)
	}
	return b.call(name+d.suffix(), &f, args...)
}

// element is array[index], which counts from 1.
func (b *builder) element(array, index *Expr) *Expr {
	item, first := b.items[array], b.firstCollected(array, index)
	if first != nil {
		array = first
	}
	d := array.Declared
	return b.overArray("array_element", function{params: takes(tString, tNumber), result: d.ElementType, resultVaries: true, passesOn: item, declares: always(d.Element())},
		func(d Declared, array string, index, _ value.Value) (value.Value, problem) {
			i, isWhole := count(index)
			if !isWhole {
				return value.Null, unsuitableValue
			}
			if i < 1 {
				return value.Null, noProblem
			}
			return d.ElementValue(cmp.Or(jsontext.Element(array, i-1), "null")), noProblem
		}, array, index)
}

var arraySlice = limited(takes(tString, tNumber, tNumber), tString, likeArgument, func(array, first, last value.Value) (value.Value, problem) {
	var kept []string
	position := 0
	for element := range jsontext.Elements(array.Str()) {
		position++
		if position >= roughCount(first) && position <= roughCount(last) {
			kept = append(kept, element)
		}
	}
	return value.String(jsontext.ArrayOf(kept)), noProblem
})

// compareArrays compares element by element, with NULLs last.
func compareArrays(a, b string) int {
	return slices.CompareFunc(slices.Collect(jsontext.Elements(a)), slices.Collect(jsontext.Elements(b)), func(x, y string) int {
		return value.Order(Declared{}.ElementValue(x), Declared{}.ElementValue(y))
	})
}

var arrayOrder = limited(twoStrings, tNumber, alwaysInteger, func(a, b, _ value.Value) (value.Value, problem) {
	return value.Int(int64(compareArrays(a.Str(), b.Str()))), noProblem
})

// membership counts, in part, the elements that are in whole and those that are not. NULL is in no array.
func membership(test func(inside, outside int) bool) *function {
	return limited(twoStrings, tBool, nil, func(whole, part, _ value.Value) (value.Value, problem) {
		members := map[value.Value]bool{}
		for element := range jsontext.Elements(whole.Str()) {
			members[Declared{}.ElementValue(element)] = element != "null"
		}
		inside, outside := 0, 0
		for element := range jsontext.Elements(part.Str()) {
			if members[Declared{}.ElementValue(element)] {
				inside++
			} else {
				outside++
			}
		}
		return value.Bool(test(inside, outside)), noProblem
	})
}

var (
	holdsAll = membership(func(_, outside int) bool { return outside == 0 })
	holdsAny = membership(func(inside, _ int) bool { return inside > 0 })
)

// arrayContains is @> for arrays.
func (b *builder) arrayContains(whole, part *Expr) *Expr {
	if isArrayLiteral(part) && whole.Declared.ElementType == tAny {
		return b.holdsLiterals(OpAnd, whole, part)
	}
	if isArrayLiteral(whole) && part.Declared.ElementType == tAny {
		b.fail("give the type of the elements of %s, as in %[1]s::text[]", abbreviate(whole.String()))
	}
	whole, part = b.arraysAlike(whole, part)
	return b.call("array_contains", holdsAll, whole, part)
}

// arraysOverlap is &&.
func (b *builder) arraysOverlap(left, right *Expr) *Expr {
	if isArrayLiteral(left) {
		left, right = right, left
	}
	if isArrayLiteral(right) && left.Declared.ElementType == tAny {
		return b.holdsLiterals(OpOr, left, right)
	}
	left, right = b.arraysAlike(left, right)
	return b.call("arrays_overlap", holdsAny, left, right)
}

// holdsLiterals tests an array of unknown type for all, or any, of a literal's
// elements. Each is a quoted literal, so '{503}' finds both 503 and "503".
func (b *builder) holdsLiterals(op Op, array, literal *Expr) *Expr {
	array = b.asArray(array)
	tests := []*Expr{b.call("array_contains", holdsAll, array, b.arrayOf(nil))} // NULL if the array is
	if op == OpOr {
		tests[0] = b.not(tests[0])
	}
	for _, element := range b.constantElements(b.asArray(literal)) {
		readings := []*Expr{element}
		for _, t := range [...]value.Type{tBool, tNumber} {
			readings = append(readings, b.constant(readAs(element.Value.Str(), t)))
		}
		tests = append(tests, b.call("arrays_overlap", holdsAny, array, b.arrayOf(readings)))
	}
	return b.logic(op, tests...)
}

var arrayCat = &function{params: twoStrings, result: tString, acceptsNull: true, onNull: tooLarge,
	evalChecked: func(a, b, _ value.Value) (value.Value, problem) {
		if a.IsNull() || b.IsNull() {
			return foundText(a.Str() + b.Str())
		}
		return foundText(concatJSON(a.Str(), b.Str()))
	}}

func (b *builder) arrayCat(left, right *Expr) *Expr {
	left, right = b.arraysAlike(left, right)
	return b.declare(b.call("array_cat", arrayCat, left, right), commonArray(left, right))
}

// commonArray is the type of an array whose elements may come from any of these.
func commonArray(arrays ...*Expr) Declared {
	var elements []*Expr
	for _, array := range arrays {
		if !array.isNull() && array.Value.Str() != "[]" {
			elements = append(elements, &Expr{Op: OpSlot, Type: array.Declared.ElementType, Declared: array.Declared.Element()})
		}
	}
	if elements == nil {
		return arrays[0].Declared
	}
	return arrayDeclared(&Expr{Op: OpSlot, Type: commonType(elements), Declared: commonDeclared(elements)})
}

// arrayConcatenation is || where one side is an array. The other may be an element.
func (b *builder) arrayConcatenation(left, right *Expr) *Expr {
	side := func(e *Expr) *Expr {
		switch {
		case e.Declared.Kind == Array || e.quoted || e.isNull() && e.Type == tAny:
			return e
		case e.Type == tAny:
			b.fail("%s could be an array or an element: cast it, or use array_cat or array_append", abbreviate(e.String()))
		}
		return b.arrayOf([]*Expr{e})
	}
	return b.arrayCat(side(left), side(right))
}
