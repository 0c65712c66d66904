package sql

import (
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql/jsontext"
)

// The functions on names, with which clients list tables and columns. What needs
// quotes depends on the parser's version, so a delete can't use them.

func init() {
	for name, f := range map[string]*function{"quote_ident": quoteIdent, "parse_ident": parseIdent} {
		define(name, 1, 1, oneString, func(t *translator, args []*Expr) *Expr {
			t.refuseInDelete(name)
			return t.call(name, f, args[0])
		})
	}
}

var quoteIdent = &function{params: oneString, result: tString, eval: func(name, _, _ value.Value) value.Value {
	if len(name.Str()) > maxParserName && strings.Trim(name.Str(), "abcdefghijklmnopqrstuvwxyz0123456789_") == "" && name.Str()[0] > '9' {
		return name // too long to be a keyword
	}
	return value.String(QuoteName(name.Str()))
}}

var parseIdent = &function{params: oneString, result: tString, declares: always(Declared{Kind: Array, ElementType: tString}),
	eval: func(dotted, _, _ value.Value) value.Value {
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
			parts, start = append(parts, jsontext.Quote(unquote(word))), i+1
		}
		if quoted {
			return value.Null
		}
		return value.String(jsontext.ArrayOf(parts))
	}}
