package harness

import "syscall"

// dieWithTest keeps a test that times out or is killed from leaving processes behind.
func dieWithTest() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }
