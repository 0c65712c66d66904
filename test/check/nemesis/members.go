//go:build linux

package nemesis

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"
)

// This file plays the operator of docs/operations/cluster.md, "Add, drain and replace nodes".

// A step is one thing that the operator does or waits for. It is repeated until it succeeds.
type step func() error

// stepTimeout is for steps that are taken while no fault is in force.
const stepTimeout = 2 * time.Minute

func perform(deadline time.Time, steps []step) error {
	for _, do := range steps {
		if err := until(deadline, do); err != nil {
			return err
		}
	}
	return nil
}

// begin takes the first steps now, so that the next fault meets their effects, and leaves the rest until it is healed.
// A step that fails here is left too, so that it counts against recovery if it never succeeds.
func (s *strike) begin(first int, steps ...step) {
	deadline := time.Now().Add(stepTimeout)
	for ; first > 0 && until(deadline, steps[0]) == nil; first-- {
		steps = steps[1:]
	}
	s.unfinished = append(s.unfinished, steps...)
}

// admin makes a call about a node, on the first ingest node that takes it.
func (s *strike) admin(method string, n *node, suffix string) (err error) {
	limit := replyTimeout
	if method == "DELETE" && n.paused {
		limit = 30 * time.Second // the ingest node first waits for a word from it
	}
	for _, ingest := range s.nodes {
		if ingest.Role != "ingest" {
			continue
		}
		var body []byte
		if m := s.seenBy(ingest, n); method == "PUT" {
			body, _ = json.Marshal(map[string]string{"role": m.Role, "host": m.Host, "zone": s.zones[m.Host], "http": m.HTTP, "rpc": m.RPC, "postgres": m.Postgres}) // strings never fail
		}
		_, err = s.callWithin(limit, ingest.Member, method, "/v1/cluster/nodes/"+n.Name+suffix, body)
		if err == nil {
			break
		}
	}
	return err
}

func (s *strike) adding(n *node) step   { return func() error { return s.admin("PUT", n, "") } }
func (s *strike) draining(n *node) step { return func() error { return s.admin("POST", n, "/drain") } }
func (s *strike) removing(n *node) step { return func() error { return s.admin("DELETE", n, "") } }

// converging waits until all of a role's nodes are whole.
func (s *strike) converging(role string) step {
	return func() error {
		for _, n := range s.nodes {
			if n.Role == role {
				if _, err := s.status(n.Member); err != nil {
					return err
				}
			}
		}
		return nil
	}
}

func (s *strike) emptying(n *node) step {
	return func() error {
		status, err := s.status(n.Member)
		if d := status.Detail; n.stores() && !d.Drained && (d.Replicas == nil || *d.Replicas > 0) {
			return errors.Join(fmt.Errorf("%s is not drained", n.Name), err)
		}
		return nil
	}
}

// retiring takes a node and its disk away for good.
func (s *strike) retiring(n *node) step {
	return func() error {
		s.stop(syscall.SIGKILL, n)
		n.Retired = true
		s.dismiss(n)
		s.clients.Follow(&s.Topology)
		return errors.Join(n.wipe(), s.writeFiles())
	}
}

// successor starts a new node on an empty folder, to take an old one's place.
func (s *strike) successor(old *node) (*node, error) { return s.newcomer(s.aim(old)[0], "") }

// newcomer starts a new node of another's role, on a given host or else on one of its own.
func (s *strike) newcomer(like *node, host string) (*node, error) {
	n, err := s.newNode(like.Role, like.inRole, true)
	if err != nil {
		return nil, err
	}
	n.Host = cmp.Or(host, n.Host)
	if s.zones != nil {
		s.zones[n.Host] = s.zones[like.Host]
	}
	if err := s.writeFiles(); err != nil {
		return nil, err
	}
	s.admit(s.aim(n)[0])
	s.start(n)
	s.clients.Follow(&s.Topology)
	return n, nil
}

// drain has a node of each role that can spare one hand its work to others, and then take it back.
func (s *strike) drain() func() bool {
	for _, n := range s.oneOfEach() {
		if s.draining(n)() == nil {
			s.unfinished = append(s.unfinished, s.adding(n))
		}
	}
	return func() bool { return len(s.unfinished) > 0 }
}

// replace adds a node to each role, and drains and removes another. The next fault comes just after
// one of those three calls. After the last, the old node is still running, and clients still call it.
func (s *strike) replace(roles ...string) func() bool {
	for _, role := range roles {
		old := s.role(role)[0]
		n, err := s.successor(old)
		s.err = errors.Join(s.err, err)
		if err != nil {
			break
		}
		s.begin(oneOf(s.rng, 1, 3, 3, 5),
			s.adding(n), s.converging(role), s.draining(old), s.emptying(old), s.removing(old), s.retiring(old))
	}
	return func() bool { return s.err == nil }
}

// removedNodesRunOn pauses an ingest node and a compactor while two blob nodes, which is a majority of
// some blobs' homes, are replaced. Both go on running, and one starts again on an empty folder. They are
// switched off only after the writers have woken with their old list, and must hold nothing by then.
func (s *strike) removedNodesRunOn() func() bool {
	olds := s.aim(atMost(2, s.role("blob"))...)
	if len(olds) < 2 {
		return func() bool { return false }
	}
	wake := s.pause(s.aim(slices.Concat(s.role("compactor")[:1], s.spare("ingest"))...))
	var steps []step
	for _, old := range olds {
		n, err := s.successor(old)
		if err != nil {
			s.err = err
			return wake
		}
		steps = append(steps, s.adding(n), s.draining(old), s.emptying(old), s.removing(old))
	}
	steps = append(steps, func() error {
		s.stop(syscall.SIGKILL, olds[0])
		defer s.start(olds[0])
		return olds[0].wipe()
	})
	s.begin(len(steps), steps...)
	for _, old := range olds {
		s.unfinished = append(s.unfinished, s.holdingNothing(old), s.retiring(old))
	}
	return func() bool {
		bit := wake()
		time.Sleep(s.hold)
		return bit
	}
}

