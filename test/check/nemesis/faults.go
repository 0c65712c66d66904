//go:build linux

package nemesis

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"
)

// A kind is one way for things to go wrong.
type kind struct {
	name   string
	inject func(*strike) (heal func() (bit bool))
	// holds is how many times the usual time the fault lasts.
	holds int
	// damages marks faults that lose data. One waits for the repair of the last, which keeps within the failure model.
	damages bool
	// alone marks faults that are never added on top of another.
	alone     bool
	needsRoot bool
	// moves marks changes of membership. The moving is soon over, so a second fault always comes, and at once.
	moves bool
	// named marks faults that are injected only if they are asked for by name, which keeps the schedules of earlier seeds.
	named bool
	// late marks faults that come after the others in each round, which keeps the first round of earlier seeds.
	late bool
	// masked marks faults that a sound cluster may hide from its clients. They bite only on the cluster's own word.
	masked bool
}

var kinds = []kind{
	{name: "kill", inject: func(s *strike) func() bool { return s.kill(s.some()) }},
	{name: "kill-sequencer", inject: func(s *strike) func() bool { return s.kill(s.sequencer()) }},
	{name: "kill-all", inject: func(s *strike) func() bool { return s.kill(s.aim(s.nodes...)) }},
	{name: "pause", inject: func(s *strike) func() bool { return s.pause(s.some()) }},
	{name: "pause-sequencer", inject: func(s *strike) func() bool { return s.pause(s.sequencer()) }},
	{name: "long-pause", inject: func(s *strike) func() bool { return s.pause(s.oneOfEach()) }, holds: 9, alone: true},
	{name: "rolling-restart", inject: (*strike).rollingRestart, alone: true},
	{name: "drain", inject: (*strike).drain, holds: 2, alone: true},
	{name: "replace-log", inject: func(s *strike) func() bool { return s.replace("log") }, moves: true, alone: true},
	{name: "replace-blob", inject: func(s *strike) func() bool { return s.replace("blob") }, moves: true, alone: true},
	{name: "replace-workers", inject: func(s *strike) func() bool { return s.replace("query", "compactor", "retention") }, moves: true, alone: true},
	{name: "replace-dead-log", inject: func(s *strike) func() bool { return s.replaceDead("log") }, moves: true, damages: true},
	{name: "replace-dead-blob", inject: func(s *strike) func() bool { return s.replaceDead("blob") }, moves: true, damages: true},
	{name: "overload", inject: func(s *strike) func() bool { return s.clients.Flood(s.rng.Uint64()) }, alone: true},
	{name: "cut-minority", inject: func(s *strike) func() bool { return s.cut(s.oneOfEach(), true) }},
	{name: "cut-majority", inject: func(s *strike) func() bool { return s.cut(s.majority(), true) }},
	{name: "cut-sequencer", inject: (*strike).cutSequencer},
	{name: "cut-one-way", inject: func(s *strike) func() bool { return s.cut(s.oneOfEach(), false) }},
	{name: "cut-bridged", inject: (*strike).bridge},
	{name: "delay-and-loss", inject: (*strike).delay},
	{name: "clock-skew", inject: func(s *strike) func() bool { return s.skew(s.oneOfEach()) }, holds: 2, alone: true},
	{name: "empty-disk", inject: func(s *strike) func() bool { return s.damage((*node).wipe) }, damages: true},
	{name: "old-disk", inject: (*strike).oldDisk, damages: true},
	{name: "flipped-bits", inject: (*strike).flipBits, damages: true},
	{name: "full-disk", inject: func(s *strike) func() bool { return s.fullDisk((*node).fill) }, holds: 2, alone: true, needsRoot: true},
	{name: "slow-disk", inject: func(s *strike) func() bool { return s.tamper("delay_enter=700ms") }, alone: true, needsRoot: true},
	{name: "failing-disk", inject: func(s *strike) func() bool { return s.tamper("error=EIO:when=2+3") }, damages: true, needsRoot: true},
	{name: "passing-read-errors", inject: (*strike).passingReadErrors, damages: true, needsRoot: true, alone: true, late: true},
	{name: "removed-nodes-run-on", inject: (*strike).removedNodesRunOn, alone: true, late: true},
	{name: "pause-across-changes", inject: (*strike).pauseAcrossChanges, alone: true, late: true},
	{name: "lose-host", inject: (*strike).loseHost, damages: true, alone: true, late: true},
	{name: "power-cut-and-vouch", inject: (*strike).powerCutWithoutALogNode, alone: true, named: true},
	{name: "restart-beside-dead-log", inject: (*strike).restartBesideDeadLog, damages: true, named: true, masked: true},
	{name: "mixed-versions", inject: (*strike).mixVersions, alone: true, named: true, masked: true},
	{name: "pause-all", inject: func(s *strike) func() bool { return s.pause(s.aim(s.nodes...)) }, holds: 2, alone: true, named: true},
	{name: "clock-skew-beside-dead-log", inject: (*strike).skewBesideDeadLog, holds: 9, alone: true, named: true},
	{name: "write-flood", inject: func(s *strike) func() bool { return s.clients.FloodWrites(s.rng.Uint64()) }, alone: true, named: true},
	{name: "late-tries", inject: (*strike).lateTries, alone: true, named: true},
	{name: "kill-in-a-drop", inject: (*strike).killInADrop, alone: true, named: true},
	{name: "pause-with-backlog", inject: func(s *strike) func() bool { return s.pauseWithBacklog(false) }, holds: 9, alone: true, named: true},
	{name: "pause-at-start", inject: func(s *strike) func() bool { return s.pauseWithBacklog(true) }, holds: 9, alone: true, named: true},
	{name: "clock-skew-watched", inject: watchingTimes(func(s *strike) func() bool { return s.skew(s.oneOfEach()) }), holds: 2, alone: true, named: true},
	{name: "clock-skew-across-restarts", inject: watchingTimes((*strike).skewAcrossRestarts), holds: 9, alone: true, named: true},
	{name: "clock-skew-moves", inject: watchingTimes((*strike).moveSkew), holds: 2, alone: true, named: true},
	{name: "clock-step", inject: watchingTimes(func(s *strike) func() bool {
		return s.stepClocks(s.oneOfEach(), 5*time.Hour, -5*time.Hour)
	}), alone: true, named: true, masked: true},
	{name: "clock-step-majority", inject: watchingTimes(func(s *strike) func() bool {
		logs := s.role("log")
		return s.stepClocks(s.aim(logs[:len(logs)/2+1]...), -5*time.Hour)
	}), alone: true, named: true, masked: true},
	{name: "kill-zone", inject: onAZone((*strike).kill), alone: true, named: true},
	{name: "pause-zone", inject: onAZone((*strike).pause), alone: true, named: true},
	{name: "cut-zone", inject: onAZone(func(s *strike, zone []*node) func() bool { return s.cut(zone, true) }), alone: true, named: true},
	{name: "lose-zone", inject: onAZone((*strike).loseZone), damages: true, alone: true, named: true},
	{name: "lose-coded-hosts", inject: (*strike).loseCodedHosts, damages: true, alone: true, named: true, masked: true},
	{name: "damaged-fragments", inject: (*strike).damageFragments, damages: true, alone: true, named: true, masked: true},
	{name: "power-cut-in-coding", inject: (*strike).cutPowerInCoding, damages: true, alone: true, named: true},
	{name: "damaged-copies", inject: (*strike).damageEveryCopy, damages: true, alone: true, named: true},
	{name: "starved-flood", inject: (*strike).starveInAFlood, alone: true, named: true},
	{name: "full-host", inject: func(s *strike) func() bool {
		return s.loadMachine(&full, "ingest_relieved", "ingest")
	}, holds: 2, alone: true, named: true, masked: true},
	{name: "robbed-host", inject: func(s *strike) func() bool {
		return s.loadMachine(&robbed, "node_slow", "query", "ingest")
	}, holds: 2, alone: true, named: true, masked: true},
}

// A strike is one fault as it is injected.
type strike struct {
	*Cluster
	rng     *rand.Rand
	hold    time.Duration
	clients Clients
	// unfinished is what the operator has yet to do once all faults are healed.
	unfinished []step
	// targets and err are for the record.
	targets []string
	err     error
}

func oneOf[T any](rng *rand.Rand, options ...T) T { return options[rng.IntN(len(options))] }

func (s *strike) aim(nodes ...*node) []*node {
	for _, n := range nodes {
		s.targets = append(s.targets, n.Name)
	}
	return nodes
}

// role returns a role's nodes in random order.
func (s *strike) role(role string) []*node {
	nodes := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n.Role != role })
	s.rng.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

// some picks any number of one role's nodes, or a few of all roles.
func (s *strike) some() []*node {
	if s.rng.IntN(3) == 0 {
		return s.oneOfEach()
	}
	nodes := s.role(oneOf(s.rng, Roles[:]...))
	return s.aim(nodes[:1+s.rng.IntN(len(nodes))]...)
}

// oneOfEach picks a node of each role, and in a large cluster a tenth of those that store nothing.
func (s *strike) oneOfEach() (picked []*node) {
	for _, role := range Roles {
		nodes := s.role(role)
		if len(nodes) == 0 {
			continue // S3 stands in for blob nodes
		}
		first := slices.IndexFunc(nodes, (*node).proxied)
		nodes[0], nodes[first] = nodes[first], nodes[0]
		picked = append(picked, nodes[0])
		if !nodes[0].stores() {
			picked = append(picked, nodes[1:max(1, len(nodes)/10)]...)
		}
	}
	return s.aim(picked...)
}

