package pressure

import (
	"os/exec"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// spinner starts a process that always wants a core, and may have only the first of this one's.
func spinner(t *testing.T) int {
	cmd := exec.Command("sh", "-c", "while :; do :; done")
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	var all, one unix.CPUSet
	must(t, unix.SchedGetaffinity(0, &all))
	for core := 0; one.Count() == 0; core++ {
		if all.IsSet(core) {
			one.Set(core)
		}
	}
	must(t, cmd.Start())
	t.Cleanup(func() { cmd.Process.Kill(); cmd.Wait() })
	must(t, unix.SchedSetaffinity(cmd.Process.Pid, &one))
	return cmd.Process.Pid
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestAStarvedProcessIsToldFromAPausedOne(t *testing.T) {
	spinner(t)
	spinner(t)
	pid := spinner(t)
	must(t, unix.Setpriority(unix.PRIO_PROCESS, pid, 19))
	becomes := func(what string, want bool) {
		for began := time.Now(); Starved(pid) != want; {
			if time.Since(began) > time.Minute {
				t.Fatalf("Starved is %v for a process that is %s", !want, what)
			}
		}
	}
	becomes("beside two that run ahead of it", true)
	must(t, syscall.Kill(pid, syscall.SIGSTOP))
	becomes("paused", false) // it needs a core to stop
	if Starved(pid) || Starved(-1) {
		t.Error("a process that is paused, or does not exist, counts as starved")
	}
}