// spare returns the last of a role's nodes, unless that is its only one. The operator's calls go to the first ingest node.
func (s *strike) spare(role string) []*node {
	nodes := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n.Role != role })
	return nodes[max(1, len(nodes)-1):]
}

func (s *strike) holdingNothing(n *node) step {
	return func() error {
		status, err := s.status(n.Member)
		if d := status.Detail; d.InSync == nil || d.Objects > 0 {
			return errors.Join(fmt.Errorf("%s was removed, and is not known to be empty", n.Name), err)
		}
		return nil
	}
}

// replaceDead loses a storage node for good, with no warning. The next fault comes before or after it is removed.
func (s *strike) replaceDead(role string) func() bool {
	old := s.role(role)[0]
	s.err = s.retiring(old)()
	n, err := s.successor(old)
	s.err = errors.Join(s.err, err)
	if err == nil {
		s.begin(s.rng.IntN(3), s.adding(n), s.removing(old))
	}
	return func() bool { return s.err == nil }
}

// leaving has the steps by which a running node goes for good.
func (s *strike) leaving(n *node) []step {
	return []step{s.draining(n), s.emptying(n), s.removing(n), s.retiring(n)}
}

// holdingData waits until a storage node has replicas or copies.
func (s *strike) holdingData(n *node) step {
	return func() error {
		status, err := s.status(n.Member)
		if d := status.Detail; d.Objects == 0 && (d.Replicas == nil || *d.Replicas == 0) {
			return errors.Join(fmt.Errorf("%s holds nothing", n.Name), err)
		}
		return nil
	}
}

// pauseAcrossChanges has a log node sleep, with an ingest and a query node, while two other log nodes are replaced
// one after the other. Of three, that leaves none that it knew. Half of the time it is removed too before it wakes.
// Otherwise it must become whole again. It wakes before any second fault, which could be a kill that makes it forget.
//
// The fault took effect if the node had replicas, both changes were finished, and it was still stopped after them.
func (s *strike) pauseAcrossChanges() func() bool {
	logs := s.role("log")
	if len(logs) < 3 || s.Replicas < 3 {
		return func() bool { return false }
	}
	sleeper, hadReplicas := logs[0], until(time.Now().Add(stepTimeout), s.holdingData(logs[0])) == nil
	wake := s.pause(s.aim(slices.Concat(logs[:1], s.spare("ingest"), s.spare("query"))...))
	var steps []step
	for _, old := range logs[:3] {
		n, err := s.successor(old)
		if err != nil {
			s.err = err
			return wake
		}
		steps = append(steps, s.adding(n))
		if old != sleeper {
			steps = append(steps, s.leaving(old)...)
		}
	}
	removed := s.rng.IntN(2) == 0
	if removed {
		steps = append(steps, s.removing(sleeper))
	}
	s.begin(len(steps), steps...)
	bit := hadReplicas && len(s.unfinished) == 0 && sleeper.isStopped()
	wake()
	if removed {
		s.unfinished = append(s.unfinished, s.retiring(sleeper))
	} else {
		s.unfinished = slices.Concat(s.unfinished, []step{s.converging("log")}, s.leaving(sleeper))
	}
	return func() bool { return bit }
}

// loseHost loses a host with all its disks at once: a node of each role, and a second log node and blob node.
// Those join it first, and two more join another host, where the cluster could be tempted to put a second copy meanwhile.
// Clients must be served without the host. It returns empty, and the nodes that joined leave again.
//
// The fault took effect if each of the host's storage nodes held data, and was running, when it was lost.
func (s *strike) loseHost() func() bool {
	if s.Replicas < 3 {
		return func() bool { return false }
	}
	var lost, joined []*node
	var steps []step
	for _, role := range []string{"log", "blob"} {
		for i, neighbour := range atMost(2, s.role(role)) {
			n, err := s.newcomer(neighbour, neighbour.Host)
			if err != nil {
				s.err = err
				return func() bool { return false }
			}
			joined, steps = append(joined, n), append(steps, s.adding(n))
			if i == 0 {
				lost = append(lost, s.aim(neighbour)[0], n)
			}
		}
	}
	for _, n := range lost {
		steps = append(steps, s.holdingData(n))
	}
	steps = append(steps, s.converging("log"), s.converging("blob"))
	s.begin(len(steps), steps...)
	if len(s.unfinished) > 0 {
		return func() bool { return false } // with copies still missing, the loss would be beyond the failure model
	}
	for _, role := range Roles[2:] {
		lost = append(lost, s.aim(s.spare(role)...)...)
	}
	bit := !slices.ContainsFunc(lost, func(n *node) bool { return !n.alive() })
	s.stop(syscall.SIGKILL, lost...)
	for _, n := range lost {
		s.err = errors.Join(s.err, n.wipe())
	}
	time.Sleep(hostGivenUp)
	s.err = errors.Join(s.err, s.clients.AwaitServiceDuringFault())
	s.unfinished = []step{s.converging("log"), s.converging("blob")}
	for _, n := range joined {
		s.unfinished = append(s.unfinished, s.leaving(n)...)
	}
	return func() bool {
		s.startAll(lost)
		return bit
	}
}

// hostGivenUp is longer than nodes with --hurry take to give a silent peer up, and to look for another place for its copies.
const hostGivenUp = 12 * time.Second
