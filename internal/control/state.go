// Package control keeps the cluster's members, placement, tenants and tokens in the
// control log. Machine is the state that its replicas hold, View follows it on every
// node, and Admin changes it. While that log is down, views keep what they know.
package control

import (
	"regexp"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/rpc"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Tenant owns datasets and tokens. Its ID is never used again, so a new tenant cannot see the data of a dropped namesake.
// From cluster version 4 on, that holds even if the log goes back and forgets the ID, because a part of it is random.
type Tenant struct {
	ID     shard.TenantID `json:"id"`
	Name   string         `json:"name"`
	Limits quota.Limits   `json:"limits"`
}

// Status is a member's standing.
type Status string

// A draining member hands its work and data to others. A removed one's name is
// never used again, since its disk may still be out there.
const (
	Active   Status = "active"
	Draining Status = "draining"
	Removed  Status = "removed"
)

// Member is a node and its standing.
type Member struct {
	cluster.Member
	Status Status `json:"status"`
}

// PeerAddress is what to dial to reach this member and no other. It is empty if the member serves no peers.
func (m Member) PeerAddress() string {
	if m.RPC == "" {
		return ""
	}
	return rpc.Address(m.Name, m.RPC)
}

// state is what the control log's records add up to.
type state struct {
	Version int `json:"version"`
	// ClusterVersion is that of the last upgrade to be finalized, or zero. It only rises.
	ClusterVersion version.Cluster `json:"cluster_version,omitempty"`
	// Members holds the changes to the founding list, by name.
	Members map[string]Member `json:"members"`
	// Zones has those that were given to running hosts, which win over their members' own. It is replaced, never changed.
	Zones cluster.Zones `json:"zones,omitempty"`
	// MembersVersion is the position of the last change to either, or higher after Admin.Renumber. It only rises.
	MembersVersion logtypes.Position `json:"members_version"`
	// DeletesFrom is as in MemberList.
	DeletesFrom logtypes.Position `json:"deletes_from,omitempty"`
	Tenants     map[string]Tenant `json:"tenants"`
	LastTenant  shard.TenantID    `json:"last_tenant"`
	// Dropped holds the tenants whose data is to be erased.
	Dropped map[shard.TenantID]bool `json:"dropped"`
	// Tokens are found by their hash.
	Tokens map[string]Token `json:"tokens"`
	// Groups has, by tenant and then by name, what the identity provider's groups may do.
	Groups map[string]map[string]Group `json:"groups,omitempty"`
	// Loads and Overrides are replaced, never changed, since views hand them out.
	Loads     place.Loads `json:"loads,omitempty"`
	Overrides Moves       `json:"overrides,omitempty"`
	// Busy is by host.
	Busy map[string]Busy `json:"busy,omitempty"`
	// MovesVersion is the position of the last change to Overrides.
	MovesVersion logtypes.Position `json:"moves_version,omitempty"`
	// Backups has the number of the latest note of a backup for each place. It is replaced, never changed.
	Backups map[string]int `json:"backups,omitempty"`
	// BackupRuns has the names of each place's latest runs, oldest first. It too is replaced, and so are its lists.
	BackupRuns map[string][]string `json:"backup_runs,omitempty"`
	// Ownership has the claims on the blob store.
	Ownership ownership `json:"ownership,omitzero"`
	// Recent holds the latest requests, oldest first, so that a repeat gets the
	// first verdict. Forgotten is the position of the last one to leave it.
	Recent    []request         `json:"recent"`
	Forgotten logtypes.Position `json:"forgotten"`
	// Calls is by target, and by the hash of an idempotency key: see calls.go. CallsForgotten is when it was last pruned.
	Calls          map[string]callMemory `json:"calls,omitempty"`
	CallsForgotten logtypes.Time         `json:"calls_forgotten,omitempty"`
	// Service is what the keys in Calls age by.
	Service idempotency.Service `json:"service,omitzero"`
	// Witnessed is the highest witnessed time that has been recorded. It only rises.
	Witnessed logtypes.Time `json:"witnessed,omitempty"`
	// Running is the time by which tokens and groups end, whatever their dates say: see expiry.go.
	Running runningTime `json:"running,omitzero"`
	// PurgesRead is a position after which the shards' purges were read, or the cluster reached version 4: see AwaitsPurges.
	PurgesRead logtypes.Position `json:"purges_read,omitempty"`
	// Audit holds the admin's latest changes, oldest first. AuditDropped counts those that have left it.
	Audit        []AuditEntry `json:"audit,omitempty"`
	AuditDropped int64        `json:"audit_dropped,omitempty"`
}

type request struct {
	ID       string            `json:"id"`
	Position logtypes.Position `json:"position"`
	Verdict  verdict           `json:"verdict"`
}

var tenantName = regexp.MustCompile(`^[a-z_][a-z0-9_]{0,62}$`)

func checkTenantName(name string) error {
	if !tenantName.MatchString(name) {
		return apierr.New(apierr.BadRequest, "a tenant's name must match %s", tenantName)
	}
	return nil
}
