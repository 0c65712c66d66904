package core

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/wire"
)

// standing is how far a replica may be trusted. A disk cannot tell that it is
// an old copy, so at every start a replica may have forgotten votes and
// acknowledgements. It asks its peers for the highest epoch and the latest
// log, and from then on behaves as if it had promised both.
type standing uint8

const (
	// unproven replicas store entries, but neither vote, confirm nor count.
	unproven standing = iota
	// behind replicas know their bar: a mark at or after all that they can have
	// acknowledged. They vote only for logs that reach it, and do not count.
	behind
	// good replicas have reached their bar.
	good
)

// A round gathers reports on one log, from peers that know of this incarnation.
type round struct {
	serial  uint64
	reports []report
}

type report struct {
	from            *peer
	flags           flags
	epoch           epoch
	last            mark
	members, latest membership
}

func (o *round) from(p *peer) *report {
	for i := range o.reports {
		if o.reports[i].from == p {
			return &o.reports[i]
		}
	}
	return nil
}

func (o *round) put(rep report) {
	if old := o.from(rep.from); old != nil {
		*old = rep
	} else {
		o.reports = append(o.reports, rep)
	}
}

// electorate returns the voters that the round must satisfy: the newest
// committed members, or the change to them that the latest log has in hand.
// That may be committed unbeknown to all who are left, and if it is not, its
// majorities still overlap those of the members before it.
func (o *round) electorate() voters {
	var members membership
	for _, rep := range o.reports {
		if rep.members.newerThan(members) {
			members = rep.members
		}
	}
	if best := o.best(func(*peer) bool { return true }); best != nil && best.latest.newerThan(members) {
		members = best.latest
	}
	return members.voters
}

// best returns the report with the latest undamaged log, or nil.
func (o *round) best(among func(*peer) bool) (best *report) {
	for i := range o.reports {
		rep := &o.reports[i]
		if rep.flags&flagDamaged == 0 && among(rep.from) && (best == nil || best.last.before(rep.last)) {
			best = rep
		}
	}
	return best
}

// A finding is what a round's reports amount to.
type finding uint8

const (
	tooFew finding = iota
	// enough means that every majority which this replica was ever part of has a witness.
	enough
	// enoughUnlessMoved is enough if these are still the log's voters. Those that
	// have left a log are no part of the minority that may fail, so all of them
	// may have been wiped or rolled back to before it moved.
	enoughUnlessMoved
)

func (o *round) weigh(v voters, self *peer) finding {
	var heard, inGoodStanding, undamaged int
	var vouched, awaited bool
	for _, p := range v {
		rep := o.from(p)
		if rep == nil {
			awaited = awaited || p.alive
			continue
		}
		heard++
		if rep.flags&flagGood != 0 && p != self {
			inGoodStanding++
		}
		if rep.flags&flagDamaged == 0 {
			undamaged++
		}
		vouched = vouched || rep.flags&flagVouched != 0
	}
	switch {
	case inGoodStanding >= v.majority(), vouched && !awaited && undamaged > 0:
		return enough
	case heard == len(v) && undamaged >= v.majority():
		return enoughUnlessMoved
	}
	return tooFew
}

// spareWitnesses is how many of the nodes that a log may have gone to need not
// say that it has not. Once a log has moved, either one of its former voters
// still knows, or more of its present ones do than this: removeVoter sees to that.
const spareWitnesses = 1

// unheardWitnesses returns up to most of those that the log may have gone to, and that the round lacks.
func (r *replica) unheardWitnesses(most int) (unheard voters) {
	for _, p := range r.node.peers {
		if len(unheard) < most && r.round.from(p) == nil && (p.alive || r.round.names(p)) {
			unheard = append(unheard, p)
		}
	}
	return unheard
}

// names reports whether p is on this node's roll, or on that of a witness. A
// roll may be as old as its process. But whoever forgot a move has started since,
// so the last witness to start names nodes that knew then and have not forgotten.
// The roll of a node that nobody names adds nothing to that.
func (o *round) names(p *peer) bool {
	named := func(q *peer) bool {
		return q.mayHoldLogs || slices.ContainsFunc(o.reports, func(rep report) bool { return rep.from.roll.has(q) })
	}
	return p.mayHoldLogs || slices.ContainsFunc(o.reports, func(rep report) bool { return rep.from.roll.has(p) && named(rep.from) })
}

// mayHaveMoved reports whether the round needs the witnesses as well as the voters.
func (r *replica) mayHaveMoved() bool {
	return r.standing != good && r.round.weigh(r.round.electorate(), r.node.self) == enoughUnlessMoved
}

// audience returns those that the round has to ask. If the voters have no more
// to say and that settles nothing, another node may know where the log has gone.
func (r *replica) audience() voters {
	o, v := r.round, r.round.electorate()
	awaited := func(p *peer) bool { return p.mayHoldLogs && o.from(p) == nil }
	if r.standing != good && v.count(awaited) == 0 && o.weigh(v, r.node.self) != enough {
		return slices.Clip(r.node.peers)
	}
	return v
}

