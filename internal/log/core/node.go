// Package core is the replication protocol of one log node, for all the logs
// that it holds. It starts no goroutine and reads no clock or socket: a driver
// feeds it frames, ticks and finished writes, and calls Write and Flush. The
// server and the simulator are the two drivers. docs/internals/log.md explains the protocol.
//
// The protocol is multi-group Raft, with pre-vote, read index, leadership transfer,
// learners and single-server changes of voters. Its leader is called the sequencer, a
// term an epoch, an index a position, and the leader's first no-op entry the seal.
//
// It departs from Raft in not trusting disks. Raft assumes that a replica never forgets
// what it has fsynced. Here a replica may start on an empty disk or an old copy, so it
// first recovers what it may have promised from its peers, much as in Viewstamped
// Replication: see restart.go. invariants.go states what always holds.
package core

import (
	"fmt"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/placement"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
	"github.com/lanternwatch/shardlog/internal/log/wal"
	"github.com/lanternwatch/shardlog/internal/topology"
)

// Node is one log node. It is not safe for concurrent use.
type Node struct {
	cfg Config
	wal *wal.Log
	now Ticks
	// clocks is for stamps and the agreed time. No timer goes by it.
	clocks clocks

	self      *peer
	peers     []*peer // in order of discovery, without self
	peersByID map[placement.NodeID]*peer
	// membersRead is false until SetMembers. The founders, which stand in, may be long out of date.
	membersRead bool
	rule        topology.Rule
	// targets and targetsAmong are kept for allTargets.
	targets      []voters
	targetsAmong voters

	// replicas is indexed by slot, and is nil where this node has never heard of the log.
	replicas      []*replica
	timers        []*replica   // those with a timer set
	stopped       []int        // the slots of those with a stop
	dirty         []*replica   // sequencers with work for Flush
	proposing     []*sequencer // with entries for Write
	proposedBytes int
	unhurried     unhurried
	unsynced      []unsyncedTail
	soleCampaigns []soleCampaign
	rounds        uint64
	frames        uint64 // received, by which news of runs is put in order
	heardOf       int    // the slots that lacksLogs has passed
	learners      int

	talking []*Session // with replies to send
	slow    []*Session // with reads that wait for the client to catch up
	// deferredReads wait for a turn at the disk. Each session's limit on requests bounds them.
	deferredReads []request
	// slowInspections counts the answers that are being built in the background.
	slowInspections int

	space    space
	sweep    sweep
	slowness slowness
	// hasFounded is set once isFounding has been false.
	hasFounded bool
	thrift     thrift
	seen       seen
	// vouched is an operator's word that the disk which this run opened is not an old copy.
	vouched bool
	// answering is the nodes that answered when it was given. The operator's word is that the rest were stopped.
	answering voters
	pledges   uint64 // given or taken over by this run
	givenUp   int    // replicas
	// cachedBytes and uncommittedBytes add up the entries in memory.
	cachedBytes, uncommittedBytes int
	chunkReads                    map[wal.Ref]*chunkRead
	lastChunk                     loadedChunk
	counters                      Counters

	// Scratch space, valid within one call.
	messages   []message
	requests   []protocol.Request
	entries    []entry
	candidates []placement.Node
	memberList voters
	buf        []byte
}

// unsyncedTail is a sequencer's own copy of its entries on the way to disk.
type unsyncedTail struct {
	ticket  wal.Ticket
	seq     *sequencer
	through logtypes.Position
}

func newNode(cfg Config) (*Node, error) {
	if err := checkCluster(cfg.Cluster); err != nil {
		return nil, err
	}
	n := &Node{cfg: cfg, replicas: make([]*replica, cfg.Cluster.Shards+1), space: newSpace(), chunkReads: map[wal.Ref]*chunkRead{}}
	n.self = &peer{id: placement.IDOf(cfg.Name), alive: true}
	n.peersByID = map[placement.NodeID]*peer{n.self.id: n.self}
	n.place(cfg.Cluster.Founders)
	if cfg.MemberList != nil {
		n.setMemberList(cfg.MemberList)
	}
	return n, nil
}

