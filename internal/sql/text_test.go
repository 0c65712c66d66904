package sql_test

import (
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
)

// RP4.
func TestAScanCanNameAnyField(t *testing.T) {
	for _, name := range []string{"", "a\x00b", "\xff", `x'61'`, `"`} {
		s, err := parse.Query("SELECT t." + parse.QuoteField(name) + ", 1 FROM d t")
		if err != nil {
			t.Fatalf("%q: %v", name, err)
		}
		if plan, err := planner.Plan(s, nil, 0); err != nil || !slices.Equal(plan.Named, []string{name}) {
			t.Errorf("%q: got %+v, %v", name, plan, err)
		}
	}
	if _, err := planner.Condition(sql.CurrentDialect, "a.x'61' = 1", nil); err == nil {
		t.Error("a delete took a name that earlier builds can't read")
	}
}
