package bind

import (
	"cmp"

	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// DerivedField returns the expression that a name stands for, or nil unless it is a derived field's.
func (t *Binder) DerivedField(name string) *sql.Expr {
	outer := cmp.Or(t.outermost, t.Statement)
	text, isDerived := outer.Derived(name)
	if !isDerived {
		return nil
	}
	if e, seen := t.derived[name]; seen {
		if e == nil {
			t.Fail("the derived field %q depends on itself", name)
		}
		return e
	}
	t.Work(len(text))
	own, err := parse.Expression(text, outer.Dataset)
	if err != nil {
		t.Fail("the derived field %q: %v", name, err)
	}
	if t.derived == nil {
		t.derived, t.derivedForms = map[string]*sql.Expr{}, map[string]integerForm{}
	}
	t.derived[name], t.UsedDerived = nil, true

	statement, outermost, aliases, clause := t.Statement, t.outermost, t.Aliases, t.NoAggregates
	t.Statement, t.outermost, t.Aliases, t.NoAggregates = own, outer, nil, "a derived field"
	t.inDerived = true
	e := t.Usable(t.Typed(t.Bind(own.Tree.WhereClause)))
	t.derivedForms[name] = t.integerForm(own.Tree.WhereClause)
	t.Statement, t.outermost, t.Aliases, t.NoAggregates = statement, outermost, aliases, clause
	t.derived[name], t.inDerived = e, outermost != nil
	return e
}

// DerivedColumn is DerivedField for one that exists, with what a RowCompiler's slot must know of how it is written.
func (t *Binder) DerivedColumn(name string) *sql.Expr {
	e := t.DerivedField(name)
	return t.asColumn(e, t.derivedForms[name])
}
