package bind

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
	"github.com/lanternwatch/shardlog/internal/sql/jsontext"
)

// indirection translates subscripts and slices.
func (t *Binder) indirection(n *pg.A_Indirection) *sql.Expr {
	e := t.Bind(n.Arg)
	for _, node := range n.Indirection {
		indices := node.GetAIndices()
		if indices.GetIsSlice() && len(n.Indirection) > 1 {
			t.failUnlessStored("arrays have one dimension, and a slice beside another subscript reads a second; write (a[1:2])[1]")
		}
		switch {
		case indices == nil:
			t.Fail("fields of row values are not supported")
		case indices.IsSlice:
			e = t.call("array_slice", functions.ArraySlice, t.asArray(e), t.bound(indices.Lidx, 1), t.bound(indices.Uidx, math.MaxInt32))
		default:
			e = t.subscript(e, t.Bind(indices.Uidx))
		}
	}
	return e
}

func (t *Binder) bound(node *pg.Node, absent int64) *sql.Expr {
	if node == nil {
		return t.constant(value.Int(absent))
	}
	return t.Bind(node)
}

// subscript reads a field as an SQL array, which counts from 1, unless the index is a key.
func (b *builder) subscript(e, index *sql.Expr) *sql.Expr {
	isKey := index.Type == tString && !(index.Quoted && sql.ParseNumber(index.Value.Str()).Kind() == value.KindInt)
	switch {
	case e.IsJSON() || isKey && e.Declared.Kind != sql.Array:
		return b.descendant(e, b.arrayOf([]*sql.Expr{b.asText(index)}))
	case e.IsField() && index.Value.IsNumber() && index.Value.Float() < 1:
		b.Fail("an array's subscripts count from 1; to count from 0 as JSON does, write %s->%s", sql.Abbreviate(e.String()), index)
	case e.MayHoldArray():
		e = b.withCaveat(e, functions.SubscriptedField)
	}
	return b.element(b.asArray(e), index)
}

// castToArray casts to an array of the type that element names.
func (t *Binder) castToArray(arg *pg.Node, element func(*sql.Expr) *sql.Expr) *sql.Expr {
	written := arg.GetAArrayExpr().GetElements()
	if len(written) == 0 {
		return t.mapElements(t.asArray(t.beforeCast(t.Bind(arg), "array")), element)
	}
	return t.arrayOf(sql.Map(t.bindAll(written), element))
}

// typedList casts a parameter to an array of uuids, instants or dates without a node for each element, since a driver's list may be long.
// It returns nil for any other cast, and if an element is not in the usual form.
func (t *Binder) typedList(arg *pg.Node, typeName string) *sql.Expr {
	read, d := functions.ToUUID.Eval, sql.Declared{Kind: sql.Array, ElementType: tString, ElementKind: sql.UUID}
	switch {
	case t.textual || cmp.Or(arg.GetTypeCast().GetArg(), arg).GetParamRef() == nil:
		return nil
	case typeName == "timestamptz":
		read, d = functions.StringAsTime.Eval, sql.Declared{Kind: sql.Array, ElementType: tTime}
	case typeName == "date":
		read, d = plainDate, sql.Declared{Kind: sql.Array, ElementType: tTime, ElementKind: sql.Date}
	case typeName != "uuid":
		return nil
	}
	array := t.asArray(t.Bind(arg))
	if array.IsNull() || array.Declared == d {
		return t.declare(array, d)
	} else if !array.IsConst() || array.Declared.ElementType != tAny {
		return nil
	}
	var elements []string
	for text := range jsontext.Elements(array.Value.Str()) {
		if v := array.Declared.ElementValue(text); !v.IsNull() {
			v = read(v, value.Null, value.Null)
			if v.IsNull() {
				return nil
			}
			text = sql.ScalarToJSON(v)
		}
		elements = append(elements, text)
	}
	return t.declare(t.constant(value.String(jsontext.ArrayOf(elements))), d)
}

// plainDate writes a date, or its midnight in UTC, as an array holds it. It returns NULL for any other value.
func plainDate(v, _, _ value.Value) value.Value {
	if v.Kind() != value.KindString {
		return value.Null
	}
	date, clock, _ := strings.Cut(v.Str(), "T")
	day, err := time.Parse(time.DateOnly, date)
	isInRange := day.Year() > 1700 && day.Year() < 2200 // far from the ends of time's
	if err != nil || !isInRange || date != v.Str() && clock != "00:00:00Z" && clock != "00:00:00+00:00" {
		return value.Null
	}
	return value.String(date)
}

// inFirstDimension gives result if the dimension is 1 and the array is not empty, and otherwise NULL.
func (b *builder) inFirstDimension(args []*sql.Expr, result func(length *sql.Expr) *sql.Expr) *sql.Expr {
	length := b.unlessZero(b.call("cardinality", functions.Cardinality, b.asArray(args[0])))
	exists := b.logic(sql.OpAnd, b.not(b.isNull(length)), b.compare(sql.OpEq, args[1], b.constant(value.Int(1))))
	return b.choose([]*sql.Expr{exists}, []*sql.Expr{result(length), b.null(tAny)})
}

