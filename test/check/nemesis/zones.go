//go:build linux

package nemesis

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"
)

var zoneNames = []string{"x", "y", "z"}

// onAZone aims a fault at all the nodes of one zone, once the cluster says that it would survive that.
// Clients must be served while the fault lasts.
func onAZone(inject func(*strike, []*node) func() bool) func(*strike) func() bool {
	return func(s *strike) func() bool {
		if s.zones == nil {
			s.err = s.giveZones()
		}
		s.err = errors.Join(s.err, until(time.Now().Add(stepTimeout), s.survivingAZone))
		if s.err != nil {
			return func() bool { return false }
		}
		zone := oneOf(s.rng, zoneNames...)
		heal := inject(s, s.aim(slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return s.zones[n.Host] != zone })...))
		s.err = errors.Join(s.err, s.clients.AwaitServiceDuringFault())
		return heal
	}
}

// giveZones deals each role's nodes out to the zones, under load, and kills one of each role while the copies move.
func (s *strike) giveZones() error {
	s.zones = map[string]string{}
	for _, n := range s.nodes {
		s.zones[n.Host] = zoneNames[n.inRole%len(zoneNames)]
	}
	body, _ := json.Marshal(map[string]any{"zones": s.zones}) // strings never fail
	err := until(time.Now().Add(stepTimeout), func() error {
		_, err := s.callWithin(replyTimeout, s.role("ingest")[0].Member, "PUT", "/v1/cluster/zones", body)
		return err
	})
	time.Sleep(time.Duration(s.rng.Int64N(int64(time.Second))))
	s.kill(s.oneOfEach())()
	s.targets = nil
	return err
}

func (s *strike) survivingAZone() error {
	var status struct {
		Risk string `json:"zone_risk"`
	}
	text, err := s.get(s.role("query")[0].Member, "/v1/cluster")
	if err == nil {
		err = json.Unmarshal(text, &status)
	}
	if status.Risk != "" {
		return fmt.Errorf("the cluster says that %s", status.Risk)
	}
	return err
}

// loseZone destroys a zone's disks. Once the others have given it up, one of each role restarts. The zone returns empty.
func (s *strike) loseZone(zone []*node) func() bool {
	heal := s.kill(zone)
	for _, n := range zone {
		s.err = errors.Join(s.err, n.wipe())
	}
	time.Sleep(pledgesMade)
	for _, role := range Roles {
		s.kill(atMost(1, slices.DeleteFunc(s.role(role), func(n *node) bool { return slices.Contains(zone, n) })))()
	}
	return heal
}

// pledgesMade is longer than log nodes take to exchange pledges about a peer that is silent behind its proxy.
const pledgesMade = 15 * time.Second
