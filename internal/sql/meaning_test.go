package sql_test

import (
	"os"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/sql/bind"
)

// The engine's corpus is what shows that a function's meaning has changed while saved results would still be used.
func TestEveryFunctionHasAPinnedResult(t *testing.T) {
	const path = "../engine/testdata/meaning/queries.sql"
	queries, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	unquoted := strings.ReplaceAll(string(queries), `"`, "")
	for _, name := range bind.FunctionNames() {
		if !strings.Contains(unquoted, " "+name+"(") {
			t.Errorf("add a query that calls %s to %s, and run that package's tests with -pin", name, path)
		}
	}
}
