package api

import (
	"cmp"
	"net/http"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/quota"
)

// done is the reply of a call that has nothing more to say.
type done struct{}

type tenantReply struct {
	Name string `json:"name"`
	// Limits has those that the admin has set, and InForce the defaults too.
	Limits  quota.Limits `json:"limits"`
	InForce quota.Limits `json:"limits_in_force"`
}

func (s *server) tenantReplyOf(t control.Tenant, ingestBudget int64) tenantReply {
	limits := t.Limits
	if s.LimitsWithin != nil {
		limits = s.LimitsWithin(ingestBudget)(limits)
	}
	return tenantReply{t.Name, t.Limits, limits.InForce()}
}

const drainRoute = "POST /v1/cluster/nodes/{node}/drain"

func (s *server) routeAdminWrites() {
	s.handleAdmin("PUT /v1/tenants/{tenant}", s.putTenant)
	s.handleAdmin("DELETE /v1/tenants/{tenant}", s.dropTenant)
	s.handleAdmin("PUT /v1/cluster/nodes/{node}", s.addNode)
	s.handleAdmin(drainRoute, func(r *http.Request) (any, error) {
		return done{}, s.admin.Retire(r.Context(), r.PathValue("node"), control.Draining)
	})
	s.handleAdmin("DELETE /v1/cluster/nodes/{node}", s.removeNode)
	s.handleAdmin("PUT /v1/cluster/zones", s.putZones)
	s.handleAdmin(finalizeRoute, s.finalizeUpgrade)
	s.handleAdmin("POST /v1/cluster/recovery", s.recoverLogs)
}

func (s *server) routeAdminReads() {
	s.handleAdmin("GET /v1/tenants", s.listTenants)
	s.handleAdmin("GET /v1/cluster", func(r *http.Request) (any, error) { return s.operator.Status(r.Context()) })
	s.handleTenantAdmin("GET /v1/audit", s.listAudit)
}

func (s *server) putTenant(r *http.Request) (any, error) {
	var change quota.Change
	if err := readJSON(r, &change); err != nil {
		return nil, err
	}
	t, err := s.admin.PutTenant(r.Context(), r.PathValue("tenant"), change)
	return s.tenantReplyOf(t, s.MemoryBytes), err
}

func (s *server) listTenants(r *http.Request) (any, error) {
	if err := s.View.Sync(r.Context()); err != nil {
		return nil, err
	}
	list, budget := []tenantReply{}, cmp.Or(s.operator.IngestBudget(r.Context()), s.MemoryBytes)
	for _, t := range s.View.Tenants() {
		list = append(list, s.tenantReplyOf(t, budget))
	}
	return map[string]any{"tenants": list}, nil
}

func (s *server) addNode(r *http.Request) (any, error) {
	var m cluster.Member
	if err := readJSON(r, &m); err != nil {
		return nil, err
	}
	if m.Name != "" && m.Name != r.PathValue("node") {
		return nil, apierr.New(apierr.BadRequest, "the body names the node %.63q, and the path %.63q", m.Name, r.PathValue("node"))
	}
	m.Name = r.PathValue("node")
	if m.Role == cluster.Blob && s.Cluster.BlobStore != "" {
		return nil, apierr.New(apierr.Conflict, "a cluster with a blob_store has no blob nodes")
	}
	if err := s.operator.CheckListed(r.Context(), m); err != nil {
		return nil, err
	}
	return m, s.admin.AddMember(r.Context(), m)
}
