package control

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

func TestLastDropIsNeverBeforeADrop(t *testing.T) {
	v := NewView(nil, nil, nil)
	note := func(at logtypes.Time, r record) {
		r.Audit = noteOf(r)
		v.machine.audit(logtypes.Position(at), at, r)
	}
	note(1, record{Op: opPutTenant})
	if got := v.LastDrop(); got != 0 {
		t.Errorf("before any drop: %d", got)
	}
	v.machine.Dropped[1] = true
	note(2, record{Op: opDropTenant})
	note(3, record{Op: opPutTenant})
	if got := v.LastDrop(); got != 2 {
		t.Errorf("after a drop at 2: %d", got)
	}
	for range maxAuditEntries {
		note(4, record{Op: opPutTenant})
	}
	if got := v.LastDrop(); got < 2 {
		t.Errorf("once the audit log has forgotten it: %d", got)
	}
}
