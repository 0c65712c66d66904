package relational

import (
	"maps"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/bind"
)

// entry is a column that a name can refer to. If table is set, it stands for all
// of that dataset's fields instead, which are listed only if a name is in doubt.
type entry struct {
	name string
	node *pg.Node
	// hidden leaves the column out of *.
	hidden bool

	table  *table
	except []string // fields that USING has merged
}

// relation is an item of FROM, as far as names go.
type relation struct {
	name    string
	entries []entry
	// bare is set for a dataset without an alias, whose name may also begin a field's.
	bare bool
}

// namespace is what part of a FROM clause makes visible.
type namespace struct {
	relations    []relation
	entries      []entry // for unqualified names and *
	hasOuterJoin bool
}

func (n namespace) plus(other namespace) namespace {
	for _, r := range other.relations {
		if slices.ContainsFunc(n.relations, func(known relation) bool { return known.name == r.name }) {
			refuse("the name %q is given more than once in FROM; use an alias", r.name)
		}
	}
	return namespace{slices.Concat(n.relations, other.relations), slices.Concat(n.entries, other.entries), n.hasOuterJoin || other.hasOuterJoin}
}

// scope is one level of names. What it lacks is looked for in its parent.
type scope struct {
	parent *scope
	namespace
	// subquery, if set, takes what is found beyond this scope as a parameter.
	subquery *subquery
	// cte, if set, is a query that WITH has named.
	cte *pg.CommonTableExpr
	// recursive is set for the queries of WITH RECURSIVE.
	recursive bool
	// later has the queries that follow cte in its WITH.
	later []*pg.Node
	// self is set inside such a query, where its name stands for its previous round.
	self *recursion
}

// fieldVariable returns the variable for a dataset's field.
func (b *binder) fieldVariable(t *table, name string) *variable {
	v := t.byName[name]
	if v == nil {
		var like []*sql.Expr
		if name == sql.TimeField {
			like = append(like, b.ofType("timestamptz"))
		}
		v = b.newVariable(name, like...)
		v.table, t.byName[name], t.vars = t, v, append(t.vars, v)
	}
	return v
}

func (b *binder) hasField(t *table, name string) bool {
	if name == sql.TimeField {
		return true
	}
	_, known := b.fieldsOf(t.dataset)[name]
	if !known && b.described[t.dataset].FieldsTruncated {
		refuse("the dataset %q has too many fields to tell whether %q is one; give each table an alias and write it before the column's name, "+
			"and group by expressions and not by their aliases", t.dataset, name)
	}
	return known
}

// candidates returns the entries that are, or may be, the named column.
func (b *binder) candidates(entries []entry, name string) (found []entry) {
	b.spend(1 + len(entries)/16)
	for _, e := range entries {
		if e.table == nil && e.name == name || e.table != nil && !slices.Contains(e.except, name) {
			found = append(found, e)
		}
	}
	return found
}

func (b *binder) nodeOf(e entry, name string) *pg.Node {
	if e.table != nil {
		return b.fieldVariable(e.table, name).node
	}
	return e.node
}

// choose returns the column of that name among the entries, or nil. A dataset
// is taken to have any field if nothing else could, and the scan then deals with
// one that is unknown. That spares most statements a call for the list of fields.
func (b *binder) choose(entries []entry, name string) *pg.Node {
	found := b.candidates(entries, name)
	if len(found) == 0 {
		return nil
	}
	if len(found) > 1 {
		if known := b.chooseKnown(found, name); known != nil {
			return known
		}
	}
	return b.nodeOf(found[0], name)
}

// chooseKnown is choose among the columns that certainly exist.
func (b *binder) chooseKnown(entries []entry, name string) *pg.Node {
	found := slices.DeleteFunc(b.candidates(entries, name), func(e entry) bool { return e.table != nil && !b.hasField(e.table, name) })
	switch len(found) {
	case 0:
		return nil
	case 1:
		return b.nodeOf(found[0], name)
	}
	refuse("the column %q is ambiguous; say which table it is from", name)
	return nil
}

func (b *binder) nameParts(fields []*pg.Node) []string {
	return must(bind.NameParts(b.Statement, fields))
}

// findRelation returns the relation that a dotted name begins with, and the rest of the name.
func findRelation(sc *scope, parts []string) (r *relation, at *scope, rest []string) {
	for at = sc; at != nil; at = at.parent {
		for i := range at.relations {
			r = &at.relations[i]
			n := bind.QualifierLength(parts, func(schema, name string) bool { return name == r.name && (schema == "" || isSchema(schema)) })
			if n > 0 {
				return r, at, parts[n:]
			}
		}
	}
	return nil, nil, parts
}

