package reference

import "syscall"

// quitWithTest keeps a test that is killed from leaving a server behind.
func quitWithTest(attributes *syscall.SysProcAttr) { attributes.Pdeathsig = syscall.SIGQUIT }
