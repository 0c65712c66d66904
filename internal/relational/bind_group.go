package relational

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/bind"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// maxGroupingSets is CUBE of eight columns. Each set is a scan of its own.
const maxGroupingSets = 256

func (s *selection) groupBy(items []*pg.Node) {
	sets := []varSet{nil}
	for _, item := range items {
		sets = crossSets(sets, s.groupingSets(item))
	}
	for _, set := range sets {
		repeated := slices.ContainsFunc(s.q.sets, func(other varSet) bool { return set.within(other) && other.within(set) })
		if !s.tree.GroupDistinct || !repeated {
			s.q.sets = append(s.q.sets, set)
		}
	}
	s.refuseAliasKeys()
}

// refuseAliasKeys is for the aliases in GROUP BY that PostgreSQL would take for fields. It would
// refuse the statement for that unless the aliased column can be computed from the other keys.
func (s *selection) refuseAliasKeys() {
	for _, alias := range s.aliasKeys {
		others := slices.DeleteFunc(slices.Clone(s.q.keys), func(key *variable) bool { return key.node == alias.node && s.timesGrouped[key] == 1 })
		if !s.reads(alias.node).within(setOf(others...)) {
			continue
		}
		for _, e := range s.candidates(s.visible[s.scope].entries, alias.name) {
			if e.table != nil && s.hasField(e.table, alias.name) {
				refuse("%v", parse.AliasRefusal(alias.name))
			}
		}
	}
}

func crossSets(left, right []varSet) (sets []varSet) {
	checkSetCount(len(left) * len(right))
	for _, l := range left {
		for _, r := range right {
			sets = append(sets, l.union(r))
		}
	}
	return sets
}

func checkSetCount(n int) {
	if n > maxGroupingSets {
		refuse("a query may have at most %d grouping sets", maxGroupingSets)
	}
}

// groupingSets returns the sets that one item of GROUP BY stands for.
func (s *selection) groupingSets(item *pg.Node) []varSet {
	set := item.GetGroupingSet()
	if set == nil {
		return []varSet{s.keySet(item)}
	}
	sets := []varSet{nil}
	switch set.Kind {
	case pg.GroupingSetKind_GROUPING_SET_ROLLUP:
		for _, element := range set.Content {
			sets = slices.Insert(sets, 0, sets[0].union(s.keySet(element)))
		}
	case pg.GroupingSetKind_GROUPING_SET_CUBE:
		for _, element := range set.Content {
			sets = crossSets(sets, []varSet{s.keySet(element), nil})
		}
	case pg.GroupingSetKind_GROUPING_SET_SETS:
		sets = nil
		for _, element := range set.Content {
			sets = append(sets, s.groupingSets(element)...)
			checkSetCount(len(sets))
		}
	}
	return sets
}

// keySet binds one key, or several in brackets.
func (s *selection) keySet(node *pg.Node) (set varSet) {
	if row := node.GetRowExpr(); row != nil {
		for _, arg := range row.Args {
			set = set.union(s.keySet(arg))
		}
		return set
	}
	var bound *pg.Node
	if i := s.target("GROUP BY", node); i >= 0 && (node.GetAConst() != nil || !s.isInput(s.targets[i])) {
		defer func() { s.targetKeys = s.targetKeys.union(set) }()
		bound = s.targets[i].node
		if node.GetAConst() == nil {
			s.aliasKeys = append(s.aliasKeys, s.targets[i])
		}
	} else {
		bound = clause{binder: s.binder, scope: s.scope, name: "GROUP BY"}.expr(node)
	}
	bound = s.expandBeforeGrouping(bound)
	if s.reads(bound).overlaps(setOf(slices.Concat(s.q.aggregates, s.q.groupings, s.q.windows)...)) {
		refuse("aggregates and window functions are not allowed in GROUP BY")
	}
	check(s.compiler.NoteKey(bound))
	text := "key " + s.canonical(bound)
	key := s.known[text]
	if key == nil {
		key = s.variableOf(bound)
		if key == nil || !s.produces(s.q.from).has(key) || s.ownColumns[bound] > 0 {
			key = s.define(s.describe(bound), bound)
		}
		s.known[text], s.q.keys = key, append(s.q.keys, key)
	}
	if s.timesGrouped == nil {
		s.timesGrouped = map[*variable]int{}
	}
	s.timesGrouped[key]++
	return setOf(key)
}

