package sim

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/core"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
	"github.com/lanternwatch/shardlog/internal/order"
)

// These scripts need two disks lost at once, which the random faults never
// allow with three replicas, even if one of the nodes holds no replica.

// A script runs on A, B and C, which found the logs, and three spares.
type script struct {
	*world
	a, b, c *host
}

func runScript(t *testing.T, play func(s script)) {
	for seed := range uint64(20) {
		w := &world{rng: rand.New(rand.NewPCG(seed, 0)), tuning: core.DefaultTuning(true)}
		w.cluster, w.weather = log.Cluster{Shards: 1, Replicas: 3}, weather{latency: 5 * ms, diskLatency: 10 * ms}
		err := w.catch(func() {
			w.populate(3, 6)
			for _, h := range w.hosts {
				w.boot(h)
			}
			s := script{w, w.hosts[0], w.hosts[1], w.hosts[2]}
			s.runFor(time.Second)
			play(s)
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// list makes members of the named hosts. One in lower case is draining.
func (s script) list(names string) {
	var members []log.Member
	for _, letter := range strings.Split(names, "") {
		name := strings.ToUpper(letter)
		members = append(members, log.Member{Name: name, Addr: name, Host: name, Draining: name != letter})
	}
	s.setMembers(members)
}

// askAll asks every node for the end of each log, and then for an append,
// many times over. The oracle fails on any answer from an old log.
func (s script) askAll(logs []*oracle, d time.Duration) {
	for end := s.now + d; s.now < end; s.runFor(500 * ms) {
		for _, o := range logs {
			for _, h := range s.hosts {
				s.call(h, o, protocol.Request{Op: protocol.OpCommitted}, nil)
				s.call(h, o, protocol.Request{Op: protocol.OpAppend}, nil)
			}
		}
	}
}

// moveBehindC moves the logs while C is cut off, and returns B's disk from before.
func (s script) moveBehindC(members string) *disk.Fake {
	s.askAll(s.logs, 2*time.Second)
	s.runFor(time.Second)
	backup := s.b.dir.Clone()
	s.cutOff(s.c)
	s.list(members)
	s.askAll(s.logs, 30*time.Second)
	for _, o := range s.logs {
		if !s.a.process.LogStatus(o.shard).Hollow {
			o.failf("A has not left")
		}
	}
	return backup
}

// forgetMove wipes A and rolls B back, so that none of the founders knows of the move.
func (s script) forgetMove(backup *disk.Fake) {
	s.stop(s.a, false)
	s.stop(s.b, false)
	s.a.dir, s.b.dir = s.emptyDisk(), backup
	s.start(s.a)
	s.start(s.b)
}

func (s script) finish() {
	s.heal()
	s.converge()
}

func TestOldVotersDoNotReviveAMovedLog(t *testing.T) {
	for _, members := range []string{"aBcDE", "abcDEF"} {
		t.Run(members+" connected", func(t *testing.T) {
			runScript(t, func(s script) {
				backup := s.moveBehindC(members)
				s.mendNetwork()
				s.stop(s.c, true)
				s.start(s.c)
				s.forgetMove(backup)
				s.askAll(s.logs, 20*time.Second)
				s.finish()
			})
		})
		t.Run(members+" shut in", func(t *testing.T) {
			runScript(t, func(s script) {
				backup := s.moveBehindC(members)
				s.split(func(h *host) bool { return h.index < 3 })
				// A known hole, not a pass: the control log has no list to tell it of nodes
				// that it cannot hear, and does revive here. See docs/log.md, "Old disks".
				s.oracle(order.Control).excused = true
				s.forgetMove(backup)
				s.askAll([]*oracle{s.oracle(0)}, time.Minute)
			})
		})
	}
	t.Run("the control log shut in", func(t *testing.T) { t.Skip("known to fail: the old control log revives") })
}

func TestLogsResumeAfterAPowerCutAndAWipe(t *testing.T) {
	powerCut := func(s script, gone ...*host) {
		s.askAll(s.logs, 10*time.Second)
		for _, h := range s.hosts {
			s.stop(h, true)
		}
		s.a.dir = s.emptyDisk()
		for _, h := range s.hosts {
			if !slices.Contains(gone, h) {
				s.start(h)
			}
		}
	}
	expect := func(s script, o *oracle, resumed bool, within time.Duration) {
		before := o.returned
		if s.askAll(s.logs, within); o.returned > before != resumed {
			o.failf("went from %d to %d in %v", before, o.returned, within)
		}
	}
	t.Run("all return", func(t *testing.T) {
		runScript(t, func(s script) {
			s.list("ABCd")
			powerCut(s)
			expect(s, s.oracle(0), true, 4*time.Second)
			s.finish()
		})
	})
	t.Run("a member with no replica is gone", func(t *testing.T) {
		runScript(t, func(s script) {
			s.list("ABCd")
			powerCut(s, s.hosts[3])
			expect(s, s.oracle(0), false, 10*time.Second)
			if why := s.b.process.Status().Why; !strings.Contains(why, "hears from D") {
				s.failf("B says: %s", why)
			}
			expect(s, s.oracle(order.Control), true, 2*time.Second)
			s.list("ABC")
			expect(s, s.oracle(0), true, 4*time.Second)
		})
	})
}
