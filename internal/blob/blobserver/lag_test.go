package blobserver

import (
	"errors"
	"slices"
	"testing"
)

func TestStatusSeesAPeerThatHasJustFallenSilent(t *testing.T) {
	c := newCluster(t, 3, 3, Pace{})
	asked, silent := c.nodes[0], c.nodes[1]
	c.await(asked, "safe", func(s Status) bool { return s.Unsafe == "" })
	c.pause(silent)
	s := asked.FreshStatus()
	if s.Unsafe == "" {
		t.Error("it is called safe to take a node away, while another does not answer")
	}
	if len(s.Silent) > 0 && !slices.Contains(s.Silent, silent.name) {
		t.Errorf("it blames %v", s.Silent)
	}
	c.resume(silent)
	c.eventually("safe again", func() error {
		if s := asked.FreshStatus(); s.Unsafe != "" {
			return errors.New(s.Unsafe)
		}
		return nil
	})
}
