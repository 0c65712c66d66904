package cluster

import (
	"os/exec"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"
)

func TestCoresAreGivenBackThoughNoFileCanBeOpened(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	node := exec.CommandContext(t.Context(), "sleep", "600")
	must(node.Start())
	var cores unix.CPUSet
	must(unix.SchedGetaffinity(node.Process.Pid, &cores))
	core := 0
	for !cores.IsSet(core) {
		core++
	}
	move, err := prepareMove([]string{strconv.Itoa(node.Process.Pid), strconv.Itoa(core)})
	must(err)

	var files unix.Rlimit
	must(unix.Getrlimit(unix.RLIMIT_NOFILE, &files))
	must(unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Max: files.Max}))
	err = move()
	must(unix.Setrlimit(unix.RLIMIT_NOFILE, &files))
	must(err)
	must(unix.SchedGetaffinity(node.Process.Pid, &cores))
	if cores.Count() != 1 {
		t.Errorf("the node is on %d cores", cores.Count())
	}
}
