package cluster

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/topology"
)

// Zones has hosts' zones.
type Zones map[string]string

var zoneName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,62}$`)

// CheckZone checks a zone's name.
func CheckZone(zone string) error {
	if !zoneName.MatchString(zone) {
		return fmt.Errorf("zone %.80q must match %s", zone, zoneName)
	}
	return nil
}

// PairZones gives each host the zone at its index. There may be no zones at all.
func PairZones(hosts, zones []string) (Zones, error) {
	if len(zones) > 0 && len(zones) != len(hosts) {
		return nil, fmt.Errorf("there are %d hosts and %d zones: give one zone for each host, in the same order", len(hosts), len(zones))
	}
	paired := Zones{}
	for i, zone := range zones {
		if err := CheckZone(zone); err != nil {
			return nil, err
		}
		if other, twice := paired[hosts[i]]; twice && other != zone {
			return nil, fmt.Errorf("%s cannot be in both %s and %s", hosts[i], other, zone)
		}
		paired[hosts[i]] = zone
	}
	return paired, nil
}

// ZonesOf returns the zones of those members' hosts that have one.
func ZonesOf(members []Member) Zones {
	zones := Zones{}
	for _, m := range members {
		if m.Zone != "" {
			zones[m.Host] = m.Zone
		}
	}
	return zones
}

// With returns a changed copy.
func (z Zones) With(changes Zones) Zones {
	changed := Zones{}
	maps.Copy(changed, z)
	maps.Copy(changed, changes)
	return changed
}

// Hosts lists each zone's hosts in order.
func (z Zones) Hosts() map[string][]string {
	hosts := map[string][]string{}
	for _, host := range slices.Sorted(maps.Keys(z)) {
		hosts[z[host]] = append(hosts[z[host]], host)
	}
	return hosts
}

func (z Zones) String() string {
	var parts []string
	hosts := z.Hosts()
	for _, zone := range slices.Sorted(maps.Keys(hosts)) {
		parts = append(parts, fmt.Sprintf("%s (%s)", zone, strings.Join(hosts[zone], ", ")))
	}
	return strings.Join(parts, ", ")
}

// UsualCount returns how many nodes of a role these hosts get by default. The roles that handle
// events run on every host. Retention workers have little to do. A log node works under one lock, so a third
// of the hosts were too few, but all log nodes talk to each other, so their packets grow with the square of their number.
// See journal/runs/where-the-time-goes.md.
func (z Zones) UsualCount(role Role) (count int) {
	const fewInAZone = 3
	hostsForEach, few := map[Role]int{Log: 2, Retention: 3}[role]
	if !few {
		return len(z)
	}
	for _, hosts := range z.Hosts() {
		count += max(min(len(hosts), fewInAZone), (len(hosts)+hostsForEach-1)/hostsForEach)
	}
	return count
}

// ZoneRisk says why a cluster of these members would not survive the loss of a zone.
// It is empty if the cluster would, or has no zones.
func ZoneRisk(members []Member, replicas int) string {
	if len(ZonesOf(members)) == 0 {
		return ""
	}
	sites := map[Role][]topology.Site{}
	for _, m := range members {
		if m.Zone == "" {
			return fmt.Sprintf("the loss of a zone may not be survived: %s has no zone, which 'shardlog zones' can give it", m.Host)
		}
		sites[m.Role] = append(sites[m.Role], topology.Site{Host: m.Host, Zone: m.Zone})
	}
	if replicas == 1 {
		return "the loss of a zone would not be survived: there is only one copy of everything"
	}
	for _, role := range Roles {
		switch at := sites[role]; {
		case len(at) == 0: // as with a blob store
		case !slices.ContainsFunc(at, func(s topology.Site) bool { return s.Zone != at[0].Zone }):
			return fmt.Sprintf("the loss of zone %s would not be survived: it has every %s node, so add some in other zones", at[0].Zone, role)
		case role.Stores() && !topology.NewRule(replicas, at).SurvivesAZone():
			return fmt.Sprintf("the loss of a zone would not be survived: one has a majority of some %ss, so add %[1]s nodes until three zones have %d each", role, replicas/2)
		}
	}
	return ""
}
