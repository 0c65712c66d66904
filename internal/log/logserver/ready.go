package logserver

import (
	"errors"
	"fmt"
	"sync"
	"time"
)

const (
	// electionAllowance is how long a node that was ready stays so while some log has no
	// sequencer. Sequencers are transferred and elected on a healthy cluster too, and among
	// thousands of logs that would otherwise make every node's readiness flap.
	electionAllowance = 3 * time.Second
	// readinessEvery is how often the node judges its readiness when nobody asks.
	readinessEvery = time.Second
)

// readiness remembers when the node was last found with nothing amiss.
type readiness struct {
	mu            sync.Mutex
	lastConverged time.Time // zero until the first time
}

// Ready returns nil once every replica here counts and knows its sequencer.
func (s *Server) Ready() error { return s.readiness.judge(s.Status(), time.Now()) }

func (r *readiness) judge(status Status, now time.Time) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case status.Why != "":
		return errors.New(status.Why)
	case status.Leaderless == 0:
		r.lastConverged = now
	case now.Sub(r.lastConverged) > electionAllowance:
		return fmt.Errorf("%d logs have no sequencer", status.Leaderless)
	}
	return nil
}
