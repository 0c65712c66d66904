package control

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/quota"
)

// maxAuditEntries bounds what the audit log adds to the state, which every node loads.
// Replicas must agree on it, so it is part of the stored format.
const maxAuditEntries = 2000

const dropTenantAction, setNodeAction, putGroupAction, createTokenAction = "drop_tenant", "set_node", "put_group", "create_token"

// groupDetail begins the detail of a putGroupAction.
const groupDetail = "group=%q "

// AuditEntry is one change that an admin made. The record that makes the change
// also adds the entry, so neither exists without the other.
type AuditEntry struct {
	Position logtypes.Position `json:"position"`
	Time     logtypes.Time     `json:"time"`
	Action   string            `json:"action"`
	// Subject is the tenant or the node that was changed.
	Subject string `json:"subject"`
	Detail  string `json:"detail,omitempty"`
}

// auditNote is an entry as the sender words it. Records carry the words, so that
// builds which word a change differently still reach the same state.
type auditNote struct {
	Action string `json:"action"`
	Detail string `json:"detail,omitempty"`
}

// noteOf describes a record, without a token's hash. It is zero for the cluster's own bookkeeping.
func noteOf(r record) auditNote {
	note := describe(r)
	if r.caller != "" {
		note.Detail += " token=" + r.caller
	}
	return note
}

func describe(r record) auditNote {
	switch r.Op {
	case opPutTenant:
		var set []string
		for limit := range quota.All() {
			amount, named := r.Limits[limit]
			if named {
				set = append(set, fmt.Sprint(limit, "=", amount))
			}
		}
		return auditNote{"put_tenant", strings.Join(set, " ")}
	case opDropTenant:
		return auditNote{Action: dropTenantAction}
	case opAddToken:
		detail := fmt.Sprintf("id=%s %s", r.TokenID, describeRights(r.rights()))
		if r.Person != "" {
			detail += fmt.Sprintf(" person=%q", r.Person)
			if r.Account != "" {
				detail += fmt.Sprintf(" account=%q", r.Account)
			}
			return auditNote{"sign_in", detail}
		}
		if r.TokenName != "" {
			detail += fmt.Sprintf(" name=%q", r.TokenName)
		}
		if r.TokenLifetime > 0 {
			detail += fmt.Sprint(" expires_in=", r.TokenLifetime)
		}
		return auditNote{createTokenAction, detail}
	case opRevokeToken:
		return auditNote{"revoke_token", "id=" + r.TokenID}
	case opPutGroup:
		return auditNote{putGroupAction, fmt.Sprintf(groupDetail, r.Group) + describeRights(r.rights())}
	case opDropGroup:
		return auditNote{"drop_group", fmt.Sprintf("group=%q", r.Group)}
	case opConfirmTime:
		return auditNote{"confirm_time", r.Time.Std().Format(time.RFC3339)}
	case opRaiseVersion:
		return auditNote{"finalize_upgrade", fmt.Sprint("cluster_version=", r.ClusterVersion)}
	case opSetZones:
		return auditNote{"set_zones", fmt.Sprintf("%.1000s", r.Zones)}
	case opSetMember:
		return auditNote{setNodeAction, fmt.Sprintf("status=%s role=%s host=%.255s", r.Member.Status, r.Member.Role, r.Member.Host)}
	}
	return auditNote{}
}

// audit adds the entry of a record that has taken effect, if it carries one.
func (s *state) audit(pos logtypes.Position, at logtypes.Time, r record) {
	if r.Audit == (auditNote{}) {
		return
	}
	s.Audit = append(s.Audit, AuditEntry{
		Position: pos, Time: at, Action: r.Audit.Action, Subject: cmp.Or(r.Tenant, r.Member.Name), Detail: r.Audit.Detail,
	})
	if len(s.Audit) <= maxAuditEntries {
		return
	}
	s.AuditDropped++
	if r.CallerHash == "" && r.Person == "" {
		s.Audit = s.Audit[1:]
		return
	}
	// What a tenant does pushes out the oldest entry of whoever has the most, so a flood hides nobody else's.
	counts, most := map[string]int{}, ""
	for _, e := range s.Audit {
		counts[e.Subject]++
		if counts[e.Subject] > counts[most] {
			most = e.Subject
		}
	}
	i := slices.IndexFunc(s.Audit, func(e AuditEntry) bool { return e.Subject == most })
	s.Audit = slices.Concat(s.Audit[:i], s.Audit[i+1:])
}

// EntriesOf returns those of a tenant, without those of a node or of a dropped tenant that had its name.
func EntriesOf(tenant string, entries []AuditEntry) (own []AuditEntry) {
	for _, e := range entries {
		switch {
		case e.Subject != tenant || e.Action == setNodeAction:
		case e.Action == dropTenantAction:
			own = nil
		default:
			own = append(own, e)
		}
	}
	return own
}

// Audit returns the latest entries, oldest first, and how many earlier ones are no longer kept.
func (v *View) Audit() (entries []AuditEntry, dropped int64) {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return slices.Clone(v.machine.Audit), v.machine.AuditDropped
}
