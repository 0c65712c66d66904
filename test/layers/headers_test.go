package layers

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"
)

// The header of an if or a switch may declare variables for it. Any other effect gets a line of its own.
func TestHeadersOnlyDeclare(t *testing.T) {
	files, headers := token.NewFileSet(), 0
	inspect := func(node ast.Node) bool {
		var header ast.Stmt
		switch statement := node.(type) {
		case *ast.IfStmt:
			header = statement.Init
		case *ast.SwitchStmt:
			header = statement.Init
		}
		if header == nil {
			return true
		}
		headers++
		if assignment, ok := header.(*ast.AssignStmt); !ok || assignment.Tok != token.DEFINE {
			t.Errorf("%s: move this statement out of the header, to the line before", files.Position(header.Pos()))
		}
		return true
	}
	check := func(file string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(file, ".go") || strings.HasSuffix(file, ".pb.go") {
			return err
		}
		parsed, err := parser.ParseFile(files, file, nil, parser.SkipObjectResolution)
		if err == nil {
			ast.Inspect(parsed, inspect)
		}
		return err
	}
	for _, top := range []string{"internal", "client", "cmd", "bench", "test"} {
		if err := filepath.WalkDir(filepath.Join("../..", top), skippingForeignCode(check)); err != nil || headers == 0 {
			t.Fatalf("read %d headers: %v", headers, err)
		}
	}
}

func skippingForeignCode(visit fs.WalkDirFunc) fs.WalkDirFunc {
	return func(file string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Name() == "node_modules" {
			return fs.SkipDir
		}
		return visit(file, entry, err)
	}
}
