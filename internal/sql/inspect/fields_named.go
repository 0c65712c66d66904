package inspect

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// FieldsNamed returns the sorted names that a statement surely takes from events: those that it does not itself give to a column or a table.
// A statement that can't be read has none.
func FieldsNamed(text string) (fields []string) {
	s, parsed, err := parse.Any(text)
	if err != nil {
		return nil
	}
	own, tables := map[string]bool{"*": true}, map[string]bool{}
	var references [][]string
	addOwn := func(names []*pg.Node) {
		for _, name := range s.NameParts(names) {
			own[name] = true
		}
	}
	parse.Walk(parsed, func(part any) {
		switch part := part.(type) {
		case *pg.ColumnRef:
			references = append(references, s.NameParts(part.Fields))
		case *pg.ResTarget:
			if part.Name != "" || part.Val.GetColumnRef() == nil {
				own[s.TargetName(part, s.WrittenName)] = true
			}
		case *pg.RangeVar:
			tables[s.Identifier(part.Relname)] = true
		case *pg.Alias:
			tables[s.Identifier(part.Aliasname)] = true
			addOwn(part.Colnames)
		case *pg.CommonTableExpr:
			addOwn(part.Aliascolnames)
		}
	})
	for _, parts := range references {
		if tables[parts[0]] {
			parts = parts[1:]
		}
		if name := strings.Join(parts, "."); name != "" && !own[name] {
			fields = append(fields, name)
		}
	}
	slices.Sort(fields)
	return slices.Compact(fields)
}