// elementLike reads a quoted literal as an array's elements, if their type is known.
func (b *builder) elementLike(e, array *sql.Expr) *sql.Expr {
	d := array.Declared
	if d.ElementType == tAny {
		return e
	}
	_, e = b.comparable(b.declare(b.null(d.ElementType), d.Element()), e)
	return e
}

// singleton makes the array of one element that is to join another. A quoted literal stays one while its type is open.
func (b *builder) singleton(e, other *sql.Expr) *sql.Expr {
	if e.IsAmbiguous() && hasOpenElements(other) {
		return b.quoted("{" + e.Value.Str() + "}")
	}
	return b.arrayOf([]*sql.Expr{b.elementLike(e, other)})
}

// searching calls a function of an array and a value to look for in it, which may be NULL.
func (b *builder) searching(name string, f sql.Function, args []*sql.Expr,
	eval func(array string, isWanted func(element string) bool, third value.Value) value.Value) *sql.Expr {
	array := b.arrayLike(args[0], args[1])
	wanted := b.elementLike(args[1], array)
	isQuoted, inQuoted := wanted.IsAmbiguous(), IsArrayLiteral(args[0]) && wanted.Type == tAny
	if isQuoted || inQuoted {
		name += "_untyped"
	}
	respell := func(v, _, _ value.Value) value.Value { return v }
	switch {
	case inQuoted && b.hasQuotedTime(array):
		respell = functions.InstantText.Eval
	case wanted.Type == tTime && b.cutsElements(array, wanted):
		name, respell = name+"_shown", shownTime
	case wanted.Type == tTime:
		respell = functions.StringAsTime.Eval
	}
	f.Params, f.AcceptsNull = takes(tString, tAny, tAny)[:len(args)], true
	return b.overArray(name, f, func(d sql.Declared, array string, wanted, third value.Value) (value.Value, sql.Problem) {
		var metOwnType, metOtherType bool
		result, problem := sql.WithinLimit(eval(array, func(element string) bool {
			v, like := d.ElementValue(element), wanted
			switch {
			case v.IsNull() || wanted.IsNull():
				return v.IsNull() && wanted.IsNull()
			case isQuoted && v.Kind() != value.KindString:
				like = sql.ReadAs(wanted.Str(), v.Type())
			case inQuoted && wanted.Kind() != value.KindString:
				v = sql.ReadAs(v.Str(), wanted.Type())
			}
			order, ok := value.Compare(respell(v, value.Null, value.Null), respell(like, value.Null, value.Null))
			metOwnType, metOtherType = metOwnType || ok, metOtherType || !ok
			return ok && order == 0
		}, third))
		if problem == sql.NoProblem && metOtherType && !metOwnType {
			problem = sql.UnsuitableValue
		}
		return result, problem
	}, append([]*sql.Expr{array, wanted}, args[2:]...)...)
}

// arrayLike reads a quoted array's elements as the type of a value, if that is known.
func (b *builder) arrayLike(array, element *sql.Expr) *sql.Expr {
	if !IsArrayLiteral(array) || element.IsStructured() || element.Type == tString && !isUUID(element) {
		return b.asArray(array)
	}
	array, _ = b.arraysAlike(array, b.declare(b.null(tString), arrayDeclared(element)))
	return array
}

// hasQuotedTime reports whether any element of an array literal reads as a time.
func (b *builder) hasQuotedTime(array *sql.Expr) (found bool) {
	for element := range jsontext.Elements(array.Value.Str()) {
		text := array.Declared.ElementValue(element).Str()
		if _, isTime := sql.TimeInString(text); isTime {
			b.noteZoneOfClock(text)
			found = true
		}
	}
	return found
}

// optionalString returns the argument at index i, or NULL.
func (b *builder) optionalString(function string, args []*sql.Expr, i int) *sql.Expr {
	if i >= len(args) {
		return b.null(tString)
	}
	return b.Only(args[i], tString, function)
}

