package harness

import (
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/log/core"
)

func TestARaceIsReportedWholeAndAPanicByItsStart(t *testing.T) {
	const rule = "\n==================\n"
	stack := strings.Repeat("\n  main.step()\n      main.go:1 +0x1", 500)
	race := "WARNING: DATA RACE\nRead by goroutine 7:" + stack + "\n\nPrevious write by goroutine 8:" + stack
	panicked := "panic: out of range" + stack
	const broken = core.BrokenInvariant + `" shard=3`
	for name, c := range map[string]struct{ log, want string }{
		"neither":               {"level=INFO msg=started\n", ""},
		"two races":             {"level=INFO" + rule + race + rule + "level=INFO" + rule + race + rule, race},
		"killed while it wrote": {rule + race, race},
		"a broken invariant":    {`level=ERROR msg="` + broken, broken},
		"a panic":               {"level=INFO\n" + panicked, strings.TrimSpace(panicked[:panicBytes])},
	} {
		if got := FirstCrash([]byte(c.log)); string(got) != c.want || (got == nil) != (c.want == "") {
			t.Errorf("%s: got %d bytes, want %d: %.80q", name, len(got), len(c.want), got)
		}
	}
}
