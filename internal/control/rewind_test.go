package control

import (
	"bytes"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/test/isolate"
)

func (h *peopleHistory) auditedToken(id, maker string, life time.Duration) {
	h.t.Helper()
	note := noteOf(record{Op: opAddToken, TokenID: id, TokenName: `a" id=b expires_in=1s `, TokenLifetime: life, caller: maker})
	h.add("", `"op":"add_token","cluster_version":3,"token_id":%q,"token_hash":%[1]q,"scopes":["admin"],"caller_hash":%q,"token_lifetime":%d,"audit":%s`, id, maker, life, encode(note))
}

// OPR3.
func TestARewindLeavesTokensAndGroupsWhatWasLeftOfTheirTime(t *testing.T) {
	const day = 24 * time.Hour
	h := newPeopleHistory(t)
	token := h.auditedToken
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
	token("of-wrong", "wrong", 0)
	token("of-years", "years", 0)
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
	for _, name := range []string{"token ended", "token wrong", "token of-wrong", "group of wrong", "group wrong orphan"} {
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

// BCK2. Each maker is revoked. The tenant's audit log has lost no entries, those up to the right maker's, or those up to the wrong one's.
func TestARewindGoesByTheClocksThatSetAnInheritedEnd(t *testing.T) {
	const day = 24 * time.Hour
	for _, lost := range []int{0, 2, 5} {
		h := newPeopleHistory(t)
		h.auditedToken("right", "", 30*day)
		h.auditedToken("other", "", 0)
		now := h.now.Add(time.Hour)
		h.now = h.now.Add(10 * day)
		h.auditedToken("of-right", "right", 30*day)
		h.auditedToken("wrong", "", day)
		h.auditedToken("of-wrong", "wrong", 0)
		h.add("", `"op":"revoke_token","token_id":"right"`)
		h.add("", `"op":"revoke_token","token_id":"wrong"`)
		h.Audit = h.Audit[lost:]
		right, wrong := h.Tokens["of-right"].Expires, h.Tokens["of-wrong"].Expires
		h.Rewind(now, h.now)
		if end := h.Tokens["of-right"].Expires; end != right && lost < 5 {
			t.Errorf("less %d entries, a right end has moved by %v", lost, time.Duration(end-right))
		}
		if end := h.Tokens["of-wrong"].Expires; end != wrong+now-h.now {
			t.Errorf("less %d entries, a wrong end has moved by %v", lost, time.Duration(end-wrong))
		}
	}
}

// tokenInAShortLeap makes one while the agreed time is ahead, and the stamps are not.
func (h *peopleHistory) tokenInAShortLeap(id string, ahead, life time.Duration) {
	h.t.Helper()
	note := describe(record{Op: opAddToken, TokenID: id, TokenLifetime: life})
	h.add("", `"op":"add_token","token_id":%q,"token_hash":%[1]q,"scopes":["query"],"token_lifetime":%d,"audit":%s,"call":%s`,
		id, life, encode(note), encode(call{Date: idempotency.Date{Latest: h.now.Add(ahead)}}))
}

// BCK2.
func TestARewindTakesEachTokenBackByItsOwnLeap(t *testing.T) {
	const life = 720 * time.Hour
	h := newPeopleHistory(t)
	h.tokenInAShortLeap("first", 8760*time.Hour, life)
	now := h.now.Add(time.Minute)
	h.now = h.now.Add(2 * time.Hour)
	h.auditedToken("second", "", life)
	h.Rewind(now, h.now)
	for id, token := range h.Tokens {
		if token.Created != now || token.Expires != now.Add(life) {
			t.Errorf("at %v, %s lasts from %v to %v", now.Std(), id, token.Created.Std(), token.Expires.Std())
		}
	}
}

// BCK2. The clocks are two hours ahead, and then a year.
func TestARewindLeavesATokenFromBetweenTwoLeapsItsTime(t *testing.T) {
	isolate.ExpectFailure(t, "BCK2", isolate.Limits{}, func(t *testing.T) {
		h := newPeopleHistory(t)
		h.tokenInAShortLeap("a", 2*time.Hour, 720*time.Hour)
		now := h.now.Add(time.Minute)
		h.Rewind(now, now.Add(8760*time.Hour))
		if end := h.Tokens["a"].Expires; end <= now {
			t.Errorf("a new token of 30 days ended at %v", end.Std())
		}
	})
}

// BCK1.
func TestATokenFromAShortLeapEndsOnTime(t *testing.T) {
	isolate.ExpectFailure(t, "BCK1", isolate.Limits{}, func(t *testing.T) {
		h := newPeopleHistory(t)
		h.tokenInAShortLeap("a", 8760*time.Hour, 20*time.Second)
		h.now = h.now.Add(time.Hour)
		h.auditedToken("b", "", 0)
		if end := h.Tokens["a"].Expires; end > h.now {
			t.Errorf("an hour later, a token of 20 s lasts until %v", end.Std())
		}
	})
}

// BCK4.
func TestAPurgeShowsTheLostDropOfATenantFromAShortLeap(t *testing.T) {
	isolate.ExpectFailure(t, "BCK4", isolate.Limits{}, func(t *testing.T) {
		h := newPeopleHistory(t)
		ahead := h.now.Add(8760 * time.Hour)
		h.add("", `"op":"put_tenant","tenant":"other","audit":{"action":"put_tenant"},"call":%s`,
			encode(call{Date: idempotency.Date{Earliest: ahead, Latest: ahead, Life: 2 * time.Minute}}))
		if !h.IsLostDrop(h.Tenants["other"].ID, h.now.Add(time.Hour)) {
			t.Error("a purge an hour after the tenant's creation shows no lost drop")
		}
	})
}
