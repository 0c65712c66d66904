package layers

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// bounds are what one package of views may not do. Its package comment gives the reasons.
type bounds struct {
	// only, if set, lists the packages of this module that it may import. never lists those that it may not.
	only, never []string
	// pure forbids clocks, randomness, locks, channels, goroutines and variables that calls could share.
	pure bool
	// untuned forbids numbers other than 0 and 1, and units of time.
	untuned bool
}

// vocabulary holds no row and no result, and knows no load.
var vocabulary = []string{"base/logtypes", "base/value", "shard", "sql", "query/views/grid", "query/views/meta"}

var viewBounds = map[string]bounds{
	"grid":   {only: vocabulary, pure: true},
	"meta":   {only: vocabulary, pure: true},
	"policy": {only: vocabulary, pure: true},
	"state":  {only: append([]string{"block", "engine", "query/scan", "query/views/tally"}, vocabulary...), pure: true},
	"build":  {never: []string{"query/views/policy"}},
	"saved":  {never: []string{"query/views/policy"}},
	".":      {untuned: true},
}

var (
	impureImports = []string{"sync", "math/rand", "math/rand/v2", "crypto/rand", "runtime", "os", "golang.org/x/sync/errgroup"}
	clockReads    = []string{
		"time.Now", "time.Since", "time.Until", "time.Sleep", "time.After", "time.AfterFunc", "time.Tick", "time.NewTimer",
		"time.NewTicker",
		"context.WithTimeout", "context.WithDeadline",
	}
	timeUnits = []string{"Microsecond", "Millisecond", "Second", "Minute", "Hour", "Day"}
	// Through these, package scan would give state the processors and the node's caches.
	loadReaders = []string{"scan.Job", "scan.Scanner"}
)

// breach says how a piece of syntax breaks the bounds, or nothing.
func (b bounds) breach(n ast.Node) string {
	switch n := n.(type) {
	case *ast.ImportSpec:
		path := strings.Trim(n.Path.Value, `"`)
		own, isOwn := strings.CutPrefix(path, module+"internal/")
		if isOwn && (b.only != nil && !slices.Contains(b.only, own) || slices.Contains(b.never, own)) ||
			b.pure && slices.Contains(impureImports, path) {
			return "imports " + path
		}
	case *ast.GoStmt, *ast.ChanType, *ast.SelectStmt:
		if b.pure {
			return "uses goroutines or channels"
		}
	case *ast.SelectorExpr:
		pkg, isName := n.X.(*ast.Ident)
		if !isName {
			return ""
		}
		name := pkg.Name + "." + n.Sel.Name
		if b.pure && (slices.Contains(clockReads, name) || slices.Contains(loadReaders, name)) ||
			b.untuned && (pkg.Name == "time" || pkg.Name == "value") && slices.Contains(timeUnits, n.Sel.Name) {
			return "uses " + name
		}
	case *ast.BasicLit:
		if b.untuned && (n.Kind == token.INT || n.Kind == token.FLOAT) && n.Value != "0" && n.Value != "1" {
			return "has the tuning constant " + n.Value + ", which belongs in policy"
		}
	case *ast.File:
		for _, decl := range n.Decls {
			if d, ok := decl.(*ast.GenDecl); ok && b.pure && d.Tok == token.VAR && slices.ContainsFunc(d.Specs, isSharedVariable) {
				return "has a package variable"
			}
		}
	}
	return ""
}

func isSharedVariable(spec ast.Spec) bool {
	name := spec.(*ast.ValueSpec).Names[0].Name
	return !strings.HasPrefix(name, "Err") && name != "Widths"
}

func (b bounds) breaches(t *testing.T, path string, source any) (found []string) {
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, path, source, 0)
	if err != nil {
		t.Fatal(err)
	}
	ast.Inspect(file, func(n ast.Node) bool {
		if why := b.breach(n); why != "" {
			found = append(found, files.Position(n.Pos()).String()+" "+why)
		}
		return true
	})
	return found
}

func TestThePartsOfViewsKeepTheirBounds(t *testing.T) {
	for pkg, b := range viewBounds {
		paths, err := filepath.Glob(filepath.Join("../../internal/query/views", pkg, "*.go"))
		if err != nil || len(paths) == 0 {
			t.Fatalf("%s has no files: %v", pkg, err)
		}
		for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") }) {
			for _, breach := range b.breaches(t, path, nil) {
				t.Error(breach)
			}
		}
	}
}

func TestTheBoundsOfViewsObject(t *testing.T) {
	for source, pkg := range map[string]string{
		`func f() { _ = time.Now() }`:                        "state",
		`func f() { go f() }`:                                "state",
		`func f(*scan.Job) {}`:                               "state",
		`import "sync"`:                                      "state",
		`import "` + module + `internal/admit/sched"`:        "state",
		`import "` + module + `internal/engine"`:             "policy",
		`import "` + module + `internal/query/views/state"`:  "policy",
		`var last int`:                                       "policy",
		`import "` + module + `internal/query/views/policy"`: "build",
		`const most = 16`:                                    ".",
		`const pause = time.Second`:                          ".",
	} {
		if len(viewBounds[pkg].breaches(t, "x.go", "package x\n"+source)) == 0 {
			t.Errorf("%s may have: %s", pkg, source)
		}
	}
}
