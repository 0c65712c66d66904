package harness

import (
	"sync"
	"testing"
)

const partsAtOnce = 4

// Parts runs the subtests that share a cluster, a few at a time, in their test's own turn.
//
// Such a subtest must not call t.Parallel. It would wait behind all of the package's other tests, and its
// cluster would take processors from them meanwhile: see journal/bugs/ci19-idle-clusters-crowded-a-lane.md.
type Parts struct {
	t       *testing.T
	running sync.WaitGroup
	places  chan struct{}
}

// NewParts is for a test that calls Wait before it returns.
func NewParts(t *testing.T) *Parts { return &Parts{t: t, places: make(chan struct{}, partsAtOnce)} }

// Run returns once the subtest has room to begin.
func (p *Parts) Run(name string, part func(*testing.T)) {
	p.places <- struct{}{}
	p.running.Go(func() {
		defer func() { <-p.places }()
		p.t.Run(name, part)
	})
}

// Wait returns once all have ended.
func (p *Parts) Wait() { p.running.Wait() }
