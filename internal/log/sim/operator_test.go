package sim

import (
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
	"github.com/lanternwatch/shardlog/internal/log/recovery"
)

// plan surveys the running nodes, as `shardlog recover` does.
func (w *world) plan() *recovery.Plan {
	var surveys []recovery.Survey
	for _, h := range w.hosts {
		if h.process == nil {
			surveys = append(surveys, recovery.Survey{Node: h.name, Silence: "it is down"})
		} else {
			surveys = append(surveys, h.process.Survey())
		}
	}
	seen := recovery.Seen{Positions: map[logtypes.Shard]logtypes.Position{}}
	for _, o := range w.logs {
		if w.witnessed {
			seen.Positions[o.shard] = max(o.returned, logtypes.StartOfHistory(o.history))
		}
	}
	return recovery.NewPlan(surveys, w.cluster.Shards, w.cluster.Replicas, seen, startTime.Add(w.now).Std())
}

// vouch is `shardlog recover --vouch` by an operator whose word is true. It must never lose a record.
// The orders take a while, and go to whichever process is there by then.
func (w *world) vouch() {
	if slices.ContainsFunc(w.hosts, func(h *host) bool { return h.faulty && h.old && h.process != nil }) {
		return
	}
	orders := w.plan().Orders(true, false)
	for _, h := range w.hosts {
		o, ordered := orders[h.name]
		if !ordered {
			continue
		}
		w.tell("an operator vouches for %s", h.name)
		w.after(w.upTo(200*ms), func() {
			if p := h.process; p != nil {
				w.input(p, 0, func() { _ = p.Recover(o) }) // refused after a restart
			}
		})
	}
}

// acceptLoss is `shardlog recover --accept-loss`. The oracles forget what the surviving copies lack.
func (w *world) acceptLoss() {
	orders := w.plan().Orders(true, true)
	for _, h := range w.hosts {
		o, ordered := orders[h.name]
		if !ordered {
			continue
		}
		for _, restart := range o.Restarts {
			w.oracle(restart.Shard).restartFrom(h, restart)
		}
		w.must(h.process.Recover(o))
		for _, restart := range o.Restarts {
			w.oracle(restart.Shard).restarting = false
		}
	}
}

func (o *oracle) restartFrom(source *host, restart recovery.Restart) {
	o.w.tell("log %d restarts on %s: %+v", o.shard, source.name, restart)
	if restart.To.Position <= o.committed {
		o.failf("would use position %d again", restart.To.Position)
	}
	former := *o
	o.former = &former
	o.committed = source.process.LogStatus(o.shard).Committed
	kept := former.at(o.committed)
	o.records = slices.Clone(kept.records[:kept.countThrough(o.committed)])
	o.history, o.restarting = restart.To.Position.History(), true
	o.returned, o.trimAsked = min(o.returned, o.committed), restart.To.Position
}

// startWithFormerLogs starts a node whose disk is from before an accepted loss.
func (w *world) startWithFormerLogs(h *host) {
	current := slices.Clone(w.logs)
	for i, o := range w.logs {
		if o.former != nil {
			w.logs[i] = o.former
		}
	}
	w.start(h)
	w.logs = current
}

// loseOneInAPowerCut keeps one node down for long after the others are back.
func (w *world) loseOneInAPowerCut() {
	gone := w.anyHost()
	w.stop(gone, true)
	for _, h := range w.hosts {
		if h != gone {
			w.restart(h, true)
		}
	}
	w.after(w.upTo(10*time.Second), func() { w.start(gone) })
}

// TestSeedsWithAnOperator is TestSeeds with an operator who vouches whenever logs wait, wiped disks or not.
func TestSeedsWithAnOperator(t *testing.T) {
	runSeeds(t, func(w *world) {
		w.weather.faults = append(w.weather.faults, (*world).loseOneInAPowerCut, (*world).wipe)
		var watch func()
		watch = func() {
			w.vouch()
			w.unlessHealed(w.upTo(time.Second), watch)
		}
		watch()
	})
}

