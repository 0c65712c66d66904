package launch

import "syscall"

// childAttributes makes a node die with its supervisor, and keeps a terminal's
// Ctrl-C from reaching it first.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
