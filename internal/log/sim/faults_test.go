package sim

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
)

// weather is a run's mix of faults. Each run leaves some kinds out, since a
// rare bug shows sooner under a few kinds than under all at once.
type weather struct {
	loss, duplication, straggling float64
	latency, diskLatency          time.Duration
	faultGap, callGap             time.Duration
	faults                        []func(*world)
	// longer is added to the time for which faults go on, and listLag to that which a list of members may take.
	longer, listLag time.Duration
	// mayOverwhelm allows a majority of disks to be wiped. No disk is then
	// rolled back, since that on top could not be detected.
	mayOverwhelm bool
}

func (w *world) drawWeather() {
	w.weather = weather{
		loss: pick(w, 0, 0, 0.02, 0.15), duplication: pick(w, 0, 0.05), straggling: pick(w, 0, 0, 0.02, 0.2),
		latency: pick(w, ms, 5*ms, 40*ms), diskLatency: pick(w, ms, 10*ms, 100*ms),
		faultGap: pick(w, 200*ms, 600*ms, 2*time.Second), callGap: pick(w, 20*ms, 60*ms, 300*ms),
		mayOverwhelm: w.chance(0.1),
	}
	for _, fault := range []func(*world){
		(*world).crashOne, (*world).crashAll, (*world).isolate, (*world).partition, (*world).cutOneWay,
		(*world).mendNetwork, (*world).pause, (*world).slowDisk, (*world).fillDisk, (*world).wipe,
		(*world).rollBack, (*world).damage, (*world).changeMembers, (*world).deposeSequencer,
		(*world).forgetAcknowledgement, (*world).huntSequencers, (*world).outliveAcknowledgement, (*world).reviveOldMembers,
	} {
		for range pick(w, 0, 0, 1, 3) {
			w.weather.faults = append(w.weather.faults, fault)
		}
	}
	w.weather.faults = append(w.weather.faults, (*world).mendNetwork)
}

func (w *world) faultNow() {
	if w.healed {
		return
	}
	w.noteRepairs()
	if h := w.anyHost(); w.chance(0.5) {
		h.backups = append(h.backups, h.dir.Clone())
	}
	pick(w, w.weather.faults...)(w)
	w.after(max(0, w.calmUntil-w.now)+w.upTo(w.weather.faultGap), w.faultNow)
}

// unlessHealed schedules a later part of a fault.
func (w *world) unlessHealed(d time.Duration, do func()) {
	w.after(d, func() {
		if !w.healed {
			do()
		}
	})
}

func (w *world) anyHost() *host { return pick(w, w.hosts...) }

// victim favours sequencers.
func (w *world) victim() *host {
	if h := pick(w, w.logs...).sequencer; h != nil && w.chance(0.5) {
		return h
	}
	return w.anyHost()
}

func (w *world) outage() time.Duration { return w.upTo(pick(w, 10*ms, 500*ms, 4*time.Second)) }

var errCrashed = errors.New("crashed")

// stop kills the process, perhaps in the middle of a write, and perhaps cuts the power too.
func (w *world) stop(h *host, powerCut bool) {
	if p := h.process; p != nil {
		w.tell("%s is killed, power cut %v", h.name, powerCut)
		if steps := w.rng.IntN(5); p.writing != nil {
			h.dir.SetHook(func(disk.Op, string) error {
				steps--
				if steps < 0 {
					return errCrashed
				}
				return nil
			})
			_ = p.writing.Write()
			h.dir.SetHook(nil)
		}
		w.count(p)
		h.process, h.pausedUntil = nil, 0
		w.refuseConnections(h)
	}
	if powerCut {
		h.dir = h.dir.Crash()
	}
}

// refuseConnections lets some peers notice at once that h is gone.
func (w *world) refuseConnections(h *host) {
	for _, other := range w.hosts {
		if p := other.process; p != nil && other != h && w.chance(0.7) {
			w.input(p, w.upTo(5*ms), func() { p.Unreachable(h.id, true) })
		}
	}
}

func (w *world) restart(h *host, powerCut bool) {
	w.stop(h, powerCut)
	w.after(w.outage(), func() { w.start(h) })
}

func (w *world) crashOne() { w.restart(w.victim(), w.chance(0.7)) }

func (w *world) crashAll() {
	for _, h := range w.hosts {
		w.restart(h, w.chance(0.8))
	}
}

func (w *world) split(side func(*host) bool) {
	for _, a := range w.hosts {
		for _, b := range w.hosts {
			a.cut[b.index] = side(a) != side(b)
		}
	}
}

func (w *world) cutOff(h *host) {
	w.tell("%s is cut off", h.name)
	w.split(func(other *host) bool { return other == h })
	w.refuseConnections(h)
}

func (w *world) isolate() { w.cutOff(w.victim()) }

func (w *world) partition() {
	sides := w.rng.Uint32()
	w.tell("partition %07b", sides%128)
	w.split(func(h *host) bool { return sides>>h.index&1 == 1 })
}

func (w *world) cutOneWay() {
	from, to := w.victim(), w.anyHost()
	w.tell("%s cannot send to %s", from.name, to.name)
	from.cut[to.index] = true
}

func (w *world) mendNetwork() {
	w.tell("the network is whole")
	w.split(func(*host) bool { return true })
}

func (w *world) pause() {
	h := w.victim()
	h.pausedUntil = w.now + w.outage()
	w.tell("%s is paused until %v", h.name, h.pausedUntil)
}

// deposeSequencer has a successor elected behind a sequencer's back.
func (w *world) deposeSequencer() {
	if h := pick(w, w.logs...).sequencer; h != nil {
		w.cutOff(h)
		w.unlessHealed(w.outage(), w.mendNetwork)
	}
}

// huntSequencers cuts each reign short for a while, which leaves replicas with
// uncommitted entries of many epochs.
func (w *world) huntSequencers() {
	w.huntUntil = w.now + w.upTo(10*time.Second)
	w.deposeSequencer()
}

func (w *world) hunting() bool { return w.now <= w.huntUntil && !w.healed }

// onElected ends the reign with a long tail that nobody else has, or at its
// first commit, or after a few messages to one follower.
func (w *world) onElected(o *oracle, h *host) {
	if !w.hunting() {
		return
	}
	switch w.rng.IntN(3) {
	case 0:
		w.cutOff(h)
		for range 30 {
			w.call(h, o, protocol.Request{Op: protocol.OpAppend}, nil)
		}
		return
	case 1:
		o.hunted = h
		return
	}
	spared := w.anyHost()
	w.split(func(other *host) bool { return other == h || other == spared && w.cluster.Replicas > 1 })
	w.unlessHealed(w.upTo(2*w.weather.latency+w.weather.diskLatency)*time.Duration(w.rng.IntN(4)), func() {
		w.cutOff(h)
		w.restart(h, w.chance(0.3))
	})
}

func (w *world) diskDelay(h *host) time.Duration {
	return h.diskLag + max(0, h.slowUntil-w.now) + w.upTo(w.weather.diskLatency+h.diskJitter)
}

func (w *world) slowDisk() {
	h := w.victim()
	h.slowUntil = w.now + w.outage()
	w.tell("%s's disk hangs until %v", h.name, h.slowUntil)
}

func (w *world) fillDisk() {
	h := w.victim()
	w.tell("%s's disk is nearly full", h.name)
	h.dir.SetCapacity(h.dir.Used() + w.rng.Int64N(4<<10))
	w.after(w.outage(), func() { h.dir.SetCapacity(math.MaxInt64) })
}

// mayLose reports whether the failure model allows h's disk to lose data now, and notes it if so.
func (w *world) mayLose(h *host, wiping bool) bool {
	if w.weather.mayOverwhelm && !wiping {
		return false
	}
	others := 0
	for _, other := range w.hosts {
		if other.faulty && other != h {
			others++
		}
	}
	if others >= w.cluster.Replicas/2 {
		if !w.weather.mayOverwhelm {
			return false
		}
		w.overwhelmed = true
	}
	h.faulty, h.everFaulty, h.old = true, true, h.old || !wiping
	w.reached.lostDisks++
	return true
}

func (w *world) wipe() {
	if h := w.victim(); w.mayLose(h, true) {
		w.restart(h, false)
		w.tell("%s is wiped", h.name)
		h.dir = w.emptyDisk()
	}
}

func (w *world) rollBack() {
	if h := w.victim(); len(h.backups) > 0 {
		w.restore(h, pick(w, h.backups...))
	}
}

func (w *world) restore(h *host, backup *disk.Fake) {
	if w.mayLose(h, false) {
		w.restart(h, false)
		w.tell("%s is rolled back", h.name)
		h.dir = backup.Clone()
		h.dir.SetCapacity(math.MaxInt64)
	}
}

// forgetAcknowledgement aims at the old-disk rule. Some replicas are left
// behind while the others go on; then one of those is rolled back, and the
// sequencer is cut off, at once or soon.
func (w *world) forgetAcknowledgement() {
	sequencer, h := pick(w, w.logs...).sequencer, w.anyHost()
	if sequencer == nil || h == sequencer {
		return
	}
	backup, left := h.dir.Clone(), w.rng.Uint32()|w.rng.Uint32()
	for _, other := range w.hosts {
		sequencer.cut[other.index] = other != h && left>>other.index&1 == 1
	}
	w.tell("%s cannot send to %v", sequencer.name, sequencer.cut)
	w.unlessHealed(w.upTo(400*ms), func() {
		w.restore(h, backup)
		sequencer.cut[h.index] = w.chance(0.5)
		w.unlessHealed(w.outage(), func() {
			if other := w.anyHost(); w.chance(0.5) {
				sequencer.cut[other.index] = false
			}
			w.unlessHealed(w.upTo(300*ms), func() { w.cutOff(sequencer) })
		})
	})
}

