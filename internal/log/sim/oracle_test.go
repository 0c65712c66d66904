package sim

import (
	"bytes"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/log/placement"
)

// oracle is the one true history of a log: the first replica to apply a
// position decides it, and all others must agree for ever.
type oracle struct {
	w       *world
	shard   logtypes.Shard
	records []logtypes.Entry
	// committed is the highest on any replica, returned the highest that a client has seen.
	committed, returned logtypes.Position
	trimAsked           logtypes.Position

	sequencer  *host // the latest
	epoch      uint64
	sequencers map[uint64]*host
	// hunted is cut off once it commits above electedAt.
	hunted    *host
	electedAt logtypes.Position
	// voters is the newest committed ones, and all that have been proposed since.
	voters []placement.NodeID
	// spoiling is the host whose machine goes wrong at its next record.
	spoiling *host
	// former is the history before an operator accepted a loss.
	former *oracle
	// history is that of the positions that it gives out. While restarting, it also takes the survivor's tail.
	history    uint64
	restarting bool
}

// at returns the oracle of the history that a position belongs to.
func (o *oracle) at(pos logtypes.Position) *oracle {
	for o.w.oldHistoriesRun && o.former != nil && !o.restarting && o.history != pos.History() {
		o = o.former
	}
	return o
}

func newOracle(w *world, shard logtypes.Shard) *oracle {
	return &oracle{w: w, shard: shard, sequencers: map[uint64]*host{}}
}

func (o *oracle) failf(format string, args ...any) {
	o.w.failf("log %d: %s", o.shard, fmt.Sprintf(format, args...))
}

// countThrough returns the number of records at or below pos.
func (o *oracle) countThrough(pos logtypes.Position) int {
	return sort.Search(len(o.records), func(i int) bool { return o.records[i].Position > pos })
}

func (o *oracle) chainAt(pos logtypes.Position) logtest.Chain {
	if i := o.countThrough(pos); i > 0 {
		return logtest.ParseChain(o.records[i-1].Verdict)
	}
	return 0
}

func sameEntry(a, b logtypes.Entry) bool {
	return a.Position == b.Position && a.Time == b.Time && bytes.Equal(a.Record, b.Record) && bytes.Equal(a.Verdict, b.Verdict)
}

func (o *oracle) has(e logtypes.Entry) bool {
	i := o.countThrough(e.Position)
	return i > 0 && sameEntry(o.records[i-1], e)
}

// machine reports each apply to the oracle.
type machine struct {
	logtest.Chain
	oracle *oracle
	host   *host
	// spoiled is state that has gone wrong. It shows in every verdict.
	spoiled bool
	// obsolete rises now and then, in a world that erases.
	obsolete logtypes.Position
}

func (m *machine) Obsolete() (logtypes.Position, time.Duration) { return m.obsolete, 0 }

func (m *machine) Snapshot(dst []byte) []byte {
	return m.Chain.Snapshot(wire.AppendBool(dst, m.spoiled))
}

// SnapshotBytes has a state count as large now and then, by the sizes of chunks that worlds draw.
func (m *machine) SnapshotBytes() int { return int(m.Chain % 1000) }

func (m *machine) Freeze() func([]byte) []byte {
	if m.host.onFreeze != nil {
		m.host.onFreeze()
	}
	frozen := *m
	return frozen.Snapshot
}

func (m *machine) Restore(snapshot []byte) error {
	m.spoiled = snapshot[0] != 0
	return m.Chain.Restore(snapshot[1:])
}

func (m *machine) Apply(pos logtypes.Position, at logtypes.Time, record []byte) ([]byte, error) {
	o := m.oracle.at(pos)
	if m.Chain != o.chainAt(pos-1) {
		o.failf("%s has lost or changed a committed record below %d", m.host.name, pos)
	}
	verdict, err := m.Chain.Apply(pos, at, record)
	if o.w.erases && m.Chain%32 == 0 {
		m.obsolete = pos
	}
	e := logtypes.Entry{Position: pos, Time: at, Record: record, Verdict: verdict}
	switch {
	case pos <= o.committed:
		if !o.has(e) {
			o.failf("%s has replaced committed position %d", m.host.name, pos)
		}
	case at > startTime.Add(o.w.now+o.w.allowedLead) || len(o.records) > 0 && at < o.records[len(o.records)-1].Time:
		o.failf("the stamp at %d is in the future, or falls", pos)
	default:
		e.Record = slices.Clone(record)
		o.records, o.committed = append(o.records, e), pos
	}
	if o.spoiling == m.host {
		o.spoiling, o.w.spoiled, m.spoiled = nil, true, true
	}
	if m.spoiled {
		verdict = append(slices.Clone(verdict), '!')
	}
	return verdict, err
}

