package bind

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// Guard narrows a condition for the events that are saved between its check and the delete itself. The check met no event
// for which a term has no result, and without force no event in doubt. One that has come since is left, as if it came just after.
func Guard(c *sql.Condition, s *parse.Statement, m *sql.Meter) (err error) {
	defer Catch(&err)
	var t *Binder
	var guard *sql.Expr
	if c.Dialect >= sql.DialectObjects && sql.Options(s.Resolved).Has(sql.BeyondDoubt) {
		t = warningBinder(c.Dialect, s, m)
		t.inGuard = true
		guard = t.sureMatches(sql.UnknownTypes, new(sql.Doubts))
	} else if c.MayLoseDigits {
		t = &Binder{Statement: s, builder: deleteBuilder(c.Dialect, s, m)}
		t.inGuard = true
		if _, checked := t.Where(s.Tree.WhereClause); checked != nil {
			guard = t.ifComputed(checked)
		}
	}
	if guard == nil || c.Written == nil {
		return nil
	}
	scan := Layout{forDelete: true, Fields: c.Fields}
	scan.Place(guard)
	slots := slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.Written.Slots, guard.Slots))))
	c.Filter = &sql.Expr{Op: sql.OpAnd, Type: tBool, Args: []*sql.Expr{c.Written, guard}, Slots: slots}
	if c.Written.Op == sql.OpAnd {
		c.Filter.Args = append(slices.Clip(c.Written.Args), guard)
	}
	c.Fields, c.Bytes = slices.Clip(scan.Fields), c.Bytes+t.Spent
	return nil
}

func (b *builder) ifComputed(e *sql.Expr) *sql.Expr {
	switch e.Op {
	case sql.OpConst:
		return e
	case sql.OpAnd, sql.OpOr:
		return b.logic(e.Op, sql.Map(e.Args, b.ifComputed)...)
	case sql.OpNot:
		return b.not(b.ifComputed(e.Args[0]))
	}
	return b.call("if_computed", sql.IfComputed, e)
}
