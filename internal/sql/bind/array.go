package bind

import (
	"cmp"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
	"github.com/lanternwatch/shardlog/internal/sql/jsontext"
)

// An array is a string that holds a canonical JSON array, in an expression that
// is declared Array. It has one dimension. The elements of a field's array may be
// of any types, and one that is itself an array or an object is its JSON text.

func arrayDeclared(element *sql.Expr) sql.Declared {
	d := element.DeclaredType()
	return sql.Declared{Kind: sql.Array, Scale: d.Scale, ElementType: element.Type, ElementKind: d.Kind}
}

// IsArrayLiteral reports whether e is a quoted literal such as '{a,b}', and not JSON.
func IsArrayLiteral(e *sql.Expr) bool {
	_, ok := sql.ArrayElements(e.Value.Str())
	return e.Quoted && ok
}

// asArray reads a string as an array, be it JSON or as PostgreSQL writes one.
func (b *builder) asArray(e *sql.Expr) *sql.Expr {
	if e.Declared.Kind == sql.Array {
		return e
	}
	array := b.call("parse_array", functions.ParseArray, e)
	if e.IsConst() && !array.IsConst() {
		b.Fail("%s is not an array of one dimension", sql.Abbreviate(e.String()))
	}
	return array
}

// arraysAlike returns two arrays, with a quoted literal read as the other's type.
func (b *builder) arraysAlike(left, right *sql.Expr) (*sql.Expr, *sql.Expr) {
	like := func(e, other *sql.Expr) *sql.Expr {
		array, d := b.asArray(e), other.Declared
		if !e.Quoted || d.Kind != sql.Array || d.ElementType == tAny {
			return array
		}
		model := b.declare(b.null(d.ElementType), d.Element())
		return b.mapElements(array, func(element *sql.Expr) *sql.Expr {
			if isText(element) {
				_, element = b.comparable(model, b.quoted(element.Value.Str()))
			}
			return element
		})
	}
	return like(left, right), like(right, left)
}

// elementJSON writes e as an array's element.
func (b *builder) elementJSON(e *sql.Expr) *sql.Expr {
	switch {
	case e.Declared.Kind == sql.Array:
		b.Fail("arrays of arrays are not supported; use jsonb")
	case e.IsJSON():
		return b.withQueryCaveat(e, functions.NullInJSONArray)
	}
	return b.scalarJSON(e)
}

// joinElements makes the JSON array of some JSON values.
func (b *builder) joinElements(elements []*sql.Expr) *sql.Expr {
	if !slices.ContainsFunc(elements, func(e *sql.Expr) bool { return !e.IsConst() }) {
		texts := sql.Map(elements, func(e *sql.Expr) string { return cmp.Or(e.Value.Str(), "null") })
		return b.DeclareAs(b.constant(value.String(jsontext.ArrayOf(texts))), sql.JSONB)
	}
	singletons := sql.Map(elements, func(e *sql.Expr) *sql.Expr { return b.call("json_singleton", functions.JSONSingleton, b.orJSONNull(e)) })
	return joinAll(singletons, func(left, right *sql.Expr) *sql.Expr { return b.call("json_concat", functions.JSONConcat, left, right) })
}

// arrayOf is ARRAY[...].
func (b *builder) arrayOf(items []*sql.Expr) *sql.Expr {
	items = b.alike(items)
	elements := sql.Map(items, b.elementJSON)
	return b.declare(b.joinElements(elements), arrayDeclared(&sql.Expr{Op: sql.OpCoalesce, Type: commonType(items), Declared: commonDeclared(items)}))
}

// constantElements returns those of a constant array.
func (b *builder) constantElements(array *sql.Expr) (elements []*sql.Expr) {
	if array.IsNull() {
		return []*sql.Expr{b.null(tAny)}
	}
	for text := range jsontext.Elements(array.Value.Str()) {
		v := array.Declared.ElementValue(text)
		element := sql.Expr{Op: sql.OpConst, Type: v.Type(), Value: v}
		if d := array.Declared.Element(); d.Kind != sql.Undeclared && d != element.DeclaredType() {
			element.Declared = d
		}
		elements = append(elements, b.intern(element))
	}
	return elements
}

// placeholder is a slot of a small row of its own, over which an expression is evaluated for each element.
func (b *builder) placeholder(slot int, t value.Type, d sql.Declared) *sql.Expr {
	if b.inDelete {
		b.Fail("an array's elements can't be read at a bounded cost, as a delete must be")
	}
	name := [...]string{"element", "operand"}[slot]
	return b.intern(sql.Expr{Op: sql.OpSlot, Slot: slot, Name: sql.DerivedMark + name, Type: t, Declared: d, Source: placeholderName(name)})
}

