package engine

import (
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/value"
)

// Needle is a string to look for in a column.
type Needle struct {
	Column int
	Text   string
}

// Needles lists strings without any one of which a block has no row for the plan.
func Needles(plan *sql.Plan, h *block.Header) []Needle { return appendNeedles(nil, plan.Filter, h) }

func appendNeedles(dst []Needle, e *sql.Expr, h *block.Header) []Needle {
	switch {
	case e == nil:
	case e.Op == sql.OpAnd:
		for _, arg := range e.Args {
			dst = appendNeedles(dst, arg, h)
		}
	case e.Op == sql.OpEq && e.Args[0].Op == sql.OpSlot && e.Args[1].Op == sql.OpConst && e.Args[1].Value.Kind() == value.KindString:
		if first, end := h.Find(e.Args[0].Name); first < end && h.Info(end-1).Kind == block.String {
			dst = append(dst, Needle{end - 1, e.Args[1].Value.Str()})
		}
	}
	return dst
}
