// Package known shows the README's open bugs on real processes, each by a script from a model's outside test.
// A script takes the binary, and exits 0 if the promise holds. A bug's fix brings a test in Go, and removes its script.
package known

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/test/harness"
	"github.com/lanternwatch/shardlog/test/isolate"
)

func TestMain(m *testing.M) { harness.Main(m) }

func eachScript(t *testing.T, test func(t *testing.T, bug, script string)) {
	scripts, err := filepath.Glob("testdata/*-*.py")
	if err != nil {
		t.Fatal(err)
	}
	for _, script := range scripts {
		bug, _, _ := strings.Cut(filepath.Base(script), "-")
		t.Run(bug, func(t *testing.T) { test(t, bug, script) })
	}
}

func TestTheREADMEListsEachOpenBug(t *testing.T) {
	readme, err := os.ReadFile("../../README.md")
	if err != nil {
		t.Fatal(err)
	}
	eachScript(t, func(t *testing.T, bug, _ string) {
		if !strings.Contains(string(readme), "- "+bug+":") && !strings.Contains(string(readme), "- "+bug+" (") {
			t.Error("it has a script, but no line under Known issues")
		}
	})
}

func TestOpenBugs(t *testing.T) {
	if os.Getenv("SHARDLOG_KNOWN") == "" {
		t.Skip("set SHARDLOG_KNOWN=1: the scripts take long, and need root, nftables, iproute2 and loop devices")
	}
	eachScript(t, func(t *testing.T, bug, script string) {
		isolate.ExpectFailure(t, bug, isolate.Limits{}, func(t *testing.T) {
			cmd := exec.Command("python3", "-B", filepath.Join("test/known", script), harness.Binary(t))
			cmd.Dir = "../.."
			out, err := cmd.CombinedOutput()
			if err != nil {
				t.Errorf("%v\n%s", err, out)
			}
		})
	})
}
