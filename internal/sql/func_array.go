package sql

import (
	"math"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql/jsontext"
)

// indirection translates subscripts and slices.
func (t *translator) indirection(n *pg.A_Indirection) *Expr {
	e := t.expr(n.Arg)
	for _, node := range n.Indirection {
		indices := node.GetAIndices()
		if indices.GetIsSlice() && len(n.Indirection) > 1 {
			t.failUnlessStored("arrays have one dimension, and a slice beside another subscript reads a second; write (a[1:2])[1]")
		}
		switch {
		case indices == nil:
			t.fail("fields of row values are not supported")
		case indices.IsSlice:
			e = t.call("array_slice", arraySlice, t.asArray(e), t.bound(indices.Lidx, 1), t.bound(indices.Uidx, math.MaxInt32))
		default:
			e = t.subscript(e, t.expr(indices.Uidx))
		}
	}
	return e
}

func (t *translator) bound(node *pg.Node, absent int64) *Expr {
	if node == nil {
		return t.constant(value.Int(absent))
	}
	return t.expr(node)
}

// subscript reads a field as an SQL array, which counts from 1, unless the index is a key.
func (b *builder) subscript(e, index *Expr) *Expr {
	isKey := index.Type == tString && !(index.quoted && parseNumber(index.Value.Str()).Kind() == value.KindInt)
	switch {
	case e.isJSON() || isKey && e.Declared.Kind != Array:
		return b.descendant(e, b.arrayOf([]*Expr{b.asText(index)}))
	case e.isField() && index.Value.IsNumber() && index.Value.Float() < 1:
		b.fail("an array's subscripts count from 1; to count from 0 as JSON does, write %s->%s", abbreviate(e.String()), index)
	case e.MayHoldArray():
		e = b.withCaveat(e, subscriptedField)
	}
	return b.element(b.asArray(e), index)
}

// castToArray casts to an array of the type that element names.
func (t *translator) castToArray(arg *pg.Node, element func(*Expr) *Expr) *Expr {
	written := arg.GetAArrayExpr().GetElements()
	if len(written) == 0 {
		return t.mapElements(t.asArray(t.beforeCast(t.expr(arg), "array")), element)
	}
	items := t.exprs(written)
	for i, item := range items {
		items[i] = element(item)
	}
	return t.arrayOf(items)
}

var cardinality = limited(oneString, tNumber, alwaysInteger, func(array, _, _ value.Value) (value.Value, problem) {
	return value.Int(int64(jsontext.Length(array.Str()))), noProblem
})

// inFirstDimension gives result if the dimension is 1 and the array is not empty, and otherwise NULL.
func (b *builder) inFirstDimension(args []*Expr, result func(length *Expr) *Expr) *Expr {
	length := b.unlessZero(b.call("cardinality", cardinality, b.asArray(args[0])))
	exists := b.logic(OpAnd, b.not(b.isNull(length)), b.compare(OpEq, args[1], b.constant(value.Int(1))))
	return b.choose([]*Expr{exists}, []*Expr{result(length), b.null(tAny)})
}

// elementLike reads a quoted literal as an array's elements, if their type is known.
func (b *builder) elementLike(e, array *Expr) *Expr {
	d := array.Declared
	if d.ElementType == tAny {
		return e
	}
	_, e = b.comparable(b.declare(b.null(d.ElementType), d.Element()), e)
	return e
}

// searching calls a function of an array and a value to look for in it, which may be NULL.
func (b *builder) searching(name string, f function, args []*Expr,
	eval func(array string, isWanted func(element string) bool, third value.Value) value.Value) *Expr {
	array := b.asArray(args[0])
	wanted := b.elementLike(args[1], array)
	isQuoted := wanted.isAmbiguous()
	if isQuoted {
		name += "_untyped"
	}
	f.params, f.acceptsNull = takes(tString, tAny, tAny)[:len(args)], true
	return b.overArray(name, f, func(d Declared, array string, wanted, third value.Value) (value.Value, problem) {
		return withinLimit(eval(array, func(element string) bool {
			v, like := d.ElementValue(element), wanted
			if isQuoted && v.Kind() != value.KindString && !v.IsNull() {
				like = readAs(wanted.Str(), v.Type())
			}
			order, ok := value.Compare(v, like)
			return ok && order == 0 || v.IsNull() && wanted.IsNull()
		}, third))
	}, append([]*Expr{array, wanted}, args[2:]...)...)
}

