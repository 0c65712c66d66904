package sql

import (
	"regexp"
	"strconv"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// These are the string functions that are made of others.
func init() {
	define("format", 1, maxArguments, oneString, (*translator).format)
	define("overlay", 3, 4, takes(tString, tString, tNumber, tNumber), func(t *translator, args []*Expr) *Expr {
		s, with, start := args[0], args[1], args[2]
		length := t.scalar("length", []*Expr{with})
		if len(args) == 4 {
			length = args[3]
		}
		one := t.constant(value.Int(1))
		before := t.scalar("substr", []*Expr{s, one, t.arithmetic(OpSub, start, one)})
		after := t.scalar("substr", []*Expr{s, t.arithmetic(OpAdd, start, length)})
		return t.concatenation(t.concatenation(before, with), after)
	})
	define("quote_literal", 1, 1, nil, func(t *translator, args []*Expr) *Expr {
		return t.call("quote_literal", quoteLiteral, t.asText(args[0]))
	})
	define("quote_nullable", 1, 1, nil, func(t *translator, args []*Expr) *Expr {
		return t.coalesce(t.scalar("quote_literal", args), t.constant(value.String("NULL")))
	})
	define("num_nulls", 1, maxArguments, nil, func(t *translator, args []*Expr) *Expr { return t.countNulls(args, false) })
	define("num_nonnulls", 1, maxArguments, nil, func(t *translator, args []*Expr) *Expr { return t.countNulls(args, true) })
	stringFunctions["bit_length"] = measuring(func(s string) int { return 8 * len(s) })
	stringFunctions["to_hex"] = &function{params: takes(tNumber), result: tString, eval: func(n, _, _ value.Value) value.Value {
		if n.Kind() != value.KindInt || n.Int() < 0 {
			return value.Null // PostgreSQL's digits for a negative number depend on its width.
		}
		return value.String(strconv.FormatInt(n.Int(), 16))
	}}
}

func (b *builder) countNulls(args []*Expr, negate bool) *Expr {
	ones := make([]*Expr, len(args))
	for i, arg := range args {
		ones[i] = b.call("to_integer", toInteger, b.notIf(negate, b.isNull(arg)))
	}
	return joinAll(ones, func(left, right *Expr) *Expr { return b.arithmetic(OpAdd, left, right) })
}

var quoteLiteral = &function{params: oneString, result: tString, onNull: tooLarge, eval: func(v, _, _ value.Value) value.Value {
	if !fits(len(v.Str()), "") {
		return value.Null
	}
	quoted := "'" + strings.NewReplacer("'", "''", `\`, `\\`).Replace(v.Str()) + "'"
	if strings.Contains(quoted, `\`) {
		quoted = "E" + quoted
	}
	return value.String(quoted)
}}

var formatSpecifier = regexp.MustCompile(`^%(?:([1-9]\d{0,3})\$)?(-?)([1-9]\d{0,3})?([sLI])`)

// format takes %s, %L and %I, with positions and widths.
func (t *translator) format(args []*Expr) *Expr {
	if !args[0].isText() {
		t.fail("format needs a constant format")
	}
	text := func(s string) *Expr { return t.constant(value.String(s)) }
	pieces, next := []*Expr{text("")}, 1
	for rest := args[0].Value.Str(); rest != ""; {
		plain, _, _ := strings.Cut(rest, "%")
		if plain != "" {
			pieces, rest = append(pieces, text(plain)), rest[len(plain):]
			continue
		}
		if strings.HasPrefix(rest, "%%") {
			pieces, rest = append(pieces, text("%")), rest[2:]
			continue
		}
		match := formatSpecifier.FindStringSubmatch(rest)
		if match == nil {
			t.fail("format does not support the specifier at %q; it takes %%s, %%L, %%I and %%%%", abbreviate(rest))
		}
		if match[1] != "" {
			next, _ = strconv.Atoi(match[1])
		}
		if next >= len(args) {
			t.fail("format has too few arguments")
		}
		pieces = append(pieces, t.formatted(args[next], match[4], match[3], match[2] == "-"))
		next, rest = next+1, rest[len(match[0]):]
	}
	return joinAll(pieces, t.concatenation)
}

func (t *translator) formatted(e *Expr, verb, width string, padRight bool) *Expr {
	e, absent := t.asText(t.asOutput(e)), ""
	if verb == "L" {
		e, absent = t.call("quote_literal", quoteLiteral, e), "NULL"
	}
	if verb == "I" {
		e = t.scalar("quote_ident", []*Expr{e})
	}
	e = t.coalesce(e, t.constant(value.String(absent)))
	if width == "" {
		return e
	}
	pad := "lpad"
	if padRight {
		pad = "rpad"
	}
	length := t.extreme(true, []*Expr{t.scalar("length", []*Expr{e}), t.parseLiteral(width, tNumber)})
	return t.scalar(pad, []*Expr{e, length})
}
