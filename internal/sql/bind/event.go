package bind

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
)

// A whole row as JSON has its fields' dotted names as keys. In it, and in all that is made from it, the operators take a dot in a key
// and a level of nesting for the same. Expr.Dotted follows those values, so all other JSON keeps PostgreSQL's meaning.

const (
	// EventFunction gives a dataset's event as JSON. Its argument is the event's time, which ties the call to that dataset's scan.
	EventFunction = "to_jsonb_event"
	// DottedFunction passes on its argument, and is where Expr.Dotted begins.
	DottedFunction = "dotted_json"
	// unquoteFunction is where that ends: JSON within a string's text is the sender's own.
	unquoteFunction = "json_text"
)

var errEventAboveScan = sql.Errorf("a whole event can be read only from the dataset itself: select to_jsonb(t) in a subquery over it")

func init() {
	define(EventFunction, 1, 1, takes(tTime), func(t *Binder, args []*sql.Expr) *sql.Expr {
		t.refuseInDelete("a whole event")
		if !args[0].IsTime() { // Package relational only asks for its type here. Layout refuses to run it.
			return t.call(EventFunction, &sql.Function{Params: takes(tTime), Result: tString, Declares: sql.Always(sql.Declared{Kind: sql.JSONB}),
				Eval: func(_, _, _ value.Value) value.Value { return value.Null }}, args[0])
		}
		withTime := t.buildObject([]*sql.Expr{t.constant(value.String(sql.TimeField)), args[0]})
		others := t.builder.derived(sql.Derived{Kind: sql.DerivedEvent}, sql.JSONB)
		return t.DeclareAs(t.coalesce(t.call("json_concat", functions.JSONConcat, others, withTime), withTime), sql.JSONB)
	})
	definePassing(DottedFunction)
}

// givesDotted returns Expr.Dotted for a node whose arguments have theirs.
func givesDotted(e *sql.Expr) bool {
	mayBeJSON := (e.Type == tString || e.Type == tAny) && !e.IsCall(unquoteFunction)
	return mayBeJSON && (e.Dotted || e.IsCall(DottedFunction) || slices.ContainsFunc(e.Args, func(arg *sql.Expr) bool { return arg.Dotted }))
}

// regroupedForKey prepares JSON for an operator that looks a key up.
func (b *builder) regroupedForKey(json, key *sql.Expr) *sql.Expr {
	if !json.Dotted {
		return json
	}
	return b.call("regroup_for_key", functions.RegroupForKey, json, key)
}

// regroupedForPath prepares JSON for an operator that follows a path.
func (b *builder) regroupedForPath(json, path *sql.Expr) *sql.Expr {
	if !json.Dotted {
		return json
	}
	return b.call("regroup_for_path", functions.RegroupForPath, json, path)
}
