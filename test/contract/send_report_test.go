package contract

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/test/harness"
)

// KN4.
func TestSendAsksAboutAReportThatIsWrittenAnewWithTheSameRows(t *testing.T) {
	t.Parallel()
	me, path := newTenant(t, harness.Start(t, "--shards", "2", "--query", "1"), "acme"), filepath.Join(t.TempDir(), "report.csv")
	if err := os.WriteFile(path, []byte("n\n1\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		day, status, rows int
		flag              string
	}{{1, 0, 1, ""}, {1, 0, 1, ""}, {2, 1, 1, ""}, {2, 0, 2, "--again"}, {2, 0, 2, ""}, {3, 0, 2, "--allow-overlap"}, {3, 0, 2, ""}} {
		if err := os.Chtimes(path, time.Time{}, time.Date(2026, 1, step.day, 0, 0, 0, 0, time.UTC)); err != nil {
			t.Fatal(err)
		}
		_, said := me.shardlog(step.status, "", append([]string{"send", "d", path}, strings.Fields(step.flag)...)...)
		if strings.Contains(said, "written anew") != (step.status == 1) {
			t.Errorf("%+v said %q", step, said)
		}
		me.wantRows("SELECT count(*) FROM d", fmt.Sprintf("[[%d]]", step.rows))
	}
}
