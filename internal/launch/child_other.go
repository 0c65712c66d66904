//go:build !linux

package launch

import (
	"os/exec"
	"syscall"
	"time"
)

// childAttributes leaves a node in its supervisor's process group. Only Linux
// can tie a child's life to its parent's.
func childAttributes() *syscall.SysProcAttr { return nil }

func startWithSlack(cmd *exec.Cmd, _ time.Duration) error { return cmd.Start() }
