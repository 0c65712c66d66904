//go:build linux

package nemesis

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/test/check/history"
)

const pollEvery = 50 * time.Millisecond

// recover waits, after a healing, until the cluster is whole and serves. One deadline covers all of that.
func (c *Cluster) recover(s Schedule, unfinished []step, damaged bool) error {
	deadline := time.Now().Add(s.Timeout)
	if err := perform(deadline, unfinished); err != nil {
		return err
	}
	if err := awaitEach(deadline, c.Nodes, func() { c.revive(s.Record) }, c.whole); err != nil {
		return err
	}
	for _, n := range c.nodes {
		n.mayExit = false
	}
	if !damaged {
		return s.Clients.AwaitService()
	}
	scrubbed := make(chan error, 1)
	go func() { scrubbed <- c.awaitScrub(deadline) }()
	if err := errors.Join(s.Clients.AwaitService(), <-scrubbed); err != nil {
		return err
	}
	return c.AwaitRepair(time.Until(deadline))
}

// revive restarts the nodes that ended by themselves, as a supervisor would.
func (c *Cluster) revive(record *history.Recorder) {
	for _, n := range c.nodes {
		if n.alive() {
			continue
		}
		if !n.mayExit {
			record.Lapse(history.Recovers, "%s ended by itself (%v); see its log", n.Name, n.ending)
		}
		n.mayExit = false
		c.start(n)
	}
}

// awaitScrub waits until the blob nodes have looked at all that they hold, since one can't report damage that it has not found.
// That takes two passes, as the first may have begun before the damage.
func (c *Cluster) awaitScrub(deadline time.Time) error {
	blobs := slices.DeleteFunc(slices.Clone(c.Nodes), func(m Member) bool { return m.Role != "blob" || !c.Hurry })
	var first sync.Map
	began := time.Now()
	return awaitEach(deadline, blobs, func() {}, func(m Member) error {
		passes, ok := c.metrics(m, replyTimeout)["blob_scrub_passes_total"]
		if !ok {
			return fmt.Errorf("%s gives no metrics", m.Name)
		}
		if before, _ := first.LoadOrStore(m.Name, passes); passes < before.(float64)+2 {
			return fmt.Errorf("%s has not scrubbed its disk: its passes went from %v to %v in %v", m.Name, before, passes, time.Since(began))
		}
		return nil
	})
}

// AwaitRepair waits until each node is ready, and lacks none of its copies.
func (t *Topology) AwaitRepair(limit time.Duration) error {
	return awaitEach(time.Now().Add(limit), t.Nodes, func() {}, t.whole)
}

func (t *Topology) whole(m Member) error {
	_, err := t.status(m)
	return err
}

// awaitEach waits until each node has passed a check once, and calls prepare before each round of checks.
// The nodes are asked side by side: one after another, hundreds of slow replies would use up the time by themselves.
func awaitEach(deadline time.Time, nodes []Member, prepare func(), check func(Member) error) error {
	failures := make([]error, len(nodes))
	passed := make([]bool, len(nodes))
	return until(deadline, func() error {
		prepare()
		var round sync.WaitGroup
		for i, m := range nodes {
			if !passed[i] {
				round.Go(func() {
					failures[i] = check(m)
					passed[i] = failures[i] == nil
				})
			}
		}
		round.Wait()
		if i := slices.Index(passed, false); i >= 0 {
			return failures[i]
		}
		return nil
	})
}

func until(deadline time.Time, check func() error) error {
	for ; ; time.Sleep(pollEvery) {
		if err := check(); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}
