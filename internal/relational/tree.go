package relational

import (
	"iter"
	"math/bits"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// mapList is mapChildren for a list, whose nil elements are left alone.
func mapList(list []*pg.Node, f func(*pg.Node) *pg.Node) (mapped []*pg.Node, changed bool) {
	mapped = list
	for i, n := range list {
		if n.GetNode() == nil {
			continue
		}
		if replacement := f(n); replacement != n {
			if !changed {
				mapped, changed = slices.Clone(list), true
			}
			mapped[i] = replacement
		}
	}
	return mapped, changed
}

// mapChildren returns node with f applied to each of its operands. Parse trees
// are shared between queries, so it copies the node if any operand changes. It
// does not enter a subquery, and it finds no operands in a node that it does not know.
func mapChildren(node *pg.Node, f func(*pg.Node) *pg.Node) *pg.Node {
	changed := false
	one := func(n *pg.Node) *pg.Node {
		if n.GetNode() == nil {
			return n
		}
		replacement := f(n)
		changed = changed || replacement != n
		return replacement
	}
	list := func(nodes []*pg.Node) []*pg.Node {
		mapped, different := mapList(nodes, f)
		changed = changed || different
		return mapped
	}
	switch n := node.GetNode().(type) {
	case *pg.Node_AExpr:
		if left, right := one(n.AExpr.Lexpr), one(n.AExpr.Rexpr); changed {
			return &pg.Node{Node: &pg.Node_AExpr{AExpr: &pg.A_Expr{Kind: n.AExpr.Kind, Name: n.AExpr.Name, Lexpr: left, Rexpr: right}}}
		}
	case *pg.Node_BoolExpr:
		if args := list(n.BoolExpr.Args); changed {
			return pg.MakeBoolExprNode(n.BoolExpr.Boolop, args, 0)
		}
	case *pg.Node_FuncCall:
		call := n.FuncCall
		args, order, filter := list(call.Args), list(call.AggOrder), one(call.AggFilter)
		over := call.Over
		if over != nil {
			over = mapWindow(over, one, list)
		}
		if changed {
			return callNode(&pg.FuncCall{Funcname: call.Funcname, Args: args, AggOrder: order, AggFilter: filter, Over: over,
				AggWithinGroup: call.AggWithinGroup, AggStar: call.AggStar, AggDistinct: call.AggDistinct, FuncVariadic: call.FuncVariadic})
		}
	case *pg.Node_WindowDef:
		if window := mapWindow(n.WindowDef, one, list); changed {
			return &pg.Node{Node: &pg.Node_WindowDef{WindowDef: window}}
		}
	case *pg.Node_TypeCast:
		if arg := one(n.TypeCast.Arg); changed {
			return &pg.Node{Node: &pg.Node_TypeCast{TypeCast: &pg.TypeCast{Arg: arg, TypeName: n.TypeCast.TypeName}}}
		}
	case *pg.Node_CaseExpr:
		if arg, arms, otherwise := one(n.CaseExpr.Arg), list(n.CaseExpr.Args), one(n.CaseExpr.Defresult); changed {
			return &pg.Node{Node: &pg.Node_CaseExpr{CaseExpr: &pg.CaseExpr{Arg: arg, Args: arms, Defresult: otherwise}}}
		}
	case *pg.Node_CaseWhen:
		if when, then := one(n.CaseWhen.Expr), one(n.CaseWhen.Result); changed {
			return pg.MakeCaseWhenNode(when, then, 0)
		}
	case *pg.Node_CoalesceExpr:
		if args := list(n.CoalesceExpr.Args); changed {
			return coalesceNode(args...)
		}
	case *pg.Node_MinMaxExpr:
		if args := list(n.MinMaxExpr.Args); changed {
			return &pg.Node{Node: &pg.Node_MinMaxExpr{MinMaxExpr: &pg.MinMaxExpr{Op: n.MinMaxExpr.Op, Args: args}}}
		}
	case *pg.Node_NullTest:
		if arg := one(n.NullTest.Arg); changed {
			return &pg.Node{Node: &pg.Node_NullTest{NullTest: &pg.NullTest{Arg: arg, Nulltesttype: n.NullTest.Nulltesttype}}}
		}
	case *pg.Node_BooleanTest:
		if arg := one(n.BooleanTest.Arg); changed {
			return &pg.Node{Node: &pg.Node_BooleanTest{BooleanTest: &pg.BooleanTest{Arg: arg, Booltesttype: n.BooleanTest.Booltesttype}}}
		}
	case *pg.Node_CollateClause:
		if arg := one(n.CollateClause.Arg); changed {
			return &pg.Node{Node: &pg.Node_CollateClause{CollateClause: &pg.CollateClause{Arg: arg, Collname: n.CollateClause.Collname}}}
		}
	case *pg.Node_AArrayExpr:
		if elements := list(n.AArrayExpr.Elements); changed {
			return arrayNode(elements)
		}
	case *pg.Node_AIndirection:
		if arg, path := one(n.AIndirection.Arg), list(n.AIndirection.Indirection); changed {
			return &pg.Node{Node: &pg.Node_AIndirection{AIndirection: &pg.A_Indirection{Arg: arg, Indirection: path}}}
		}
	case *pg.Node_AIndices:
		if low, high := one(n.AIndices.Lidx), one(n.AIndices.Uidx); changed {
			return &pg.Node{Node: &pg.Node_AIndices{AIndices: &pg.A_Indices{IsSlice: n.AIndices.IsSlice, Lidx: low, Uidx: high}}}
		}
	case *pg.Node_NamedArgExpr:
		if arg := one(n.NamedArgExpr.Arg); changed {
			return &pg.Node{Node: &pg.Node_NamedArgExpr{NamedArgExpr: &pg.NamedArgExpr{Arg: arg, Name: n.NamedArgExpr.Name}}}
		}
	case *pg.Node_SortBy:
		if arg := one(n.SortBy.Node); changed {
			return pg.MakeSortByNode(arg, n.SortBy.SortbyDir, n.SortBy.SortbyNulls, 0)
		}
	case *pg.Node_List:
		if items := list(n.List.Items); changed {
			return pg.MakeListNode(items)
		}
	case *pg.Node_RowExpr:
		if args := list(n.RowExpr.Args); changed {
			return &pg.Node{Node: &pg.Node_RowExpr{RowExpr: &pg.RowExpr{Args: args}}}
		}
	case *pg.Node_ResTarget:
		if val := one(n.ResTarget.Val); changed {
			return pg.MakeResTargetNodeWithNameAndVal(n.ResTarget.Name, val, 0)
		}
	case *pg.Node_GroupingSet:
		if content := list(n.GroupingSet.Content); changed {
			return &pg.Node{Node: &pg.Node_GroupingSet{GroupingSet: &pg.GroupingSet{Kind: n.GroupingSet.Kind, Content: content}}}
		}
	case *pg.Node_SubPlan:
		if tests, args := one(n.SubPlan.Testexpr), list(n.SubPlan.Args); changed {
			return &pg.Node{Node: &pg.Node_SubPlan{SubPlan: &pg.SubPlan{PlanId: n.SubPlan.PlanId, Testexpr: tests, Args: args}}}
		}
	}
	return node
}

func mapWindow(w *pg.WindowDef, one func(*pg.Node) *pg.Node, list func([]*pg.Node) []*pg.Node) *pg.WindowDef {
	return &pg.WindowDef{Name: w.Name, Refname: w.Refname, FrameOptions: w.FrameOptions,
		PartitionClause: list(w.PartitionClause), OrderClause: list(w.OrderClause), StartOffset: one(w.StartOffset), EndOffset: one(w.EndOffset)}
}

// rewrite replaces, from the top down, each node for which replace returns one.
func (b *binder) rewrite(node *pg.Node, replace func(*pg.Node) *pg.Node) *pg.Node {
	var visit func(*pg.Node) *pg.Node
	visit = func(n *pg.Node) *pg.Node {
		b.spend(1)
		if replacement := replace(n); replacement != nil {
			return replacement
		}
		return mapChildren(n, visit)
	}
	if node == nil {
		return nil
	}
	return visit(node)
}

// contains reports whether match holds for node or anything in it.
func (b *binder) contains(node *pg.Node, match func(*pg.Node) bool) (found bool) {
	b.rewrite(node, func(n *pg.Node) *pg.Node {
		found = found || match(n)
		if found {
			return n
		}
		return nil
	})
	return found
}

// conjuncts appends the terms of an AND.
func (b *binder) conjuncts(terms []*pg.Node, node *pg.Node) []*pg.Node {
	b.spend(8)
	if node.GetBoolExpr().GetBoolop() != pg.BoolExprType_AND_EXPR {
		return append(terms, node)
	}
	for _, arg := range node.GetBoolExpr().Args {
		terms = b.conjuncts(terms, arg)
	}
	return terms
}

func nameNodes(name string) []*pg.Node { return []*pg.Node{pg.MakeStrNode(name)} }

func callNode(call *pg.FuncCall) *pg.Node { return &pg.Node{Node: &pg.Node_FuncCall{FuncCall: call}} }

func functionNode(name string, args ...*pg.Node) *pg.Node {
	return callNode(&pg.FuncCall{Funcname: nameNodes(name), Args: args})
}

func operatorNode(symbol string, left, right *pg.Node) *pg.Node {
	return pg.MakeAExprNode(pg.A_Expr_Kind_AEXPR_OP, nameNodes(symbol), left, right, 0)
}

func logicNode(op pg.BoolExprType, args ...*pg.Node) *pg.Node {
	if len(args) == 1 && op != pg.BoolExprType_NOT_EXPR {
		return args[0]
	}
	return pg.MakeBoolExprNode(op, args, 0)
}

func castNode(arg *pg.Node, typeName string) *pg.Node {
	return &pg.Node{Node: &pg.Node_TypeCast{TypeCast: &pg.TypeCast{Arg: arg, TypeName: &pg.TypeName{Names: nameNodes(typeName)}}}}
}

func coalesceNode(args ...*pg.Node) *pg.Node {
	return &pg.Node{Node: &pg.Node_CoalesceExpr{CoalesceExpr: &pg.CoalesceExpr{Args: args}}}
}

func arrayNode(elements []*pg.Node) *pg.Node {
	return &pg.Node{Node: &pg.Node_AArrayExpr{AArrayExpr: &pg.A_ArrayExpr{Elements: elements}}}
}

func intNode(n int) *pg.Node { return pg.MakeAConstIntNode(int64(n), 0) }

func nullNode() *pg.Node { return &pg.Node{Node: &pg.Node_AConst{AConst: &pg.A_Const{Isnull: true}}} }

func nullArrayNode(elementType string) *pg.Node { return arrayCastNode(nullNode(), elementType) }

func arrayCastNode(arg *pg.Node, elementType string) *pg.Node {
	node := castNode(arg, elementType)
	node.GetTypeCast().TypeName.ArrayBounds = []*pg.Node{pg.MakeIntNode(-1)}
	return node
}

func isQuoted(node *pg.Node) bool { return node.GetAConst().GetSval() != nil }

// varSet is a set of variables, by their ids. Its methods do not change it.
type varSet []uint64

func setOf(vars ...*variable) (s varSet) {
	for _, v := range vars {
		s.add(v.id)
	}
	return s
}

// add is only for a set that is being built, and is not shared yet.
func (s *varSet) add(id int) {
	s.extend(id/64 + 1)
	(*s)[id/64] |= 1 << (id % 64)
}

// addAll is add for each member of t.
func (s *varSet) addAll(t varSet) {
	s.extend(len(t))
	for i, word := range t {
		(*s)[i] |= word
	}
}

func (s *varSet) extend(words int) {
	if words > len(*s) {
		*s = append(*s, make(varSet, words-len(*s))...)
	}
}

func (s varSet) has(v *variable) bool { return v.id/64 < len(s) && s[v.id/64]&(1<<(v.id%64)) != 0 }

func (s varSet) combine(t varSet, op func(a, b uint64) uint64) varSet {
	out := make(varSet, max(len(s), len(t)))
	copy(out, s)
	for i := range out {
		var other uint64
		if i < len(t) {
			other = t[i]
		}
		out[i] = op(out[i], other)
	}
	return out
}

func (s varSet) union(t varSet) varSet {
	return s.combine(t, func(a, b uint64) uint64 { return a | b })
}
func (s varSet) intersect(t varSet) varSet {
	return s.combine(t, func(a, b uint64) uint64 { return a & b })
}
func (s varSet) minus(t varSet) varSet {
	if len(s) == 0 {
		return nil
	}
	return s.combine(t, func(a, b uint64) uint64 { return a &^ b })
}

func (s varSet) empty() bool {
	return !slices.ContainsFunc(s, func(word uint64) bool { return word != 0 })
}

func (s varSet) within(t varSet) bool { return s.minus(t).empty() }

func (s varSet) overlaps(t varSet) bool {
	for i := range min(len(s), len(t)) {
		if s[i]&t[i] != 0 {
			return true
		}
	}
	return false
}

// ids yields the members in ascending order.
func (s varSet) ids() iter.Seq[int] {
	return func(yield func(int) bool) {
		for i, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(i*64 + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}