// majority picks most storage nodes, which leaves every client with the minority.
func (s *strike) majority() []*node {
	var picked []*node
	for _, role := range oneOf(s.rng, []string{"log"}, []string{"blob"}, []string{"log", "blob"}) {
		nodes := s.role(role)
		picked = append(picked, atMost(len(nodes)/2+1, nodes)...)
	}
	return s.aim(picked...)
}

// atMost returns the first few of some nodes. There are no blob nodes where S3 stands in for them.
func atMost(count int, nodes []*node) []*node { return nodes[:min(count, len(nodes))] }

// sequencer picks the log node that leads the most logs.
func (s *strike) sequencer() []*node {
	logs := s.role("log")
	best, most := logs[0], 0
	for _, n := range logs {
		if n.alive() && !n.paused {
			if status, _ := s.status(n.Member); status.Detail.Sequencers > most {
				best, most = n, status.Detail.Sequencers
			}
		}
	}
	return s.aim(best)
}

// minority picks as many log and blob nodes as may lose their disks together, and a query node.
func (s *strike) minority() []*node {
	return s.aim(slices.Concat(s.role("log")[:s.Replicas/2], atMost(s.Replicas/2, s.role("blob")), s.role("query")[:1])...)
}

func (s *strike) startAll(nodes []*node) {
	for _, n := range nodes {
		s.start(n)
	}
}

func (s *strike) kill(nodes []*node) func() bool {
	bit := s.stop(syscall.SIGKILL, nodes...)
	return func() bool { s.startAll(nodes); return bit }
}

func (s *strike) pause(nodes []*node) func() bool {
	signal := func(sig syscall.Signal) (any bool) {
		for _, n := range nodes {
			if n.alive() && n.process.Signal(sig) == nil {
				any, n.paused = true, sig == syscall.SIGSTOP
			}
		}
		return any
	}
	bit := signal(syscall.SIGSTOP)
	return func() bool { signal(syscall.SIGCONT); return bit }
}

// starveInAFlood lets the ingest nodes run only for moments while they are flooded. It took effect if they narrowed their windows, and refused batches for that.
func (s *strike) starveInAFlood() func() bool {
	const stopped, running, refusals = 1200 * time.Millisecond, 40 * time.Millisecond, "ingest_narrowed_refusals_total"
	nodes, before := s.aim(s.role("ingest")...), s.sum("ingest", refusals)
	endFlood := s.clients.FloodWrites(s.rng.Uint64())
	for end := time.Now().Add(15 * time.Second); time.Now().Before(end); time.Sleep(running) {
		wake := s.pause(nodes)
		time.Sleep(stopped)
		wake()
	}
	bit := s.sum("ingest", refusals) > before
	return func() bool { return endFlood() && bit }
}

// rollingRestart restarts each node as soon as the last is ready. Of a large role it takes the first few.
func (s *strike) rollingRestart() func() bool {
	for _, n := range s.nodes {
		if n.inRole < proxiedPerRole/2 {
			s.stop(syscall.SIGTERM, s.aim(n)...)
			s.start(n)
			_ = until(time.Now().Add(20*time.Second), func() error { _, err := s.status(n.Member); return err }) // judged after the healing
		}
	}
	return func() bool { return true }
}

func members(nodes []*node) map[int]bool {
	set := map[int]bool{}
	for _, n := range nodes {
		set[n.number] = true
	}
	return set
}

// cut parts some nodes from the rest, in both directions or in one.
func (s *strike) cut(nodes []*node, bothWays bool) func() bool {
	side, outward := members(nodes), s.rng.IntN(2) == 0
	return s.net.add(&trouble{cut: true, affects: func(from, to int) bool {
		return side[from] != side[to] && (bothWays || side[from] == outward)
	}})
}

