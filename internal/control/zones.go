package control

import (
	"context"
	"maps"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/cluster"
)

// SetZones puts hosts in zones, all in one change of members, so that copies move once.
// No host may be left without one.
func (a *Admin) SetZones(ctx context.Context, zones cluster.Zones) error {
	prepare := func(ctx context.Context, r *record) error {
		if err := a.view.Sync(ctx); err != nil {
			return err
		}
		list := a.view.MemberList()
		r.MembersSeen = list.Version
		return checkZones(zones, hostZones(list.Members))
	}
	r := record{Op: opSetZones, Zones: zones}
	if err := prepare(ctx, &r); err != nil {
		return err
	}
	return a.submitFresh(ctx, r, prepare)
}

// Zones returns every host's zone, which may be empty.
func (v *View) Zones() cluster.Zones { return hostZones(v.Members()) }

// hostZones has every host that still has a member, with an empty zone if it is in none.
func hostZones(members []Member) cluster.Zones {
	zones := cluster.Zones{}
	for _, m := range members {
		if m.Status != Removed {
			zones[m.Host] = m.Zone
		}
	}
	return zones
}

func checkZones(given, present cluster.Zones) error {
	after := present.With(given)
	for _, host := range slices.Sorted(maps.Keys(after)) {
		if _, known := present[host]; !known {
			return apierr.New(apierr.NotFound, "no node has the host %.255q", host)
		}
		if after[host] == "" {
			return apierr.New(apierr.BadRequest, "%s needs a zone too", host)
		}
		if err := cluster.CheckZone(after[host]); err != nil {
			return apierr.New(apierr.BadRequest, "%w", err)
		}
	}
	return nil
}

func (m *Machine) setZones(pos logtypes.Position, r record) verdict {
	if !m.wouldChange(&r) {
		return verdict{}
	}
	if r.MembersSeen != m.MembersVersion {
		return membersChanged
	}
	m.Zones, m.MembersVersion = m.Zones.With(r.Zones), max(pos, m.MembersVersion+1)
	return verdict{}
}

// inZone gives a node that is being added its host's zone. Only a new host brings its own.
func inZone(m cluster.Member, old Member, others []Member) (cluster.Member, error) {
	zones := hostZones(others)
	switch zone, known := zones[m.Host]; {
	case old.Name != "":
		m.Zone = old.Zone
	case known && m.Zone != "" && m.Zone != zone:
		return m, apierr.New(apierr.Conflict, "%s has other nodes, which are not in zone %s: 'shardlog zones' moves a whole host", m.Host, m.Zone)
	case known:
		m.Zone = zone
	case m.Zone == "" && len(zones) > 0 && zones.Hosts()[""] == nil:
		return m, apierr.New(apierr.BadRequest, "the cluster has zones, so %s needs one: give --zone", m.Host)
	}
	return m, nil
}
