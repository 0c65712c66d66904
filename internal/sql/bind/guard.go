package bind

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// Guard narrows a condition that MayLoseDigits, so that a term without a result is unknown: neither it nor its
// negation matches. The delete's rehearsal met no such event, but one may have been saved since.
func Guard(c *sql.Condition, s *parse.Statement, m *sql.Meter) (err error) {
	defer Catch(&err)
	t := Binder{Statement: s, builder: builder{inDelete: true, inGuard: true, meter: m}}
	_, checked := t.Where(s.Tree.WhereClause)
	if checked == nil {
		return nil
	}
	guard := t.ifComputed(checked)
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
