package functions

import (
	"cmp"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/jsontext"
)

var ParseArray = Limited(OneString, tString, sql.Always(sql.Declared{Kind: sql.Array}), func(v, _, _ value.Value) (value.Value, sql.Problem) {
	if len(v.Str()) > jsontext.MaxBytes {
		return value.Null, sql.PastLimit
	}
	array, isLiteral := sql.ArrayElements(v.Str())
	if isLiteral {
		return sql.WithinLimit(value.String(array))
	}
	if !strings.HasPrefix(jsontext.Trim(v.Str()), "[") {
		return value.Null, sql.UnsuitableValue
	}
	return sql.CanonicalAt(v.Str(), nil)
})

var JSONSingleton = &sql.Function{Params: OneString, Result: tString, Declares: alwaysJSONB,
	Eval: func(element, _, _ value.Value) value.Value { return value.String("[" + element.Str() + "]") }}

var ArraySlice = Limited(takes(tString, tNumber, tNumber), tString, LikeArgument, func(array, first, last value.Value) (value.Value, sql.Problem) {
	var kept []string
	position := 0
	for element := range jsontext.Elements(array.Str()) {
		position++
		if position >= roughCount(first) && position <= roughCount(last) {
			kept = append(kept, element)
		}
	}
	return value.String(jsontext.ArrayOf(kept)), sql.NoProblem
})

var ArrayOrder = Limited(TwoStrings, tNumber, AlwaysInteger, func(a, b, _ value.Value) (value.Value, sql.Problem) {
	return value.Int(int64(sql.CompareArrays(a.Str(), b.Str()))), sql.NoProblem
})

// Membership counts, in part, the elements that are in whole and those that are not. NULL is in no array.
func Membership(test func(inside, outside int) bool) *sql.Function {
	return Limited(TwoStrings, tBool, nil, func(whole, part, _ value.Value) (value.Value, sql.Problem) {
		members := map[value.Value]bool{}
		for element := range jsontext.Elements(whole.Str()) {
			members[sql.Declared{}.ElementValue(element)] = element != "null"
		}
		inside, outside := 0, 0
		for element := range jsontext.Elements(part.Str()) {
			if members[sql.Declared{}.ElementValue(element)] {
				inside++
			} else {
				outside++
			}
		}
		return value.Bool(test(inside, outside)), sql.NoProblem
	})
}

var ArrayCat = &sql.Function{Params: TwoStrings, Result: tString, AcceptsNull: true, OnNull: sql.NullIsTooLarge,
	EvalChecked: func(a, b, _ value.Value) (value.Value, sql.Problem) {
		if a.IsNull() || b.IsNull() {
			return foundText(a.Str() + b.Str())
		}
		return foundText(concatJSON(a.Str(), b.Str()))
	}}

// ArrayCatWithLiteral is ArrayCat where one side is a quoted literal.
func ArrayCatWithLiteral(isFirst bool) *sql.Function {
	f := *ArrayCat
	f.EvalChecked = func(a, b, _ value.Value) (value.Value, sql.Problem) {
		if isFirst {
			return ArrayCat.EvalChecked(literalLike(a, b), b, value.Null)
		}
		return ArrayCat.EvalChecked(a, literalLike(b, a), value.Null)
	}
	return &f
}

// literalLike reads an array of strings as numbers or booleans, if it can and the other array has only those.
func literalLike(literal, other value.Value) value.Value {
	common := tAny
	for text := range jsontext.Elements(cmp.Or(other.Str(), "[]")) {
		if t := (sql.Declared{}).ElementValue(text).Type(); common == tAny {
			common = t
		} else if t != tAny && t != common {
			return literal
		}
	}
	var elements []string
	for text := range jsontext.Elements(literal.Str()) {
		v := sql.Declared{}.ElementValue(text)
		read := sql.ReadAs(v.Str(), common)
		switch {
		case v.IsNull():
		case read.IsNull():
			return literal
		case common == tNumber:
			text, _ = jsontext.Canonical(v.Str())
			if text == "" {
				return literal
			}
		default:
			text = read.String()
		}
		elements = append(elements, text)
	}
	return value.String(jsontext.ArrayOf(elements))
}

var Cardinality = Limited(OneString, tNumber, AlwaysInteger, func(array, _, _ value.Value) (value.Value, sql.Problem) {
	return value.Int(int64(jsontext.Length(array.Str()))), sql.NoProblem
})

// ReplaceElements stops as soon as the result is too long.
func ReplaceElements(array string, isWanted func(string) bool, with value.Value) value.Value {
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

// ReplaceWithQuoted is ReplaceElements for a quoted literal, which takes the type of the array's elements if it can.
func ReplaceWithQuoted(array string, isWanted func(string) bool, literal value.Value) value.Value {
	typed := literalLike(value.String(jsontext.ArrayOf([]string{jsontext.Quote(literal.Str())})), value.String(array)).Str()
	return ReplaceElements(array, isWanted, value.String(typed[1:len(typed)-1]))
}

func ArrayToString(d sql.Declared, array string, separator, forNull value.Value) (value.Value, sql.Problem) {
	if separator.Kind() != value.KindString {
		return value.Null, sql.NoProblem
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
			out.WriteString(d.ElementText(element))
		}
		if out.Len() > jsontext.MaxBytes {
			return value.Null, sql.PastLimit
		}
		between = separator.Str()
	}
	return value.String(out.String()), sql.NoProblem
}

var StringToArray = &sql.Function{Params: takes(tString, tString, tString), Result: tString, Declares: sql.Always(StringArray), AcceptsNull: true, OnNull: sql.NullIsTooLarge,
	EvalChecked: func(s, separator, forNull value.Value) (value.Value, sql.Problem) {
		switch {
		case s.IsNull():
			return value.Null, sql.NoProblem
		case len(s.Str()) > jsontext.MaxBytes:
			return value.Null, sql.PastLimit
		case s.Str() == "":
			return value.String("[]"), sql.NoProblem
		}
		parts := strings.SplitSeq(s.Str(), separator.Str()) // into characters, for a NULL
		if separator == value.String("") {
			parts = slices.Values([]string{s.Str()})
		}
		array := []byte{'['}
		for part := range parts {
			if len(array) > jsontext.MaxBytes {
				return value.Null, sql.PastLimit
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
		return sql.WithinLimit(value.String(string(append(array, ']'))))
	}}

// BucketAmong is width_bucket(x, thresholds): how many of the rising thresholds are at most x.
func BucketAmong(d sql.Declared, thresholds string, x, _ value.Value) (value.Value, sql.Problem) {
	n := 0
	for text := range jsontext.Elements(thresholds) {
		order, ok := value.Compare(d.ElementValue(text), x)
		if !ok {
			return value.Null, sql.UnsuitableValue
		}
		if order > 0 {
			break
		}
		n++
	}
	return value.Int(int64(n)), sql.NoProblem
}
