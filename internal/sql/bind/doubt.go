package bind

import (
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// An event is in doubt if a condition matches it only by terms that PostgreSQL may decide otherwise.
// A query warns of that. A delete can't be undone, so such events are first searched for.

// Doubts says what could put an event in doubt for a delete of dialect d.
func Doubts(d sql.Dialect, s *parse.Statement, m *sql.Meter, types sql.FieldTypes) (doubts sql.Doubts, err error) {
	defer Catch(&err)
	warningBinder(d, s, m).sureMatches(types, &doubts)
	return doubts, nil
}

// warningBinder returns a binder that gives a delete's condition the warnings of a query.
func warningBinder(d sql.Dialect, s *parse.Statement, m *sql.Meter) *Binder {
	t := &Binder{Statement: s, builder: deleteBuilder(d, s, m)}
	t.warns, t.trustsWholes = true, true
	return t
}

// sureMatches is surely for the statement's WHERE. It returns nil if that only bounds the time.
func (t *Binder) sureMatches(types sql.FieldTypes, doubts *sql.Doubts) *sql.Expr {
	_, filter := t.Where(t.Statement.Tree.WhereClause)
	if filter == nil {
		return nil
	}
	return t.surely(filter, types, doubts)
}

// InDoubt returns the condition for the events that a filter, which may be nil, leaves in doubt.
func (b *builder) InDoubt(filter *sql.Expr) *sql.Expr {
	no := b.constant(value.Bool(false))
	if filter == nil {
		return no
	}
	sure := b.surely(filter, sql.UnknownTypes, new(sql.Doubts))
	return b.logic(sql.OpAnd, filter, b.not(b.coalesce(sure, no)))
}

// surely returns a condition that is true where e is so beyond doubt, and adds to doubts what it looks out for.
func (b *builder) surely(e *sql.Expr, types sql.FieldTypes, doubts *sql.Doubts) *sql.Expr {
	if e.Op == sql.OpAnd || e.Op == sql.OpOr {
		return b.logic(e.Op, sql.Map(e.Args, func(arg *sql.Expr) *sql.Expr { return b.surely(arg, types, doubts) })...)
	}
	tests := []*sql.Expr{b.unlessWarned(e)}
	// nullMayMatch is set below an operator that can make something else of a NULL.
	var visit func(e *sql.Expr, nullMayMatch bool)
	visit = func(e *sql.Expr, nullMayMatch bool) {
		b.Work(1)
		if e.Fn == functions.FieldType {
			return
		}
		if e.IsField() && nullMayMatch {
			members := sql.Derived{Kind: sql.DerivedHasMembers, Argument: e.Name}
			tests = append(tests, b.isNull(b.withCaveat(b.derived(members, sql.Undeclared), objectAsNull)))
			doubts.Objects = append(doubts.Objects, e.Name)
		}
		if usesASCIIClass(e) {
			tests = append(tests, b.unlessWarned(b.isAnything(b.withCaveat(e.Args[0], beyondASCII))))
			doubts.Values = true
		}
		doubts.Values = doubts.Values || mayWarn(e, nullMayMatch, types)
		absorbs := e.Op >= sql.OpAnd && e.Op <= sql.OpIsNull || e.Fn != nil && e.Fn.AcceptsNull || e.Op == sql.OpByType && e.Readings[tString].Fn != nil
		for _, arg := range e.Args {
			visit(arg, nullMayMatch || absorbs)
		}
	}
	visit(e, false)
	return b.logic(sql.OpAnd, tests...)
}

func (b *builder) unlessWarned(e *sql.Expr) *sql.Expr {
	if b.inGuard {
		return b.call("unless_warned", sql.QuietlyUnlessWarned, e)
	}
	return b.call("unless_warned", sql.UnlessWarned, e)
}

// isAnything is always true, but evaluates e.
func (b *builder) isAnything(e *sql.Expr) *sql.Expr {
	return b.logic(sql.OpOr, b.not(b.isNull(e)), b.isNull(e))
}

// mayWarn reports whether a node itself may warn of a result that is not NULL, or with ofNull, of any.
func mayWarn(e *sql.Expr, ofNull bool, types sql.FieldTypes) bool {
	if e.Op == sql.OpByType {
		e = e.For(tString)
	}
	isNoString := func(arg *sql.Expr) bool {
		t := arg.TypeOver(types)
		return t != tAny && t != tString
	}
	switch {
	case (e.IsCall("like") || e.IsCall("ilike") || e.IsCall("regexp_like")) && e.Args[0].IsField() && e.Args[1].IsConst() && types(e.Args[0].Name) == tString:
		return false
	case ofNull && (e.Op == sql.OpIn || e.Op > sql.OpNot):
		return true
	case e.Op >= sql.OpLt && e.Op <= sql.OpGe:
		return !slices.ContainsFunc(e.Args, isNoString)
	}
	return e.Fn != nil && (e.Fn.EvalChecked != nil || e.Fn.Check != nil)
}

var objectAsNull = &sql.Caveat{
	Name:      "object_as_null",
	OnlyWarns: true,
	Applies:   functions.AnyValue,
	Sentence:  "where %s, the field is an object, which counts as NULL. Name one of its members with a dot",
}

// asciiClass finds the classes that have only ASCII in RE2, and all of Unicode in PostgreSQL.
var asciiClass = regexp.MustCompile(`\\[wWsSbB]|\[:\^?(?:alnum|alpha|blank|cntrl|graph|lower|print|punct|space|upper|word):\]`)

func usesASCIIClass(e *sql.Expr) bool {
	isRegexp := e.Op == sql.OpCall && (strings.HasPrefix(e.Name, "regexp_") || e.Name == "substring")
	return isRegexp && len(e.Args) > 1 && asciiClass.MatchString(e.Args[1].Value.Str())
}

var beyondASCII = &sql.Caveat{
	Name:      "maybe_beyond_ascii",
	OnlyWarns: true,
	Applies: func(v, _ value.Value) bool {
		return strings.ContainsFunc(v.Str(), func(r rune) bool { return r > unicode.MaxASCII })
	},
	Sentence: `%s has characters beyond ASCII, which classes such as \w and [[:alpha:]] leave out here. Write \pL for any letter, or [a-zA-Z]`,
}
