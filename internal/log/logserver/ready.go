package logserver

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/log/core"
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
func (s *Server) Ready() error { return s.readiness.judge(s.recentStatus()) }

// A status takes a pass over all logs, during which the node does nothing else, and every peer asks for one.
// So it is used again for statusReuse times as long as it took, up to readinessEvery.
const statusReuse = 300

type statusCache struct {
	mu           sync.Mutex
	status       Status
	taken, until time.Time
}

// recentStatus also returns when that was taken.
func (s *Server) recentStatus() (Status, time.Time) {
	c := &s.statusCache
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Now().After(c.until) {
		s.with(func(n *core.Node) {
			began := time.Now()
			c.status, c.taken = n.Status(), time.Now()
			c.until = c.taken.Add(min(statusReuse*c.taken.Sub(began), readinessEvery))
		})
	}
	return c.status, c.taken
}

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