// expandBeforeGrouping moves the select list's set-returning functions into FROM
// if a key needs one, as in SELECT unnest(tags), count(*) ... GROUP BY 1.
func (s *selection) expandBeforeGrouping(key *pg.Node) *pg.Node {
	q, needed := s.q, s.reads(key)
	for len(q.expansions) > 0 && needed.overlaps(s.produces(&joinSet{items: sources(q.expansions)})) {
		first := q.expansions[0]
		if s.freeIn(first).overlaps(setOf(slices.Concat(q.aggregates, q.windows)...)) {
			refuse("aggregates and window functions are not allowed in GROUP BY")
		}
		q.from.items, q.expansions = append(q.from.items, first), q.expansions[1:]
	}
	return key
}

func sources(functions []*functionSource) []source {
	return sql.Map(functions, func(f *functionSource) source { return f })
}

// isInput reports whether an output's name is also a column of FROM, which
// PostgreSQL prefers in GROUP BY.
func (s *selection) isInput(target entry) bool {
	for _, e := range s.candidates(s.visible[s.scope].entries, target.name) {
		if e.table == nil || target.name == sql.TimeField || s.reads(target.node).overlaps(setOf(s.q.aggregates...)) {
			return true
		}
		if v := e.table.byName[target.name]; v != nil && s.reads(target.node).has(v) {
			return true
		}
	}
	return false
}

// alias returns the output that a bare name stands for inside HAVING or ORDER BY
// of a grouped query, or nil. PostgreSQL would refuse such a name, unless a key reads
// a column of that name or an outer query has one, so nothing that it accepts changes its meaning.
func (s *selection) alias(ref parse.Name) *pg.Node {
	name := ref.Column
	i := slices.IndexFunc(s.targets, func(t entry) bool { return t.name == name })
	if !ref.Bare || i < 0 {
		return nil
	}
	keyed := setOf(s.q.keys...).union(s.reads(definitions(s.q.keys)...))
	for _, e := range s.candidates(s.visible[s.scope].entries, name) {
		if e.table == nil && s.reads(e.node).within(keyed) || e.table != nil && e.table.byName[name] != nil && keyed.has(e.table.byName[name]) {
			return nil
		}
	}
	if s.isOuterColumn(name) {
		return nil
	}
	return s.targets[i].node
}

// isOuterColumn reports whether an outer query has a column of this name, and this query has none.
func (s *selection) isOuterColumn(name string) bool {
	for at := s.scope.Parent; at != nil; at = at.Parent {
		if s.chooseKnown(s.visible[at].entries, name, false) != nil {
			return s.chooseKnown(s.visible[s.scope].entries, name, false) == nil
		}
	}
	return false
}

// optionalSubqueries returns the outlines of those that are written in the keys which some grouping set lacks.
// PostgreSQL makes NULL there of an equal subquery too, and none are matched here.
func (s *selection) optionalSubqueries(inputs varSet) map[string]bool {
	outlines := map[string]bool{}
	for _, key := range s.q.keys {
		if slices.ContainsFunc(s.q.sets, func(set varSet) bool { return !set.has(key) }) {
			s.rewrite(s.q.keyExpression(key, inputs), func(n *pg.Node) *pg.Node {
				if s.ownColumns[n] > 0 {
					return n
				} else if n.GetSubPlan() != nil && s.variableOf(n).subquery.link != nil {
					outlines[s.outline(n)] = true
				}
				return nil
			})
		}
	}
	return outlines
}