// setMemberList notes which nodes may hold logs. Unlike SetMembers, it places no replicas on them.
func (n *Node) setMemberList(memberList []log.Member) {
	var named voters
	for _, m := range memberList {
		p := n.peer(placement.IDOf(m.Name))
		p.name, p.addr, p.host, p.zone, named = m.Name, m.Addr, m.Host, m.Zone, append(named, p)
	}
	changed := false
	for _, p := range append(voters{n.self}, n.peers...) {
		changed = changed || p.mayHoldLogs != named.has(p)
		p.mayHoldLogs = named.has(p)
	}
	if changed {
		n.each((*replica).restartRound)
	}
}

// Open reads a node's disk. Its replicas neither vote nor count until their
// peers have shown that the disk is not an old one.
func Open(cfg Config) (*Node, error) {
	n, err := newNode(cfg)
	if err != nil {
		return nil, err
	}
	n.self.incarnation = incarnation(max(cfg.Clock(), 1)) + n.incarnationSalt()
	n.self.lineage.process = uint32(n.self.incarnation)
	replay := n.newReplayer()
	n.wal, err = wal.Open(cfg.walOptions(), replay)
	if err != nil {
		return nil, err
	}
	replay.reportDamage()
	n.readClocks()
	n.each(replay.finish)
	n.measureSpace()
	return n, nil
}

// Format creates a founder's logs. It needs only Name, Cluster, Tuning and Dir.
func Format(cfg Config) error { return FormatWith(cfg, nil) }

// FormatWith is Format for logs that start from a given state, as after a restore. Every
// founder must be given the same.
func FormatWith(cfg Config, initial func(logtypes.Shard) log.Initial) error {
	n, err := newNode(cfg)
	if err != nil {
		return err
	}
	if !n.self.listed {
		return fmt.Errorf("%s is not a founder, and needs no formatting", cfg.Name)
	}
	if hosts := len(n.target(logtypes.Control)); hosts < cfg.Cluster.Replicas {
		return fmt.Errorf("%d replicas need log nodes on as many hosts, not %d", cfg.Cluster.Replicas, hosts)
	}
	n.wal, err = wal.Create(cfg.walOptions())
	if err != nil {
		return err
	}
	defer n.Close()
	for slot := range n.replicas {
		if voters := n.target(shardAt(slot)); voters.has(n.self) {
			r := n.replicaAt(slot)
			r.uninitialized, r.damaged, r.members = false, false, membership{voters: voters}
			if initial != nil {
				start := initial(r.shard)
				r.reset(state{
					commit: entryID{pos: start.Position}, commitTime: start.Time, trimmed: start.Position,
					members: r.members, machine: start.Machine,
				}, nil, start.Position, nil)
			}
			r.checkpoint()
		}
	}
	if b := n.wal.Take(); b != nil {
		return b.Write()
	}
	return nil
}

// Close releases the disk. No batch may be in Write.
func (n *Node) Close() error { return n.wal.Close() }

// slotOf numbers the logs from zero. The control log wraps round to come first.
func (n *Node) slotOf(shard logtypes.Shard) (slot int, exists bool) {
	slot = int(shard + 1)
	return slot, slot < len(n.replicas)
}

func shardAt(slot int) logtypes.Shard { return logtypes.Shard(slot) - 1 }

// replicaAt returns the slot's replica. A log that is not on this disk is
// uninitialized and never empty, since the disk may have been wiped.
func (n *Node) replicaAt(slot int) *replica {
	if n.replicas[slot] == nil {
		n.replicas[slot] = &replica{node: n, slot: slot, shard: shardAt(slot), uninitialized: true, damaged: true}
	}
	return n.replicas[slot]
}

func (n *Node) each(visit func(*replica)) {
	for _, r := range n.replicas {
		if r != nil {
			visit(r)
		}
	}
}

