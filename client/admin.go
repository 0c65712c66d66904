package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"
)

// The calls in this file need the admin token.

// The scopes of a token.
const (
	ScopeIngest = "ingest"
	ScopeQuery  = "query"
	ScopeEdit   = "edit"
	ScopeManage = "manage"
	ScopeAdmin  = "admin"
)

// Limits bound what a tenant may make the cluster keep or compute. The keys are
// the names in docs/operations/quotas.md. In a change, zero restores a limit's default.
type Limits map[string]int64

// Tenant owns datasets and tokens.
type Tenant struct {
	Name string `json:"name"`
	// Limits has those that the admin has set, and InForce the defaults too.
	Limits  Limits `json:"limits"`
	InForce Limits `json:"limits_in_force"`
}

// Token is a tenant's credential.
type Token struct {
	ID string `json:"id"`
	// Token is shown only once, when it is made.
	Token   string    `json:"token,omitempty"`
	Scopes  []string  `json:"scopes"`
	Created time.Time `json:"created,omitzero"`
	Name    string    `json:"name,omitempty"`
	Expires time.Time `json:"expires,omitzero"`
	// Datasets is nil unless the token is limited to some.
	Datasets []string `json:"datasets,omitempty"`
	// Person is set if the token comes from signing in.
	Person string `json:"person,omitempty"`
	// Maker is the id of the token that made it, and MadeBy the person whom it comes from. Tokens sets them.
	Maker  string `json:"maker,omitempty"`
	MadeBy string `json:"made_by,omitempty"`
	// Tenant is set by Me and SignIn.
	Tenant string `json:"tenant,omitempty"`
	// Limits is set by Me, to the tenant's alerts_per_rule and alert_state_bytes.
	Limits Limits `json:"limits,omitempty"`
}

// Member is a node as the cluster knows it. Addresses are host:port.
type Member struct {
	Name     string `json:"name"`
	Role     string `json:"role"`
	Host     string `json:"host"`
	Zone     string `json:"zone,omitempty"`
	RPC      string `json:"rpc,omitempty"`
	HTTP     string `json:"http"`
	Postgres string `json:"postgres,omitempty"`
}

// NodeStatus is a member and how it is doing.
type NodeStatus struct {
	Member
	// Status is "active" or "draining".
	Status string `json:"status"`
	Ready  bool   `json:"ready"`
	// Problem says why it is not ready.
	Problem string `json:"problem,omitempty"`
	// Warning says what will become a problem unless an operator acts.
	Warning string `json:"warning,omitempty"`
	// Unsafe is set while a storage node knows of data that is short of copies or still moving.
	Unsafe   string   `json:"unsafe,omitempty"`
	Versions Versions `json:"versions,omitzero"`
	// Detail is a storage node's own account of itself.
	Detail map[string]any `json:"detail,omitempty"`
	// Vitals are a few of its metrics, such as "replay_lag_seconds".
	Vitals map[string]float64 `json:"vitals,omitempty"`
}

// ClusterStatus describes a cluster.
type ClusterStatus struct {
	Shards   int `json:"shards"`
	Replicas int `json:"replicas"`
	// ClusterVersion is the active one: see FinalizeUpgrade.
	ClusterVersion int `json:"cluster_version"`
	// ControlProblem is set if the list of nodes could not be confirmed as current.
	ControlProblem string `json:"control_problem,omitempty"`
	// ZoneRisk says why a cluster that has zones would not survive the loss of one.
	ZoneRisk string       `json:"zone_risk,omitempty"`
	Nodes    []NodeStatus `json:"nodes"`
}

func tenantPath(tenant string) string { return "/v1/tenants/" + url.PathEscape(tenant) }

func nodePath(name string) string { return "/v1/cluster/nodes/" + url.PathEscape(name) }

func (c *Client) remove(ctx context.Context, path string) error {
	return c.callJSON(ctx, call{method: http.MethodDelete, path: path}, nil, nil)
}

// PutTenant creates a tenant if need be, and changes its limits.
func (c *Client) PutTenant(ctx context.Context, name string, change Limits) (Tenant, error) {
	if change == nil {
		change = Limits{}
	}
	var t Tenant
	err := c.callJSON(ctx, call{method: http.MethodPut, path: tenantPath(name)}, change, &t)
	return t, err
}

// Tenants lists the tenants.
func (c *Client) Tenants(ctx context.Context) ([]Tenant, error) {
	var reply struct{ Tenants []Tenant }
	err := c.callJSON(ctx, call{method: http.MethodGet, path: "/v1/tenants"}, nil, &reply)
	return reply.Tenants, err
}

// DropTenant deletes a tenant with its tokens and data. It may return ErrUnconfirmed, as RevokeToken does.
func (c *Client) DropTenant(ctx context.Context, name string) error {
	_, err := c.endTokens(ctx, call{method: http.MethodDelete, path: tenantPath(name), unacknowledged: true}, nil)
	return err
}

// CreateToken makes a token. If a reply is lost, a token that nobody knows may stay in the list.
func (c *Client) CreateToken(ctx context.Context, tenant string, scopes ...string) (Token, error) {
	return c.IssueToken(ctx, tenant, TokenSpec{Scopes: scopes})
}

