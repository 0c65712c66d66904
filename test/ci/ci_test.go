//go:build linux

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

// TestMain lets the test binary stand in for the command, which go test calls to measure a package.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == measureVerb {
		main()
	}
	m.Run()
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func writeTree(t *testing.T, files map[string]string) string {
	dir, tree := t.TempDir(), fstest.MapFS{}
	for name, text := range files {
		tree[name] = &fstest.MapFile{Data: []byte(text)}
	}
	return must(dir, os.CopyFS(dir, tree))
}

func run(t *testing.T, cores []string, lanes ...lane) (output string, passed bool) {
	var out strings.Builder
	r := newReport(&out)
	runLanes(t.Context(), lanes, setting{scratch: t.TempDir(), self: must(os.Executable()), cores: cores}, r)
	passed = r.summarize()
	return out.String(), passed
}

func TestANewPackageOrModuleNeedsNoList(t *testing.T) {
	tree := must(readTree(writeTree(t, map[string]string{
		"go.mod": "", "internal/novel/deep/a_test.go": "", "internal/query/a_test.go": "", "internal/untested/a.go": "",
		"test/check/a_test.go": "", "test/heavy/go.mod": "", "test/heavy/inner/a_test.go": "", "test/heavyweight/a_test.go": "",
		"test/testdata/go.mod": "", "ui/node_modules/a_test.go": "",
	})))
	var got []string
	for _, l := range lanes {
		if l.name == "hosts" {
			continue // It runs the checker only as root, and takes nothing from the tree.
		}
		for _, s := range l.steps(setting{tree: tree}) {
			for _, arg := range s.args {
				if strings.HasPrefix(arg, "./") {
					got = append(got, fmt.Sprint(s.args[:2], " ", s.dir, " ", arg, " ", slices.Contains(s.args, "-race")))
				}
			}
		}
	}
	slices.Sort(got)
	if want := []string{
		"[go run] . ./test/check false",
		"[go run] . ./test/check false",
		"[go run] . ./test/check false",
		"[go run] . ./test/check false",
		"[go run] . ./test/check false",
		"[go run] . ./test/check false",
		"[go test] . ./... false",
		"[go test] . ./internal/blob/blobserver false",
		"[go test] . ./internal/log/sim false",
		"[go test] . ./internal/novel/deep true",
		"[go test] . ./internal/query true",
		"[go test] . ./test/check false",
		"[go test] . ./test/check false",
		"[go test] . ./test/check true",
		"[go test] . ./test/heavyweight true",
		"[go test] ./test/heavy ./... false",
		"[go vet] . ./... false",
		"[go vet] ./test/heavy ./... false",
		"[staticcheck ./...] . ./... false",
		"[staticcheck ./...] ./test/heavy ./... false",
	}; !slices.Equal(got, want) {
		t.Errorf("the lanes run:\n%s", strings.Join(got, "\n"))
	}
}

func TestEveryFailureIsReported(t *testing.T) {
	test := func(name, body string) string {
		return fmt.Sprintf("package p\nimport (\"syscall\"; \"testing\")\nvar _ = syscall.Kill\nfunc Test%s(t *testing.T) { %s }", name, body)
	}
	dir := writeTree(t, map[string]string{
		"go.mod":           "module m\n",
		"broken/a_test.go": test("Broken", "undefined()"),
		"fails/a_test.go":  test("Fails", "t.Fail()"),
		"killed/a_test.go": test("Killed", "syscall.Kill(syscall.Getpid(), syscall.SIGKILL)"),
		"passes/a_test.go": test("Passes", ""),
	})
	out, passed := run(t, must(allowedCores()),
		lane{name: "first", cores: 1, steps: func(setting) []step { return []step{command("false"), command("no-such-program")} }},
		lane{name: "second", cores: 1000, steps: func(s setting) []step { return []step{s.goTest(4, "./...").in(dir)} }})
	for _, want := range []string{
		`^--- FAIL: TestFails `, `^ok  \tm/passes\t`, `^signal: killed$`, `^ +\d+s +\d+s  .*/passes, in second$`,
		`^  first: false `, `^  first: no-such-program `, `^    m/broken\n    TestFails\n    m/fails\n    m/killed$`,
	} {
		if passed || !regexp.MustCompile("(?m)"+want).MatchString(out) {
			t.Fatalf("want a failed run with %s, got %q", want, out)
		}
	}
}

func TestTheSummaryRepeatsWhyEachStepFailed(t *testing.T) {
	failing := func(script string) step { return command("sh", "-c", script+"; false") }
	out, _ := run(t, must(allowedCores()), lane{name: "lane", cores: 1, steps: func(setting) []step {
		return []step{failing(`seq 100; printf 'VIOLATED timely: late\n    the call\n'; seq 100`), failing("seq 1000")}
	}})
	_, summary, _ := strings.Cut(out, "== FAILED")
	for _, want := range []string{"    | VIOLATED timely: late\n    | the call\n", "    | 999\n    | 1000\n"} {
		if !strings.Contains(summary, want) || strings.Count(summary, "\n") > 20 {
			t.Errorf("want a short summary with %q, got %q", want, summary)
		}
	}
}

// Each lane holds a lock for each core that the kernel gives it. The first two also wait for each other.
func TestLanesRunSideBySideAndShareNoCore(t *testing.T) {
	cores, dir := must(allowedCores()), t.TempDir()
	if len(cores) < 2 {
		t.Skip("it needs two cores")
	}
	locking := func(name, awaited string, cores int) lane {
		script := fmt.Sprintf(`cores=$(sed -n 's/Cpus_allowed_list://p' /proc/self/status | tr ,- '  ')
			mkdir $cores; held=$?; echo $cores > %s; until [ -e %s ]; do sleep 0.01; done; rmdir $cores && exit $held`, name, awaited)
		return lane{name: name, cores: cores, steps: func(setting) []step { return []step{command("sh", "-c", script).in(dir)} }}
	}
	if out, passed := run(t, cores[:2], locking("a", "b", 1), locking("b", "a", 1), locking("greedy", "greedy", 8)); !passed {
		t.Fatal(out)
	}
	if got := strings.Fields(string(must(os.ReadFile(filepath.Join(dir, "greedy"))))); !slices.Equal(got, cores[:2]) {
		t.Errorf("a lane that wants more cores than there are got %v", got)
	}
}
