package views

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// RK3. A test binary has no revision, like one that is built from an archive of the source.
func TestBuildsWithoutARevisionShareNoSlices(t *testing.T) {
	const asChild = "SHARDLOG_TEST_PRINT_RESULT_KEY"
	own := fmt.Sprintf("key %d.", resultOf(&sql.Plan{}, &series{}).key)
	if os.Getenv(asChild) != "" {
		fmt.Println(own)
		return
	}
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	program, err := os.ReadFile(self)
	if err != nil {
		t.Fatal(err)
	}
	other := filepath.Join(t.TempDir(), "other")
	if err := os.WriteFile(other, append(program, 0), 0o700); err != nil {
		t.Fatal(err)
	}
	for path, wantSame := range map[string]bool{self: true, other: false} {
		child := exec.Command(path, "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), asChild+"=1")
		out, err := child.CombinedOutput()
		if err != nil || strings.Contains(string(out), own) != wantSame {
			t.Errorf("this program has the %s %s printed %s, %v", own, path, out, err)
		}
	}
}

// SN5. The second is what Go records for an archive that was unpacked within another repository.
func TestAnotherRepositorysRevisionDoesNotNameABuild(t *testing.T) {
	for name, want := range map[string]bool{"v1.2.3": true, "(devel)": false, "v1.2.3+dirty": false} {
		if got := namesItsSource(version.Build{Version: name, Revision: "e410af49"}); got != want {
			t.Errorf("got %v for the version %s", got, name)
		}
	}
}

// ST3. The linker's version takes the place of the one that would have ended in +dirty.
func TestAStampedVersionDoesNotHideUncommittedChanges(t *testing.T) {
	if namesItsSource(version.Build{Version: "v1.2.3", Revision: "e410af49", Modified: true}) {
		t.Error("a patched build would read the release's slices")
	}
}