func (s script) expectService(serves bool, within time.Duration) {
	var before []logtypes.Position
	for _, o := range s.logs {
		before = append(before, o.returned)
	}
	s.askAll(s.logs, within)
	for i, o := range s.logs {
		if o.returned > before[i] != serves {
			s.describe()
			o.failf("went from %d to %d in %v", before[i], o.returned, within)
		}
	}
}

func (s script) expectNeed(want recovery.Need) {
	waiting := s.plan().Waiting
	if len(waiting) == 0 || slices.ContainsFunc(waiting, func(g recovery.Group) bool { return g.Need != want }) {
		s.failf("want every log to need %s, got %+v", want, waiting)
	}
}

// stopAll cuts the power of those hosts, and lets their last frames arrive.
func (s script) stopAll(hosts ...*host) {
	for _, h := range hosts {
		s.stop(h, true)
	}
	s.runFor(time.Second)
}

// writeBehindC has A and B commit records that C lacks.
func (s script) writeBehindC() {
	s.expectService(true, 3*time.Second)
	s.stopAll(s.c)
	s.expectService(true, 5*time.Second)
}

func TestVouchingForAStaleSurvivorLosesNothing(t *testing.T) {
	for seed := range uint64(20) {
		playScript(t, seed, 3, 3, func(s script) {
			s.writeBehindC()
			s.stopAll(s.a, s.b)
			s.b.dir = s.emptyDisk()
			if seed%2 == 0 {
				s.start(s.b)
			} else {
				s.boot(s.b) // which formats it, as `shardlog init` would
			}
			s.start(s.c)
			s.runFor(time.Second)
			s.expectNeed(recovery.NeedsLoss)
			for _, h := range []*host{s.b, s.c} { // whatever the plan says
				s.must(h.process.Recover(recovery.Orders{Incarnation: h.process.Survey().Incarnation, Vouch: true}))
			}
			s.expectService(false, 10*time.Second)
			s.finish()
		})
	}
}

// Nobody has to vouch here: every voter answers, and none says that it is damaged.
func TestDisksThatAreFormattedAgainAreNoMajority(t *testing.T) {
	for seed := range uint64(40) {
		playScript(t, seed, 3, 3, func(s script) {
			s.writeBehindC()
			s.stopAll(s.a, s.b)
			s.a.dir, s.b.dir = s.emptyDisk(), s.emptyDisk()
			s.boot(s.a)
			if seed%2 == 0 {
				s.boot(s.b)
			} else {
				s.start(s.b)
			}
			s.runFor(time.Second)
			s.expectNeed(recovery.NeedsLoss)
			for _, h := range []*host{s.a, s.b} { // whatever the plan says
				s.must(h.process.Recover(recovery.Orders{Incarnation: h.process.Survey().Incarnation, Vouch: true}))
			}
			s.expectService(false, 5*time.Second)
			if seed%4 < 2 { // which ends the operator's word
				s.stopAll(s.a, s.b)
				s.start(s.a)
				s.start(s.b)
			}

			s.start(s.c)
			s.expectService(false, 10*time.Second)
			s.expectNeed(recovery.NeedsLoss)
			s.acceptLoss()
			s.finish()
		})
	}
}

func TestVouchingResumesEveryLogWhenANodeDoesNotReturn(t *testing.T) {
	for seed := range uint64(40) {
		replicas := 3 + 2*int(seed%2)
		playScript(t, seed, replicas, replicas+2, func(s script) {
			s.expectService(true, 3*time.Second)
			s.stopAll(s.hosts...)
			s.listWithheld = true
			for _, h := range s.hosts[1:replicas] { // the spares are in the file, and stay down too
				s.start(h)
			}
			s.expectService(false, 5*time.Second)
			s.expectNeed(recovery.NeedsVouching)
			s.vouch()
			s.expectService(true, 4*time.Second)
			s.finish()
		})
	}
}