type placeholderName string

func (n placeholderName) String() string { return string(n) }

func (b *builder) elementPlaceholder(array *sql.Expr) *sql.Expr {
	return b.placeholder(0, array.Declared.ElementType, array.Declared.Element())
}

// forEachElement evaluates inner, which reads only placeholders, for each element until visit returns false.
func forEachElement(inner *sql.Expr, d sql.Declared, array string, operand value.Value, visit func(value.Value) bool) sql.Problem {
	const mostElements = 1 << 17 // since these evaluations can't be cancelled
	if len(array) > mostElements && jsontext.Length(array) > mostElements {
		return sql.PastLimit
	}
	var w sql.Warnings
	for text := range jsontext.Elements(array) {
		if !visit(inner.Eval([]value.Value{d.ElementValue(text), operand}, &w)) || w&sql.TooLarge != 0 {
			break
		}
	}
	switch {
	case w&sql.TooLarge != 0:
		return sql.PastLimit
	case w != 0:
		return sql.UnsuitableValue
	}
	return sql.NoProblem
}

// mapElements returns the array of what convert makes of each element.
func (b *builder) mapElements(array *sql.Expr, convert func(*sql.Expr) *sql.Expr) *sql.Expr {
	if isText(array) && array.Value.Str() != "[]" {
		return b.arrayOf(sql.Map(b.constantElements(array), convert))
	}
	converted := b.Shown(convert(b.elementPlaceholder(array)))
	inner, from := b.orJSONNull(b.elementJSON(converted)), array.Declared
	f := functions.Limited(functions.OneString, tString, sql.Always(arrayDeclared(converted)), func(v, _, _ value.Value) (value.Value, sql.Problem) {
		var elements []string
		size := 0
		trouble := forEachElement(inner, from, v.Str(), value.Null, func(element value.Value) bool {
			elements, size = append(elements, element.Str()), size+len(element.Str())+len(", ")
			return size <= jsontext.MaxBytes
		})
		if size > jsontext.MaxBytes {
			return value.Null, sql.PastLimit
		}
		return value.String(jsontext.ArrayOf(elements)), trouble
	})
	f.Captures = placeApart(inner)
	return b.call("each["+inner.String()+"]"+from.Suffix(), f, array)
}

