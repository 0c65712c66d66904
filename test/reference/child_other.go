//go:build !linux

package reference

import "syscall"

func quitWithTest(*syscall.SysProcAttr) {}
