package bind

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// These rules say what a name refers to. A plain SELECT, a composite statement and the
// search for a rule's keys all go by them, and each brings only its own scope.

// MaxColumns bounds a select list, as PostgreSQL does, and GROUP BY and ORDER BY too.
const MaxColumns = 1664

// NameParts returns the parts of a dotted name, which may have no star.
func NameParts(s *parse.Statement, fields []*pg.Node) ([]string, error) {
	if slices.ContainsFunc(fields, func(field *pg.Node) bool { return field.GetAStar() != nil }) {
		return nil, sql.Errorf("* is only allowed alone in the select list, and in count(*)")
	}
	return s.NameParts(fields), nil
}

// Star reports whether a node is * or t.*, and returns what comes before the star.
func Star(node *pg.Node) (qualifier []*pg.Node, isStar bool) {
	fields := node.GetColumnRef().GetFields()
	if len(fields) == 0 || fields[len(fields)-1].GetAStar() == nil {
		return nil, false
	}
	return fields[:len(fields)-1], true
}

// QualifierLength tells t.status, a column of t, from http.status, a field with a dotted name. It returns
// how many of the parts name an item of FROM. inFrom is asked first without a schema.
func QualifierLength(parts []string, inFrom func(schema, relation string) bool) int {
	switch {
	case len(parts) > 1 && inFrom("", parts[0]):
		return 1
	case len(parts) > 2 && parts[0] != "" && inFrom(parts[0], parts[1]):
		return 2
	}
	return 0
}

// BareName reports whether a node is a name of one part, and returns that.
func BareName(s *parse.Statement, node *pg.Node) (name string, isBare bool) {
	if fields := node.GetColumnRef().GetFields(); len(fields) == 1 {
		return s.NameParts(fields)[0], true
	}
	return "", false
}

// Output returns the index of the column that a bare name or an ordinal stands for in a clause such as
// ORDER BY, or -1. Several columns may have that name only if they are the same.
func Output[C any](s *parse.Statement, clause string, node *pg.Node, columns []C, isNamed func(C, string) bool, same func(a, b C) bool) (int, error) {
	if n := node.GetAConst(); n != nil {
		return ordinal(clause, n, len(columns))
	}
	name, isBare := BareName(s, node)
	found := -1
	for i := 0; isBare && i < len(columns); i++ {
		switch {
		case !isNamed(columns[i], name):
		case found < 0:
			found = i
		case !same(columns[i], columns[found]):
			return 0, sql.Errorf("%s %q is ambiguous", clause, name)
		}
	}
	return found, nil
}

func ordinal(clause string, n *pg.A_Const, columns int) (int, error) {
	i := int(n.GetIval().GetIval())
	switch {
	case n.GetIval() == nil:
		return 0, sql.Errorf("a constant in %s must be a column's position; names take double quotes or none", clause)
	case i < 1 || i > columns:
		return 0, sql.Errorf("%s position %d is not in the select list", clause, i)
	}
	return i - 1, nil
}

// BuiltinName returns the name of a function, an operator or a type.
func (t *Binder) BuiltinName(parts []*pg.Node) string {
	if len(parts) == 2 && parts[0].GetString_().GetSval() == "pg_catalog" {
		parts = parts[1:]
	}
	return strings.Join(t.nameParts(parts), ".")
}

func (t *Binder) nameParts(fields []*pg.Node) []string {
	parts, err := NameParts(t.Statement, fields)
	if err != nil {
		t.Fail("%v", err)
	}
	return parts
}

// FieldName joins a dotted name. The dataset's own name does not qualify a
// field, since http.status must mean the same in a dataset called http. An
// alias does, and so does public.dataset.
func (t *Binder) FieldName(n *pg.ColumnRef) string {
	parts, s := t.nameParts(n.Fields), t.Statement
	qualifier := QualifierLength(parts, func(schema, relation string) bool {
		if schema == "" {
			return s.Alias != "" && relation == s.Alias
		}
		return schema == s.Schema && relation == s.Dataset
	})
	name := strings.Join(parts[qualifier:], ".")
	if len(parts) == 1 || qualifier > 0 {
		return name // A name in quotes has no qualifier, and no name has two.
	}
	if s.Resolved[name] == parse.Undecided {
		t.Fail("the dataset has too many fields to tell whether %s is one field's whole name. If it is, write it in double quotes, as %q; "+
			"if not, leave out the dataset's name or use an alias", sql.Abbreviate(name), sql.Abbreviate(name))
	}
	return cmp.Or(s.Resolved[name], name)
}

func (t *Binder) reference(name string) *sql.Expr {
	if e := t.Aliases[name]; e != nil {
		return e
	}
	if t.Statement.Dataset == "" && !t.inDelete {
		t.Fail("the field %q needs a FROM clause", sql.Abbreviate(name))
	}
	if e := t.DerivedField(name); e != nil {
		return e
	}
	t.named = append(t.named, name)
	return t.Field(name)
}
