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
	"github.com/lanternwatch/shardlog/internal/query"
)

// A node whose machine keeps stalling, or has its processors stolen, gives up its work and its readiness, but only while most of its peers are
// well. So nothing moves when all hosts are short of processors, and those that take the work on can't follow it.
// Log nodes have a second measure, which takes in the disk and the network: see log/core/slow.go.

const (
	// A node that loses slowShare of the time is slow, and one that loses under wellShare is well.
	slowShare, wellShare = 0.5, 0.15
	// A hypervisor takes its time in pieces that are too short for stalls. A machine that loses
	// robbedShare so counts as slow too, beside peers that lose under keptShare.
	robbedShare, keptShare = 0.45, 0.3
	// It still does half of a host's work, which costs the others more than that to take over. So their mean load
	// must be under takeOverLoad, and stay under keepLoad. It asks them only each robbedJudgeEvery.
	takeOverLoad, keepLoad = 0.6, 0.75
	robbedJudgeEvery       = 3 * time.Second
	// comparedPeers is how many nodes it asks, and judgeEvery how often.
	comparedPeers = 5
	judgeEvery    = time.Second
	// Shedding its work may be just what made it well, as under a quota of processor time. So it takes that back only
	// after firstProbation, which doubles up to longestProbation each time that it is slow again within that long.
	firstProbation, longestProbation = 10 * time.Second, 10 * time.Minute
	// It also takes its work back after it has found no peer that is well for so many times judgeEvery, and then keeps it for longestProbation.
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

func (s *slowness) judgedEvery() time.Duration {
	if s.robbed {
		return robbedJudgeEvery
	}
	return judgeEvery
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
	well, hasRoom := 0, robbed && (meanLoad(*own, peers) <= takeOverLoad || s.slow && meanLoad(*own, peers) <= keepLoad)
	for _, c := range peers {
		if c.Ready && c.Stalled < wellShare && (!robbed || hasRoom && c.Machine != nil && c.Machine.Stolen < keptShare) {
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
	s.alone += int(s.judgedEvery() / judgeEvery)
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
	n.api.Yielding = n.yielding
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
	var lastRobbed time.Time
	n.watchMachine(func(_ context.Context, own operator.Machine) {
		if own.Stolen >= robbedShare && time.Since(lastRobbed) >= robbedJudgeEvery {
			lastRobbed = time.Now()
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
			for again := true; again; again = beat.Sleep(ctx, s.judgedEvery()) && s.slow {
				count := averagedPeers
				if stalled, _ := stalls.Shares(); stalled >= slowShare || s.slow && !s.robbed {
					count = comparedPeers
				}
				peers := n.comparablePeers(ctx, count)
				least, most := stalls.Shares()
				own := n.machine.last.Load()
				s.weigh(time.Now(), least, most, own, peers)
				if n.lameDuck.Stopping() {
					continue
				}
				if robbedChanged := n.robbed.Swap(s.robbed) != s.robbed; n.slow.Swap(s.slow) != s.slow || robbedChanged {
					n.logger.Warn("this node's verdict on its machine has changed", "slow", s.slow, "stalled", most, "robbed", s.robbed, "probation", s.probation)
					gauge.Set(map[bool]float64{true: 1}[s.slow])
					if s.slow {
						n.wasRobbed.Store(s.robbed)
					}
					changed(ctx, s.slow)
				}
			}
		}
	})
}

// comparablePeers returns the conditions of some nodes of the same role on other machines.
//
// A worker gives way to the other nodes on its machine, so it also stalls when those are merely busy. It asks only if one of them is slow.
func (n *node) comparablePeers(ctx context.Context, count int) []operator.Condition {
	servesClients := func(m cluster.Member) bool { return m.Role == cluster.Ingest || m.Role == cluster.Query }
	if n.self.Role == cluster.Compactor || n.self.Role == cluster.Retention {
		beside := n.askSome(ctx, comparedPeers, func(m cluster.Member) bool { return m.Machine() == n.self.Machine() && servesClients(m) })
		if !slices.ContainsFunc(beside, func(c operator.Condition) bool { return c.Cordon == httpserver.CordonSlow }) {
			return nil
		}
	}
	return n.askSome(ctx, count, func(m cluster.Member) bool { return m.Machine() != n.self.Machine() && m.Role == n.self.Role })
}

// askSome returns the conditions of up to so many of the active members that are picked.
func (n *node) askSome(ctx context.Context, count int, pick func(cluster.Member) bool) []operator.Condition {
	var members []cluster.Member
	for _, m := range n.view.Members() {
		if m.Status == control.Active && pick(m.Member) {
			members = append(members, m.Member)
		}
	}
	rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	return n.api.Nodes.Conditions(ctx, members[:min(len(members), count)], n.file.AdminToken)
}

// yielding implements api.Config.Yielding. In a large fleet some host is always robbed, and the node takes its
// work back if the others can't do it. So that must not keep the cluster's status, which upgrades wait for, from succeeding.
func (n *node) yielding() bool {
	if !n.wasRobbed.Load() {
		return false
	}
	faulty := func(check func() error) bool {
		err := check()
		return err != nil && !errors.Is(err, errSlow) && !errors.Is(err, query.ErrWarming)
	}
	return n.cordoned() && !n.lameDuck.Stopping() && !slices.ContainsFunc(slices.Concat(n.checks, n.problems), faulty)
}
