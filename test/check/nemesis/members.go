//go:build linux

package nemesis

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"
)

// This file plays the operator of docs/operations.md, "Add, drain and replace nodes".

// A step is one thing that the operator does or waits for. It is repeated until it succeeds.
type step func() error

// stepPatience is for steps that are taken while no fault is in force.
const stepPatience = 2 * time.Minute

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
	deadline := time.Now().Add(stepPatience)
	for ; first > 0 && until(deadline, steps[0]) == nil; first-- {
		steps = steps[1:]
	}
	s.unfinished = append(s.unfinished, steps...)
}

// admin makes a call about a node, on the first ingest node that takes it.
func (s *strike) admin(method string, n *node, suffix string) (err error) {
	for _, ingest := range s.nodes {
		if ingest.Role != "ingest" {
			continue
		}
		var body []byte
		if m := s.seenBy(ingest, n); method == "PUT" {
			body, _ = json.Marshal(map[string]string{"role": m.Role, "host": m.Host, "http": m.HTTP, "rpc": m.RPC, "postgres": m.Postgres}) // strings never fail
		}
		_, err = s.call(ingest.Member, method, "/v1/cluster/nodes/"+n.Name+suffix, body)
		if err == nil {
			break
		}
	}
	return err
}

func (s *strike) adding(n *node) step   { return func() error { return s.admin("PUT", n, "") } }
func (s *strike) draining(n *node) step { return func() error { return s.admin("POST", n, "/drain") } }
func (s *strike) removing(n *node) step { return func() error { return s.admin("DELETE", n, "") } }

// settling waits until all of a role's nodes are whole.
func (s *strike) settling(role string) step {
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
func (s *strike) successor(old *node) (*node, error) {
	n, err := s.newNode(old.Role, old.inRole, true)
	err = errors.Join(err, s.writeFiles())
	if err != nil {
		return nil, err
	}
	s.admit(s.aim(old, n)[1])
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
			s.adding(n), s.settling(role), s.draining(old), s.emptying(old), s.removing(old), s.retiring(old))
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
	sleepers := s.role("compactor")[:1]
	for _, n := range slices.Backward(s.nodes) {
		if n.Role == "ingest" && n.inRole > 0 { // the operator's calls go to the first
			sleepers = append(sleepers, n)
			break
		}
	}
	wake := s.pause(s.aim(sleepers...))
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
