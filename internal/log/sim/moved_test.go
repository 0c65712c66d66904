package sim

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/core"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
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
		playScript(t, seed, 3, 6, play)
	}
}

func playScript(t *testing.T, seed uint64, replicas, hosts int, play func(s script)) {
	playScriptOnSites(t, seed, replicas, hosts, "", play)
}

func playScriptOnSites(t *testing.T, seed uint64, replicas, hosts int, sites string, play func(s script)) {
	w := &world{rng: rand.New(rand.NewPCG(seed, 0)), tuning: core.DefaultTuning(true), sites: sites}
	w.cluster, w.weather = log.Cluster{Shards: 1, Replicas: replicas}, weather{latency: 5 * ms, diskLatency: 10 * ms}
	err := w.catch(func() {
		w.populate(replicas, hosts)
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

// list makes members of the named hosts. One in lower case is draining.
func (s script) list(names string) {
	var members []log.Member
	for _, letter := range strings.Split(names, "") {
		name := strings.ToUpper(letter)
		members = append(members, log.Member{Name: name, Addr: name, Host: s.hosts[name[0]-'A'].site, Draining: name != letter})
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
		if !s.a.process.LogStatus(o.shard).Uninitialized {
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
		for _, goingBy := range []string{"list", "memberList"} {
			t.Run(members+" shut in with the "+goingBy, func(t *testing.T) {
				runScript(t, func(s script) {
					backup := s.moveBehindC(members)
					s.split(func(h *host) bool { return h.index < 3 })
					s.listWithheld = goingBy == "memberList"
					s.forgetMove(backup)
					s.askAll(s.logs, time.Minute)
					s.finish()
				})
			})
		}
	}
}

// The failure model spares a majority of a log's replicas, and no other disk.
func TestAnyDiskThatHoldsNoReplicaMayBeLost(t *testing.T) {
	first := envNumber(t, "SHARDLOG_SIM_FIRST", 0)
	for seed := first; seed < first+envNumber(t, "SHARDLOG_SIM_MOVES", 200); seed++ {
		playScript(t, seed, 3+2*int(seed%4/3), 8, func(s script) {
			s.wander()
			s.loseAllThatMayBeLost()
			for range 3 {
				s.partition()
				s.askAll(s.logs, 8*time.Second)
			}
			s.finish()
		})
	}
}

// wander moves the logs about, behind the backs of some nodes, and backs up every disk as it goes.
func (s script) wander() {
	for range 1 + s.rng.IntN(3) {
		s.askAll(s.logs, time.Second)
		var names string
		for _, h := range s.hosts {
			h.backups = append(h.backups, h.dir.Clone())
			names += pick(s.world, h.name, strings.ToLower(h.name))
		}
		s.list(names)
		for range 2 {
			s.cutOff(s.anyHost())
			s.askAll(s.logs, s.upTo(8*time.Second))
		}
	}
}

// loseAllThatMayBeLost wipes or rolls back disks at random, as long as each log loses only a minority.
func (s script) loseAllThatMayBeLost() {
	s.listWithheld = s.chance(0.5)
	lost := map[*oracle]int{}
	for _, i := range s.rng.Perm(len(s.hosts)) {
		h := s.hosts[i]
		holds := slices.DeleteFunc(slices.Clone(s.logs), func(o *oracle) bool { return !slices.Contains(o.voters, h.id) })
		if slices.ContainsFunc(holds, func(o *oracle) bool { return lost[o] == s.cluster.Replicas/2 }) || s.chance(0.1) {
			continue
		}
		for _, o := range holds {
			lost[o]++
		}
		s.restart(h, false)
		h.dir = pick(s.world, h.backups...).Clone()
		if s.chance(0.3) {
			h.dir = s.emptyDisk()
		}
	}
}

// Were the draining voter removed while another's disk hangs, only two would know of it.
func TestAVoterStaysUntilEnoughOthersKnowOfTheMove(t *testing.T) {
	runScript(t, func(s script) {
		s.askAll(s.logs, 5*time.Second)
		o := s.oracle(0)
		first := o.sequencer.index
		hanging, draining := s.hosts[(first+1)%3], s.hosts[(first+2)%3]
		hanging.slowUntil = s.now + 30*time.Second
		s.list(o.sequencer.name + hanging.name + strings.ToLower(draining.name) + "D")
		for range 40 { // The hanging one may be replaced meanwhile.
			s.askAll(s.logs, 500*ms)
			if voters := s.voters(o); !strings.Contains(voters, draining.name) {
				o.failf("has the voters %s", voters)
			}
		}
		if voters := s.voters(o); !strings.Contains(voters, "D") {
			o.failf("has the voters %s", voters)
		}
		s.finish()
	})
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
		s.askAll(s.logs, within)
		if o.returned > before != resumed {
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
	t.Run("one member with no replica is gone", func(t *testing.T) {
		runScript(t, func(s script) {
			s.list("ABCd")
			powerCut(s, s.hosts[3])
			expect(s, s.oracle(0), true, 4*time.Second)
			expect(s, s.oracle(logtypes.Control), true, 2*time.Second)
		})
	})
	t.Run("two are gone and then removed", func(t *testing.T) {
		runScript(t, func(s script) {
			s.list("ABCde")
			powerCut(s, s.hosts[3], s.hosts[4])
			expect(s, s.oracle(0), false, 10*time.Second)
			s.list("ABC")
			expect(s, s.oracle(0), true, 4*time.Second)
		})
	})
	t.Run("two are gone", func(t *testing.T) {
		runScript(t, func(s script) {
			s.list("ABCde")
			powerCut(s, s.hosts[3], s.hosts[4])
			expect(s, s.oracle(0), false, 10*time.Second)
			expect(s, s.oracle(logtypes.Control), false, 3*time.Minute)
			if why := s.b.process.Status().Why; !strings.Contains(why, "all but one of D, E") {
				s.failf("B says: %s", why)
			}
			// The operator retires D, and the nodes read that as they start.
			s.memberList, s.listWithheld = slices.Concat(s.memberList[:3], s.memberList[4:5]), true
			for _, h := range s.hosts[:3] {
				s.stop(h, false)
				s.start(h)
			}
			expect(s, s.oracle(0), true, 4*time.Second)
			expect(s, s.oracle(logtypes.Control), true, 2*time.Second)
		})
	})
}

// A running node does not read the file again, so it may never have heard of those that hold the log now.
func TestOldVotersWithAnOldMemberListDoNotReviveAMovedLog(t *testing.T) {
	for seed := range uint64(20) {
		playScript(t, seed, 3, 7, func(s script) {
			whole := s.memberList
			s.askAll(s.logs, 2*time.Second)
			s.runFor(time.Second)
			backup := s.b.dir.Clone()
			s.cutOff(s.a)
			s.list("aBCD")
			s.askAll(s.logs, 20*time.Second)

			// B starts from its backup, and reads a file that ends with D.
			s.stop(s.b, false)
			s.b.dir, s.b.listWithheld, s.memberList = backup, true, whole[:4]
			s.split(func(h *host) bool { return h.index < 2 })
			s.start(s.b)
			s.memberList = whole
			s.list("abcdEFG")
			s.askAll(s.logs, 40*time.Second)
			for _, o := range s.logs {
				if !s.c.process.LogStatus(o.shard).Uninitialized || !s.hosts[3].process.LogStatus(o.shard).Uninitialized {
					o.failf("C and D have not left")
				}
			}

			s.stop(s.c, false)
			s.c.dir = s.emptyDisk()
			s.split(func(h *host) bool { return h.index < 3 })
			s.start(s.c)
			s.askAll(s.logs, 20*time.Second)
			s.b.listWithheld = false
			s.finish()
		})
	}
}