// outliveAcknowledgement aims at incarnations. One replica alone acknowledges,
// is rolled back, and recovers without the sequencer, which then finds one more
// acknowledgement before the two of them are cut off.
func (w *world) outliveAcknowledgement() {
	o, h, late := pick(w, w.logs...), w.anyHost(), w.anyHost()
	sequencer := o.sequencer
	if sequencer == nil || h == sequencer || late == h {
		return
	}
	backup := h.dir.Clone()
	w.split(func(other *host) bool { return other == sequencer })
	sequencer.cut[h.index], h.cut[sequencer.index] = false, false
	w.tell("%s reaches only %s", sequencer.name, h.name)
	w.call(sequencer, o, protocol.Request{Op: protocol.OpAppend}, nil)
	w.unlessHealed(2*w.weather.latency+2*w.weather.diskLatency+2*ms, func() {
		w.split(func(other *host) bool { return other == sequencer })
		w.restore(h, backup)
		w.start(h)
		w.unlessHealed(200*ms+w.upTo(300*ms), func() {
			w.tell("%s reaches only %s", sequencer.name, late.name)
			w.split(func(other *host) bool { return other == sequencer || other == late })
		})
	})
}

// reviveOldMembers moves the logs while one node is cut off, and then shuts
// that node in with the ones that left and a disk from before the move.
func (w *world) reviveOldMembers() {
	h, stale, gone := w.anyHost(), w.anyHost(), w.anyHost()
	backup := h.dir.Clone()
	w.cutOff(stale)
	var members []log.Member
	for _, other := range w.hosts {
		members = append(members, log.Member{Name: other.name, Addr: other.name, Host: other.name, Draining: other == stale || other == gone})
	}
	w.setMembers(members)
	w.unlessHealed(w.upTo(8*time.Second), func() {
		w.restore(h, backup)
		w.tell("%s, %s and %s are shut in", h.name, stale.name, gone.name)
		w.split(func(other *host) bool { return other == h || other == stale || other == gone })
	})
}

// damage flips a bit, perhaps under a running node, or removes or shortens a file.
func (w *world) damage() {
	h := w.victim()
	names, _ := h.dir.List()
	if len(names) == 0 || !w.mayLose(h, false) {
		return
	}
	kind := w.rng.IntN(8)
	if kind < 5 {
		w.restart(h, false)
	}
	name := pick(w, names...)
	f, err := h.dir.Open(name)
	if err != nil {
		return
	}
	size, _ := f.Size()
	w.tell("%s's file %s is damaged", h.name, name)
	switch kind {
	case 0:
		w.must(h.dir.Remove(name))
	case 1:
		w.must(f.Truncate(w.rng.Int64N(size + 1)))
	default:
		h.dir.FlipBit(name, w.rng.Int64N(8*size+1))
	}
}

func (w *world) changeMembers() {
	h, members := w.anyHost(), slices.Clone(w.members)
	i := slices.IndexFunc(members, func(m log.Member) bool { return m.Name == h.name })
	if i < 0 {
		members = append(members, log.Member{Name: h.name, Addr: h.name, Host: h.name})
	} else {
		members[i].Draining = !members[i].Draining
	}
	w.setMembers(members)
}

func (w *world) setMembers(members []log.Member) {
	w.tell("members are %v", members)
	w.members = members
	w.membersVersion++
	for _, h := range w.hosts {
		if h.process != nil {
			w.tellMembers(h.process)
		}
	}
}

// tellMembers takes a while, so nodes act on different lists.
func (w *world) tellMembers(p *process) {
	if !w.listWithheld && !p.host.listWithheld {
		w.input(p, w.upTo(time.Second+w.weather.listLag), func() {
			if p.host.listLateUntil > w.now {
				w.tellMembers(p)
			} else {
				p.SetMembers(w.members, w.membersVersion)
			}
		})
	}
}

func (w *world) heal() {
	w.tell("the faults end")
	w.healed, w.listWithheld = true, false
	w.weather.loss, w.weather.duplication, w.weather.straggling = 0, 0, 0
	w.mendNetwork()
	members, staying := slices.Clone(w.members), 0
	for _, m := range members {
		if !m.Draining {
			staying++
		}
	}
	for i := 0; staying < w.cluster.Replicas; i++ {
		if members[i].Draining {
			members[i].Draining = false
			staying++
		}
	}
	w.setMembers(members)
	for _, h := range w.hosts {
		h.dir.SetCapacity(math.MaxInt64)
		h.listLateUntil, h.diskJitter = 0, 0
		w.start(h)
	}
}