// replaceElements stops as soon as the result is too long.
func replaceElements(array string, isWanted func(string) bool, with value.Value) value.Value {
	var elements []string
	size := 0
	for element := range jsontext.Elements(array) {
		if isWanted(element) {
			element = with.Str()
		}
		elements, size = append(elements, element), size+len(element)
		if size > jsontext.MaxBytes {
			break
		}
	}
	return value.String(jsontext.ArrayOf(elements))
}

func arrayToString(d Declared, array string, separator, forNull value.Value) (value.Value, problem) {
	if separator.Kind() != value.KindString {
		return value.Null, noProblem
	}
	var out strings.Builder
	between := ""
	for element := range jsontext.Elements(array) {
		if element == "null" && forNull.IsNull() {
			continue
		}
		out.WriteString(between)
		if element == "null" {
			out.WriteString(forNull.Str())
		} else {
			out.WriteString(d.elementText(element))
		}
		if out.Len() > jsontext.MaxBytes {
			return value.Null, pastLimit
		}
		between = separator.Str()
	}
	return value.String(out.String()), noProblem
}

var stringToArray = &function{params: takes(tString, tString, tString), result: tString, declares: always(stringArray), acceptsNull: true, onNull: tooLarge,
	evalChecked: func(s, separator, forNull value.Value) (value.Value, problem) {
		switch {
		case s.IsNull():
			return value.Null, noProblem
		case len(s.Str()) > jsontext.MaxBytes:
			return value.Null, pastLimit
		case s.Str() == "":
			return value.String("[]"), noProblem
		}
		parts := strings.SplitSeq(s.Str(), separator.Str()) // into characters, for a NULL
		if separator == value.String("") {
			parts = slices.Values([]string{s.Str()})
		}
		array := []byte{'['}
		for part := range parts {
			if len(array) > jsontext.MaxBytes {
				return value.Null, pastLimit
			}
			if len(array) > 1 {
				array = append(array, ", "...)
			}
			if value.String(part) == forNull {
				array = append(array, "null"...)
			} else {
				array = append(array, jsontext.Quote(part)...)
			}
		}
		return withinLimit(value.String(string(append(array, ']'))))
	}}

// optionalString returns the argument at index i, or NULL.
func (b *builder) optionalString(function string, args []*Expr, i int) *Expr {
	if i >= len(args) {
		return b.null(tString)
	}
	return b.only(args[i], tString, function)
}

// bucketAmong is width_bucket(x, thresholds): how many of the rising thresholds are at most x.
func bucketAmong(d Declared, thresholds string, x, _ value.Value) (value.Value, problem) {
	n := 0
	for text := range jsontext.Elements(thresholds) {
		order, ok := value.Compare(d.ElementValue(text), x)
		if !ok {
			return value.Null, unsuitableValue
		}
		if order > 0 {
			break
		}
		n++
	}
	return value.Int(int64(n)), noProblem
}