// cutSequencer parts a sequencer from the other log nodes. Half of the other roles'
// nodes stay with it, so that a stale one has readers to mislead.
func (s *strike) cutSequencer() func() bool {
	leader := s.sequencer()[0]
	side, all := map[int]bool{leader.number: true}, s.all
	isRole := func(number int, roles ...string) bool {
		return number >= 0 && number < len(all) && slices.Contains(roles, all[number].Role)
	}
	for _, n := range s.nodes {
		side[n.number] = side[n.number] || !n.stores() && n.inRole%2 == 0
	}
	return s.net.add(&trouble{cut: true, affects: func(from, to int) bool {
		return side[from] != side[to] && isRole(from, "log", "query") && isRole(to, "log", "query") ||
			side[from] != side[to] && (from == leader.number || to == leader.number) && !isRole(from, "blob") && !isRole(to, "blob")
	}})
}

// bridge makes two sides that can't reach each other, and one node of each role that reaches both.
func (s *strike) bridge() func() bool {
	side := map[int]int{}
	for _, role := range Roles {
		nodes := s.role(role)
		for i, n := range nodes[min(1, len(nodes)):] {
			side[n.number] = 1 - i%2*2
		}
	}
	return s.net.add(&trouble{cut: true, affects: func(from, to int) bool { return side[from]*side[to] < 0 }})
}

func (s *strike) delay() func() bool {
	slow := members(oneOf(s.rng, s.oneOfEach, func() []*node { return s.nodes })())
	return s.net.add(&trouble{
		delay: oneOf(s.rng, 20*time.Millisecond, 100*time.Millisecond, 400*time.Millisecond), loss: oneOf(s.rng, 0.01, 0.1),
		affects: func(from, to int) bool { return slow[from] || slow[to] },
	})
}

// skew restarts nodes with clocks that are hours ahead or behind, and later with true ones.
func (s *strike) skew(nodes []*node) func() bool {
	set := func(offset func() time.Duration) {
		s.stop(syscall.SIGKILL, nodes...)
		for _, n := range nodes {
			n.offset = offset()
		}
		s.startAll(nodes)
	}
	set(func() time.Duration { return time.Duration(oneOf(s.rng, -1, 1, 1)*(2+s.rng.IntN(7))) * time.Hour })
	return func() bool { set(func() time.Duration { return 0 }); return true }
}

// skewBesideDeadLog leaves the logs without a majority of good clocks, so that stamps may stand still.
func (s *strike) skewBesideDeadLog() func() bool {
	logs := s.role("log")
	setRight := s.skew(s.aim(logs[0]))
	_ = until(time.Now().Add(20*time.Second), func() error { _, err := s.status(logs[0].Member); return err }) // judged after the healing
	revive := s.kill(s.aim(logs[1]))
	return func() bool {
		bit := revive()
		_ = until(time.Now().Add(20*time.Second), func() error { _, err := s.status(logs[1].Member); return err })
		return setRight() && bit
	}
}

// damage kills a minority, and spoils their disks before they come back.
func (s *strike) damage(spoil func(*node) error) func() bool {
	nodes := s.minority()
	s.stop(syscall.SIGKILL, nodes...)
	for _, n := range nodes {
		s.err = errors.Join(s.err, spoil(n))
	}
	return s.comeBack(nodes)
}

// comeBack restarts nodes at once half of the time, so that they meet whatever fault comes next.
func (s *strike) comeBack(nodes []*node) func() bool {
	if s.rng.IntN(2) == 0 {
		s.startAll(nodes)
	}
	return func() bool { s.startAll(nodes); return true }
}

// oldDisk copies disks, and puts the copies back after the nodes have acknowledged
// more. Meanwhile another node of each role is cut off, so that they hold needed copies.
func (s *strike) oldDisk() func() bool {
	nodes := s.minority()
	s.stop(syscall.SIGKILL, nodes...)
	for _, n := range nodes {
		s.err = errors.Join(s.err, n.save())
	}
	s.startAll(nodes)
	time.Sleep(s.hold)
	others := slices.DeleteFunc(slices.Concat(s.role("log")[:1], atMost(1, s.role("blob"))), func(n *node) bool { return slices.Contains(nodes, n) })
	reconnect := s.cut(others, true)
	time.Sleep(s.hold)
	s.stop(syscall.SIGKILL, nodes...)
	for _, n := range nodes {
		s.err = errors.Join(s.err, n.rollBack())
	}
	s.startAll(nodes)
	reconnect()
	return func() bool { return true }
}

