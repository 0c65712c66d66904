package launch

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/cluster"
)

func TestStorageNodesAndThoseInACrowdHaveTimerSlack(t *testing.T) {
	var stores process
	stores.node.Role = cluster.Blob
	for want, p := range map[string]*process{"1000000\n": {inCrowd: true}, "250000\n": &stores} {
		var out strings.Builder
		cmd := exec.Command("cat", "/proc/self/timerslack_ns")
		cmd.Stdout = &out
		if err := startWithSlack(cmd, p.timerSlack()); err != nil {
			t.Fatal(err)
		}
		if err := cmd.Wait(); err != nil {
			t.Skip("this kernel does not tell:", err)
		}
		if out.String() != want {
			t.Errorf("its slack is %q ns, and not %q", out.String(), want)
		}
	}
}
