package sql

import (
	"regexp"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/base/words"
)

func init() {
	define("search", 1, 2, twoStrings, (*translator).search)
	define(SearchEvent, 2, 2, takes(tTime, tString), func(t *translator, args []*Expr) *Expr {
		if args[0].IsTime() {
			return t.search(args[1:])
		}
		return t.intern(Expr{Op: OpCall, Name: SearchEvent, Type: tBool, Args: args, fn: anyFieldMatches})
	})
}

// SearchEvent is search(words) with the event's time as a first argument, which ties it to
// one dataset of a composite statement. It can be evaluated only in that dataset's scan.
const SearchEvent = "search_event"

var errSearchAboveScan = errorf("search(words) reads whole events, so it must be in a query over the dataset itself; elsewhere write search(text, words)")

var operatorOutsideQuotes = regexp.MustCompile(`^(([^"]|"[^"]*")*\s)?(AND|OR|NOT)\s`)

// search is search(words) over all of an event's strings, or search(text, words).
func (t *translator) search(args []*Expr) *Expr {
	t.refuseInDelete("search(), which follows Unicode's latest idea of a letter,")
	wanted := args[len(args)-1]
	if !wanted.isText() {
		t.fail("search needs a constant string of words")
	}
	if len(args) == 1 && t.statement.dataset == "" {
		panic(errSearchAboveScan)
	}
	terms, err := words.Parse(wanted.Value.Str())
	if err != nil {
		t.fail("bad search %s: %v", abbreviate(wanted.String()), err)
	}
	if operatorOutsideQuotes.MatchString(wanted.Value.Str()) {
		t.warnOfText("search " + abbreviate(wanted.String()) + ` looks for AND, OR and NOT as words. Write search('a') OR search('b'), or put the word in double quotes`)
	}
	tests := make([]*Expr, len(terms))
	for i, term := range terms {
		text := t.constant(value.String(string(term)))
		if len(args) == 1 {
			tests[i] = t.call("search", anyFieldMatches, t.field(Derived{DerivedMatch, string(term)}.name()), text)
		} else {
			tests[i] = t.call("search_in", textMatches(term), args[0], text)
		}
	}
	return t.logic(OpAnd, tests...)
}

var anyFieldMatches = &function{params: takes(tAny, tString), result: tBool, acceptsNull: true,
	eval: func(matches, _, _ value.Value) value.Value { return value.Bool(matches.Bool()) }}

func textMatches(term words.Term) *function {
	match := term.Matcher().Match
	return &function{params: takes(tAny, tString), result: tBool, match: match, eval: func(text, _, _ value.Value) value.Value {
		return value.Bool(text.Kind() == value.KindString && match(text.Str()))
	}}
}

// SearchTerm returns the term, if e is true only of events in which some field matches one. Such an e never warns.
func (e *Expr) SearchTerm() (words.Term, bool) {
	if e.isCall("search") || e.isCall("search_in") && e.Args[0].isField() {
		return words.Term(e.Args[1].Value.Str()), true
	}
	return "", false
}
