package shard

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// replayChecked replays an entry for the tests' worlds. It checks that the effects explain
// what happened to a dataset, and that a tail, which has no catalog, sees the same rows come and go.
func replayChecked(c *Catalog, id DatasetID, e logtypes.Entry) error {
	before := c.Dataset(id)
	_, effects, err := c.ReplayEffects(e)
	if err != nil {
		return err
	}
	has, added := map[EffectKind]bool{}, uint64(0)
	for _, effect := range effects {
		if effect.Dataset == id {
			has[effect.Kind] = true
			if effect.Kind == BlockAdded {
				added += uint64(effect.Block.Rows)
			}
		}
	}
	after := c.Dataset(id)
	deleted := len(after.Deletes) > 0 && after.Deletes[len(after.Deletes)-1].Position == e.Position
	switch {
	case has[DatasetReset]:
	case after.RowsIngested != before.RowsIngested+added:
		return fmt.Errorf("the effects add %d rows, and the catalog went from %d to %d", added, before.RowsIngested, after.RowsIngested)
	case deleted && !has[RowsDeleted], after.Expiry != before.Expiry &&
		!has[RowsExpired], after.Settings.Generation > before.Settings.Generation:
		return fmt.Errorf("rows were hidden, and the effects are only %v", has)
	}

	tail := Arrivals{Dataset: id, IsHome: c.isHome(id), hasBlocks: true}
	block, isGap, err := tail.Follow(e)
	hides := has[RowsDeleted] || has[DatasetReset] && len(before.Blocks) > 0
	if err == nil && !isGap && ((block != nil) != has[BlockAdded] || hides && len(tail.Deletes) == 0 || has[RowsExpired] && !tail.Expired) {
		return fmt.Errorf("a tail misses one of the effects %v", has)
	}
	return err
}

// rowChangers lists the functions that may assign to a dataset's Blocks, Deletes or Expiry, or add or remove blocks
// without a report. Each of them reports its effect (effects.go), or leaves the visible rows as they are.
var rowChangers = []string{
	"Catalog.addBlock", "Catalog.addDelete", "Catalog.flagOlderBlocks", "Catalog.ingest", "Catalog.removeBlocks", "Catalog.removeListed", "Catalog.setExpiry",
	"Compaction.apply", "Restamp.apply", "Searched.apply", "Dataset.retireDeletes", "Dataset.tidy",
}

func TestOnlyKnownFunctionsChangeRows(t *testing.T) {
	paths, err := filepath.Glob("*.go")
	if err != nil {
		t.Fatal(err)
	}
	found := map[string]bool{}
	for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") }) {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		for _, decl := range file.Decls {
			f, isFunc := decl.(*ast.FuncDecl)
			// A Machine changes its catalog directly only in a recovery, after which every reader loads the shard again.
			if !isFunc || !changesRows(f) || strings.HasPrefix(nameOfFunc(f), "Machine.") {
				continue
			}
			found[nameOfFunc(f)] = true
			if !slices.Contains(rowChangers, nameOfFunc(f)) {
				t.Errorf("%s in %s changes a dataset's rows: use a function of effects.go, or report the effect and add it to rowChangers", nameOfFunc(f), path)
			}
		}
	}
	if len(found) < len(rowChangers) {
		t.Errorf("of rowChangers, only these change rows: %v", found)
	}
}

func nameOfFunc(f *ast.FuncDecl) string {
	if f.Recv != nil {
		receiver := f.Recv.List[0].Type
		if star, ok := receiver.(*ast.StarExpr); ok {
			receiver = star.X
		}
		return fmt.Sprint(receiver, ".", f.Name)
	}
	return f.Name.Name
}

// changesRows relies on the package's custom of naming a dataset d.
func changesRows(f *ast.FuncDecl) (changes bool) {
	ast.Inspect(f, func(n ast.Node) bool {
		switch n := n.(type) {
		case *ast.CallExpr:
			if called, ok := n.Fun.(*ast.SelectorExpr); ok {
				changes = changes || called.Sel.Name == "addBlock" || called.Sel.Name == "removeListed"
			}
		case *ast.AssignStmt:
			changes = changes || slices.ContainsFunc(n.Lhs, isRowState)
		}
		return true
	})
	return changes
}

func isRowState(e ast.Expr) bool {
	switch e := e.(type) {
	case *ast.IndexExpr:
		return isRowState(e.X)
	case *ast.SelectorExpr:
		if owner, ok := e.X.(*ast.Ident); ok {
			return owner.Name == "d" && slices.Contains([]string{"Blocks", "Deletes", "Expiry"}, e.Sel.Name)
		}
		_, isElement := e.X.(*ast.IndexExpr)
		return !isElement && isRowState(e.X)
	}
	return false
}