// SetMembers replaces the list of nodes that replicas are placed on. The list
// must have been read from the control log since this process started, and its
// version is the position of its last change there.
func (n *Node) SetMembers(members []log.Member, version logtypes.Position) {
	n.place(members)
	n.membersRead, n.self.membersVersion = true, version
	n.tellEveryone()
}

func (n *Node) place(members []log.Member) {
	n.setMemberList(members)
	n.rule, n.targets = log.RuleFor(members, n.cfg.Cluster.Replicas), nil
	for _, p := range n.peers {
		p.listed = false
	}
	n.self.listed = false
	for _, m := range members {
		p := n.peer(placement.IDOf(m.Name))
		p.listed, p.draining = true, m.Draining
	}
}

// Tick advances the node's timers by TickInterval.
func (n *Node) Tick() {
	n.assertInvariants()
	n.now++
	n.tickClocks()
	n.tickPeers()
	n.thrift.tick()
	n.tickStopped()
	n.tickTimers()
	n.tickSweep()
	n.tickSpace()
	n.remeasure()
	n.dropUntakenChunks()
}

func (n *Node) tickTimers() {
	count, kept := len(n.timers), 0
	for i := range count { // a timer that fires may append to n.timers
		r := n.timers[i]
		if r.due > n.now {
			n.timers[kept] = r
			kept++
			continue
		}
		r.timerSet = false
		r.onTimer()
	}
	n.timers = append(n.timers[:kept], n.timers[count:]...)
}

// Unwritten returns the bytes that Write would act on, and at least one if it has anything to do.
func (n *Node) Unwritten() int {
	bytes := n.proposedBytes - n.mayWait()
	if n.space.writing {
		return bytes
	}
	if n.space.rewrite != nil || n.wal.HasWork() {
		bytes += 1 + n.wal.Backlog()
	}
	return bytes
}

// Offer passes new entries to the followers ahead of the next Write.
func (n *Node) Offer() {
	for _, s := range n.proposing {
		if s.seq == s {
			s.writeTail()
		}
	}
	clear(n.proposing)
	n.proposing, n.proposedBytes, n.unhurried.bytes = n.proposing[:0], 0, 0
}

// Write passes new entries to the followers and to the disk together. How often
// to call it is the driver's trade between latency and fsyncs. If it returns a
// batch, the driver must write that without holding up the node, and then call Synced.
func (n *Node) Write() *wal.Batch {
	n.Offer()
	n.advanceRewrite()
	batch := n.wal.Take()
	if batch != nil {
		n.space.writing, n.space.writingSince = true, n.now
	}
	return batch
}

// Flush does the work that the calls since the last one have left, and sends what is ready.
func (n *Node) Flush() {
	for i := 0; i < len(n.dirty); i++ { // a flush may make its replica dirty again
		r := n.dirty[i]
		r.isDirty = false
		if r.seq != nil {
			r.seq.flush()
		}
	}
	n.dirty = n.dirty[:0]
	n.hedgeRounds()
	n.resumeDeferredReads()
	n.flushSessions()
	n.countBurst()
	n.checkHealth()
	n.flushPeers()
}

// Synced reports that the last batch from Write is durable.
func (n *Node) Synced() {
	n.wal.Done()
	n.space.writing, n.space.idleSince = false, n.now
	n.space.noteBatch(n.now - n.space.writingSince)
	n.counters.Syncs++
	ticket := n.wal.Synced()
	for _, p := range n.peers {
		p.releaseHeld(ticket)
	}
	done := 0
	for _, u := range n.unsynced {
		if u.ticket > ticket {
			break
		}
		done++
		if s := u.seq; s.replica.seq == s {
			s.synced = u.through
			s.advanceCommit()
		}
	}
	rest := copy(n.unsynced, n.unsynced[done:])
	clear(n.unsynced[rest:])
	n.unsynced = n.unsynced[:rest]
	n.resolveSoleCampaigns()
}
