//go:build linux

package nemesis

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"
)

// These faults are for a cluster that codes its blobs. What is young or small still has three copies,
// so only coded blobs are promised to outlast several hosts. The faults keep within that.

// awaitCoded waits until every blob node holds fragments and calls a step safe, and returns the scheme's parity.
func (s *strike) awaitCoded() (parity int) {
	s.err = errors.Join(s.err, until(time.Now().Add(stepTimeout), func() error {
		for _, n := range s.nodes {
			if n.Role != "blob" {
				continue
			}
			status, err := s.status(n.Member)
			d := status.Detail
			if err != nil || d.Unsafe != "" || d.Fragments[d.Coding] == 0 || len(d.Fragments) > 1 {
				return errors.Join(fmt.Errorf("%s codes by %q, has fragments %v, and %s", n.Name, d.Coding, d.Fragments, d.Unsafe), err)
			}
			_, _ = fmt.Sscanf(d.Coding, "%d+%d", new(int), &parity)
		}
		return nil
	}))
	return parity
}

// sum adds a counter up over the running nodes of a role.
func (s *strike) sum(role, series string) (total float64) {
	for _, n := range s.nodes {
		if n.Role == role && n.alive() {
			total += s.metrics(n.Member, replyTimeout)[series]
		}
	}
	return total
}

// emptyCaches restarts the query nodes on empty disks, so that answers must come from the blob nodes.
func (s *strike) emptyCaches() {
	nodes := s.role("query")
	s.stop(syscall.SIGKILL, nodes...)
	for _, n := range nodes {
		s.err = errors.Join(s.err, n.wipe())
	}
	s.startAll(nodes)
}

// codedVictims picks as many blob nodes as a stripe can spare. They are of one zone, which has only one copy of what is not coded.
func (s *strike) codedVictims() []*node {
	if s.zones == nil {
		s.err = s.giveZones()
	}
	s.err = errors.Join(s.err, until(time.Now().Add(stepTimeout), s.survivingAZone))
	parity, zone := s.awaitCoded(), oneOf(s.rng, zoneNames...)
	if s.err != nil {
		return nil
	}
	return s.aim(atMost(parity, slices.DeleteFunc(s.role("blob"), func(n *node) bool { return s.zones[n.Host] != zone }))...)
}

// loseCodedHosts has clients served from cold caches without those hosts, which return empty. It took effect if reads were rebuilt.
func (s *strike) loseCodedHosts() func() bool {
	lost := s.codedVictims()
	heal := s.kill(lost)
	for _, n := range lost {
		s.err = errors.Join(s.err, n.wipe())
	}
	s.emptyCaches()
	s.err = errors.Join(s.err, s.clients.AwaitServiceDuringFault())
	bit := s.sum("query", "blob_client_degraded_reads_total") > 0
	return func() bool { return heal() && bit }
}

// damageFragments flips bits under those hosts as they run. It took effect if they found fragments damaged.
func (s *strike) damageFragments() func() bool {
	const found = "blob_damaged_fragments_total"
	victims := s.codedVictims()
	before := s.sum("blob", found)
	for _, n := range victims {
		n.flipBits(s.rng, 1, 300)
	}
	s.emptyCaches()
	s.err = errors.Join(s.err, s.clients.AwaitServiceDuringFault(), s.awaitScrub(time.Now().Add(stepTimeout)))
	bit := s.sum("blob", found) > before
	return func() bool { return bit }
}

// cutPowerInCoding kills every node while one blob node's fragments are late, until that has left a stripe half written.
// A kill keeps what was not synced. The tests of internal/blob/blobserver drop that too.
func (s *strike) cutPowerInCoding() func() bool {
	const tries, resumed = 12, "blob_supplied_fragments_total:resumed"
	bit := false
	for range tries {
		s.awaitCoded()
		if s.err != nil || bit {
			break
		}
		late := s.aim(s.role("blob")[0])[0].number
		hasten := s.net.add(&trouble{delay: 400 * time.Millisecond, affects: func(_, to int) bool { return to == late }})
		time.Sleep(s.hold)
		restart := s.kill(s.nodes)
		hasten()
		restart()
		s.awaitCoded()
		bit = s.sum("blob", resumed) > 0
		s.err = errors.Join(s.err, s.clients.AwaitServiceDuringFault())
	}
	return func() bool { return bit }
}
