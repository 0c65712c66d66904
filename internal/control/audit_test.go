package control

import (
	"fmt"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/test/fixture"
)

func TestStoredAuditLogHasOnlyWhatTookEffect(t *testing.T) {
	const limit = `{"version":1,"request":"b","after":0,"op":"put_tenant","tenant":"acme","limits":{"datasets":7},"audit":{"action":"put_tenant","detail":"datasets=7"}}`
	const refused = `{"version":1,"request":"c","after":0,"op":"drop_tenant","tenant":"nobody","audit":{"action":"drop_tenant"}}`
	m := NewMachine()
	for i, record := range []string{recordsOfVersion1[0], limit, limit, refused} {
		_, err := m.Apply(logtypes.Position(i+1), logtypes.Time(1.8e18), []byte(record))
		if err != nil {
			t.Fatal(err)
		}
	}
	if len(m.Audit) != 1 || m.Audit[0].Position != 2 {
		t.Errorf("the entries are %+v", m.Audit)
	}
	fixture.Lines(t, "audit.snapshot", []string{string(m.Snapshot(nil))})
}

func TestAuditLogKeepsTheLatestAndCountsTheRest(t *testing.T) {
	m := NewMachine()
	for pos := logtypes.Position(1); pos <= maxAuditEntries+5; pos++ {
		r := record{Version: formatVersion, Request: fmt.Sprint(pos), After: pos - 1, Op: opPutTenant, Tenant: "acme"}
		r.Audit = noteOf(r)
		_, err := m.Apply(pos, 0, encode(r))
		if err != nil {
			t.Fatal(err)
		}
	}
	restored := NewMachine()
	if err := restored.Restore(m.Snapshot(nil)); err != nil {
		t.Fatal(err)
	}
	if len(restored.Audit) != maxAuditEntries || restored.Audit[0].Position != 6 || restored.AuditDropped != 5 {
		t.Errorf("%d entries from %d, and %d dropped", len(restored.Audit), restored.Audit[0].Position, restored.AuditDropped)
	}
}
