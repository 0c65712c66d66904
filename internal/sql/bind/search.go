package bind

import (
	"regexp"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/base/words"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
)

func init() {
	define("search", 1, 2, functions.TwoStrings, (*Binder).search)
	define(sql.SearchEvent, 2, 2, takes(tTime, tString), func(t *Binder, args []*sql.Expr) *sql.Expr {
		if args[0].IsTime() {
			return t.search(args[1:])
		}
		return t.intern(sql.Expr{Op: sql.OpCall, Name: sql.SearchEvent, Type: tBool, Args: args, Fn: functions.AnyFieldMatches})
	})
}

var errSearchAboveScan = sql.Errorf("search(words) reads whole events, so it must be in a query over the dataset itself; elsewhere write search(text, words)")

var operatorOutsideQuotes = regexp.MustCompile(`^(([^"]|"[^"]*")*\s)?(AND|OR|NOT)\s`)

// search is search(words) over all of an event's strings, or search(text, words).
func (t *Binder) search(args []*sql.Expr) *sql.Expr {
	t.refuseInDelete("search(), which follows Unicode's latest idea of a letter,")
	wanted := args[len(args)-1]
	if !isText(wanted) {
		t.Fail("search needs a constant string of words")
	}
	if len(args) == 1 && t.Statement.Dataset == "" {
		panic(errSearchAboveScan)
	}
	terms, err := words.Parse(wanted.Value.Str())
	if err != nil {
		t.Fail("bad search %s: %v", sql.Abbreviate(wanted.String()), err)
	}
	if operatorOutsideQuotes.MatchString(wanted.Value.Str()) {
		t.WarnOfText("search " + sql.Abbreviate(wanted.String()) + ` looks for AND, OR and NOT as words. Write search('a') OR search('b'), or put the word in double quotes`)
	}
	tests := make([]*sql.Expr, len(terms))
	for i, term := range terms {
		text := t.constant(value.String(string(term)))
		if len(args) == 1 {
			tests[i] = t.call("search", functions.AnyFieldMatches, t.Field(sql.Derived{Kind: sql.DerivedMatch, Argument: string(term)}.Name()), text)
		} else {
			tests[i] = t.call("search_in", functions.TextMatches(term), args[0], text)
		}
	}
	return t.logic(sql.OpAnd, tests...)
}
