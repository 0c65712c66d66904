package engine

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
)

// BOR1.
func TestAPlanThatOrdersByBytesBorrowsFromNoneThatOrdersByContent(t *testing.T) {
	const text = "SELECT max(s) FROM t"
	statement, err := parse.Query(text)
	if err != nil {
		t.Fatal(err)
	}
	byBytes, err := planner.Plan(statement.Resolve(sql.Options{}.With(sql.BytesOption("s"))), nil, epoch)
	if err != nil {
		t.Fatal(err)
	}
	if byContent := planOf(t, text); Derivable(byBytes, byContent) || Derivable(byContent, byBytes) || !Derivable(byBytes, byBytes) {
		t.Error("the two orders were taken for one")
	}
}