// observe looks at a node after each of its steps.
func (w *world) observe(p *process) {
	if err := p.CheckInvariants(); err != nil {
		w.failf("%s: %v", p.host.name, err)
	}
	for _, o := range w.logs {
		s := p.LogStatus(o.shard)
		if s.Committed >= o.committed && s.Converged && s.Sequencer && s.Epoch >= o.epoch {
			o.voters = o.voters[:0]
		}
		if s.Sequencer {
			o.checkVoters(s)
			for _, id := range s.Voters {
				if !slices.Contains(o.voters, id) {
					o.voters = append(o.voters, id)
				}
			}
			if other := o.sequencers[s.Epoch]; other == nil {
				w.tell("%s orders log %d: %+v", p.host.name, o.shard, s)
				o.electedAt = s.Committed
				w.onElected(o, p.host)
			} else if other != p.host {
				o.failf("%s and %s both order epoch %d", other.name, p.host.name, s.Epoch)
			}
			o.sequencers[s.Epoch] = p.host
			if s.Epoch > o.epoch {
				o.epoch, o.sequencer = s.Epoch, p.host
			}
		}
		if o.hunted == p.host && s.Sequencer && s.Committed > o.electedAt && w.hunting() {
			o.hunted = nil
			w.cutOff(p.host)
		}
		o.committed = max(o.committed, s.Committed)
	}
}

// noteRepairs lets the next disk fail once the last has been made good.
func (w *world) noteRepairs() {
	for _, h := range w.hosts {
		p := h.process
		lacking := func(o *oracle) bool {
			s := p.LogStatus(o.shard)
			return o.sequencer == nil || !s.Sound && (!s.Uninitialized || slices.Contains(o.voters, h.id))
		}
		if h.faulty && p != nil && (p.thawedAs == 0 || p.thawedAs != p.Survey().Incarnation) && !p.Status().Rewriting && !slices.ContainsFunc(w.logs, lacking) && p.scrub() {
			w.tell("%s is repaired", h.name)
			h.faulty, h.old = false, false
		}
	}
}

const convergeWithin = 60 * time.Second

// converge demands that the healed cluster reaches its ideal state and serves all that it acknowledged.
func (w *world) converge() {
	if w.overwhelmed {
		w.runFor(5 * time.Second)
		return
	}
	deadline := w.now + convergeWithin
	await := func(flaw func() string) {
		for why := flaw(); why != ""; why = flaw() {
			if w.now > deadline {
				w.describe()
				w.failf("no progress: %s", why)
			}
			w.runFor(200 * ms)
		}
	}
	for _, o := range w.logs {
		await(o.finalCheck())
	}
	for _, o := range w.logs {
		await(o.flaw)
	}
	for _, h := range w.hosts {
		w.count(h.process)
	}
}

func (w *world) describe() {
	for _, h := range w.hosts {
		if h.process == nil {
			continue
		}
		w.tell("%s (%d): %+v", h.name, h.id, h.process.Status())
		for _, o := range w.logs {
			w.tell("  log %d: %+v", o.shard, h.process.LogStatus(o.shard))
		}
	}
}

// flaw says how the log differs from having all its replicas sound and current where they belong.
func (o *oracle) flaw() string {
	var nodes []placement.Node
	for _, m := range o.w.members {
		if !m.Draining {
			nodes = append(nodes, placement.Node{ID: placement.IDOf(m.Name), Host: m.Host, Zone: m.Zone})
		}
	}
	target := placement.Choose(o.shard, nodes, log.RuleFor(o.w.members, o.w.cluster.Replicas))
	for _, h := range o.w.hosts {
		s := h.process.LogStatus(o.shard)
		rank := slices.IndexFunc(target, func(n placement.Node) bool { return n.ID == h.id })
		current := s.Sound && s.Committed == o.committed && s.Last == s.Committed && len(s.Voters) == len(target)
		if rank < 0 && !s.Uninitialized || rank >= 0 && !current || s.Sequencer != (rank == 0) {
			return fmt.Sprintf("log %d is at %d, and %s, ranked %d, has %+v", o.shard, o.committed, h.name, rank, s)
		}
	}
	return ""
}

// coverage counts what the runs have reached, so that a simulator that has
// stopped exercising something cannot pass unnoticed.
type coverage struct {
	appends, reads, gaps, lostDisks, fullDisks            uint64
	elections, memberChanges, snapshots, rewrites, damage uint64
}

// count takes in a process's counters, once it has done all that it will.
func (w *world) count(p *process) {
	n := p.Status().Counters
	if n.Disagreements > 0 && !w.spoiled {
		w.failf("%s saw a disagreement where there was none", p.host.name)
	}
	w.reached.merge(coverage{elections: n.Elections, memberChanges: n.MemberChanges, snapshots: n.Snapshots, rewrites: n.Rewrites, damage: n.Damage})
}

func (c *coverage) fields() []*uint64 {
	return []*uint64{&c.appends, &c.reads, &c.gaps, &c.lostDisks, &c.fullDisks, &c.elections, &c.memberChanges, &c.snapshots, &c.rewrites, &c.damage}
}

func (c *coverage) isComplete() bool {
	return !slices.ContainsFunc(c.fields(), func(n *uint64) bool { return *n == 0 })
}

func (c *coverage) merge(o coverage) {
	for i, field := range c.fields() {
		*field += *o.fields()[i]
	}
}
