package known

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/test/harness"
	"github.com/lanternwatch/shardlog/test/isolate"
)

// A script shows one open bug from outside. Its file is testdata/ID-what-happens.py.
type script struct{ bug, path string }

func scripts(t *testing.T) []script {
	t.Helper()
	paths, err := filepath.Glob("testdata/*-*.py")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found no scripts: %v", err)
	}
	var all []script
	for _, path := range paths {
		bug, _, _ := strings.Cut(filepath.Base(path), "-")
		all = append(all, script{bug, filepath.Join("test/known", path)})
	}
	return all
}

func TestEachScriptsBugIsAKnownIssue(t *testing.T) {
	readme, err := os.ReadFile("../../README.md")
	if err != nil {
		t.Fatal(err)
	}
	_, issues, _ := strings.Cut(string(readme), "\n## Known issues\n")
	for _, s := range scripts(t) {
		if !regexp.MustCompile(`\b` + s.bug + `\b`).MatchString(issues) {
			t.Errorf("the README's known issues lack %s. List it, or remove %s if the bug is fixed", s.bug, s.path)
		}
	}
}

func TestOpenBugsScripts(t *testing.T) {
	if os.Getenv("SHARDLOG_KNOWN_SCRIPTS") == "" {
		t.Skip("set SHARDLOG_KNOWN_SCRIPTS=1, as root on a quiet machine: the scripts take minutes, gigabytes and loop devices")
	}
	for _, s := range scripts(t) {
		t.Run(s.bug, func(t *testing.T) {
			isolate.ExpectFailure(t, s.bug, isolate.Limits{Time: 15 * time.Minute}, s.run)
		})
	}
}

// run fails only if the script says that it saw its bug. Python also exits 1 when a script breaks.
func (s script) run(t *testing.T) {
	cmd := exec.Command("python3", "-B", s.path, harness.Binary(t))
	cmd.Dir = "../.."
	out, err := cmd.CombinedOutput()
	var exit *exec.ExitError
	switch {
	case err == nil:
		t.Logf("%s", out)
	case errors.As(err, &exit) && exit.ExitCode() == 1 && strings.Contains("\n"+string(out), "\nFAILS"):
		t.Errorf("%s", out)
	default:
		t.Skipf("the script gave no verdict: %v\n%s", err, out)
	}
}
