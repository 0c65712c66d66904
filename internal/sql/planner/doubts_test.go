package planner

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
)

func TestAPatternOverTextLeavesNoDoubt(t *testing.T) {
	for _, where := range []string{"(body ~ 'a.b|c') IS NOT TRUE", "(body LIKE '%a_b') IS NOT TRUE", "(body ILIKE 'a%') IS NOT TRUE"} {
		for _, of := range []value.Type{value.TypeString, value.TypeAny} {
			doubts, err := Doubts(t.Context(), sql.CurrentDialect, where, nil, func(string) value.Type { return of })
			if err != nil || doubts.Values != (of == value.TypeAny) {
				t.Errorf("%s over %v: got %+v, %v", where, of, doubts, err)
			}
		}
	}
}
