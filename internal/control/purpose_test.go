package control

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// AUD6.
func TestFullDisksTakeAChangeOfLimitsButNoNewTenant(t *testing.T) {
	var m Machine
	m.Tenants = map[string]Tenant{"old": {ID: 1, Name: "old"}}
	for name, want := range map[string]logtypes.Purpose{"old": logtypes.Removes, "new": logtypes.Adds} {
		if got := m.Purpose(encode(record{Op: opPutTenant, Tenant: name})); got != want {
			t.Errorf("putting the %s tenant has the purpose %d, not %d", name, got, want)
		}
	}
}
