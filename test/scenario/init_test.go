package scenario

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

// No log node is left to object, and no note says that the host was formatted, as on a new machine.
func TestInitRefusesLogsThatOnlyTheirClientsRemember(t *testing.T) {
	t.Parallel()
	l := start(t, client.Settings{Autoscale: fixed}, "--shards=2", "--query=1", "--replicas=1", "--log=1")
	l.send(10, time.Now)
	n := l.Node("log-1")
	n.Kill()
	n.Wipe()
	file := n.Command[slices.Index(n.Command, "--cluster")+1]
	out, err := exec.CommandContext(t.Context(), harness.Binary(t), "init", "--cluster", file, "--host", n.Name).CombinedOutput()
	if err == nil || !strings.Contains(string(out), "no new cluster") {
		t.Errorf("init gave %v: %s", err, out)
	}
}
