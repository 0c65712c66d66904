package parse

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// maxResolverSteps bounds dotted names times items of FROM, since no meter can stop the resolver.
const maxResolverSteps = 32 << 20

// resolver is the one pass that knows what is visible where. It leaves it to the binders to refuse a name.
type resolver struct {
	*Statement
	steps int
}

func (r *resolver) visit(part any, sc *Scope) {
	switch n := part.(type) {
	case *pg.SelectStmt:
		r.query(n, sc)
	case *pg.SubLink:
		r.visit(n.Testexpr, sc)
		r.visit(n.Subselect, &Scope{Parent: sc, Link: n})
	case *pg.ColumnRef:
		r.reference(n, sc)
	case *pg.RangeVar:
		r.table(n, sc)
	default:
		r.noteChoice(part)
		EachChild(part, func(child any) { r.visit(child, sc) })
	}
}

func (r *resolver) query(tree *pg.SelectStmt, outer *Scope) {
	if tree.WithClause != nil {
		outer = r.with(tree.WithClause, outer)
	}
	sc := &Scope{Parent: outer}
	for _, node := range tree.FromClause {
		item := r.item(node, sc)
		sc = sc.Plus(item)
		item.After = sc
	}
	r.scopes[tree] = sc
	for _, node := range slices.Concat(tree.DistinctClause, tree.TargetList, tree.GroupClause, tree.WindowClause, tree.SortClause, []*pg.Node{tree.WhereClause, tree.HavingClause}) {
		r.visit(node, sc)
	}
	for _, node := range slices.Concat(tree.ValuesLists, tree.LockingClause, []*pg.Node{tree.LimitOffset, tree.LimitCount}) {
		r.visit(node, outer)
	}
	r.visit(tree.IntoClause, outer)
	if tree.Larg != nil {
		r.query(tree.Larg, outer)
		r.query(tree.Rarg, outer)
	}
}

// with returns a scope that has the queries of a WITH. Each sees those before it, and under RECURSIVE all.
func (r *resolver) with(with *pg.WithClause, outer *Scope) *Scope {
	sc := &Scope{Parent: outer, with: map[string]With{}}
	for _, node := range with.Ctes {
		if cte := node.GetCommonTableExpr(); with.Recursive {
			sc.with[cte.Ctename] = With{Query: cte, Ahead: true}
		}
	}
	for _, node := range with.Ctes {
		cte := node.GetCommonTableExpr()
		if with.Recursive {
			outer, sc.with[cte.Ctename] = sc, With{Query: cte, Within: true}
		}
		r.visit(cte, outer)
		outer, sc.with[cte.Ctename] = sc, With{Query: cte, Recursive: with.Recursive}
	}
	return sc
}

func (r *resolver) table(ref *pg.RangeVar, sc *Scope) (with With) {
	for ; sc != nil && ref.Schemaname == "" && with.Query == nil; sc = sc.Parent {
		with = sc.with[ref.Relname]
	}
	if with.Query == nil || with.Within || with.Ahead {
		r.Tables = append(r.Tables, ref)
	}
	if name := r.Identifier(ref.Relname); len(r.TableNames) <= maxTableNames && !slices.Contains(r.TableNames, name) {
		r.TableNames = append(r.TableNames, name)
	}
	return with
}

// item resolves an item of FROM. before has those that a function or a LATERAL subquery may use.
func (r *resolver) item(node *pg.Node, before *Scope) *Item {
	item := &Item{Node: node, Inside: before}
	var alias *pg.Alias
	switch n := node.Node.(type) {
	case *pg.Node_RangeVar:
		item.Name, item.With, alias = n.RangeVar.Relname, r.table(n.RangeVar, before), n.RangeVar.Alias
	case *pg.Node_RangeSubselect:
		alias = n.RangeSubselect.Alias
		if !n.RangeSubselect.Lateral {
			before = before.Parent
		}
		r.visit(node, before)
	case *pg.Node_JoinExpr:
		join := n.JoinExpr
		item.Left, alias = r.item(join.Larg, before), cmp.Or(join.Alias, join.JoinUsingAlias)
		if join.Jointype == pg.JoinType_JOIN_INNER || join.Jointype == pg.JoinType_JOIN_LEFT {
			item.Left.After = before.Plus(item.Left)
		}
		item.Right = r.item(join.Rarg, cmp.Or(item.Left.After, before))
		item.Inside = (&Scope{Parent: before.Parent}).Plus(item.Left).Plus(item.Right)
		r.visit(join.Quals, item.Inside)
	default:
		alias = node.GetRangeFunction().GetAlias()
		for _, function := range node.GetRangeFunction().GetFunctions() {
			item.Name = cmp.Or(item.Name, LastName(function.GetList().Items[0].GetFuncCall().GetFuncname()))
		}
		r.visit(node, before)
	}
	item.Name = r.Identifier(cmp.Or(alias.GetAliasname(), item.Name))
	return item
}

// reference tells t.status, a column of t, from http.status, a field with a dotted name.
func (r *resolver) reference(ref *pg.ColumnRef, sc *Scope) {
	if len(ref.Fields) == 1 {
		return
	}
	name := &Name{Parts: r.NameParts(ref.Fields), Star: ref.Fields[len(ref.Fields)-1].GetAStar() != nil}
	qualifiers := name.Parts[:1]
	if len(name.Parts) > 2 && IsSchema(name.Parts[0]) {
		qualifiers = name.Parts[:2]
	}
	name.Item, name.Scope = r.find(sc, qualifiers)
	if name.Item != nil {
		name.Qualifier = slices.Index(qualifiers, name.Item.Name) + 1
	}
	name.Column, r.dotted[ref] = strings.Join(name.Parts[name.Qualifier:], "."), name
}

func (r *resolver) find(sc *Scope, names []string) (found *Item, in *Scope) {
	for ; sc != nil && r.steps <= maxResolverSteps; sc = sc.Parent {
		for rest := sc; rest.Last != nil; rest = rest.Before {
			found = cmp.Or(r.findIn(rest.Last, names), found)
		}
		if found != nil {
			return found, sc
		}
	}
	return nil, nil
}

// findIn looks into a join too, unless its alias hides its sides.
func (r *resolver) findIn(item *Item, names []string) (found *Item) {
	r.steps++
	if item.Left != nil && item.Node.GetJoinExpr().Alias == nil {
		found = cmp.Or(r.findIn(item.Left, names), r.findIn(item.Right, names))
	}
	if found == nil && item.Name != "" && slices.Contains(names, item.Name) {
		return item
	}
	return found
}
