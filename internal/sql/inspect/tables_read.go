package inspect

import (
	"regexp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// asksCatalog matches the functions and types that can tell of datasets which a statement does not read.
var asksCatalog = regexp.MustCompile(`^(pg_|has_|to_reg|reg(class|type)$)|_description$`)

// TablesRead returns the sorted names of the tables that a statement reads, without its WITH queries. The list is never nil.
// The system catalog's tables are among them, and what else may ask the catalog is listed as a name that no dataset can have.
func TablesRead(text string) ([]string, error) {
	s, parsed, err := parse.Any(text)
	if err != nil {
		return nil, err
	}
	const catalog = "the system catalog"
	tables, visible := []string{}, map[string]int{}
	var visit func(protoreflect.Message)
	visit = func(m protoreflect.Message) {
		switch n := m.Interface().(type) {
		case *pg.RangeVar:
			if n.Schemaname != "" && n.Schemaname != "public" {
				tables = append(tables, catalog)
			} else if n.Schemaname != "" || visible[n.Relname] == 0 {
				tables = append(tables, s.Identifier(n.Relname))
			}
		case *pg.FuncCall:
			if endsIn(n.Funcname, asksCatalog) {
				tables = append(tables, catalog)
			}
		case *pg.TypeName:
			if endsIn(n.Names, asksCatalog) {
				tables = append(tables, catalog)
			}
		case *pg.WithClause:
			return // its statement has been through it
		case *pg.SelectStmt:
			for _, node := range n.GetWithClause().GetCtes() {
				visit(node.ProtoReflect())
				name := node.GetCommonTableExpr().GetCtename()
				visible[name]++
				defer func() { visible[name]-- }()
			}
		}
		parse.EachChild(m, visit)
	}
	visit(parsed.ProtoReflect())
	slices.Sort(tables)
	return slices.Compact(tables), nil
}

func endsIn(name []*pg.Node, pattern *regexp.Regexp) bool {
	return len(name) > 0 && pattern.MatchString(parse.LastName(name))
}
