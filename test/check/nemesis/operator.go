//go:build linux

package nemesis

import (
	"errors"
	"slices"
	"syscall"
	"time"
)

// This file plays the operator of docs/operations/recovery.md, "When logs wait for an operator".

// vouching runs the command that must never give up an acknowledged write. It succeeds once every log serves.
func (s *strike) vouching() error {
	return s.command("recover", "--vouch", "--cluster", s.nodes[0].Dir+".json")
}

// powerCutWithoutALogNode restarts every node but one log node, which returns only after the
// operator has vouched for the rest and clients have been served.
func (s *strike) powerCutWithoutALogNode() func() bool {
	gone := s.aim(s.role("log")[0])[0]
	s.stop(syscall.SIGKILL, s.nodes...)
	s.startAll(slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n == gone }))
	s.err = until(time.Now().Add(stepTimeout), s.vouching)
	if s.err == nil {
		s.err = s.clients.AwaitService()
	}
	return func() bool {
		s.start(gone)
		return true
	}
}

// vouchInVain vouches for a survivor that lacks acknowledged writes, again and again.
// The judge sees whether any answer then lacks them.
func (s *strike) vouchInVain() error {
	if until(time.Now().Add(3*time.Second), s.vouching) == nil {
		return errors.New("the operator's command succeeded, though the only disk with the last writes is silent")
	}
	return nil
}
