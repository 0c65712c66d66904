package control

import (
	"context"
	"maps"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/clock"
)

// A paused node may hold the first try of a call until its repeat has been answered, and the
// tenant or member has been changed again. So the state remembers when the last call on each
// arrived, and the calls' idempotency keys, as a shard does: see shard/calls.go.

const forgetCallsEvery = time.Minute

// call is one try of an admin's request. The records of nodes themselves have none.
type call struct {
	logtypes.Date
	// Key is a hash of the idempotency key, and Content the SHA-256 of what is asked for, in hexadecimal.
	// Earlier builds kept only the first 16 digits of that, and their keys are compared by those.
	Key     string `json:"key,omitempty"`
	Content string `json:"content,omitempty"`
	// Unchanged says that the member is as the call wants it already.
	Unchanged bool `json:"unchanged,omitempty"`
	// Twins names the calls that ask the same of the target. A try without a key has an Outset too.
	Twins  string          `json:"twins,omitempty"`
	Outset logtypes.Outset `json:"outset,omitzero"`
}

// callMemory is what is remembered of a target, of twins, or of a key.
type callMemory struct {
	Until   logtypes.Time `json:"until"`
	Arrived logtypes.Time `json:"arrived,omitempty"`
	// Position is that of the record that set Arrived, or of the last twin.
	Position logtypes.Position `json:"position,omitempty"`
	Content  string            `json:"content,omitempty"`
	Verdict  verdict           `json:"verdict,omitzero"`
}

// target is empty for tokens: neither making nor revoking one can undo a later call.
func (r *record) target() string {
	switch r.Op {
	case opPutTenant, opDropTenant:
		return "tenant " + r.Tenant
	case opSetMember:
		return "member " + r.Member.Name
	}
	return ""
}

// date fills in the call of a record that an admin's request has led to. After must be set.
func (a *Admin) date(ctx context.Context, r *record) (err error) {
	asked := string(encode(record{Op: r.Op, Tenant: r.Tenant, Limits: r.Limits, TokenID: r.TokenID, Member: r.Member}))
	switch {
	case r.Op == opRevokeToken || r.Op == opAddToken:
		// These are never late, and a revocation must not wait for the time to be known.
		if a.view.Clock == nil {
			return nil
		}
		now, known := a.view.Clock.Known()
		if !known && r.TokenLifetime > 0 {
			now, err = a.view.Clock.Now(ctx)
		}
		r.Call.Latest = now
	case r.target() != "":
		r.Call.Date, err = a.view.Clock.DateOfCall(ctx, clock.MaxLife)
		if err == nil && r.Call.Earliest != 0 {
			r.Call.Twins = hashToken("twins " + asked)[:32]
			r.Call.Outset, err = clock.OutsetOf(ctx, r.Call.Date, func() (logtypes.Position, error) { return r.After, nil })
		}
	}
	// A new token's secret is not kept, so a repeat could not be told it.
	if key := clock.ArrivalOf(ctx).Key; key != "" && r.Op != opAddToken {
		r.Call.Key, r.Call.Content = hashToken(r.target() + r.TokenID + " " + key)[:32], hashToken(asked)
	}
	return err
}

// outwait makes a dated call without a key overtake all tries that arrived before it: see clock.Outwait.
func (a *Admin) outwait(ctx context.Context, r *record) error {
	ctx, err := a.view.Clock.Outwait(ctx)
	if err != nil {
		return err
	}
	// A record is void if too many have followed After, as they might during the wait.
	r.After, err = a.view.log.Committed(ctx, logtypes.Control)
	if err != nil {
		return unreachable(err)
	}
	date, err := a.view.Clock.Date(ctx, clock.MaxLife)
	// Its outset tells this call's repeat, so others that came during the wait need not overtake it.
	r.Call.Earliest, r.Call.Latest = r.Call.Earliest.Add(logtypes.RepeatAfter), max(r.Call.Latest, date.Latest)
	return err
}

// lastCall returns what is remembered of a target or of twins, unless the record proves that to be misdated.
func (m *Machine) lastCall(r *record, name string) callMemory {
	last := m.Calls[name]
	if last.Position <= r.After && r.Call.Precedes(last.Arrived) { // a call is dated, and so alive, after After was read
		return callMemory{}
	}
	return last
}

// wouldChange is for a record that has a target. A call that finds its job done can undo nothing.
func (m *Machine) wouldChange(r *record) bool {
	tenant, exists := m.Tenants[r.Tenant]
	switch r.Op {
	case opPutTenant:
		return !exists || r.Limits.ApplyTo(tenant.Limits) != tenant.Limits
	case opDropTenant:
		return exists
	}
	return !r.Call.Unchanged
}

// judgeCall makes and audits a change, unless its call is a repeat or comes too late.
func (m *Machine) judgeCall(pos logtypes.Position, at logtypes.Time, r record) (v verdict) {
	c, target := r.Call, r.target()
	first, known := m.Calls[c.Key]
	last, twin := m.lastCall(&r, target), m.lastCall(&r, c.Twins)
	switch {
	case known && !strings.HasPrefix(c.Content, first.Content):
		return refuse(apierr.KeyReused, "this key was used for another change")
	case known:
		return first.Verdict
	case c.IsLate(at) || c.IsOvertaken(last.Arrived),
		c.Outset.Yields(m.Calls[c.Twins].Position, twin.Arrived, last.Arrived) && m.wouldChange(&r):
		return refuse(clock.ErrLate.Code, "%s", clock.ErrLate.Message)
	case !c.Unchanged:
		v = m.change(pos, at, r)
		if v.Code == "" {
			m.audit(pos, max(at, c.Latest), r)
		}
	}
	if v.Code == apierr.Unavailable || c.Earliest == 0 && c.Key == "" {
		return v
	}
	if at > m.CallsForgotten.Add(forgetCallsEvery) {
		m.CallsForgotten = at
		maps.DeleteFunc(m.Calls, func(_ string, c callMemory) bool { return c.Until < at })
	}
	if m.Calls == nil {
		m.Calls = map[string]callMemory{}
	}
	if c.Earliest != 0 && c.Latest > last.Arrived {
		m.Calls[target] = callMemory{Until: c.Latest.Add(c.Life), Arrived: c.Latest, Position: pos}
	}
	if c.Twins != "" {
		// A try that waits lives that much longer.
		arrived := max(c.Latest, twin.Arrived)
		m.Calls[c.Twins] = callMemory{Until: arrived.Add(c.Life + logtypes.RepeatAfter), Arrived: arrived, Position: pos}
	}
	if c.Key != "" {
		m.Calls[c.Key] = callMemory{Until: max(c.WindowStart(at), c.Latest).Add(clock.CallKeyWindow), Content: c.Content, Verdict: v}
	}
	return v
}
