package api

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
)

const zonesPath = "/v1/node/zones"

// Zones returns the hosts' zones as a node knows them, or none if it does not answer.
func (n *Nodes) Zones(ctx context.Context, m cluster.Member, adminToken string) (zones cluster.Zones) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if body, err := n.call(ctx, http.MethodGet, m, zonesPath, adminToken); err != nil || json.Unmarshal(body, &zones) != nil {
		return nil
	}
	return zones
}

func (s *server) putZones(r *http.Request) (any, error) {
	var body struct {
		Zones cluster.Zones `json:"zones"`
	}
	if err := readJSON(r, &body); err != nil {
		return nil, err
	}
	return done{}, s.admin.SetZones(r.Context(), body.Zones)
}

// zoneRisk is cluster.ZoneRisk for a running cluster, whose copies may not be where they belong.
func zoneRisk(nodes []memberStatus, replicas int) string {
	var active []cluster.Member
	for _, n := range nodes {
		if n.Status == control.Active {
			active = append(active, n.Member.Member)
		}
	}
	if risk := cluster.ZoneRisk(active, replicas); risk != "" || len(cluster.ZonesOf(active)) == 0 {
		return risk
	}
	for _, n := range nodes {
		if !n.Ready {
			return fmt.Sprintf("the loss of a zone may not be survived while %s in zone %s is not ready", n.Name, n.Zone)
		}
	}
	for _, n := range nodes {
		if n.Unsafe != "" && n.Role.Stores() {
			return "the loss of a zone may not be survived until all copies are where they belong"
		}
	}
	return ""
}
