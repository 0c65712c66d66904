package sql

import (
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql/jsontext"
)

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
		return value.Float(ParseNumber(text).Float())
	case kind == jsontext.Number && d.Scale == ScaleOfValue:
		return ParseExactly(text)
	case kind == jsontext.Number:
		return ParseNumber(text)
	case d.ElementType == tTime:
		return ParseInstant(jsontext.Unquote(text))
	case d.ElementType == tInterval:
		return ParseInterval(jsontext.Unquote(text))
	}
	return value.String(jsontext.Unquote(text))
}

// ElementText is an element cast to text.
func (d Declared) ElementText(text string) string {
	v := d.ElementValue(text)
	switch {
	case v.Kind() == value.KindBool:
		return text[:1]
	case d.ElementKind == Date:
		return jsontext.Unquote(text)
	case d.ElementKind == Timestamp:
		return GoTime(v).Format(TimestampLayout)
	case d.ElementKind == Float || d.ElementKind == Real:
		return FloatText(v.Float(), 64)
	case v.IsNumber() && d.ElementKind != Undeclared:
		return text
	}
	return TextOf(v)
}

// ArrayText writes an Array as PostgreSQL does, as in {a,"b c",NULL}.
func (d Declared) ArrayText(array string) string { return ArrayLiteral(array, d.ElementText) }

// ArrayLiteral is ArrayText with another way to write the elements that are not NULL.
func ArrayLiteral(array string, textOf func(element string) string) string {
	escape := strings.NewReplacer(`"`, `\"`, `\`, `\\`)
	var items []string
	for element := range jsontext.Elements(array) {
		if element == "null" {
			items = append(items, "NULL")
			continue
		}
		text := textOf(element)
		if text == "" || strings.EqualFold(text, "null") || strings.ContainsAny(text, "{},\"\\"+ArraySpace) {
			text = `"` + escape.Replace(text) + `"`
		}
		items = append(items, text)
	}
	return "{" + strings.Join(items, ",") + "}"
}

const ArraySpace = " \t\n\r\v\f"

// ArrayElements reads PostgreSQL's form of an array as a JSON array of strings.
func ArrayElements(text string) (array string, ok bool) {
	text = strings.Trim(text, ArraySpace)
	if len(text) < 2 || text[0] != '{' || text[len(text)-1] != '}' {
		return "", false
	}
	var elements []string
	for rest := strings.Trim(text[1:len(text)-1], ArraySpace); rest != "" || elements != nil; {
		var element string
		element, rest, ok = cutArrayElement(strings.TrimLeft(rest, ArraySpace))
		elements = append(elements, element)
		rest = strings.TrimLeft(rest, ArraySpace)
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
		element = strings.TrimRight(text[:end], ArraySpace)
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

// Suffix goes after the name of a function whose results depend on an Array's declared type.
func (d Declared) Suffix() string {
	return "_" + string([]byte{'0' + byte(d.ElementType), 'a' + byte(d.ElementKind)})
}

// CompareArrays compares element by element, with NULLs last.
func CompareArrays(a, b string) int {
	return slices.CompareFunc(slices.Collect(jsontext.Elements(a)), slices.Collect(jsontext.Elements(b)), func(x, y string) int {
		return value.Order(Declared{}.ElementValue(x), Declared{}.ElementValue(y))
	})
}
