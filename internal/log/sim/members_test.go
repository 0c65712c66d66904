package sim

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/core"
	"github.com/lanternwatch/shardlog/internal/log/placement"
)

// In these worlds the members change all the time, and nodes hear of it late. Several nodes
// share a site, which is what the log calls a host, and a whole site fails at once. Removed
// nodes keep running. Lost disks are counted for each log, and not for the cluster.

func TestSeedsWithChangingMembers(t *testing.T) {
	runWorlds(t, (*world).buildChanging, envNumber(t, "SHARDLOG_SIM_MEMBER_SEEDS", 240))
}

func (w *world) buildChanging() {
	replicas := pick(w, 3, 3, 3, 3, 3, 5)
	count := replicas + 1 + w.rng.IntN(8-replicas)
	sites := min(count, replicas+pick(w, 0, 0, 1, 5))
	for i := range count {
		w.sites += string(rune('a' + i%sites))
	}
	w.cluster = log.Cluster{Shards: 1, Replicas: replicas}
	w.openChanging()
}

func (w *world) openChanging(moreFaults ...func(*world)) {
	replicas, count := w.cluster.Replicas, len(w.sites)
	w.drawTuning()
	w.weather = weather{
		loss: pick(w, 0, 0, 0.02), straggling: pick(w, 0, 0, 0.02), latency: pick(w, ms, 5*ms, 40*ms), diskLatency: pick(w, ms, 10*ms),
		faultGap: pick(w, time.Second, 3*time.Second), callGap: pick(w, 100*ms, 500*ms),
		longer: 10 * time.Second, listLag: pick(w, 0, 0, 9*time.Second),
		faults: []func(*world){(*world).mendNetwork, (*world).mendNetwork},
	}
	for _, fault := range append([]func(*world){
		(*world).crashOne, (*world).isolate, (*world).pause, (*world).slowDisk, (*world).fillDisk, (*world).damage,
		(*world).withholdList, (*world).stopSite, (*world).loseSite, (*world).cutPowerAndLoseDisks,
		(*world).cutPowerDuringAMove, (*world).replaceFrozenProcess,
	}, moreFaults...) {
		for range pick(w, 0, 1, 2) {
			w.weather.faults = append(w.weather.faults, fault)
		}
	}
	founders := replicas + w.rng.IntN(count-replicas)
	w.open(founders, count-founders)
	w.operate()
}

// checkVoters looks at the voters that a sequencer goes by.
func (o *oracle) checkVoters(s core.LogStatus) {
	o.checkZones(s)
	var onSite [math.MaxUint8]uint8
	for _, h := range o.w.hosts {
		if !slices.Contains(s.Voters, h.id) {
			continue
		}
		onSite[h.site[0]]++
		if onSite[h.site[0]] > 1 && len(s.Voters) <= o.w.cluster.Replicas {
			o.failf("has two of its %d voters on the site of %s", len(s.Voters), h.name)
		}
		if onSite[h.site[0]] > 2 {
			o.failf("has three voters on the site of %s", h.name)
		}
		if h.drained && s.Converged && s.Committed > o.committed {
			o.failf("has %s as a voter, which has said that it is drained", h.name)
		}
	}
}

// operate adds, drains and removes nodes as the runbook says, but waits for nothing else.
func (w *world) operate() {
	if w.healed {
		return
	}
	defer w.after(w.upTo(time.Second), w.operate)
	for _, h := range w.hosts {
		w.noteDrained(h)
	}
	if w.now < w.calmUntil {
		return
	}
	h, members := w.anyHost(), slices.Clone(w.members)
	switch i := w.memberIndex(h); {
	case i < 0 && h.drained: // a removed node's name is not used again
		return
	case i < 0:
		members = append(members, w.memberList[h.index])
	case h.drained && w.chance(0.2):
		members = slices.Delete(members, i, i+1)
	case members[i].Draining && w.chance(0.5):
		return
	default:
		members[i].Draining, h.drained = !members[i].Draining, false
	}
	if w.hasEnoughSites(members) {
		w.setMembers(members)
	}
}

func (w *world) memberIndex(h *host) int {
	return slices.IndexFunc(w.members, func(m log.Member) bool { return m.Name == h.name })
}

func (w *world) hasEnoughSites(members []log.Member) bool {
	var nodes []placement.Node
	for _, m := range members {
		if !m.Draining {
			nodes = append(nodes, placement.Node{ID: placement.IDOf(m.Name), Host: m.Host})
		}
	}
	rule := log.RuleFor(members, w.cluster.Replicas)
	return len(placement.Choose(0, nodes, rule)) == w.cluster.Replicas && (w.zones == "" || rule.SurvivesAZone())
}

// noteDrained takes a node's word. One that has lost a disk may be a voter and hold nothing, which
// costs no copy, so it is not asked.
func (w *world) noteDrained(h *host) {
	i := w.memberIndex(h)
	if i < 0 || !w.members[i].Draining || h.drained || h.everFaulty || h.process == nil || h.pausedUntil > w.now {
		return
	}
	if s := h.process.Status(); s.MembersVersion == w.membersVersion && s.Replicas == 0 {
		w.tell("%s says that it is drained", h.name)
		h.drained = true
	}
}

