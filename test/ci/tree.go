//go:build linux

package main

import (
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
)

// tree is what the repository has to check. It is read at each run, so no list needs a new package or module.
type tree struct {
	// modules are the folders of the nested modules, which keep heavy dependencies such as DuckDB out of the main one.
	modules []string
	// tested are the main module's packages that have tests, as "./internal/sql".
	tested []string
}

func readTree(root string) (t tree, err error) {
	err = fs.WalkDir(os.DirFS(root), ".", func(file string, entry fs.DirEntry, err error) error {
		if err != nil || file == "." {
			return err
		}
		name, dir := entry.Name(), "./"+path.Dir(file)
		switch {
		case entry.IsDir() && (name == "testdata" || name == "node_modules" || name[0] == '.' || name[0] == '_'):
			return fs.SkipDir
		case name == "go.mod" && file != name:
			t.modules = append(t.modules, dir)
		case strings.HasSuffix(name, "_test.go") && !slices.Contains(t.tested, dir):
			t.tested = append(t.tested, dir)
		}
		return nil
	})
	t.tested = slices.DeleteFunc(t.tested, func(dir string) bool {
		return slices.ContainsFunc(t.modules, func(module string) bool { return strings.HasPrefix(dir+"/", module+"/") })
	})
	return t, err
}
