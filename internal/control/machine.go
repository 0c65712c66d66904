package control

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/klauspost/compress/gzip"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const rememberedRequests = 1024

// Machine is the control log's state. It implements log.Machine.
type Machine struct {
	state
	// packed caches the compressed snapshot, which every node asks for as it starts.
	packed []byte
	// packLater does the same for a large state, in the background.
	packLater func() []byte
	// tokensBy has the hashes of each tenant's. Every node applies every record, so a change
	// of one tenant's tokens must not look at all the others.
	tokensBy map[string]map[string]bool
	// tenantNames indexes Tenants by id.
	tenantNames map[shard.TenantID]string
	// accessBytes is the sum of the snapshotBytes of all tokens and groups.
	accessBytes int
}

// NewMachine returns the state before the first record.
func NewMachine() *Machine {
	return &Machine{tokensBy: map[string]map[string]bool{}, tenantNames: map[shard.TenantID]string{}, state: state{
		Version: formatVersion,
		Members: map[string]Member{},
		Tenants: map[string]Tenant{},
		Dropped: map[shard.TenantID]bool{},
		Tokens:  map[string]Token{},
	}}
}

// Check implements log.Machine.
func (m *Machine) Check(data []byte) error {
	_, err := decodeRecord(data)
	return err
}

// Purpose implements log.Triager. With full disks an operator can still limit or drop a tenant, end a token or add a node,
// and retention goes on.
func (m *Machine) Purpose(data []byte) logtypes.Purpose {
	r, _ := decodeRecord(data) // it has passed Check
	switch r.Op {
	case opDropTenant, opRevokeToken, opDropGroup, opSetMember, opRenumber, opVoidDeletes, opGiveUpTenants, opFirstTime, opWitness, opConfirmTime,
		opClaimStore, opLapseClaims, opTakeOverStore:
		return logtypes.Removes
	case opPutTenant:
		if _, exists := m.Tenants[r.Tenant]; exists { // whose limits may be what holds its deletes up
			return logtypes.Removes
		}
	}
	return logtypes.Adds
}

// Apply implements log.Machine. A request takes effect at most once, however
// late a copy of it comes: a stray "put tenant" must not undo a later drop.
func (m *Machine) Apply(pos logtypes.Position, at logtypes.Time, data []byte) ([]byte, error) {
	r, err := decodeRecord(data)
	if err != nil {
		return nil, err
	}
	m.packed, m.packLater = nil, nil
	m.Running.count(pos, r.Tick)
	if m.keepTime(at, r) {
		return encode(verdict{}), nil
	}
	if r.Op == opClaimStore {
		m.Ownership.claim(pos, r.Claim)
		return encode(verdict{}), nil
	}
	if i := slices.IndexFunc(m.Recent, func(q request) bool { return q.ID == r.Request }); i >= 0 {
		return encode(m.Recent[i].Verdict), nil
	}
	if r.After < m.Forgotten {
		return encode(refuse(apierr.Unavailable, "the request took so long that its outcome is unknown: send it again")), nil
	}
	v := m.judgeCall(pos, at, r)
	m.Recent = append(m.Recent, request{ID: r.Request, Position: pos, Verdict: v})
	if len(m.Recent) > rememberedRequests {
		m.Forgotten, m.Recent = m.Recent[0].Position, m.Recent[1:]
	}
	return encode(v), nil
}

