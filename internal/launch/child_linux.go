package launch

import (
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// childAttributes makes a node die with its supervisor, and keeps a terminal's
// Ctrl-C from reaching it first.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// startWithSlack lets the kernel end the child's sleeps up to slack late. Go's monitor thread naps 20 µs at a time whenever
// its process is at work, which is a tenth of what a small node uses. A process can't set that thread's slack itself.
func startWithSlack(cmd *exec.Cmd, slack time.Duration) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0) // Nothing depends on it but speed.
	defer unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0)            // Zero is the thread's default.
	return cmd.Start()
}