func init() {
	integer := function{params: takes(tString, tAny), result: tNumber, declares: alwaysInteger}
	define("cardinality", 1, 1, nil, func(t *translator, args []*Expr) *Expr { return t.call("cardinality", cardinality, t.asArray(args[0])) })
	for _, name := range []string{"array_length", "array_upper"} {
		define(name, 2, 2, takes(tAny, tNumber), func(t *translator, args []*Expr) *Expr {
			return t.inFirstDimension(args, func(length *Expr) *Expr { return length })
		})
	}
	define("array_lower", 2, 2, takes(tAny, tNumber), func(t *translator, args []*Expr) *Expr {
		return t.inFirstDimension(args, func(*Expr) *Expr { return t.constant(value.Int(1)) })
	})
	define("array_cat", 2, 2, nil, func(t *translator, args []*Expr) *Expr { return t.arrayCat(args[0], args[1]) })
	define("array_append", 2, 2, nil, func(t *translator, args []*Expr) *Expr {
		return t.arrayCat(args[0], t.arrayOf([]*Expr{t.elementLike(args[1], args[0])}))
	})
	define("array_prepend", 2, 2, nil, func(t *translator, args []*Expr) *Expr {
		return t.arrayCat(t.arrayOf([]*Expr{t.elementLike(args[0], args[1])}), args[1])
	})
	define("array_position", 2, 2, nil, func(t *translator, args []*Expr) *Expr {
		return t.searching("array_position", integer, args, func(array string, isWanted func(string) bool, _ value.Value) value.Value {
			position := 0
			for element := range jsontext.Elements(array) {
				position++
				if isWanted(element) {
					return value.Int(int64(position))
				}
			}
			return value.Null
		})
	})
	define("array_positions", 2, 2, nil, func(t *translator, args []*Expr) *Expr {
		integers := function{result: tString, declares: always(Declared{Kind: Array, ElementType: tNumber, ElementKind: Integer})}
		return t.searching("array_positions", integers, args, func(array string, isWanted func(string) bool, _ value.Value) value.Value {
			var positions []string
			for i, element := range slices.Collect(jsontext.Elements(array)) {
				if isWanted(element) {
					positions = append(positions, strconv.Itoa(i+1))
				}
			}
			return value.String(jsontext.ArrayOf(positions))
		})
	})
	define("array_replace", 3, 3, nil, func(t *translator, args []*Expr) *Expr {
		args[2] = t.orJSONNull(t.elementJSON(t.typed(t.elementLike(args[2], t.asArray(args[0])))))
		return t.searching("array_replace", function{result: tString, declares: likeArgument}, args, replaceElements)
	})
	define("array_ndims", 1, 1, nil, func(t *translator, args []*Expr) *Expr {
		one := t.constant(value.Int(1))
		return t.inFirstDimension([]*Expr{args[0], one}, func(*Expr) *Expr { return one })
	})
	define("array_dims", 1, 1, nil, func(t *translator, args []*Expr) *Expr {
		return t.inFirstDimension([]*Expr{args[0], t.constant(value.Int(1))}, func(length *Expr) *Expr {
			return t.concatenation(t.concatenation(t.constant(value.String("[1:")), length), t.constant(value.String("]")))
		})
	})
	define("trim_array", 2, 2, takes(tAny, tNumber), func(t *translator, args []*Expr) *Expr {
		array := t.asArray(args[0])
		kept := t.arithmetic(OpSub, t.call("cardinality", cardinality, array), args[1])
		return t.call("array_slice", arraySlice, array, t.constant(value.Int(1)), kept)
	})
	define("array_remove", 2, 2, nil, func(t *translator, args []*Expr) *Expr {
		return t.searching("array_remove", function{result: tString, declares: likeArgument}, args, func(array string, isWanted func(string) bool, _ value.Value) value.Value {
			return value.String(jsontext.ArrayOf(slices.DeleteFunc(slices.Collect(jsontext.Elements(array)), isWanted)))
		})
	})
	define("array_to_string", 2, 3, takes(tAny, tString, tString), func(t *translator, args []*Expr) *Expr {
		const name = "array_to_string"
		f := function{params: takes(tString, tString, tString), result: tString, acceptsNull: true}
		return t.overArray(name, f, arrayToString, t.beforeWritingArray(t.asArray(args[0])), t.optionalString(name, args, 1), t.optionalString(name, args, 2))
	})
	define("string_to_array", 2, 3, takes(tString, tString, tString), func(t *translator, args []*Expr) *Expr {
		const name = "string_to_array"
		return t.call(name, stringToArray, t.optionalString(name, args, 0), t.optionalString(name, args, 1), t.optionalString(name, args, 2))
	})
	define("width_bucket", 2, 4, takes(tNumber, tNumber, tNumber, tNumber), func(t *translator, args []*Expr) *Expr {
		switch {
		case len(args) == 4:
			return t.widthBucket(args[0], args[1], args[2], args[3])
		case len(args) == 3:
			t.fail("width_bucket takes two arguments or four")
		case args[1].quoted:
			_, args[1] = t.arraysAlike(t.arrayOf([]*Expr{t.only(args[0], tNumber, "width_bucket")}), args[1])
		}
		return t.overArray("width_bucket", integer, bucketAmong, t.asArray(args[1]), args[0])
	})
}

func (b *builder) beforeWritingArray(array *Expr) *Expr {
	if array.Declared.ElementKind == NumericOrFloat {
		return b.withCaveat(array, placesOfWholes)
	}
	return array
}

// arrayAsText casts an array to text.
func (b *builder) arrayAsText(array *Expr) *Expr {
	return b.overArray("array_text", function{params: oneString, result: tString}, func(d Declared, array string, _, _ value.Value) (value.Value, problem) {
		return withinLimit(value.String(d.ArrayText(array)))
	}, b.beforeWritingArray(array))
}
