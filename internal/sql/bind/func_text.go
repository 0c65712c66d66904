package bind

import (
	"strconv"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
	"github.com/lanternwatch/shardlog/internal/sql/jsontext"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// These are the string functions that are made of others.
func init() {
	define("format", 1, MaxArguments, functions.OneString, (*Binder).format)
	define("overlay", 3, 4, takes(tString, tString, tNumber, tNumber), func(t *Binder, args []*sql.Expr) *sql.Expr {
		s, with, start := args[0], args[1], args[2]
		length := t.scalar("length", []*sql.Expr{with})
		if len(args) == 4 {
			length = args[3]
		}
		one := t.constant(value.Int(1))
		before := t.scalar("substr", []*sql.Expr{s, one, t.arithmetic(sql.OpSub, start, one)})
		after := t.scalar("substr", []*sql.Expr{s, t.arithmetic(sql.OpAdd, start, length)})
		return t.concatenation(t.concatenation(before, with), after)
	})
	define("quote_literal", 1, 1, nil, func(t *Binder, args []*sql.Expr) *sql.Expr {
		return t.call("quote_literal", functions.QuoteLiteral, t.asText(args[0]))
	})
	define("quote_nullable", 1, 1, nil, func(t *Binder, args []*sql.Expr) *sql.Expr {
		return t.coalesce(t.scalar("quote_literal", args), t.constant(value.String("NULL")))
	})
	define("num_nulls", 1, MaxArguments, nil, func(t *Binder, args []*sql.Expr) *sql.Expr { return t.countNulls(args, false) })
	define("num_nonnulls", 1, MaxArguments, nil, func(t *Binder, args []*sql.Expr) *sql.Expr { return t.countNulls(args, true) })
}

func (b *builder) countNulls(args []*sql.Expr, negate bool) *sql.Expr {
	ones := sql.Map(args, func(arg *sql.Expr) *sql.Expr {
		return b.call("to_integer", functions.ToInteger, b.notIf(negate, b.isNull(b.orObject(arg))))
	})
	return joinAll(ones, func(left, right *sql.Expr) *sql.Expr { return b.arithmetic(sql.OpAdd, left, right) })
}

// format takes %s, %L and %I, with positions and widths.
func (t *Binder) format(args []*sql.Expr) *sql.Expr {
	if !isText(args[0]) {
		t.Fail("format needs a constant format")
	}
	text := func(s string) *sql.Expr { return t.constant(value.String(s)) }
	fragments, next := []*sql.Expr{text("")}, 1
	for rest := args[0].Value.Str(); rest != ""; {
		plain, _, _ := strings.Cut(rest, "%")
		if plain != "" {
			fragments, rest = append(fragments, text(plain)), rest[len(plain):]
			continue
		}
		if strings.HasPrefix(rest, "%%") {
			fragments, rest = append(fragments, text("%")), rest[2:]
			continue
		}
		match := functions.FormatSpecifier.FindStringSubmatch(rest)
		if match == nil {
			t.Fail("format does not support the specifier at %q; it takes %%s, %%L, %%I and %%%%", sql.Abbreviate(rest))
		}
		if match[1] != "" {
			next, _ = strconv.Atoi(match[1])
		}
		if next >= len(args) {
			t.Fail("format has too few arguments")
		}
		fragments = append(fragments, t.formatted(args[next], match[4], match[3], match[2] == "-"))
		next, rest = next+1, rest[len(match[0]):]
	}
	return joinAll(fragments, t.concatenation)
}

func (t *Binder) formatted(e *sql.Expr, verb, width string, padRight bool) *sql.Expr {
	e, absent := t.asText(t.asOutput(e)), ""
	if verb == "L" {
		e, absent = t.call("quote_literal", functions.QuoteLiteral, e), "NULL"
	}
	if verb == "I" {
		e = t.scalar("quote_ident", []*sql.Expr{e})
	}
	e = t.coalesce(e, t.constant(value.String(absent)))
	if width == "" {
		return e
	}
	pad := "lpad"
	if padRight {
		pad = "rpad"
	}
	length := t.extreme(true, []*sql.Expr{t.scalar("length", []*sql.Expr{e}), t.parseLiteral(width, tNumber)})
	return t.scalar(pad, []*sql.Expr{e, length})
}

// The functions on names, with which clients list tables and columns. What needs
// quotes depends on the parser's version, so a delete can't use them.

func init() {
	for name, f := range map[string]*sql.Function{"quote_ident": quoteIdent, "parse_ident": parseIdent} {
		define(name, 1, 1, functions.OneString, func(t *Binder, args []*sql.Expr) *sql.Expr {
			t.refuseInDelete(name)
			return t.call(name, f, args[0])
		})
	}
}

var quoteIdent = &sql.Function{Params: functions.OneString, Result: tString, Eval: func(name, _, _ value.Value) value.Value {
	if len(name.Str()) > parse.MaxParserName && strings.Trim(name.Str(), "abcdefghijklmnopqrstuvwxyz0123456789_") == "" && name.Str()[0] > '9' {
		return name // too long to be a keyword
	}
	return value.String(parse.QuoteName(name.Str()))
}}

var parseIdent = &sql.Function{Params: functions.OneString, Result: tString, Declares: sql.Always(sql.Declared{Kind: sql.Array, ElementType: tString}),
	Eval: func(dotted, _, _ value.Value) value.Value {
		var parts []string
		text, quoted, start := dotted.Str()+".", false, 0
		for i := range len(text) {
			quoted = quoted != (text[i] == '"')
			if quoted || text[i] != '.' {
				continue
			}
			word := strings.TrimSpace(text[start:i])
			if word == "" || strings.Contains(word, `"`) && (word[0] != '"' || word[len(word)-1] != '"') {
				return value.Null
			}
			parts, start = append(parts, jsontext.Quote(parse.Unquote(word))), i+1
		}
		if quoted {
			return value.Null
		}
		return value.String(jsontext.ArrayOf(parts))
	}}
