package control

import (
	"bytes"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/test/isolate"
)

// OPR3.
func TestARewindLeavesTokensAndGroupsWhatWasLeftOfTheirTime(t *testing.T) {
	const day = 24 * time.Hour
	h := newPeopleHistory(t)
	token := func(id, maker string, life time.Duration) {
		h.add("", `"op":"add_token","cluster_version":3,"token_id":%q,"token_hash":%[1]q,"scopes":["admin"],"caller_hash":%q,"token_lifetime":%d`, id, maker, life)
	}
	group := func(name, giver string) {
		note := describe(record{Op: opPutGroup, Group: name, Scopes: reading.Scopes})
		h.add("", `"op":"put_group","cluster_version":3,"group":%q,"scopes":["query"],"caller_hash":%q,"audit":%s`, name, giver, encode(note))
	}
	orphan := func(name string) {
		token("giver", "", 30*day)
		group(name, "giver")
		h.add("", `"op":"revoke_token","token_id":"giver"`)
	}
	token("month", "", 30*day)
	token("years", "", 800*day)
	orphan("right orphan")
	now := h.now.Add(time.Hour)
	h.now = h.now.Add(365 * day)
	token("lasting", "", 0)
	token("ended", "", time.Minute)
	token("wrong", "", day)
	token("of wrong", "wrong", 0)
	token("of years", "years", 0)
	group("of wrong", "wrong")
	group("of years", "years")
	orphan("wrong orphan")
	ends := func() map[string]logtypes.Time {
		all := map[string]logtypes.Time{}
		for id, t := range h.Tokens {
			all["token "+id] = t.Expires
		}
		for name, g := range h.Groups["acme"] {
			all["group "+name] = g.Expires
		}
		return all
	}

	want, reached, before := ends(), h.now.Add(time.Hour), h.Snapshot(nil)
	h.Rewind(reached, reached)
	if !bytes.Equal(h.Snapshot(nil), before) {
		t.Error("a state that was not ahead has changed")
	}
	for _, name := range []string{"token ended", "token wrong", "token of wrong", "group of wrong", "group wrong orphan"} {
		want[name] += now - reached
	}
	h.Rewind(now, reached)
	for name, end := range ends() {
		if end != want[name] {
			t.Errorf("%s ends at %v, want %v", name, end.Std(), want[name].Std())
		}
	}
	for _, token := range h.Tokens {
		if token.Created > now {
			t.Errorf("%s was made at %v", token.ID, token.Created.Std())
		}
	}
}

// OPR3. An arrival that stayed ahead would void the calls on its target as its time drew near.
func TestNoCallFromBeforeARewindOvertakesALaterOne(t *testing.T) {
	h := newPeopleHistory(t)
	put := func(tenant string, at logtypes.Time) {
		h.now = at
		h.add("", `"op":"put_tenant","tenant":%q,"call":%s`, tenant, encode(call{Date: idempotency.Date{Earliest: at, Latest: at, Life: 2 * time.Minute}}))
	}
	now := h.now
	put("other", now.Add(time.Hour))
	h.Rewind(now, h.now)
	put("other", now.Add(59*time.Minute))
}

// OPR3. The clocks are an hour ahead, and are set right three hours after the token was made.
func TestARewindShortensATokenWhoseWrongDateHasPassed(t *testing.T) {
	isolate.ExpectFailure(t, "OPR3", isolate.Limits{}, func(t *testing.T) {
		h := newPeopleHistory(t)
		h.now = h.now.Add(time.Hour)
		h.add("", `"op":"add_token","token_id":"a","token_hash":"a","scopes":["query"],"token_lifetime":%d`, 24*time.Hour)
		made := h.now.Add(-time.Hour)
		h.Rewind(made.Add(3*time.Hour), made.Add(4*time.Hour))
		if life := time.Duration(h.Tokens["a"].Expires - made); life != 24*time.Hour {
			t.Errorf("a token of 24h lasts %v", life)
		}
	})
}
