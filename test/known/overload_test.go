package known

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/test/isolate"
)

// These bugs show only in whole clusters that have far too few cores.
func TestOpenOverloads(t *testing.T) {
	cores := os.Getenv("SHARDLOG_STARVED_CORES")
	if cores == "" {
		t.Skip("set SHARDLOG_STARVED_CORES to three cores, such as 0-2: each run keeps them full for minutes")
	}
	for bug, command := range map[string]string{
		"CHK9": "go run ./bench/fleet burst --expiring",
		"K8":   "go test -race -count=1 -timeout=25m -run TestPromises$ ./test/check",
		"KN30": "go run ./bench/standard --rate 40M --event-scale 0.005 --query-scale 0.05",
	} {
		t.Run(bug, func(t *testing.T) {
			isolate.ExpectFailure(t, bug, isolate.Limits{Time: 30 * time.Minute}, func(t *testing.T) {
				cmd := exec.Command("taskset", append([]string{"-c", cores}, strings.Fields(command)...)...)
				cmd.Dir = "../.."
				if out, err := cmd.CombinedOutput(); err != nil || strings.Contains(string(out), "MISSED") {
					t.Errorf("%v\n%s", err, out)
				}
			})
		})
	}
}