// resolve returns the expression for a column reference, and the column's name.
func (b *binder) resolve(sc *scope, ref *pg.ColumnRef) (*pg.Node, string) {
	parts := b.nameParts(ref.Fields)
	r, at, rest := findRelation(sc, parts)
	name := strings.Join(rest, ".")
	if r == nil {
		return b.unqualified(sc, name), name
	}
	if whole := strings.Join(parts, "."); r.bare && len(rest) == len(parts)-1 && b.hasField(r.entries[0].table, whole) {
		if b.hasField(r.entries[0].table, name) {
			b.warn("the dataset " + r.name + " has both " + quoteName(whole) + " and " + quoteName(name) + ", and " + whole + " was taken for the first")
		}
		name = whole
	}
	node := b.choose(r.entries, name)
	if node == nil {
		refuseColumn(r.name + "." + name)
	}
	return b.carry(node, name, sc, at), name
}

func refuseColumn(name string) {
	check(apierr.New(apierr.BadQuery, "the column %q %w", name, ErrNoColumn))
}

// unqualified finds a name in the innermost scope that has it.
func (b *binder) unqualified(sc *scope, name string) *pg.Node {
	var possible []*scope
	sameDataset := true
	var first entry
	for at := sc; at != nil; at = at.parent {
		found := b.candidates(at.entries, name)
		if len(found) == 0 {
			continue
		}
		if possible == nil {
			first = found[0]
		}
		possible = append(possible, at)
		for _, e := range found {
			sameDataset = sameDataset && e.table != nil && first.table != nil && e.table.dataset == first.table.dataset
		}
	}
	if possible == nil {
		return b.notAColumn(sc, name)
	}
	if len(possible) > 1 && !sameDataset {
		for _, at := range possible {
			if node := b.chooseKnown(at.entries, name); node != nil {
				return b.carry(node, name, sc, at)
			}
		}
	}
	return b.carry(b.choose(possible[0].entries, name), name, sc, possible[0])
}

// notAColumn deals with a name that no scope has.
func (b *binder) notAColumn(sc *scope, name string) *pg.Node {
	if name == "user" { // The parser is told to take this for a field.
		return b.systemFunction("current_user", nil)
	}
	if r, _, _ := findRelation(sc, []string{name, ""}); r != nil {
		refuse("%q is a table, and a whole row is a value only to to_jsonb and jsonb_agg, where there is no outer join; name its columns", name)
	}
	refuseColumn(name)
	return nil
}

// carry makes an expression that was found in an outer scope usable in an inner
// one, by passing it as a parameter to each subquery in between.
func (b *binder) carry(node *pg.Node, name string, inner, outer *scope) *pg.Node {
	if inner == outer {
		return node
	}
	node = b.carry(node, name, inner.parent, outer)
	sub := inner.subquery
	if sub == nil || b.reads(node).empty() && b.ownColumns[node] == 0 {
		return node
	}
	i := slices.Index(sub.args, node)
	if i < 0 {
		i = len(sub.args)
		sub.args, sub.params = append(sub.args, node), append(sub.params, b.variableLike(name, node))
	}
	return sub.params[i].node
}

// expand lists a dataset's fields, as * does: time, and then the others by name.
func (b *binder) expand(entries []entry) (columns []entry) {
	for _, e := range entries {
		if e.table == nil {
			if !e.hidden {
				columns = append(columns, e)
			}
			continue
		}
		fields := b.fieldsOf(e.table.dataset)
		if b.described[e.table.dataset].FieldsTruncated {
			refuse("the dataset %q has too many fields to list them all; name the columns that you need", e.table.dataset)
		}
		for _, name := range append([]string{sql.TimeField}, slices.Sorted(maps.Keys(fields))...) {
			if !slices.Contains(e.except, name) {
				columns = append(columns, entry{name: name, node: b.fieldVariable(e.table, name).node})
			}
		}
		b.checkWidth(columns)
	}
	return columns
}

// without hides a column that USING has merged.
func without(entries []entry, name string) (rest []entry) {
	for _, e := range entries {
		if e.table != nil {
			e.except = append(slices.Clip(e.except), name)
		}
		if e.table != nil || e.name != name {
			rest = append(rest, e)
		}
	}
	return rest
}