// No replica is harmed, and the word is true. But the log has left the nodes that it is given for.
func TestVouchingDoesNotReviveALogThatHasMoved(t *testing.T) {
	runScript(t, func(s script) {
		s.moveBehindC("abcDEF")
		s.stopAll(s.a, s.b, s.c)
		s.mendNetwork()
		s.b.dir = s.emptyDisk()
		for _, h := range []*host{s.b, s.c} { // whatever the plan says
			s.start(h)
			s.must(h.process.Recover(recovery.Orders{Incarnation: h.process.Survey().Incarnation, Vouch: true}))
		}
		s.askAll(s.logs, 10*time.Second)
		s.finish()
	})
}

func TestOrdersDoNotOutliveTheirProcess(t *testing.T) {
	playScript(t, 1, 3, 3, func(s script) {
		s.stopAll(s.hosts...)
		s.start(s.b)
		s.start(s.c)
		orders := s.plan().Orders(true, false)
		s.stop(s.b, false)
		s.start(s.b)
		if s.b.process.Recover(orders["B"]) == nil {
			s.failf("B took orders that were for another run")
		}
		s.must(s.c.process.Recover(orders["C"]))
		s.expectService(false, 5*time.Second)
	})
}

func TestASurvivorWhoseClockIsAheadDoesNotGoOnAlone(t *testing.T) {
	playScript(t, 1, 3, 3, func(s script) {
		s.stopAll(s.a, s.b)
		s.c.skew = time.Hour
		s.runFor(3 * time.Second)
		if s.c.process.Recover(s.plan().Orders(true, true)["C"]) == nil {
			s.failf("C took the orders")
		}
	})
}

// A and B were a majority of the old voters, and must not revive the old log when they return.
func TestReplicasThatReturnAfterAnAcceptedLossAreKeptApart(t *testing.T) {
	for seed := range uint64(40) {
		playScript(t, seed, 3, 3, func(s script) {
			s.writeBehindC()
			s.stopAll(s.a, s.b)
			s.start(s.c)
			s.expectService(false, 3*time.Second)
			s.acceptLoss()
			s.expectService(true, 3*time.Second)

			former := s.oracle(0).former.returned
			for range 3 {
				s.startWithFormerLogs(s.a)
				s.startWithFormerLogs(s.b)
				s.partition()
				s.askAll(s.logs, 3*time.Second)
				s.mendNetwork()
				s.expectService(true, 10*time.Second)
				for _, h := range []*host{s.a, s.b} {
					if got := h.process.LogStatus(0); !got.GivenUp || got.Last < former || h.process.Status().GivenUp != len(s.logs) {
						s.failf("%s should keep its records through %d, and has %+v", h.name, former, got)
					}
				}
				s.stopAll(s.a, s.b)
			}

			// They remember it without C, so vouching for them does not give up what C has taken since.
			s.stopAll(s.c)
			s.startWithFormerLogs(s.a)
			s.startWithFormerLogs(s.b)
			s.expectNeed(recovery.NeedsLoss)
			s.stopAll(s.a, s.b)
			s.a.dir, s.b.dir = s.emptyDisk(), s.emptyDisk()
			s.finish()
		})
	}
}

// A and B were only cut off, and go on serving the old history.
func TestReplicasThatWereGivenUpConfirmNoReaderOfTheNewHistory(t *testing.T) {
	playScript(t, 1, 3, 3, func(s script) {
		s.writeBehindC()
		o, answered := s.oracle(0), 0
		for _, op := range []protocol.Op{protocol.OpRead, protocol.OpFollow} {
			s.call(o.sequencer, o, protocol.Request{Op: op, Position: logtypes.StartOfHistory(1), MaxBytes: 100}, func(p *protocol.Reply) {
				answered++
				if p.Status != protocol.StatusElsewhere {
					s.failf("got %+v", p)
				}
			})
		}
		s.runFor(time.Second)
		if answered != 2 {
			s.failf("a subscription waits on a log that will never reach it")
		}
	})
}

