package control

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/access"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/test/fixture"
)

var acmeAdmin, reading = AdminOf(Tenant{Name: "acme"}), access.Rights{Scopes: []access.Scope{access.Query}}

// peopleHistory applies records, each a second after the last.
type peopleHistory struct {
	*Machine
	t    *testing.T
	last logtypes.Position
	now  logtypes.Time
}

func newPeopleHistory(t *testing.T) *peopleHistory {
	h := &peopleHistory{Machine: NewMachine(), t: t, now: 1.8e18}
	h.add("", `"op":"put_tenant","audit":{"action":"put_tenant"}`)
	h.add("", `"op":"put_group","group":"readers","scopes":["query"]`)
	return h
}

func (h *peopleHistory) add(want apierr.Code, fields string, args ...any) {
	h.t.Helper()
	h.last, h.now = h.last+1, h.now.Add(time.Second)
	record := fmt.Sprintf(`{"version":1,"request":"%d","after":%[1]d,"tenant":"acme",%s}`, h.last, fmt.Sprintf(fields, args...))
	stored, err := h.Apply(h.last, h.now, []byte(record))
	var v verdict
	if err := errors.Join(err, decodeStrictly(stored, &v)); err != nil || v.Code != want {
		h.t.Fatalf("%s: %s, %v", record, stored, err)
	}
}

const sessionFields = `"op":"add_token","token_id":"%[1]s","token_hash":"%[1]s","scopes":["query"],"groups":["readers"],"person":%[2]q,"token_lifetime":43200000000000`

func TestStoredPeople(t *testing.T) {
	h := newPeopleHistory(t)
	h.add("", `"op":"add_token","token_id":"a","token_hash":"a","scopes":["admin"],"datasets":["logs"],"token_lifetime":60000000000`)
	h.add("", `"op":"add_token","token_id":"b","token_hash":"b","scopes":["admin"],"datasets":["logs"],"caller_hash":"a"`)
	if h.Tokens["b"].Expires != h.Tokens["a"].Expires {
		t.Errorf("%+v outlives its maker", h.Tokens["b"])
	}
	h.add("", sessionFields, "s", "ada")
	h.add(apierr.NotFound, `"op":"revoke_token","token_id":"s","caller_hash":"a"`)
	h.add(apierr.NotFound, `"op":"drop_group","group":"readers","caller_hash":"a"`)
	h.add(apierr.Forbidden, `"op":"put_group","group":"readers","scopes":["admin"],"datasets":["logs"],"caller_hash":"a"`)
	h.add("", `"op":"revoke_token","token_id":"a","caller_hash":"b"`)
	h.add(apierr.Unauthorized, `"op":"add_token","token_id":"c","token_hash":"c","scopes":["admin"],"caller_hash":"a"`)
	h.add("", `"op":"put_group","group":"readers","scopes":["query"]`)
	fixture.Lines(t, "people.snapshot", []string{string(h.Snapshot(nil))})
	if err := h.Restore(h.Snapshot(nil)); err != nil || len(h.sessionsOf("acme")) != 1 {
		t.Fatalf("the sessions are %v (%v)", h.sessionsOf("acme"), err)
	}

	// A change of the group ends its sessions, and those that are on their way.
	h.add("", `"op":"put_group","group":"readers","scopes":["query"],"datasets":["logs"]`)
	h.add(apierr.Unavailable, sessionFields, "late", "ada")
	if left := h.tokensOf("acme"); len(left) != 1 {
		t.Errorf("the tokens are %v", left)
	}
	h.add("", `"op":"drop_tenant"`)
	h.add("", `"op":"put_tenant"`)
	h.add(apierr.Unavailable, sessionFields, "late", "ada")
}

func TestSessionsAreBoundedAndHideNoOtherAuditEntries(t *testing.T) {
	h := newPeopleHistory(t)
	h.Audit[0].Subject = "another"
	h.add("", sessionFields, "first", "bob")
	for i := range maxAuditEntries + 10 {
		h.add("", sessionFields+`,"audit":{"action":"sign_in"}`, fmt.Sprint(i), "ada")
	}
	if n := len(h.Tokens); n != maxSessionsPerPerson+1 || h.Tokens["first"].ID == "" || h.Audit[0].Subject != "another" || len(h.Audit) != maxAuditEntries {
		t.Errorf("there are %d sessions, and %d entries from %+v", n, len(h.Audit), h.Audit[0])
	}
	h.now = h.now.Add(SessionLifetime)
	h.add("", sessionFields, "last", "eve")
	if len(h.Tokens) != 1 {
		t.Errorf("the sessions are %v", h.Tokens)
	}
}

func TestAnEndedGroupSignsNobodyIn(t *testing.T) {
	h := newPeopleHistory(t)
	h.add("", `"op":"drop_group","group":"readers"`)
	h.add("", `"op":"add_token","token_id":"a","token_hash":"a","scopes":["admin","query"],"token_lifetime":60000000000`)
	h.add("", `"op":"put_group","group":"readers","scopes":["query"],"caller_hash":"a","cluster_version":3`)
	h.add("", sessionFields, "early", "ada")
	h.now = h.now.Add(time.Minute)
	h.add(apierr.Unavailable, sessionFields, "late", "ada")
}

func TestAFrozenStateKeepsItsGroups(t *testing.T) {
	h := newPeopleHistory(t)
	want, frozen := string(h.Snapshot(nil)), h.Freeze()
	h.add("", `"op":"drop_group","group":"readers"`)
	h.add("", `"op":"drop_tenant"`)
	if got := string(frozen(nil)); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestAGroupKeepsItsLastingRightsWhenAddedOnesEnd(t *testing.T) {
	h := newPeopleHistory(t)
	h.add("", `"op":"add_token","token_id":"a","token_hash":"a","scopes":["admin","query"],"token_lifetime":60000000000`)
	h.add("", `"op":"put_group","group":"readers","scopes":["admin","query"],"caller_hash":"a","cluster_version":3`)
	h.now = h.now.Add(time.Minute)
	h.add("", sessionFields, "reader", "ada")
	h.add(apierr.Unavailable, sessionFields+`,"scopes":["admin"]`, "admin", "ada")
	if got := h.Tokens["reader"]; got.Expires != got.Created.Add(SessionLifetime) {
		t.Errorf("the session is %+v", got)
	}
}
