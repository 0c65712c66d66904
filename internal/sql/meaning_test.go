package sql

import (
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
)

func functionNames() []string {
	names := slices.Collect(maps.Keys(plannedFunctions))
	names = slices.AppendSeq(slices.AppendSeq(names, maps.Keys(aggregates)), maps.Keys(composedAggregates))
	for _, table := range []map[string]*function{mathFunctions, stringFunctions, timeFunctions} {
		names = slices.AppendSeq(names, maps.Keys(table))
	}
	return names
}

// The engine's corpus is what shows that a function's meaning has changed while saved results would still be used.
func TestEveryFunctionHasAPinnedResult(t *testing.T) {
	const path = "../engine/testdata/meaning/queries.sql"
	queries, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	unquoted := strings.ReplaceAll(string(queries), `"`, "")
	for _, name := range functionNames() {
		if !strings.Contains(unquoted, " "+name+"(") {
			t.Errorf("add a query that calls %s to %s, and run that package's tests with -pin", name, path)
		}
	}
}
