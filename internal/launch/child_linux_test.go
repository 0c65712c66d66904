package launch

import (
	"os/exec"
	"strings"
	"testing"
)

func TestANodeInACrowdHasTimerSlack(t *testing.T) {
	var out strings.Builder
	cmd := exec.Command("cat", "/proc/self/timerslack_ns")
	cmd.Stdout = &out
	if err := startWithSlack(cmd); err != nil {
		t.Fatal(err)
	}
	if err := cmd.Wait(); err != nil {
		t.Skip("this kernel does not tell:", err)
	}
	if out.String() != "1000000\n" {
		t.Errorf("its slack is %q ns", out.String())
	}
}