func (m *Machine) change(pos logtypes.Position, at logtypes.Time, r record) verdict {
	switch r.Op {
	case opRaiseVersion:
		if m.ClusterVersion < version.V3 && r.ClusterVersion >= version.V3 {
			m.Ownership.begin(pos)
		}
		if m.ClusterVersion < version.V4 && r.isV4() {
			m.PurgesRead = pos // retention nodes finish the drops that an earlier loss undid, and finalizing must lock nobody out
		}
		m.ClusterVersion = max(m.ClusterVersion, r.ClusterVersion)
		return verdict{}
	case opSetLoads:
		m.Loads = overlay(m.Loads, r.Loads)
		return verdict{}
	case opSetBusy:
		m.setBusy(r.Host, Busy{r.Percent, at})
		return verdict{}
	case opConfirmTime:
		m.Witnessed = max(m.Witnessed, r.Time)
		return verdict{}
	case opLapseClaims:
		m.Ownership.Lapsed, m.Ownership.Settled = true, pos
		return verdict{}
	case opTakeOverStore:
		m.Ownership.takeOver(pos, r)
		return verdict{}
	case opNoteBackup:
		m.noteBackup(r)
		return verdict{}
	case opMoveShards:
		return m.move(pos, r)
	case opSetMember:
		if r.MembersSeen != m.MembersVersion {
			return membersChanged
		}
		if zone, given := m.Zones[r.Member.Host]; given && r.Member.Zone != zone { // the name of a removed host is used again
			m.Zones = m.Zones.With(cluster.Zones{r.Member.Host: r.Member.Zone})
		}
		m.Members[r.Member.Name], m.MembersVersion = r.Member, max(pos, m.MembersVersion+1)
		return verdict{}
	case opSetZones:
		return m.setZones(pos, r)
	case opGiveUpTenants:
		m.giveUpTenants(pos, at, r.Purged)
		m.PurgesRead = max(m.PurgesRead, r.PurgesRead)
		return verdict{}
	case opVoidDeletes:
		m.MembersVersion = max(pos, m.MembersVersion+1)
		m.DeletesFrom = m.MembersVersion
		return verdict{}
	case opRenumber:
		m.MembersVersion = max(m.MembersVersion, r.Above+1)
		return verdict{}
	}
	tenant, exists := m.Tenants[r.Tenant]
	if !exists && r.Op != opPutTenant {
		return refuse(apierr.NotFound, "there is no tenant %q", r.Tenant)
	}
	if r.CallerHash != "" && m.Tokens[r.CallerHash].Tenant != r.Tenant {
		return refuse(apierr.Unauthorized, "the token was revoked meanwhile")
	}
	switch r.Op {
	case opPutTenant:
		if !exists {
			tenant = Tenant{ID: m.newTenantID(pos, r), Name: r.Tenant}
		}
		tenant.Limits = r.Limits.ApplyTo(tenant.Limits)
		m.Tenants[r.Tenant] = tenant
		m.tenantNames[tenant.ID] = r.Tenant
	case opDropTenant:
		delete(m.Tenants, r.Tenant)
		m.accessBytes -= groupsBytes(m.Groups[r.Tenant])
		delete(m.Groups, r.Tenant)
		delete(m.tenantNames, tenant.ID)
		m.Dropped[tenant.ID] = true
		m.endTokens(r.Tenant, func(Token) bool { return true })
		delete(m.tokensBy, r.Tenant)
	case opAddToken:
		return m.addToken(at, r)
	case opRevokeToken:
		return m.revokeToken(r)
	case opPutGroup, opDropGroup:
		return m.setGroup(r)
	}
	return verdict{}
}

// Inspect implements log.Machine. The answer to any question but askOwnership is the snapshot, compressed.
func (m *Machine) Inspect(question []byte) ([]byte, error) {
	if string(question) == askOwnership {
		return pack(encode(state{Version: m.Version, ClusterVersion: m.ClusterVersion, Ownership: m.Ownership})), nil
	}
	if m.packed == nil {
		m.packed = pack(encode(m.state))
	}
	return slices.Clone(m.packed), nil
}

func pack(snapshot []byte) []byte {
	var packed bytes.Buffer
	w, _ := gzip.NewWriterLevel(&packed, gzip.BestSpeed) // the level is valid
	_, err := w.Write(snapshot)
	if err := cmp.Or(err, w.Close()); err != nil {
		panic(err) // a buffer takes every write
	}
	return packed.Bytes()
}

func unpack(packed []byte) ([]byte, error) {
	r, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(r)
}

// NoteLoss implements log.Reconciler. Storage nodes refuse a list of members that is older than
// theirs, and theirs may be from the lost records. So the list that is left gets a later version.
func (m *Machine) NoteLoss(_, resumed logtypes.Position) {
	m.MembersVersion, m.packed, m.packLater = max(resumed, m.MembersVersion+1), nil, nil
}

// AwaitsReconciliation implements log.Reconciler.
func (*Machine) AwaitsReconciliation() bool { return false }

// Snapshot implements log.Machine.
func (m *Machine) Snapshot(dst []byte) []byte { return append(dst, encode(m.state)...) }

// Restore implements log.Machine.
func (m *Machine) Restore(snapshot []byte) error {
	var s state
	if err := decodeStrictly(snapshot, &s); err != nil {
		return fmt.Errorf("control snapshot: %w", err)
	}
	if s.Version != formatVersion || s.Members == nil || s.Tenants == nil || s.Dropped == nil || s.Tokens == nil {
		return fmt.Errorf("control snapshot of version %d is not one that this build wrote", s.Version)
	}
	*m = Machine{state: s, tokensBy: map[string]map[string]bool{}, tenantNames: map[shard.TenantID]string{}}
	for name, t := range s.Tenants {
		m.tenantNames[t.ID] = name
	}
	for hash, t := range s.Tokens {
		m.indexToken(t.Tenant, hash)
	}
	for _, groups := range s.Groups {
		m.accessBytes += groupsBytes(groups)
	}
	return nil
}