// quantifiedOver is left op ANY (array), or ALL, where the array need not be written out.
func (b *builder) quantifiedOver(symbol string, left, right *sql.Expr, all bool) *sql.Expr {
	array := b.asArray(right)
	if array.IsConst() {
		elements := b.constantElements(array)
		for i, element := range elements {
			if (IsArrayLiteral(right) || right.Quoted && isUUID(left)) && isText(element) {
				elements[i] = b.quoted(element.Value.Str())
			}
		}
		return b.quantified(symbol, left, elements, all)
	}
	if !slices.Contains(sql.Symbols[sql.OpEq:sql.OpGe+1], symbol) {
		b.Fail("with %s, ANY and ALL need a constant array", symbol)
	}
	operand := left
	if !left.IsConst() {
		operand = b.placeholder(1, left.Type, left.Declared)
	}
	inner, from := b.Shown(b.binary(symbol, operand, b.elementPlaceholder(array))), array.Declared
	f := functions.Limited(takes(tAny, tAny), tBool, nil, func(v, elements, _ value.Value) (value.Value, sql.Problem) {
		if elements.IsNull() {
			return value.Null, sql.NoProblem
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
	f.AcceptsNull = true // Nothing is in an empty array, not even NULL.
	f.Captures = placeApart(inner)
	name := "any["
	if all {
		name = "all["
	}
	return b.call(name+inner.String()+"]"+from.Suffix(), f, left, array)
}

// overArray calls a function whose first argument is an array, and which needs its declared type.
func (b *builder) overArray(name string, f sql.Function, eval func(d sql.Declared, array string, b, c value.Value) (value.Value, sql.Problem), args ...*sql.Expr) *sql.Expr {
	d := args[0].Declared
	f.OnNull = sql.NullIsTooLarge
	f.EvalChecked = func(array, b, c value.Value) (value.Value, sql.Problem) {
		if array.IsNull() {
			return value.Null, sql.NoProblem
		}
		return eval(d, array.Str(), b, c)
	}
	return b.call(name+d.Suffix(), &f, args...)
}

// element is array[index], which counts from 1.
func (b *builder) element(array, index *sql.Expr) *sql.Expr {
	item, first := b.items[array], b.firstCollected(array, index)
	if first != nil {
		array = first
	}
	d := array.Declared
	return b.overArray("array_element", sql.Function{Params: takes(tString, tNumber), Result: d.ElementType, ResultVaries: true, PassesOn: item, Declares: sql.Always(d.Element())},
		func(d sql.Declared, array string, index, _ value.Value) (value.Value, sql.Problem) {
			i, isWhole := functions.Count(index)
			if !isWhole {
				return value.Null, sql.UnsuitableValue
			}
			if i < 1 {
				return value.Null, sql.NoProblem
			}
			return d.ElementValue(cmp.Or(jsontext.Element(array, i-1), "null")), sql.NoProblem
		}, array, index)
}

var (
	holdsAll = functions.Membership(func(_, outside int) bool { return outside == 0 })
	holdsAny = functions.Membership(func(inside, _ int) bool { return inside > 0 })
)

// arrayContains is @> for arrays.
func (b *builder) arrayContains(whole, part *sql.Expr) *sql.Expr {
	if IsArrayLiteral(part) && whole.Declared.ElementType == tAny {
		return b.holdsLiterals(sql.OpAnd, whole, part)
	}
	if IsArrayLiteral(whole) && part.Declared.ElementType == tAny {
		b.Fail("give the type of the elements of %s, as in %[1]s::text[]", sql.Abbreviate(whole.String()))
	}
	whole, part = b.arraysAlike(whole, part)
	return b.call("array_contains", holdsAll, whole, part)
}

// arraysOverlap is &&.
func (b *builder) arraysOverlap(left, right *sql.Expr) *sql.Expr {
	if IsArrayLiteral(left) {
		left, right = right, left
	}
	if IsArrayLiteral(right) && left.Declared.ElementType == tAny {
		return b.holdsLiterals(sql.OpOr, left, right)
	}
	left, right = b.arraysAlike(left, right)
	return b.call("arrays_overlap", holdsAny, left, right)
}

// holdsLiterals tests an array of unknown type for all, or any, of a literal's
// elements. Each is a quoted literal, so '{503}' finds both 503 and "503".
func (b *builder) holdsLiterals(op sql.Op, array, literal *sql.Expr) *sql.Expr {
	array = b.asArray(array)
	tests := []*sql.Expr{b.call("array_contains", holdsAll, array, b.arrayOf(nil))} // NULL if the array is
	if op == sql.OpOr {
		tests[0] = b.not(tests[0])
	}
	for _, element := range b.constantElements(b.asArray(literal)) {
		readings := []*sql.Expr{element}
		for _, t := range [...]value.Type{tBool, tNumber} {
			readings = append(readings, b.constant(sql.ReadAs(element.Value.Str(), t)))
		}
		tests = append(tests, b.call("arrays_overlap", holdsAny, array, b.arrayOf(readings)))
	}
	return b.logic(op, tests...)
}

func (b *builder) arrayCat(left, right *sql.Expr) *sql.Expr {
	name, f := "array_cat", functions.ArrayCat
	if !b.textual && (IsArrayLiteral(left) && hasOpenElements(right) || IsArrayLiteral(right) && hasOpenElements(left)) {
		name, f = "array_cat_untyped", functions.ArrayCatWithLiteral(left.Quoted)
	}
	left, right = b.arraysAlike(left, right)
	return b.declare(b.call(name, f, left, right), commonArray(left, right))
}

// hasOpenElements reports whether only the event tells the type of an array's elements.
func hasOpenElements(array *sql.Expr) bool {
	return !array.IsConst() && array.Declared.ElementType == tAny
}

// commonArray is the type of an array whose elements may come from any of these.
func commonArray(arrays ...*sql.Expr) sql.Declared {
	var elements []*sql.Expr
	for _, array := range arrays {
		if !array.IsNull() && array.Value.Str() != "[]" {
			elements = append(elements, &sql.Expr{Op: sql.OpSlot, Type: array.Declared.ElementType, Declared: array.Declared.Element()})
		}
	}
	if elements == nil {
		return arrays[0].Declared
	}
	return arrayDeclared(&sql.Expr{Op: sql.OpSlot, Type: commonType(elements), Declared: commonDeclared(elements)})
}

// arrayConcatenation is || where one side is an array. The other may be an element.
func (b *builder) arrayConcatenation(left, right *sql.Expr) *sql.Expr {
	side := func(e *sql.Expr) *sql.Expr {
		switch {
		case e.Declared.Kind == sql.Array || e.Quoted || e.IsNull() && e.Type == tAny:
			return e
		case e.Type == tAny:
			b.Fail("%s could be an array or an element: cast it, or use array_cat or array_append", sql.Abbreviate(e.String()))
		}
		return b.arrayOf([]*sql.Expr{e})
	}
	return b.arrayCat(side(left), side(right))
}
