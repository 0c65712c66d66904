// Package plant puts bugs into the real source, to show that a test can fail. It
// does so in a build overlay, so that no shipped build has a switch that turns one on.
package plant

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// Overlay returns a file for the go command's -overlay flag, under which the source
// file at path has wrong in place of correct. That must occur in it exactly once.
func Overlay(t *testing.T, path, correct, wrong string) string {
	t.Helper()
	path, err := filepath.Abs(path)
	if err != nil {
		t.Fatal(err)
	}
	source, err := os.ReadFile(path)
	if n := strings.Count(string(source), correct); err != nil || n != 1 {
		t.Fatalf("%s has %q %d times (%v): plant the same bug in the code as it is now", path, correct, n, err)
	}
	write := func(name string, content []byte) string {
		name = filepath.Join(t.TempDir(), name)
		if err := os.WriteFile(name, content, 0o600); err != nil {
			t.Fatal(err)
		}
		return name
	}
	buggy := write("bug.go", []byte(strings.Replace(string(source), correct, wrong, 1)))
	overlay, _ := json.Marshal(map[string]any{"Replace": map[string]string{path: buggy}}) // strings always encode
	return write("overlay.json", overlay)
}
