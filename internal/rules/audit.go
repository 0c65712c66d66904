package rules

import (
	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// maxAuditEntries is how many of a tenant's latest are kept. Replicas must agree on it.
const maxAuditEntries = 1000

// Object is a kind of thing that a tenant keeps here.
type Object uint8

// The objects. Their numbers are stored.
const (
	RuleObject Object = iota
	SilenceObject
	DashboardObject
	objects
)

func (o Object) String() string { return [objects]string{"rule", "silence", "dashboard"}[o] }

// AuditEntry is a change that a caller made. Its record also adds the entry, so neither exists without the other.
type AuditEntry struct {
	Position logtypes.Position
	Time     logtypes.Time
	Object   Object
	Name     string
	Deleted  bool
	Caller   string
}

// audit adds an entry for the record that is being applied, unless that names no caller.
func (t *tenantState) audit(at Entry, object Object, name string, deleted bool) {
	if at.Caller == "" {
		return
	}
	t.trail = append(t.trail, AuditEntry{at.Position, max(at.Time, at.Arrived), object, name, deleted, at.Caller})
	if len(t.trail) > maxAuditEntries {
		t.trail, t.trailDropped = t.trail[1:], t.trailDropped+1
	}
}

// AuditTrail is a tenant's latest entries, oldest first, and how many earlier ones are no longer kept.
type AuditTrail struct {
	Entries []AuditEntry
	Dropped uint64
}

// AuditTrails yields each tenant's. They share memory with the state.
func (m *Machine) AuditTrails(yield func(logtypes.TenantID, AuditTrail) bool) {
	for id, t := range m.tenants {
		if !yield(id, AuditTrail{t.trail, t.trailDropped}) {
			return
		}
	}
}

// Code encodes or decodes an entry.
func (e *AuditEntry) Code(c *codec.Codec) {
	codec.Number(c, &e.Position)
	codec.Signed(c, &e.Time)
	codec.Number(c, &e.Object)
	c.Require(e.Object < objects)
	c.Text(&e.Name)
	c.Flag(&e.Deleted)
	c.Text(&e.Caller)
}
