package control

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/access"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// formatVersion covers records and snapshots. See format_doc.go.
const formatVersion = 1

type op string

const (
	opPutTenant     op = "put_tenant"
	opDropTenant    op = "drop_tenant"
	opAddToken      op = "add_token"
	opRevokeToken   op = "revoke_token"
	opPutGroup      op = "put_group"
	opDropGroup     op = "drop_group"
	opSetMember     op = "set_member"
	opSetZones      op = "set_zones"
	opSetLoads      op = "set_loads"
	opSetBusy       op = "set_busy"
	opMoveShards    op = "move_shards"
	opNoteBackup    op = "note_backup"
	opGiveUpTenants op = "give_up_tenants"
	opVoidDeletes   op = "void_deletes"
	opRenumber      op = "renumber_members"
	opFirstTime     op = "first_time"
	opWitness       op = "witness"
	opConfirmTime   op = "confirm_time"
	opHeartbeat     op = "heartbeat"
	opClaimStore    op = "claim_store"
	opLapseClaims   op = "lapse_claims"
	opTakeOverStore op = "take_over_store"
	opRaiseVersion  op = "raise_version"
)

type record struct {
	Version int `json:"version"`
	// Request is random, and the same in every copy of this record.
	Request string `json:"request"`
	// After is a position that was committed before the first copy was sent.
	After logtypes.Position `json:"after"`
	Op    op                `json:"op"`

	Tenant        string          `json:"tenant,omitempty"`
	Limits        quota.Change    `json:"limits,omitzero"`
	TokenID       string          `json:"token_id,omitempty"`
	TokenHash     string          `json:"token_hash,omitempty"`
	TokenName     string          `json:"token_name,omitempty"`
	TokenLifetime time.Duration   `json:"token_lifetime,omitempty"`
	Scopes        []access.Scope  `json:"scopes,omitempty"`
	Datasets      access.Datasets `json:"datasets,omitempty"`
	Person        string          `json:"person,omitempty"`
	Account       string          `json:"account,omitempty"`
	Groups        []string        `json:"groups,omitempty"`
	Group         string          `json:"group,omitempty"`
	WithMade      bool            `json:"with_made,omitempty"`
	Member        Member          `json:"member,omitzero"`
	Zones         cluster.Zones   `json:"zones,omitempty"`
	// MembersSeen is the members' version that the sender's checks were made against.
	MembersSeen logtypes.Position `json:"members_seen,omitempty"`
	// Above is a version that the members' must exceed from here on.
	Above logtypes.Position `json:"above,omitempty"`
	// Purged is as in Admin.GiveUpTenants.
	Purged map[shard.TenantID]logtypes.Time `json:"purged,omitempty"`
	// PurgesRead, from cluster version 4 on, is a position that was committed before all shards were asked for Purged.
	PurgesRead logtypes.Position `json:"purges_read,omitempty"`

	Loads   place.Loads `json:"loads,omitempty"`
	Host    string      `json:"host,omitempty"`
	Percent uint8       `json:"percent,omitempty"`
	Moves   Moves       `json:"moves,omitempty"`
	// MovesSeen is the version of the overrides that Moves were planned on.
	MovesSeen logtypes.Position `json:"moves_seen,omitempty"`

	Place   string `json:"place,omitempty"`
	Backup  int    `json:"backup,omitempty"`
	Run     string `json:"run,omitempty"`
	Follows string `json:"follows,omitempty"`

	Claim blob.Claim `json:"claim,omitzero"`

	// Time has been reached: see time.go.
	Time logtypes.Time `json:"time,omitempty"`
	// Tick advances the running time, from cluster version 4 on.
	Tick *tick `json:"tick,omitempty"`
	// ClusterVersion is the one to raise to. In other changes it is the one whose rules apply, from version 3 on.
	ClusterVersion version.Cluster `json:"cluster_version,omitempty"`

	Call call `json:"call,omitzero"`
	// CallerHash is that of the tenant's token that made the call, if one did. caller names it for Audit.
	CallerHash string `json:"caller_hash,omitempty"`
	caller     string

	// Audit is absent from the records of builds that kept no audit log, which so keep their effect.
	Audit auditNote `json:"audit,omitzero"`
}

func (r *record) isV3() bool { return r.ClusterVersion >= version.V3 }

func (r *record) isV4() bool { return r.ClusterVersion >= version.V4 }

func (r *record) rights() access.Rights { return access.Rights{Scopes: r.Scopes, Datasets: r.Datasets} }

func (r *record) setRights(rights access.Rights) {
	r.Scopes, r.Datasets = rights.Scopes, rights.Datasets
}

// verdict is a refusal, or empty.
type verdict struct {
	Code    apierr.Code `json:"code,omitempty"`
	Message string      `json:"message,omitempty"`
}

func refuse(code apierr.Code, format string, args ...any) verdict {
	return verdict{Code: code, Message: fmt.Sprintf(format, args...)}
}

func decodeRecord(data []byte) (record, error) {
	var r record
	if err := decodeStrictly(data, &r); err != nil {
		return r, fmt.Errorf("control record: %w", err)
	}
	if r.Version != formatVersion {
		return r, fmt.Errorf("control record has version %d: upgrade this node", r.Version)
	}
	if r.Request == "" {
		return r, errors.New("control record has no request id")
	}
	switch r.Op {
	case opPutTenant, opDropTenant, opAddToken, opRevokeToken, opPutGroup, opDropGroup, opSetMember, opSetZones, opSetLoads, opSetBusy, opMoveShards, opNoteBackup, opRenumber, opVoidDeletes, opGiveUpTenants,
		opFirstTime, opWitness, opConfirmTime, opHeartbeat, opClaimStore, opLapseClaims, opTakeOverStore, opRaiseVersion:
		return r, nil
	}
	return r, fmt.Errorf("control record has unknown op %q: upgrade this node", r.Op)
}

// decodeStrictly refuses unknown fields, which a newer build would have acted on.
func decodeStrictly(data []byte, v any) error {
	dec := json.NewDecoder(bytes.NewReader(data))
	dec.DisallowUnknownFields()
	return dec.Decode(v)
}

// encode is deterministic, since encoding/json sorts map keys.
func encode(v any) []byte {
	data, err := json.Marshal(v)
	if err != nil {
		panic(err) // this package's types always encode
	}
	return data
}