func init() {
	integer := sql.Function{Params: takes(tString, tAny), Result: tNumber, Declares: functions.AlwaysInteger}
	define("cardinality", 1, 1, nil, func(t *Binder, args []*sql.Expr) *sql.Expr {
		return t.call("cardinality", functions.Cardinality, t.asArray(args[0]))
	})
	for _, name := range []string{"array_length", "array_upper"} {
		define(name, 2, 2, takes(tAny, tNumber), func(t *Binder, args []*sql.Expr) *sql.Expr {
			return t.inFirstDimension(args, func(length *sql.Expr) *sql.Expr { return length })
		})
	}
	define("array_lower", 2, 2, takes(tAny, tNumber), func(t *Binder, args []*sql.Expr) *sql.Expr {
		return t.inFirstDimension(args, func(*sql.Expr) *sql.Expr { return t.constant(value.Int(1)) })
	})
	define("array_cat", 2, 2, nil, func(t *Binder, args []*sql.Expr) *sql.Expr { return t.arrayCat(args[0], args[1]) })
	define("array_append", 2, 2, nil, func(t *Binder, args []*sql.Expr) *sql.Expr {
		return t.arrayCat(args[0], t.singleton(args[1], args[0]))
	})
	define("array_prepend", 2, 2, nil, func(t *Binder, args []*sql.Expr) *sql.Expr {
		return t.arrayCat(t.singleton(args[0], args[1]), args[1])
	})
	define("array_position", 2, 2, nil, func(t *Binder, args []*sql.Expr) *sql.Expr {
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
	define("array_positions", 2, 2, nil, func(t *Binder, args []*sql.Expr) *sql.Expr {
		integers := sql.Function{Result: tString, Declares: sql.Always(sql.Declared{Kind: sql.Array, ElementType: tNumber, ElementKind: sql.Integer})}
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
	define("array_replace", 3, 3, nil, func(t *Binder, args []*sql.Expr) *sql.Expr {
		if args[2].IsAmbiguous() && hasOpenElements(t.arrayLike(args[0], args[1])) && !t.beforeObjects {
			return t.searching("array_replace_quoted", sql.Function{Result: tString, Declares: functions.LikeArgument}, args, functions.ReplaceWithQuoted)
		}
		args[2] = t.orJSONNull(t.elementJSON(t.Typed(t.elementLike(args[2], t.arrayLike(args[0], args[1])))))
		return t.searching("array_replace", sql.Function{Result: tString, Declares: functions.LikeArgument}, args, functions.ReplaceElements)
	})
	define("array_ndims", 1, 1, nil, func(t *Binder, args []*sql.Expr) *sql.Expr {
		one := t.constant(value.Int(1))
		return t.inFirstDimension([]*sql.Expr{args[0], one}, func(*sql.Expr) *sql.Expr { return one })
	})
	define("array_dims", 1, 1, nil, func(t *Binder, args []*sql.Expr) *sql.Expr {
		return t.inFirstDimension([]*sql.Expr{args[0], t.constant(value.Int(1))}, func(length *sql.Expr) *sql.Expr {
			return t.concatenation(t.concatenation(t.constant(value.String("[1:")), length), t.constant(value.String("]")))
		})
	})
	define("trim_array", 2, 2, takes(tAny, tNumber), func(t *Binder, args []*sql.Expr) *sql.Expr {
		array := t.asArray(args[0])
		kept := t.arithmetic(sql.OpSub, t.call("cardinality", functions.Cardinality, array), args[1])
		return t.call("array_slice", functions.ArraySlice, array, t.constant(value.Int(1)), kept)
	})
	define("array_remove", 2, 2, nil, func(t *Binder, args []*sql.Expr) *sql.Expr {
		return t.searching("array_remove", sql.Function{Result: tString, Declares: functions.LikeArgument}, args, func(array string, isWanted func(string) bool, _ value.Value) value.Value {
			return value.String(jsontext.ArrayOf(slices.DeleteFunc(slices.Collect(jsontext.Elements(array)), isWanted)))
		})
	})
	define("array_to_string", 2, 3, takes(tAny, tString, tString), func(t *Binder, args []*sql.Expr) *sql.Expr {
		const name = "array_to_string"
		f := sql.Function{Params: takes(tString, tString, tString), Result: tString, AcceptsNull: true}
		return t.overArray(name, f, functions.ArrayToString, t.beforeWritingArray(t.asArray(args[0])), t.optionalString(name, args, 1), t.optionalString(name, args, 2))
	})
	define("string_to_array", 2, 3, takes(tString, tString, tString), func(t *Binder, args []*sql.Expr) *sql.Expr {
		const name = "string_to_array"
		return t.call(name, functions.StringToArray, t.optionalString(name, args, 0), t.optionalString(name, args, 1), t.optionalString(name, args, 2))
	})
	define("width_bucket", 2, 4, takes(tNumber, tNumber, tNumber, tNumber), func(t *Binder, args []*sql.Expr) *sql.Expr {
		switch {
		case len(args) == 4:
			return t.widthBucket(args[0], args[1], args[2], args[3])
		case len(args) == 3:
			t.Fail("width_bucket takes two arguments or four")
		case args[1].Quoted:
			_, args[1] = t.arraysAlike(t.arrayOf([]*sql.Expr{t.Only(args[0], tNumber, "width_bucket")}), args[1])
		}
		return t.overArray("width_bucket", integer, functions.BucketAmong, t.asArray(args[1]), args[0])
	})
}

func (b *builder) beforeWritingArray(array *sql.Expr) *sql.Expr {
	if array.Declared.ElementKind == sql.NumericOrFloat {
		return b.withCaveat(array, functions.PlacesOfWholes)
	}
	return array
}

// arrayAsText casts an array to text.
func (b *builder) arrayAsText(array *sql.Expr) *sql.Expr {
	return b.overArray("array_text", sql.Function{Params: functions.OneString, Result: tString}, func(d sql.Declared, array string, _, _ value.Value) (value.Value, sql.Problem) {
		return sql.WithinLimit(value.String(d.ArrayText(array)))
	}, b.beforeWritingArray(array))
}