// restartBesideDeadLog kills a log node, and later restarts a second on its own disk, an old one or an empty one.
// Clients must be served before the first returns. Behind a proxy a dead node refuses no connection, so its peers take 10 s to give it up.
func (s *strike) restartBesideDeadLog() func() bool {
	nodes := s.aim(s.role("log")[:2]...)
	dead, restarted := nodes[0], nodes[1]
	s.stop(syscall.SIGKILL, restarted)
	s.err = restarted.save()
	s.start(restarted)
	s.err = errors.Join(s.err, s.AwaitRepair(stepTimeout))
	bit := s.stop(syscall.SIGKILL, dead)
	time.Sleep(pledgesMade)
	held, _ := s.status(restarted.Member) // it is not whole
	bit = bit && held.Detail.Replicas != nil && *held.Detail.Replicas > 0
	bit = s.stop(oneOf(s.rng, syscall.SIGKILL, syscall.SIGTERM), restarted) && bit
	spoil := oneOf(s.rng, nil, restarted.rollBack, restarted.wipe)
	if spoil != nil {
		s.err = errors.Join(s.err, spoil())
	}
	s.start(restarted)
	if spoil != nil && s.Replicas <= 3 { // such a disk does not name the holder of its pledges; five replicas need none
		s.err = errors.Join(s.err, until(time.Now().Add(stepTimeout), s.vouching))
	}
	s.err = errors.Join(s.err, s.clients.AwaitService())
	// No request need fail, so the nodes must tell that the logs were served without the first.
	bit = bit && !dead.alive() && slices.ContainsFunc(s.nodes, func(n *node) bool {
		status, _ := s.status(n.Member)
		return slices.Contains(status.Detail.Unreachable, dead.Name)
	})
	return func() bool {
		s.start(dead)
		return bit
	}
}

// flipBits damages files under running nodes, and then restarts them, so that they also have to start from those files.
func (s *strike) flipBits() func() bool {
	nodes, flipped := s.minority(), 0
	for _, n := range nodes {
		flipped += n.flipBits(s.rng, 4, oneOf(s.rng, 1, 3, 30))
	}
	time.Sleep(s.hold / 2)
	s.stop(syscall.SIGKILL, nodes...)
	heal := s.comeBack(nodes)
	return func() bool { return heal() && flipped > 0 }
}

func (s *strike) fullDisk(fill func(*node) (free func() error, err error)) func() bool {
	var nodes []*node
	var frees []func() error
	for _, n := range s.nodes {
		if n.mounted && (n.inRole == 0 || s.rng.IntN(2) == 0) {
			free, err := fill(n)
			s.err = errors.Join(s.err, err)
			if err == nil {
				nodes, frees, n.mayExit = append(nodes, s.aim(n)...), append(frees, free), true
			}
		}
	}
	saysFull := func(n *node) bool { status, _ := s.status(n.Member); return status.Detail.DiskFull }
	// A second fault may have the nodes down by the time that this one is healed, so they are asked throughout.
	healing, said := make(chan struct{}), make(chan bool)
	go func() {
		for !slices.ContainsFunc(nodes, saysFull) {
			select {
			case <-healing:
				said <- slices.ContainsFunc(nodes, saysFull)
				return
			case <-time.After(250 * time.Millisecond):
			}
		}
		said <- true
	}()
	return func() bool {
		close(healing)
		bit := <-said || slices.ContainsFunc(nodes, (*node).isFull)
		for _, free := range frees {
			s.err = errors.Join(s.err, free())
		}
		return bit
	}
}

func (s *strike) tamper(how string) func() bool {
	var stops []func() bool
	for _, n := range slices.Concat(s.sequencer(), s.aim(atMost(1, s.role("blob"))...)) {
		stop, err := n.tamper("fsync,fdatasync", how)
		if err != nil {
			s.err = fmt.Errorf("start strace: %w", err)
			continue
		}
		stops, n.mayExit = append(stops, stop), true
	}
	return func() (bit bool) {
		for _, stop := range stops {
			bit = stop() || bit
		}
		return bit
	}
}

// passingReadErrors has one blob node miss some writes and a second lose its disk, while the reads
// of all the others fail. So for a while the only copies of those writes are ones that can't be read.
func (s *strike) passingReadErrors() func() bool {
	nodes := s.aim(s.role("blob")...)
	if len(nodes) < 3 || s.Replicas < 3 {
		return func() bool { return false }
	}
	absent, wiped := nodes[0], nodes[1]
	s.stop(syscall.SIGKILL, absent)
	time.Sleep(s.hold)
	s.stop(syscall.SIGKILL, wiped)
	s.err = wiped.wipe()
	var stops []func() bool
	for _, n := range nodes[2:] {
		stop, err := n.tamper("pread64", "error=EIO")
		if err != nil {
			s.err = fmt.Errorf("start strace: %w", err)
			continue
		}
		stops = append(stops, stop)
	}
	time.Sleep(s.hold) // for the scrub to flag them
	s.startAll(nodes[:2])
	time.Sleep(s.hold)
	return func() (bit bool) {
		for _, stop := range stops {
			bit = stop() || bit
		}
		return bit
	}
}