// outline returns what equal subqueries share, however their columns are spelt: their tables and functions.
func (b *binder) outline(subPlan *pg.Node) string {
	names := map[string]bool{}
	parse.Walk(b.variableOf(subPlan).subquery.link.GetSubselect(), func(part any) {
		b.spend(1)
		node, _ := part.(*pg.Node)
		names[node.GetRangeVar().GetRelname()+parse.LastName(node.GetFuncCall().GetFuncname())] = true
	})
	return fmt.Sprint(names)
}

// overGroups rewrites all that comes after grouping in terms of the keys.
func (s *selection) overGroups() {
	q, inputs := s.q, s.produces(s.q.from)
	optional := s.optionalSubqueries(inputs)
	regroup := func(node *pg.Node) *pg.Node {
		return s.rewrite(node, func(n *pg.Node) *pg.Node {
			if len(q.keys) > 0 && (n.GetAConst() == nil || s.ownColumns[n] > 0) && isValue(n) {
				if key := s.known["key "+s.canonical(n)]; key != nil {
					return key.node
				}
			}
			if v := s.variableOf(n); v != nil && inputs.has(v) && s.followsFromKeys(v) {
				s.known["key "+s.canonical(n)], q.keys = v, append(q.keys, v)
				q.sets = crossSets(q.sets, []varSet{setOf(v)})
			} else if v != nil && inputs.has(v) {
				refuse("the column %q must appear in GROUP BY or be used in an aggregate", v.name)
			} else if n.GetSubPlan() != nil && len(optional) > 0 && optional[s.outline(n)] {
				refuse("a subquery that is a key of grouping sets may be written only once: give it an alias, and group by that")
			}
			return nil
		})
	}
	q.having, _ = mapList(q.having, regroup)
	var shown varSet
	for _, v := range slices.Concat(q.windows, q.outputs(), q.hidden) {
		if key := s.known["key "+s.canonical(v.def)]; key != nil {
			if shown.has(key) && s.targetKeys.has(key) && s.timesGrouped[key] > 1 && len(q.sets) > 1 { // PostgreSQL would make two keys.
				refuse("%s is a key of grouping sets, so it may be in the select list only once", key.name)
			}
			v.def, shown = key.node, shown.union(setOf(key))
		} else {
			v.def = regroup(v.def)
		}
	}
	for _, expansion := range q.expansions {
		for _, call := range expansion.calls {
			call.args, _ = mapList(call.args, regroup)
		}
	}
	for _, grouping := range q.groupings {
		grouping.def = mapChildren(grouping.def, func(arg *pg.Node) *pg.Node {
			key := s.known["key "+s.canonical(arg)]
			if key == nil {
				refuse("the arguments of GROUPING must be keys of GROUP BY")
			}
			return key.node
		})
	}
}

// followsFromKeys reports whether v is a derived field that reads only keys of every grouping set. As one more key, it splits no group.
func (s *selection) followsFromKeys(v *variable) bool {
	if v.table == nil || v.def != nil {
		return false
	}
	var varies func(e *sql.Expr) bool
	varies = func(e *sql.Expr) bool {
		if e.Op != sql.OpSlot {
			return slices.ContainsFunc(e.Args, varies)
		}
		field := v.table.byName[e.Name]
		return field == nil || slices.ContainsFunc(s.q.sets, func(set varSet) bool { return !set.has(field) })
	}
	derived := s.Derived[v.table.dataset][v.name]
	return derived != nil && !varies(derived) && !slices.ContainsFunc(s.q.sets, varSet.empty)
}

// isValue reports whether a node is an expression in its own right, and not just a part of one.
func isValue(node *pg.Node) bool {
	switch node.Node.(type) {
	case *pg.Node_List, *pg.Node_CaseWhen, *pg.Node_SortBy, *pg.Node_NamedArgExpr, *pg.Node_AIndices, *pg.Node_String_:
		return false
	}
	return !bind.IsNetworkCast(node)
}
