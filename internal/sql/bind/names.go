package bind

import (
	"cmp"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// MaxColumns bounds a select list, as PostgreSQL does, and GROUP BY and ORDER BY too.
const MaxColumns = 1664

// ErrStar is for a * where one column is needed.
var ErrStar = sql.Errorf("* is only allowed alone in the select list, and in count(*)")

// Output returns the index of the column that a bare name or an ordinal stands for in a clause such as
// ORDER BY, or -1. Several columns may have that name only if they are the same.
func Output[C any](s *parse.Statement, clause string, node *pg.Node, columns []C, isNamed func(C, string) bool, same func(a, b C) bool) (int, error) {
	if n := node.GetAConst(); n != nil {
		return ordinal(clause, n, len(columns))
	}
	name, found := s.Name(node.GetColumnRef()), -1
	for i := 0; name.Bare && i < len(columns); i++ {
		switch {
		case !isNamed(columns[i], name.Column):
		case found < 0:
			found = i
		case !same(columns[i], columns[found]):
			return 0, sql.Errorf("%s %q is ambiguous", clause, name.Column)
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
	if len(parts) == 1 || len(parts) == 2 && parts[0].GetString_().GetSval() == "pg_catalog" {
		return t.Statement.Identifier(parse.LastName(parts))
	}
	return strings.Join(t.Statement.NameParts(parts), ".")
}

// FieldName joins a dotted name. The dataset's own name does not qualify a
// field, since http.status must mean the same in a dataset called http. An
// alias does, and so does public.dataset.
func (t *Binder) FieldName(n *pg.ColumnRef) string {
	s := t.Statement
	ref := s.Name(n)
	switch parts := ref.Parts; {
	case ref.Star:
		t.Fail("%v", ErrStar)
	case parts == nil || ref.Qualifier == 1 && s.Alias != "":
		return ref.Column // A name in quotes has no qualifier, and no name has two.
	case len(parts) > 2 && parts[0] == s.Schema && parts[1] == s.Dataset:
		return strings.Join(parts[2:], ".")
	}
	name := strings.Join(ref.Parts, ".")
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
