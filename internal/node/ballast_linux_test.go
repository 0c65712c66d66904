//go:build !race

package node

import (
	"bytes"
	"os"
	"os/exec"
	"runtime"
	"testing"

	"github.com/prometheus/procfs"
)

// MEM1. It takes a process of its own, whose heap no other test has used.
func TestABallastTakesNoRealMemory(t *testing.T) {
	const isChild = "BALLAST_TEST_CHILD"
	if os.Getenv(isChild) == "" {
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), isChild+"=1", "GOMAXPROCS=1", "GOGC=off") // so that nothing else takes pages meanwhile
		if out, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return
	}
	resident := func() uint64 {
		self, err := procfs.Self()
		if err != nil {
			t.Fatal(err)
		}
		status, err := self.NewStatus()
		if err != nil {
			t.Fatal(err)
		}
		return status.VmRSS
	}
	runtime.GC()                                      // It starts the workers, whose stacks would lie above the garbage.
	runtime.KeepAlive(bytes.Repeat([]byte{1}, 8<<20)) // Garbage from a node's start leaves used pages at the heap's end.
	runtime.GC()
	n, before := &node{memory: 2 << 30}, resident()
	n.spareCollections()
	if after := resident(); after > before+64<<20 {
		t.Errorf("a ballast of 128 MiB took %d MiB", (after-before)>>20)
	}
	runtime.KeepAlive(n)
}
