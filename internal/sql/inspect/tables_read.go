package inspect

import (
	"regexp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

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
	tables := []string{}
	for _, table := range s.Tables {
		if table.Schemaname != "" && table.Schemaname != "public" {
			tables = append(tables, catalog)
		} else {
			tables = append(tables, s.Identifier(table.Relname))
		}
	}
	parse.Walk(parsed, func(part any) {
		call, _ := part.(*pg.FuncCall)
		cast, _ := part.(*pg.TypeName)
		if asksCatalog.MatchString(parse.LastName(call.GetFuncname()) + parse.LastName(cast.GetNames())) {
			tables = append(tables, catalog)
		}
	})
	slices.Sort(tables)
	return slices.Compact(tables), nil
}
