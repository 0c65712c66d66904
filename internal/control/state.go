// Package control keeps the cluster's members, placement, tenants and tokens in the
// control log. Machine is the state that its replicas hold, View follows it on every
// node, and Admin changes it. While that log is down, views keep what they know.
package control

import (
	"crypto/sha256"
	"encoding/hex"
	"regexp"

	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/fault"
	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Tenant owns datasets and tokens. Its ID is never used again, so a new tenant
// cannot see the data of a dropped namesake.
type Tenant struct {
	ID     shard.TenantID `json:"id"`
	Name   string         `json:"name"`
	Limits Limits         `json:"limits"`
}

// Limits bound what a tenant may take of each node. Zero means no limit of the
// tenant's own: the node's budgets still hold.
type Limits struct {
	EventsPerSecond   int64 `json:"events_per_second,omitempty"`
	ConcurrentQueries int64 `json:"concurrent_queries,omitempty"`
	QueryMemoryBytes  int64 `json:"query_memory_bytes,omitempty"`
}

// LimitsChange sets some limits and leaves the others.
type LimitsChange struct {
	EventsPerSecond   *int64 `json:"events_per_second,omitempty"`
	ConcurrentQueries *int64 `json:"concurrent_queries,omitempty"`
	QueryMemoryBytes  *int64 `json:"query_memory_bytes,omitempty"`
}

func (c LimitsChange) applyTo(l Limits) Limits {
	set := func(limit, to *int64) {
		if to != nil {
			*limit = *to
		}
	}
	set(&l.EventsPerSecond, c.EventsPerSecond)
	set(&l.ConcurrentQueries, c.ConcurrentQueries)
	set(&l.QueryMemoryBytes, c.QueryMemoryBytes)
	return l
}

// Scope is a kind of call that a token may make.
type Scope string

// The scopes.
const (
	ScopeIngest Scope = "ingest"
	ScopeQuery  Scope = "query"
	ScopeManage Scope = "manage"
)

// Token describes a token without giving it away.
type Token struct {
	ID      string     `json:"id"`
	Tenant  string     `json:"tenant"`
	Scopes  []Scope    `json:"scopes"`
	Created order.Time `json:"created"`
}

// hashToken needs no salt or stretching, since tokens are 128 random bits.
func hashToken(secret string) string {
	sum := sha256.Sum256([]byte(secret))
	return hex.EncodeToString(sum[:])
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

// state is what the control log's records add up to.
type state struct {
	Version int `json:"version"`
	// Members holds the changes to the founding list, by name.
	Members map[string]Member `json:"members"`
	// MembersVersion is the position of the last such change.
	MembersVersion order.Position    `json:"members_version"`
	Tenants        map[string]Tenant `json:"tenants"`
	LastTenant     shard.TenantID    `json:"last_tenant"`
	// Dropped holds the tenants whose data is to be erased.
	Dropped map[shard.TenantID]bool `json:"dropped"`
	// Tokens are found by their hash.
	Tokens map[string]Token `json:"tokens"`
	// Loads and Overrides are replaced, never changed, since views hand them out.
	Loads     place.Loads `json:"loads,omitempty"`
	Overrides Moves       `json:"overrides,omitempty"`
	// Busy is by host.
	Busy map[string]Busy `json:"busy,omitempty"`
	// MovesVersion is the position of the last change to Overrides.
	MovesVersion order.Position `json:"moves_version,omitempty"`
	// Recent holds the latest requests, oldest first, so that a repeat gets the
	// first verdict. Forgotten is the position of the last one to leave it.
	Recent    []request      `json:"recent"`
	Forgotten order.Position `json:"forgotten"`
}

type request struct {
	ID       string         `json:"id"`
	Position order.Position `json:"position"`
	Verdict  verdict        `json:"verdict"`
}

var tenantName = regexp.MustCompile(`^[a-z_][a-z0-9_]{0,62}$`)

func checkTenantName(name string) error {
	if !tenantName.MatchString(name) {
		return fault.New(fault.BadRequest, "a tenant's name must match %s", tenantName)
	}
	return nil
}