func (r *replica) flags() flags {
	return flagIf(r.standing == good, flagGood) | flagIf(r.damaged, flagDamaged) | flagIf(r.hollow, flagHollow) |
		flagIf(r.holey(), flagHoley) | flagIf(r.node.now < r.node.vouchedUntil, flagVouched)
}

// testimony is the flags for a report. A holey replica may not bid, so it must
// not set a bar that no other could reach.
func (r *replica) testimony() flags {
	if r.holey() {
		return r.flags()&^flagGood | flagDamaged
	}
	return r.flags()
}

// probe starts a round, or asks everyone again in the one that is running.
func (r *replica) probe() {
	if r.round == nil {
		r.node.rounds++
		r.round = &round{serial: r.node.rounds}
	}
	r.sendProbes(nil)
	r.concludeRound()
}

// restartRound drops the reports so far. Those of one round must all be later
// than the start of each run that made one, and than each roll that it goes by.
func (r *replica) restartRound() {
	if r.round != nil {
		r.round, r.tries = nil, 0
		r.wake(0)
	}
}

// sendProbes asks the round's audience, apart from those in asked.
func (r *replica) sendProbes(asked voters) {
	n := r.node
	r.round.put(report{n.self, r.testimony(), r.epoch, r.last(), r.members, r.latest})
	n.buf = r.members.append(n.buf[:0])
	for _, p := range r.audience() {
		if p != n.self && p.alive && !asked.has(p) {
			r.send(p, message{kind: msgProbe, serial: r.round.serial, body: n.buf})
		}
	}
}

func (r *replica) onProbe(from *peer, m *message) {
	n := r.node
	in := wire.NewReader(m.body)
	members := n.readMembership(in)
	if in.Done() != nil {
		return
	}
	r.hearOfMembers(members)
	r.onSearchBy(from, m)
	if r.seq != nil {
		r.seq.writeTail()
	}
	last := r.last()
	n.buf = r.latest.append(r.members.append(n.buf[:0]))
	r.sendSynced(from, message{
		kind: msgReport, serial: m.serial, flags: r.testimony(), lastEpoch: last.epoch, pos: last.pos, body: n.buf,
	})
}

// hearOfMembers tells a hollow replica whose log it may be part of.
func (r *replica) hearOfMembers(members membership) {
	if r.hollow && members.newerThan(r.members) {
		r.members, r.latest = members, members
		r.wake(0)
	}
}

func (r *replica) onReport(from *peer, m *message) {
	if r.round == nil || r.round.serial != m.serial {
		return
	}
	in := wire.NewReader(m.body)
	rep := report{from, m.flags, m.epoch, m.last(), r.node.readMembership(in), r.node.readMembership(in)}
	if in.Done() != nil {
		return
	}
	asked := r.audience()
	r.hearOfMembers(rep.members)
	r.round.put(rep)
	r.sendProbes(asked)
	r.concludeRound()
}

func (r *replica) concludeRound() {
	o, self := r.round, r.node.self
	electorate := o.electorate()
	if o.weigh(electorate, self) == tooFew || r.mayHaveMoved() && len(r.unheardWitnesses(spareWitnesses+1)) > spareWitnesses {
		return
	}
	r.round = nil
	if r.standing == good {
		return // the round only looked for the sequencer
	}
	for _, rep := range o.reports {
		r.raiseEpoch(rep.epoch)
	}
	if r.standing == unproven {
		if r.vote == 0 { // it may have voted in this epoch and forgotten
			r.vote = self.id
		}
		r.tries = 0
		r.snooze(r.bidDelay())
	}
	r.standing = behind
	r.bar = o.best(electorate.has).last
	if r.checkBar() && r.leader != nil {
		r.ack(true)
	}
}

// checkBar puts a replica that has caught up in good standing, and reports whether it did.
func (r *replica) checkBar() bool {
	if r.standing != behind || r.hollow || r.last().before(r.bar) {
		return false
	}
	r.standing = good
	if r.damaged {
		r.damaged = false
		r.checkpoint()
	}
	return true
}

// Vouch takes an operator's word that this disk is as good as any that is
// left. For a while, its logs resume with whichever replicas can be reached,
// from the latest log among them.
func (n *Node) Vouch() {
	n.cfg.Logger.Warn("an operator vouched for this disk")
	n.vouchedUntil = n.now + vouchFor
	n.each(func(r *replica) {
		if r.damaged && !r.hollow || r.holey() {
			r.damaged, r.trimmed = false, max(r.trimmed, r.floor())
			r.checkpoint()
		}
		r.tries, r.outvoted = 0, false
		r.wake(0)
	})
}
