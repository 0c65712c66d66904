// Package harness runs real clusters for black-box tests. It knows only the
// binary and the public contract. A package that uses it needs
//
//	func TestMain(m *testing.M) { harness.Main(m) }
//
// Under -race the nodes are built with the race detector too, and a race or a
// panic in any of them fails the test.
package harness

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
)

const command = "github.com/lanternwatch/shardlog/cmd/shardlog"

var (
	binDir string
	built  = sync.OnceValues(build)
)

// Main runs a package's tests, and removes what was built for them.
func Main(m *testing.M) {
	var err error
	binDir, err = os.MkdirTemp("", "shardlog-bin-")
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	code := m.Run()
	os.RemoveAll(binDir)
	os.Exit(code)
}

// Binary builds shardlog, once per process, and returns its path. SHARDLOG_BINARY
// names one to use instead. Under -short it skips the test.
func Binary(t testing.TB) string {
	t.Helper()
	if testing.Short() {
		t.Skip("-short leaves out the tests on real processes")
	}
	if path := os.Getenv("SHARDLOG_BINARY"); path != "" {
		return path
	}
	if binDir == "" {
		t.Fatal("this package's TestMain must call harness.Main")
	}
	path, err := built()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

func moduleRoot() (string, error) {
	dir, err := exec.Command("go", "list", "-find", "-f", "{{.Module.Dir}}", command).Output()
	if err != nil {
		return "", fmt.Errorf("find shardlog's module: %w", err)
	}
	return strings.TrimSpace(string(dir)), nil
}

func build() (string, error) {
	// A test in a nested module lacks the binary's dependencies, so build in the root.
	root, err := moduleRoot()
	if err != nil {
		return "", err
	}
	if err := touchSources(root); err != nil {
		return "", err
	}
	path := filepath.Join(binDir, "shardlog")
	args := []string{"build", "-C", root, "-pgo=off", "-buildvcs=false", "-o", path}
	if Race() {
		args = append(args, "-race")
	}
	out, err := exec.Command("go", append(args, command)...).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("build shardlog: %w\n%s", err, out)
	}
	return path, nil
}

// touchSources looks at the binary's source files. `go test` knows only what a
// test imports and opens, and would otherwise repeat a cached pass after they change.
func touchSources(root string) error {
	out, err := exec.Command("go", "list", "-C", root, "-deps", "-f", "{{if and .Module .Module.Main}}{{.Dir}}{{end}}", command).Output()
	if err != nil {
		return fmt.Errorf("list shardlog's packages: %w", err)
	}
	for dir := range strings.Lines(string(out)) {
		// Reading a folder records the size and time of each file in it.
		if _, err := os.ReadDir(strings.TrimSpace(dir)); err != nil {
			return err
		}
	}
	return nil
}

// Race reports whether the tests, and so the nodes, run under the race detector.
func Race() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// Link builds shardlog as a later release would be: with that name, another latest cluster
// version, and partial results that no other build takes.
func Link(path, release string, latest int) error {
	const internal = "github.com/lanternwatch/shardlog/internal"
	flags := fmt.Sprintf("-s -X %[1]s/base/version.release=%[2]s -X %[1]s/base/version.latest=%[3]d -X %[1]s/query/leaf.accent=%[2]s", internal, release, latest)
	out, err := exec.Command("go", "build", "-pgo=off", "-buildvcs=false", fmt.Sprint("-race=", Race()), "-ldflags", flags, "-o", path, command).CombinedOutput()
	if err != nil {
		return fmt.Errorf("link shardlog: %w\n%s", err, out)
	}
	return nil
}
