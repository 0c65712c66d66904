package inspect

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// IsPercentile reports whether the column of a name is made of a percentile. If it is an array, it has one for each fraction.
func (k *GroupingKeys) IsPercentile(name string) bool { return k.percentiles[name] }

func (f keyFinder) noteRenaming(from, to string) {
	if from != to {
		f.renamed[from] = append(f.renamed[from], to)
	}
}

// percentileNames goes by names alone, at any depth of the statement, once outputs has noted their changes.
func (f keyFinder) percentileNames(statement *pg.Node) map[string]bool {
	var found []string
	users := f.renamed
	parse.Walk(statement, func(part any) {
		target, ok := part.(*pg.ResTarget)
		if !ok {
			return
		}
		name := f.outputName(target)
		parse.Walk(target.Val, func(part any) {
			switch part := part.(type) {
			case *pg.FuncCall:
				if strings.HasPrefix(parse.LastName(part.Funcname), "percentile_") {
					found = append(found, name)
				}
			case *pg.ColumnRef:
				used := f.statement.Name(part).Column
				users[used] = append(users[used], name)
			}
		})
	})
	names := map[string]bool{}
	for i := 0; i < len(found); i++ {
		if name := found[i]; !names[name] {
			names[name], found = true, append(found, users[name]...)
		}
	}
	return names
}
