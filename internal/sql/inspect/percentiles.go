package inspect

import (
	"slices"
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
		walkValue(target.Val, func(part any) {
			switch part := part.(type) {
			case *pg.FuncCall:
				if called := parse.LastName(part.Funcname); strings.Contains(called, "percentile") || called == "median" {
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

// walkValue visits the parts of an expression that its value is made of, and not those that only choose or order.
func walkValue(part any, visit func(any)) {
	visit(part)
	var sources []*pg.Node
	switch part := part.(type) {
	case *pg.FuncCall:
		sources = part.Args
		if part.AggWithinGroup {
			sources = part.AggOrder
		} else if len(sources) > 1 && slices.Contains([]string{"min_by", "max_by", "arg_min", "arg_max", "first", "last"}, parse.LastName(part.Funcname)) {
			sources = sources[:1]
		}
	case *pg.CaseWhen:
		sources = []*pg.Node{part.Result}
	case *pg.SelectStmt:
		sources = slices.Concat(part.TargetList, part.ValuesLists)
		if part.Larg != nil {
			walkValue(part.Larg, visit)
			walkValue(part.Rarg, visit)
		}
	default:
		parse.EachChild(part, func(child any) { walkValue(child, visit) })
	}
	for _, source := range sources {
		walkValue(source, visit)
	}
}