// TokenSpec describes a token to make.
type TokenSpec struct {
	Scopes []string `json:"scopes"`
	// Datasets, unless nil, are the only ones that exist for it.
	Datasets []string `json:"datasets,omitzero"`
	// Name says what it is for.
	Name string `json:"name,omitempty"`
	// ExpiresIn is a duration such as "720h". Without it the token lasts until it is revoked.
	ExpiresIn string `json:"expires_in,omitempty"`
}

// IssueToken is CreateToken with datasets, a name or an expiry.
func (c *Client) IssueToken(ctx context.Context, tenant string, spec TokenSpec) (Token, error) {
	var t Token
	err := c.callJSON(ctx, call{method: http.MethodPost, path: tenantPath(tenant) + "/tokens"}, spec, &t)
	return t, err
}

// Tokens lists a tenant's tokens, without their secrets.
func (c *Client) Tokens(ctx context.Context, tenant string) ([]Token, error) {
	var reply struct{ Tokens []Token }
	err := c.callJSON(ctx, call{method: http.MethodGet, path: tenantPath(tenant) + "/tokens"}, nil, &reply)
	return reply.Tokens, err
}

// RevokeToken ends a token on every node, or returns ErrUnconfirmed.
func (c *Client) RevokeToken(ctx context.Context, tenant, id string) error {
	_, err := c.Revoke(ctx, tenant, id, false)
	return err
}

// Revocation has the ids of the tokens that a revoked one made: those that still work, and those that ended with it.
type Revocation struct{ Made, Ended []string }

// Revoke is RevokeToken, and tells of the tokens that the token made. They end too withMade, or if it is someone else's session.
func (c *Client) Revoke(ctx context.Context, tenant, id string, withMade bool) (Revocation, error) {
	path := tenantPath(tenant) + "/tokens/" + url.PathEscape(id)
	if withMade {
		path += "?with_made=true"
	}
	return c.endTokens(ctx, call{method: http.MethodDelete, path: path}, nil)
}

// ErrUnconfirmed means that tokens are revoked for good, but that some nodes honour them until they hear of it. Don't repeat the call.
var ErrUnconfirmed = errors.New("the revocation is recorded, but some nodes have not confirmed it")

func (c *Client) revoke(ctx context.Context, path string) error {
	_, err := c.endTokens(ctx, call{method: http.MethodDelete, path: path}, nil)
	return err
}

func (c *Client) endTokens(ctx context.Context, k call, request any) (Revocation, error) {
	var reply struct {
		Revocation
		Unconfirmed []string
	}
	err := c.callJSON(ctx, k, request, &reply)
	if err == nil && len(reply.Unconfirmed) > 0 {
		err = fmt.Errorf("%w: %s. If they are running, see that they can reach the log nodes, or stop them", ErrUnconfirmed, strings.Join(reply.Unconfirmed, ", "))
	}
	return reply.Revocation, err
}

// Status asks every node how it is doing.
func (c *Client) Status(ctx context.Context) (ClusterStatus, error) {
	var s ClusterStatus
	err := c.callJSON(ctx, call{method: http.MethodGet, path: "/v1/cluster"}, nil, &s)
	return s, err
}

// AddNode admits a node, or ends its draining.
func (c *Client) AddNode(ctx context.Context, m Member) error {
	return c.callJSON(ctx, call{method: http.MethodPut, path: nodePath(m.Name)}, m, nil)
}

// SetZones puts hosts in zones. It returns before the copies have moved: see ClusterStatus.ZoneRisk.
func (c *Client) SetZones(ctx context.Context, zoneByHost map[string]string) error {
	return c.callJSON(ctx, call{method: http.MethodPut, path: "/v1/cluster/zones"}, map[string]any{"zones": zoneByHost}, nil)
}

// DrainNode has a node hand its work and data to others.
func (c *Client) DrainNode(ctx context.Context, name string) error {
	return c.callJSON(ctx, call{method: http.MethodPost, path: nodePath(name) + "/drain"}, nil, nil)
}

// RemoveNode forgets a node that is drained, or dead for good.
func (c *Client) RemoveNode(ctx context.Context, name string) error {
	return c.remove(ctx, nodePath(name))
}

// ForceRemoveNode is RemoveNode for a live storage node that is not drained, or a silent one while another host is silent too.
// What it holds is a copy short until the others have repaired it.
func (c *Client) ForceRemoveNode(ctx context.Context, name string) error {
	return c.remove(ctx, nodePath(name)+"?force=true")
}

// Usage is what a tenant keeps and has computed.
type Usage struct {
	Datasets int `json:"datasets"`
	// Events counts each saved event once, deleted or not.
	Events int64 `json:"events"`
	// Bytes is one copy of the live blocks.
	Bytes           int64   `json:"bytes"`
	FieldBytes      int64   `json:"field_bytes"`
	QueryCPUSeconds float64 `json:"query_cpu_seconds"`
	// SilentNodes are query nodes whose time may be left out.
	SilentNodes []string `json:"silent_nodes"`
}

// Usage returns a tenant's usage.
func (c *Client) Usage(ctx context.Context, tenant string) (Usage, error) {
	var usage Usage
	err := c.callJSON(ctx, call{method: http.MethodGet, path: tenantPath(tenant) + "/usage"}, nil, &usage)
	return usage, err
}
