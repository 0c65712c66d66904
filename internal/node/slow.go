package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/httpserver"
	"github.com/lanternwatch/shardlog/internal/operator"
	"github.com/lanternwatch/shardlog/internal/pressure"
)

// A node whose machine keeps stalling, or has its processors stolen, gives up its work and its readiness, but only while most of its peers are
// well. So nothing moves when all hosts are short of processors, and those that take the work on can't follow it.
// Log nodes have a second measure, which takes in the disk and the network: see log/core/slow.go.

const (
	// A node that loses slowShare of the time is slow, and one that loses under wellShare is well.
	slowShare, wellShare = 0.5, 0.15
	// A hypervisor takes its time in pieces that are too short for stalls. A machine that loses
	// robbedShare so counts as slow too, beside peers that lose under keptShare and have room.
	robbedShare, keptShare = 0.45, 0.3
	// comparedPeers is how many nodes it asks, and judgeEvery how often.
	comparedPeers = 5
	judgeEvery    = time.Second
	// Shedding its work may be just what made it well, as under a quota of processor time. So it takes that back only
	// after firstProbation, which doubles up to longestProbation each time that it is slow again within that long.
	firstProbation, longestProbation = 10 * time.Second, 10 * time.Minute
	// It also takes its work back after it has found no peer that is well so many times in a row, and then keeps it for longestProbation.
	aloneAfter = 10
)

var errSlow = errors.New("its machine runs it only about half of the time or less, so other nodes do its work: look for throttling, swapping or stolen processors")

// slowness is a node's verdict on itself.
type slowness struct {
	// robbed is set while stolen time is all that makes it slow.
	slow, robbed bool
	// stalled is when it last was not well, and recovered when it last took its work back. needed is when others last could not do that.
	stalled, recovered, needed time.Time
	probation                  time.Duration
	alone                      int
}

// weigh is judge, given the stalls, the machine if that is known, and some peers.
func (s *slowness) weigh(now time.Time, least, most float64, own *operator.Machine, peers []operator.Condition) {
	stalling := least >= slowShare
	robbed := own != nil && !stalling && (s.robbed || !s.slow && own.Stolen >= robbedShare)
	if robbed && !s.slow {
		least = slowShare
	}
	if robbed && own.Stolen >= keptShare {
		most = max(most, slowShare)
	}
	well := 0
	for _, c := range peers {
		if c.Ready && c.Stalled < wellShare && (!robbed || hasRoomBeside(*own, c) && c.Machine.Stolen < keptShare) {
			well++
		}
	}
	s.judge(now, least, most, well, len(peers))
	s.robbed = s.slow && robbed
}

// judge takes in the shares of the time that the node has lost, and how many of the peers that were asked are well.
func (s *slowness) judge(now time.Time, least, most float64, well, asked int) {
	if most >= slowShare {
		s.stalled = now
	}
	s.alone++
	if well > 0 {
		s.alone = 0
	}
	switch {
	case !s.slow && least >= slowShare && 2*well > asked && now.Sub(s.needed) > longestProbation:
		s.slow, s.probation = true, min(2*s.probation, longestProbation)
		if now.Sub(s.recovered) > longestProbation {
			s.probation = firstProbation
		}
	case s.slow && now.Sub(s.stalled) >= s.probation:
		s.slow, s.recovered = false, now
	case s.slow && s.alone >= aloneAfter:
		s.slow, s.needed = false, now
	}
}

// watchSlowness calls changed with each new verdict.
func (n *node) watchSlowness(changed func(ctx context.Context, slow bool)) {
	gauge := promauto.With(n.metrics).NewGauge(prometheus.GaugeOpts{
		Name: "shardlog_node_slow", Help: "1 while this node leaves its work to others, because its machine keeps stalling.",
	})
	if !n.spansMachines() {
		return
	}
	var stalls pressure.Stalls
	n.api.Stalled = func() float64 { _, most := stalls.Shares(); return most }
	n.problems = append(n.problems, func() error {
		if n.slow.Load() {
			return errSlow
		}
		return nil
	})
	suspected := make(chan struct{}, 1)
	suspect := func() {
		select {
		case suspected <- struct{}{}:
		default:
		}
	}
	n.watchMachine(func(_ context.Context, own operator.Machine) {
		if own.Stolen >= robbedShare {
			suspect()
		}
	})
	n.tasks = append(n.tasks, func(ctx context.Context) error {
		stalls.Run(ctx, func() {
			if least, _ := stalls.Shares(); least >= slowShare {
				suspect()
			}
		})
		return nil
	}, func(ctx context.Context) error {
		var s slowness
		for {
			select {
			case <-suspected:
			case <-ctx.Done():
				return nil
			}
			for again := true; again; again = beat.Sleep(ctx, judgeEvery) && s.slow {
				peers := n.comparablePeers(ctx)
				least, most := stalls.Shares()
				own := n.machine.last.Load()
				s.weigh(time.Now(), least, most, own, peers)
				if n.lameDuck.Stopping() {
					continue
				}
				if robbedChanged := n.robbed.Swap(s.robbed) != s.robbed; n.slow.Swap(s.slow) != s.slow || robbedChanged {
					n.logger.Warn("this node's verdict on its machine has changed", "slow", s.slow, "stalled", most, "robbed", s.robbed, "probation", s.probation)
					gauge.Set(map[bool]float64{true: 1}[s.slow])
					changed(ctx, s.slow)
				}
			}
		}
	})
}

// comparablePeers returns the conditions of some nodes of the same role on other machines.
//
// A worker gives way to the other nodes on its machine, so it also stalls when those are merely busy. It asks only if one of them is slow.
func (n *node) comparablePeers(ctx context.Context) []operator.Condition {
	servesClients := func(m cluster.Member) bool { return m.Role == cluster.Ingest || m.Role == cluster.Query }
	if n.self.Role == cluster.Compactor || n.self.Role == cluster.Retention {
		beside := n.askSome(ctx, func(m cluster.Member) bool { return m.Machine() == n.self.Machine() && servesClients(m) })
		if !slices.ContainsFunc(beside, func(c operator.Condition) bool { return c.Cordon == httpserver.CordonSlow }) {
			return nil
		}
	}
	return n.askSome(ctx, func(m cluster.Member) bool { return m.Machine() != n.self.Machine() && m.Role == n.self.Role })
}

// askSome returns the conditions of a few of the active members that are picked.
func (n *node) askSome(ctx context.Context, pick func(cluster.Member) bool) []operator.Condition {
	var members []cluster.Member
	for _, m := range n.view.Members() {
		if m.Status == control.Active && pick(m.Member) {
			members = append(members, m.Member)
		}
	}
	rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	return n.api.Nodes.Conditions(ctx, members[:min(len(members), comparedPeers)], n.file.AdminToken)
}
