package control

import "testing"

// KN25.
func TestARestoreEndsSessionsAndSparesADroppedTenant(t *testing.T) {
	before, later := NewMachine(), NewMachine()
	before.Tenants = map[string]Tenant{"acme": {ID: 1, Name: "acme"}, "dropped": {ID: 2, Name: "dropped"}}
	before.Tokens = map[string]Token{
		"a": {ID: "kept", Tenant: "acme"}, "b": {ID: "session", Tenant: "acme", Person: "ada"},
		"c": {ID: "revoked", Tenant: "acme"}, "d": {ID: "dropped", Tenant: "dropped"},
	}
	later.Tenants = map[string]Tenant{"acme": before.Tenants["acme"]}
	later.Tokens = map[string]Token{"a": before.Tokens["a"], "b": before.Tokens["b"]}
	m, err := ForNewCluster(before.Snapshot(nil))
	wantCode(t, err, "")
	m.EndRestored(m.EndedBy(later))
	if left := m.AllTokens(); len(left) != 2 || left[0].ID != "kept" || left[1].ID != "dropped" {
		t.Errorf("the tokens are %v", left)
	}
}