func TestAReplicaWithNothingGivenUpRejoins(t *testing.T) {
	for seed := range uint64(20) {
		playScript(t, seed, 3, 3, func(s script) {
			s.writeBehindC()
			s.stopAll(s.a, s.b)
			s.b.dir = s.emptyDisk()
			s.start(s.a)
			s.start(s.b)
			s.runFor(time.Second)
			s.acceptLoss()
			s.expectService(true, 3*time.Second)
			s.startWithFormerLogs(s.c)
			s.finish()
		})
	}
}

// After any faults, accepting the loss must bring back every log that still has a copy.
func TestAnAcceptedLossEndsAnyOutage(t *testing.T) {
	for seed := range envNumber(t, "SHARDLOG_SIM_LOSSES", 100) {
		w := &world{rng: rand.New(rand.NewPCG(seed, 0x1055))}
		err := w.catch(func() {
			w.build()
			w.callNow()
			w.faultNow()
			w.runFor(2*time.Second + w.upTo(10*time.Second))
			w.heal()
			for _, h := range w.hosts {
				h.badClock, h.skew = false, 0
			}
			w.runFor(15 * time.Second)
			for _, i := range w.rng.Perm(len(w.hosts))[1+w.rng.IntN(len(w.hosts)):] {
				w.stop(w.hosts[i], false)
				w.hosts[i].dir = w.emptyDisk()
				w.start(w.hosts[i])
			}
			w.runFor(15 * time.Second)
			if !slices.ContainsFunc(w.plan().Waiting, func(g recovery.Group) bool { return g.Need == recovery.NeedsDisk }) {
				w.acceptLoss()
				w.overwhelmed = false
				w.converge()
			}
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// The planner cannot reach A and B, but C can, and the logs serve.
func TestAPlanTellsSilentNodesFromStoppedOnes(t *testing.T) {
	playScript(t, 1, 3, 3, func(s script) {
		running := func() []string {
			surveys := []recovery.Survey{{Node: "A", Silence: "no route"}, {Node: "B", Silence: "no route"}, s.c.process.Survey()}
			return recovery.NewPlan(surveys, s.cluster.Shards, s.cluster.Replicas, recovery.Seen{}, startTime.Std()).Running
		}
		s.expectService(true, 3*time.Second)
		if got := running(); !slices.Equal(got, []string{"A", "B"}) {
			s.failf("%v are taken to be running", got)
		}
		s.stopAll(s.a, s.b)
		s.runFor(time.Second)
		if got := running(); len(got) > 0 {
			s.failf("%v are taken to be running", got)
		}
	})
}

// The operator's word is false, but a client has seen what the disks lack.
func TestAPlanDoesNotVouchForDisksThatLackWhatAClientHasSeen(t *testing.T) {
	for seed := range uint64(10) {
		playScript(t, seed, 3, 3, func(s script) {
			s.witnessed = true
			s.askAll(s.logs[:1], 2*time.Second)
			s.stopAll(s.c)
			s.askAll(s.logs[:1], 5*time.Second) // the control log ends here, so only the shard can show it
			s.runFor(time.Second)
			backup := s.b.dir.Clone()
			s.askAll(s.logs[1:], 5*time.Second)
			s.stopAll(s.a, s.b)
			s.b.dir = backup
			s.start(s.b)
			s.start(s.c)
			s.runFor(2 * time.Second)
			if plan := s.plan(); !plan.Outdated || len(plan.Orders(true, false)) > 0 {
				s.failf("the plan would vouch: %+v", plan.Waiting)
			}
			s.finish()
		})
	}
}

// The plan checks the operator's word against what the clients have seen, and must never doubt a true one.
func TestSeedsWithAWitness(t *testing.T) {
	runSeeds(t, func(w *world) {
		w.witnessed = true
		w.weather.faults = append(w.weather.faults, (*world).loseOneInAPowerCut, (*world).wipe)
		var watch func()
		watch = func() {
			if !slices.ContainsFunc(w.hosts, func(h *host) bool { return h.everFaulty }) && w.plan().Outdated {
				w.failf("disks that have lost nothing are called old copies")
			}
			w.vouch()
			w.unlessHealed(w.upTo(time.Second), watch)
		}
		watch()
	})
}

// loseDisks takes all hosts but one or a few away under load. Some are replaced, and the disks of the rest may return.
func (w *world) loseDisks() (gone []*host) {
	order := w.rng.Perm(len(w.hosts))
	for _, i := range order[1+w.rng.IntN(1+len(order)/2):] {
		h := w.hosts[i]
		w.stop(h, true)
		h.everFaulty = true
		h.gone = w.chance(0.6)
		if h.gone {
			gone = append(gone, h)
		} else {
			h.dir = w.emptyDisk()
			w.start(h)
		}
	}
	return gone
}

func (w *world) lacksADisk() bool {
	return slices.ContainsFunc(w.plan().Waiting, func(g recovery.Group) bool { return g.Need == recovery.NeedsDisk })
}

// giveUpAtRandom accepts a loss once or twice, the second time perhaps from a disk that the first gave up. Lost disks
// return among other faults. No position may hold two records, and what is acknowledged after a loss must last until the next.
func (w *world) giveUpAtRandom() {
	w.build()
	w.witnessed, w.oldHistoriesRun = true, true
	w.callNow()
	w.faultNow()
	w.runFor(2*time.Second + w.upTo(8*time.Second))
	w.weather.faults = []func(*world){(*world).mendNetwork}
	w.runFor(15 * time.Second) // for what those faults have scheduled
	for _, h := range w.hosts {
		h.badClock, h.skew = false, 0
	}
	harmless := []func(*world){
		(*world).crashOne, (*world).crashAll, (*world).isolate, (*world).partition, (*world).pause, (*world).slowDisk, (*world).mendNetwork,
	}
	for range 1 + w.rng.IntN(2) {
		w.cutOff(w.anyHost()) // so that a survivor may be behind, or hold records that were never committed
		w.runFor(w.upTo(2 * time.Second))
		gone := w.loseDisks()
		w.runFor(4 * time.Second)
		w.mendNetwork()
		w.runFor(6 * time.Second)
		if w.lacksADisk() {
			return
		}
		w.acceptLoss()
		w.weather.faults = harmless
		for _, h := range gone {
			w.after(w.upTo(5*time.Second), func() {
				h.gone = false
				w.start(h)
			})
		}
		w.runFor(5*time.Second + w.upTo(3*time.Second))
		w.weather.faults = []func(*world){(*world).mendNetwork}
		w.runFor(5 * time.Second)
	}
	w.heal()
	w.runFor(10 * time.Second)
	// A power cut may have undone a restart that was not yet on its disk. Nothing was acknowledged after it then.
	if slices.ContainsFunc(w.logs, func(o *oracle) bool { return o.returned.History() < o.history }) && w.plan().Outdated {
		w.acceptLoss()
	}
	w.vouchForAll()
	deadline := w.now + convergeWithin
	for _, o := range w.logs {
		for check := o.finalCheck(); check() != ""; w.runFor(200 * ms) {
			if w.now > deadline {
				w.describe()
				w.failf("no progress: %s, and the plan has %+v", check(), w.plan().Waiting)
			}
		}
	}
}

// vouchForAll is vouch once every disk has been repaired or given up.
func (w *world) vouchForAll() {
	for _, h := range w.hosts {
		h.faulty = false
	}
	w.vouch()
}

// A seed here takes twenty times as long as those of runSeeds, so they have their own count.
func TestSeedsWithAcceptedLosses(t *testing.T) {
	first := envNumber(t, "SHARDLOG_SIM_FIRST", 1)
	count := envNumber(t, "SHARDLOG_SIM_GIVE_UPS", 15)
	var story io.Writer
	if seed := envNumber(t, "SHARDLOG_SIM_SEED", 0); seed != 0 {
		first, count, story = seed, 1, os.Stdout
	}
	for seed := first; seed < first+count; seed++ {
		w := &world{rng: rand.New(rand.NewPCG(seed, 0x1056)), story: story}
		if err := w.catch(w.giveUpAtRandom); err != nil {
			t.Errorf("SHARDLOG_SIM_SEED=%d fails %v", seed, err)
		}
	}
}
