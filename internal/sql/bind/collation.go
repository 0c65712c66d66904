package bind

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/sql"
)

// collate is COLLATE. "C" goes by bytes. "default" gives a constant the order of a field,
// which is how a subquery's value is written into a scan.
func (t *Binder) collate(e *sql.Expr, name string) *sql.Expr {
	switch {
	case name == "default":
		return t.ofField(e)
	case name != "C" && name != "POSIX":
		t.Fail("the collation %q is not supported: strings are ordered by their bytes", name)
	case !t.textual && e.Collation() == sql.ByContent:
		return t.Converted(e, "text", tString)
	}
	return e
}

// ofField marks a constant text that holds a time or an array as a field's.
func (b *builder) ofField(e *sql.Expr) *sql.Expr {
	if b.inDelete || !e.IsConst() || e.Quoted || e.IsStructured() || sql.ContentOf(e.Value) == sql.PlainText {
		return e
	}
	return b.intern(sql.Expr{Op: sql.OpConst, Type: tString, Value: e.Value, OfField: true})
}

// notOfField takes that mark off.
func (b *builder) notOfField(e *sql.Expr) *sql.Expr {
	if e.OfField {
		return b.constant(e.Value)
	}
	return e
}

func goesByContent(e *sql.Expr) bool { return e.Collation() == sql.ByContent }

// choosesByContent reports whether e gives one of its arguments, of which one has a field's order.
func choosesByContent(e *sql.Expr) bool {
	return (e.Op == sql.OpCase || e.Op == sql.OpCoalesce || e.IsCall("greatest") || e.IsCall("least")) && slices.ContainsFunc(e.Args, goesByContent)
}

// contentOrder compares a field's values with a constant that came from one, and gives -1, 0 or 1. It returns nil for other operands.
func (b *builder) contentOrder(left, right *sql.Expr) *sql.Expr {
	if !left.OfField && !right.OfField || !goesByContent(left) || !goesByContent(right) || left.Temporal || right.Temporal {
		return nil
	}
	return b.call("content_order", sql.ContentOrder, left, right)
}
