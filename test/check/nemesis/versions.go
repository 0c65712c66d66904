//go:build linux

package nemesis

import (
	"errors"
	"syscall"
	"time"
)

// mixVersions moves a node of each role to the other build, forward or back. They stay on it, so later faults meet a mixed cluster.
func (s *strike) mixVersions() func() bool {
	if s.cfg.NextBinary == "" {
		s.err = errors.New("there is no second build")
		return func() bool { return false }
	}
	for _, n := range s.oneOfEach() {
		s.stop(oneOf(s.rng, syscall.SIGKILL, syscall.SIGTERM), n)
		n.upgraded = !n.upgraded
		s.start(n)
		_ = until(time.Now().Add(20*time.Second), func() error { _, err := s.status(n.Member); return err }) // judged after the healing
	}
	return func() bool { return true }
}
