package inspect

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// lookupTables returns the datasets whose time a statement never reads, if it reads that of another.
// The times of their rows say only when they were loaded. In doubt, a dataset is not one.
func lookupTables(root any) (lookups []string) {
	r := timeReaders{named: map[string][]*pg.Node{}, with: map[string][]*pg.SelectStmt{}, seen: map[any]bool{}, timed: map[string]bool{}}
	parse.Walk(root, func(m any) {
		node, _ := m.(*pg.Node)
		table := node.GetRangeVar()
		alias := cmp.Or(table.GetAlias(), node.GetRangeSubselect().GetAlias(), node.GetJoinExpr().GetAlias())
		if name := cmp.Or(alias.GetAliasname(), table.GetRelname()); name != "" {
			r.named[name] = append(r.named[name], node)
		}
		if table != nil {
			lookups = append(lookups, table.Relname)
		}
		if cte := node.GetCommonTableExpr(); cte != nil {
			r.with[cte.Ctename] = append(r.with[cte.Ctename], cte.Ctequery.GetSelectStmt())
		}
	})
	r.visit(root, nil)
	slices.Sort(lookups)
	return slices.DeleteFunc(slices.Compact(lookups), func(name string) bool {
		return len(r.timed) == 0 || r.timed[name] || r.with[name] != nil
	})
}

// timeReaders finds the datasets whose time a statement may read.
type timeReaders struct {
	named map[string][]*pg.Node // the items of every FROM, by the name that qualifies their columns
	with  map[string][]*pg.SelectStmt
	seen  map[any]bool // nodes and qualifiers that have been followed
	timed map[string]bool
}

// visit goes through m, which lies in the SELECT scope.
func (r *timeReaders) visit(m any, scope *pg.SelectStmt) {
	isTime := func(name *pg.Node) bool { return name.GetString_().GetSval() == sql.TimeField }
	switch n := m.(type) {
	case *pg.SelectStmt:
		if len(n.FromClause) > 0 {
			scope = n
		}
	case *pg.RangeVar:
		if len(n.GetAlias().GetColnames()) > 0 { // The time may have any name.
			r.timed[n.Relname] = true
		}
	case *pg.JoinExpr:
		if n.IsNatural || slices.ContainsFunc(n.UsingClause, isTime) {
			r.mark(n.Larg, n.Rarg)
		}
	case *pg.ColumnRef:
		last := len(n.Fields) - 1
		switch qualifier := n.Fields[max(last-1, 0)].GetString_().GetSval(); {
		case !isTime(n.Fields[last]):
		case last == 0:
			r.mark(scope.GetFromClause()...)
		case r.isNew(qualifier):
			r.mark(r.named[qualifier]...)
		}
	}
	parse.EachChild(m, func(child any) { r.visit(child, scope) })
}

func (r *timeReaders) isNew(key any) bool {
	seen := r.seen[key]
	r.seen[key] = true
	return !seen
}

// mark notes that the time of some items of a FROM is read.
func (r *timeReaders) mark(items ...*pg.Node) {
	for _, item := range items {
		if !r.isNew(item) {
			continue
		}
		switch n := item.GetNode().(type) {
		case *pg.Node_RangeVar:
			r.timed[n.RangeVar.Relname] = true
			for _, query := range r.with[n.RangeVar.Relname] {
				r.markThroughStar(query)
			}
		case *pg.Node_JoinExpr:
			r.mark(n.JoinExpr.Larg, n.JoinExpr.Rarg)
		case *pg.Node_RangeSubselect:
			r.markThroughStar(n.RangeSubselect.Subquery.GetSelectStmt())
		}
	}
}

// markThroughStar follows a time that a query passes on without naming it.
func (r *timeReaders) markThroughStar(query *pg.SelectStmt) {
	if query == nil || !r.isNew(query) {
		return
	}
	r.markThroughStar(query.Larg)
	r.markThroughStar(query.Rarg)
	for _, target := range query.TargetList {
		switch parts := target.GetResTarget().GetVal().GetColumnRef().GetFields(); {
		case len(parts) == 0 || parts[len(parts)-1].GetAStar() == nil:
		case len(parts) == 1:
			r.mark(query.FromClause...)
		default:
			r.mark(r.named[parse.LastName(parts[:len(parts)-1])]...)
		}
	}
}
