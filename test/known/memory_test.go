package known

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/test/check/hostile"
	"github.com/lanternwatch/shardlog/test/harness"
)

// NA9. A node passed its budget only in rare runs, so TestHostileClients checks the cause.
func TestAQueryNodeKeepsItsBudgetUnderSeveralAttacks(t *testing.T) {
	if os.Getenv("SHARDLOG_KNOWN") == "" {
		t.Skip("set SHARDLOG_KNOWN=1, and give it about three cores: it keeps them full")
	}
	c := harness.Start(t, "--no-restart", "--shards=4", "--ingest=1", "--query=1", "--memory=512MiB", "--hurry")
	node := c.Node("query-1")
	ctx, cancel := context.WithTimeout(t.Context(), 35*time.Second)
	defer cancel()
	target := hostile.Target{AdminToken: c.AdminToken, Shards: 4,
		Ingest: []string{c.Node("ingest-1").HTTP}, Query: []string{node.HTTP}, Postgres: []string{node.Postgres}}
	err := hostile.AtOnce(ctx, target, "built-strings", "built-strings-cancelled", "long-texts", "costly-constants",
		"composite-statements", "many-views", "slow-bodies", "costly-functions", "decoded-text", "costly-alerts")
	if err != nil {
		t.Fatal(err)
	}
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID)) // a node that has died has no peak
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	var peakKiB int
	if _, err := fmt.Sscan(rest, &peakKiB); err != nil || peakKiB > 512<<10 {
		t.Fail()
	}
	t.Logf("its peak is %d MiB", peakKiB>>10)
}
