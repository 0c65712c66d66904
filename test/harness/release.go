package harness

import (
	"os/exec"
	"path/filepath"
	"testing"
)

// Release builds shardlog as it was at a commit of this repository, and returns its path.
// It skips the test in a tree that lacks that history. A release's races can't be mended, so it has no race detector.
func Release(t testing.TB, commit string) string {
	t.Helper()
	root, err := moduleRoot()
	if err != nil {
		t.Fatal(err)
	}
	if out, err := exec.Command("git", "-C", root, "cat-file", "-e", commit+"^{commit}").CombinedOutput(); err != nil {
		t.Skipf("needs a clone that has the commit %s: %v\n%s", commit, err, out)
	}
	dir := t.TempDir()
	archive, path := filepath.Join(dir, "source.tar"), filepath.Join(dir, "shardlog")
	for _, step := range []*exec.Cmd{
		exec.Command("git", "-C", root, "archive", "-o", archive, commit, "go.mod", "go.sum", "client", "cmd", "docs", "internal"),
		exec.Command("tar", "-C", dir, "-xf", archive),
		exec.Command("go", "build", "-C", dir, "-buildvcs=false", "-o", path, command),
	} {
		if out, err := step.CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", step, err, out)
		}
	}
	return path
}