func (w *world) withholdList() {
	h := w.victim()
	h.listLateUntil = w.now + w.upTo(30*time.Second)
	w.tell("%s cannot read the members until %v", h.name, h.listLateUntil)
}

func (w *world) site(name string) []*host {
	return slices.DeleteFunc(slices.Clone(w.hosts), func(h *host) bool { return h.site != name })
}

// stopSite may last for long enough that the site's replicas are given up.
func (w *world) stopSite() {
	outage := w.upTo(12 * time.Second)
	for _, h := range w.site(w.anyHost().site) {
		w.stop(h, true)
		w.after(outage, func() { w.start(h) })
	}
}

// mayLoseForEachLog is mayLose for a failure model that spares a majority of each log's voters, and no other disk.
func (w *world) mayLoseForEachLog(h *host) bool {
	for _, o := range w.logs {
		lost := 0
		for _, other := range w.hosts {
			if (other == h || other.faulty) && slices.Contains(o.voters, other.id) {
				lost++
			}
		}
		if o.sequencer == nil || lost > w.cluster.Replicas/2 {
			return false
		}
	}
	h.faulty, h.everFaulty, h.old = true, true, true
	w.reached.lostDisks++
	return true
}

func (w *world) loseSite() {
	for _, h := range w.site(w.anyHost().site) {
		w.restart(h, true)
		if w.mayLoseForEachLog(h) {
			w.tell("%s is wiped", h.name)
			h.dir = w.emptyDisk()
		}
	}
}

// cutPowerAndLoseDisks takes every disk that may be lost, and cuts off a node that has kept its own.
func (w *world) cutPowerAndLoseDisks() {
	w.mendNetwork()
	for _, i := range w.rng.Perm(len(w.hosts)) {
		h := w.hosts[i]
		w.stop(h, true)
		w.after(w.upTo(500*ms), func() { w.start(h) })
		h.slowUntil = 0
		if !w.mayLoseForEachLog(h) {
			continue
		}
		w.tell("%s loses its disk", h.name)
		h.dir = w.emptyDisk()
		if len(h.backups) > 0 && w.chance(0.8) {
			h.dir = pick(w, h.backups...).Clone()
			h.dir.SetCapacity(math.MaxInt64)
		}
	}
	if intact := slices.DeleteFunc(slices.Clone(w.hosts), func(h *host) bool { return h.faulty }); len(intact) > 0 {
		w.cutOff(pick(w, intact...))
	}
}

// cutPowerDuringAMove hangs a sequencer's disk as a voter is drained, so that whatever its log does meanwhile is done without it.
func (w *world) cutPowerDuringAMove() {
	for _, h := range w.hosts {
		h.backups = append(h.backups[:0], h.dir.Clone())
	}
	o, members := pick(w, w.logs...), slices.Clone(w.members)
	if o.sequencer == nil {
		return
	}
	leaving := pick(w, o.voters...)
	for i, m := range members {
		members[i].Draining = m.Draining || placement.IDOf(m.Name) == leaving
	}
	for _, h := range w.hosts { // so that the log has somewhere to go
		i := w.memberIndex(h)
		switch {
		case slices.Contains(o.voters, h.id) || w.hasEnoughSites(members):
		case i >= 0:
			members[i].Draining, h.drained = false, false
		case !h.drained:
			members = append(members, w.memberList[h.index])
		}
	}
	if w.hasEnoughSites(members) {
		w.setMembers(members)
	}
	h, lead, d := o.sequencer, w.upTo(500*ms), w.upTo(3*time.Second)
	w.calmUntil = w.now + lead + d + 4*time.Second
	w.unlessHealed(lead, func() {
		h.slowUntil = w.now + d + ms
		w.tell("%s's disk hangs until %v", h.name, h.slowUntil)
		w.unlessHealed(d, w.cutPowerAndLoseDisks)
	})
}

func (w *world) replaceFrozenProcess() {
	if h := w.victim(); h.process != nil && w.mayLoseForEachLog(h) {
		w.replaceFor(h, w.upTo(6*time.Second), func() bool { return !w.healed && w.mayLoseForEachLog(h) })
	}
}

// replaceFor freezes h's process, and starts another under its name on an empty disk.
// After d, if mayThaw, that one is gone with its disk, and the first goes on where it was.
func (w *world) replaceFor(h *host, d time.Duration, mayThaw func() bool) {
	p, dir := h.process, h.dir
	w.tell("%s freezes, and is replaced", h.name)
	h.process, h.dir, p.frozenUntil = nil, w.emptyDisk(), w.now+d
	w.after(d, func() {
		if mayThaw() {
			w.stop(h, false)
			w.tell("%s thaws", h.name)
			h.process, h.dir, p.thawedAs = p, dir, p.Survey().Incarnation
			dir.SetCapacity(math.MaxInt64)
			w.tellMembers(p)
		}
	})
	w.start(h)
}
