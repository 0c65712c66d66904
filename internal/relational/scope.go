package relational

import (
	"maps"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/bind"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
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

func (r *relation) isDataset() bool {
	return r != nil && len(r.entries) == 1 && r.entries[0].table != nil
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

// fieldVariable returns the variable for a dataset's field.
func (b *binder) fieldVariable(t *table, name string) *variable {
	v := t.byName[name]
	if v == nil {
		var like []*sql.Expr
		if name == sql.TimeField {
			like = append(like, b.ofType("timestamptz"))
		} else if derived := b.Derived[t.dataset][name]; derived != nil {
			like = append(like, derived)
		}
		v = b.newVariable(name, like...)
		v.slot.ByBytes = slices.Contains(b.ByBytes[t.dataset], name)
		v.like = nil // Those are over fields, and not over variables.
		v.table, t.byName[name], t.vars = t, v, append(t.vars, v)
	}
	return v
}

func (b *binder) listsField(t *table, name string) bool {
	if name == sql.TimeField {
		return true
	}
	_, listed := b.fieldsOf(t.dataset)[name]
	return listed
}

func (b *binder) hasField(t *table, name string) bool {
	known := b.listsField(t, name)
	if !known && b.described[t.dataset].FieldsTruncated {
		refuse("the dataset %q has too many fields to tell whether %q is one; give each table an alias and write it before the column's name, "+
			"and group by expressions and not by their aliases", t.dataset, name)
	}
	return known
}

// hasObject reports whether a dataset has fields that were flattened from an object of this name.
func (b *binder) hasObject(t *table, name string) bool {
	if name == sql.TimeField {
		return false
	}
	fields, prefix := b.fieldsOf(t.dataset), name+"."
	b.work(len(fields) * rowWork)
	for field := range fields {
		if strings.HasPrefix(field, prefix) {
			return true
		}
	}
	return false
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
func (b *binder) choose(entries []entry, name string, asObject bool) *pg.Node {
	found := b.candidates(entries, name)
	if len(found) == 0 {
		return nil
	}
	if len(found) > 1 {
		if known := b.chooseKnown(found, name, asObject); known != nil {
			return known
		}
	}
	return b.nodeOf(found[0], name)
}

// chooseKnown is choose among the columns that certainly exist. A flattened object is one only where it is read asObject.
func (b *binder) chooseKnown(entries []entry, name string, asObject bool) *pg.Node {
	found := slices.DeleteFunc(b.candidates(entries, name), func(e entry) bool {
		return e.table != nil && (!asObject || !b.hasObject(e.table, name)) && !b.hasField(e.table, name)
	})
	switch len(found) {
	case 0:
		return nil
	case 1:
		return b.nodeOf(found[0], name)
	}
	refuseAmbiguous(name)
	return nil
}

func refuseAmbiguous(name string) {
	refuse("the column %q is ambiguous; say which table it is from", name)
}

func (b *binder) relation(item *parse.Item, in *parse.Scope) *relation {
	all := b.visible[in].relations
	return &all[slices.IndexFunc(all, func(r relation) bool { return r.name == item.Name })]
}

// columnName returns the name of the column that a reference stands for. In a dataset http, http.status may be a field's whole name.
func (b *binder) columnName(ref *pg.ColumnRef) string {
	name := b.names.Name(ref)
	if name.Star {
		check(bind.ErrStar)
	} else if name.Qualifier != 1 {
		return name.Column
	}
	r, whole := b.relation(name.Item, name.Scope), strings.Join(name.Parts, ".")
	if !r.bare || !b.hasField(r.entries[0].table, whole) {
		return name.Column
	}
	if b.hasField(r.entries[0].table, name.Column) {
		b.warn("the dataset " + r.name + " has both " + quoteName(whole) + " and " + quoteName(name.Column) + ", and " + whole + " was taken for the first")
	}
	return whole
}

// reference returns the expression for a column reference.
func (b *binder) reference(sc *parse.Scope, ref *pg.ColumnRef, asObject bool) *pg.Node {
	name, column := b.names.Name(ref), b.columnName(ref)
	if name.Item == nil {
		return b.unqualified(sc, column, asObject)
	}
	node := b.choose(b.relation(name.Item, name.Scope).entries, column, asObject)
	if node == nil {
		refuseColumn(name.Item.Name + "." + column)
	}
	return b.carry(node, column, sc, name.Scope)
}

func refuseColumn(name string) {
	check(apierr.New(apierr.BadQuery, "the column %q %w", name, ErrNoColumn))
}

// unqualified finds a name in the innermost scope that has it.
func (b *binder) unqualified(sc *parse.Scope, name string, asObject bool) *pg.Node {
	var possible []*parse.Scope
	sameDataset := true
	var first entry
	for at := sc; at != nil; at = at.Parent {
		found := b.candidates(b.visible[at].entries, name)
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
			if node := b.chooseKnown(b.visible[at].entries, name, asObject); node != nil {
				return b.carry(node, name, sc, at)
			}
		}
	}
	return b.carry(b.choose(b.visible[possible[0]].entries, name, asObject), name, sc, possible[0])
}

// notAColumn deals with a name that no scope has.
func (b *binder) notAColumn(sc *parse.Scope, name string) *pg.Node {
	if name == "user" { // The parser is told to take this for a field.
		return b.systemFunction("current_user", nil)
	}
	if item, _ := sc.Find(name); item != nil {
		refuseWholeRow(name)
	}
	refuseColumn(name)
	return nil
}

func refuseWholeRow(name string) {
	refuse("%q is a table, and a whole row is a value only to to_jsonb and jsonb_agg, where there is no outer join; name its columns", name)
}

// carry makes an expression that was found in an outer scope usable in an inner
// one, by passing it as a parameter to each subquery in between.
func (b *binder) carry(node *pg.Node, name string, inner, outer *parse.Scope) *pg.Node {
	if inner == outer {
		return node
	}
	node = b.carry(node, name, inner.Parent, outer)
	sub := b.subqueries[inner.Link]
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
