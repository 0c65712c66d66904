package control

import (
	"context"
	"maps"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/idempotency"
)

// Calls on tenants, groups and members are judged by the rules in idempotency/call.go. This file stores their histories as JSON.

const forgetCallsEvery = time.Minute

var membersChanged = refuse(apierr.Unavailable, "the members changed meanwhile: send the request again")

// call is one try of an admin's request. The records of nodes themselves have none.
type call struct {
	idempotency.Date
	// Key is a hash of the idempotency key, and Content the SHA-256 of what is asked for, in hexadecimal.
	// Earlier builds kept only the first 16 digits of that, and their keys are compared by those.
	Key     string `json:"key,omitempty"`
	Content string `json:"content,omitempty"`
	// Unchanged says that the member is as the call wants it already.
	Unchanged bool `json:"unchanged,omitempty"`
	// The rest are as in idempotency.Call.
	Identical string               `json:"twins,omitempty"`
	Baseline  idempotency.Baseline `json:"outset,omitzero"`
	Sets      idempotency.Aspects  `json:"sets,omitempty"`
	Waited    time.Duration        `json:"waited,omitempty"`
}

func (c call) try() *idempotency.Call {
	return &idempotency.Call{Date: c.Date, Baseline: c.Baseline, Sets: c.Sets, Waited: c.Waited}
}

// callMemory is what is remembered of a target, of identical calls, or of a key.
type callMemory struct {
	Until   logtypes.Time `json:"until"`
	Arrived logtypes.Time `json:"arrived,omitempty"`
	// Position is that of the record that set Arrived, or of the last identical call.
	Position logtypes.Position `json:"position,omitempty"`
	Content  string            `json:"content,omitempty"`
	Verdict  verdict           `json:"verdict,omitzero"`
	// A target has these too.
	Keyless idempotency.Keyless `json:"keyless,omitzero"`
	Change  idempotency.Change  `json:"change,omitzero"`
}

func (c callMemory) history() idempotency.History {
	return idempotency.History{Last: c.Arrived, Keyless: c.Keyless, Change: c.Change}
}

// target is empty for tokens: neither making nor revoking one can undo a later call.
func (r *record) target() string {
	switch r.Op {
	case opPutTenant, opDropTenant:
		return "tenant " + r.Tenant
	case opSetMember:
		return "member " + r.Member.Name
	case opSetZones:
		return "zones"
	case opPutGroup, opDropGroup:
		return "group " + r.Tenant + " " + r.Group
	}
	return ""
}

// keyOf returns the name under which an idempotency key of this call is remembered.
func (r *record) keyOf(key string) string {
	return cluster.HashToken(r.target() + r.TokenID + " " + key)[:32]
}

// sets returns the aspects of its target that a record names.
func (r *record) sets() (named idempotency.Aspects) {
	if r.Op != opPutTenant {
		return idempotency.AllAspects
	}
	for limit := range r.Limits {
		named |= idempotency.Existence << (1 + limit%63) // limits that share a bit only wait for each other
	}
	return named
}

// date fills in the call of a record that an admin's request has led to. After must be set.
func (a *Admin) date(ctx context.Context, r *record) (err error) {
	asked := string(encode(record{Op: r.Op, Tenant: r.Tenant, Limits: r.Limits, TokenID: r.TokenID, Member: r.Member, Zones: r.Zones,
		Group: r.Group, Scopes: r.Scopes, Datasets: r.Datasets, WithMade: r.WithMade}))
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
			r.Call.Identical = cluster.HashToken("twins " + asked)[:32]
			r.Call.Sets = r.sets() | idempotency.Existence
			r.Call.Baseline, err = clock.BaselineOf(ctx, r.Call.Date, func() (logtypes.Position, error) { return r.After, nil })
		}
	}
	// A new token's secret is not kept, so a repeat could not be told it.
	if key := clock.ArrivalOf(ctx).Key; key != "" && r.Op != opAddToken {
		r.Call.Key, r.Call.Content = r.keyOf(key), cluster.HashToken(asked)
	}
	if apierr.Is(err, apierr.KeyExpired) {
		return a.view.unlessRemembered(ctx, r.Call.Key, err)
	}
	return err
}

// unlessRemembered returns the refusal of a key for its age, unless the log still has that key.
func (v *View) unlessRemembered(ctx context.Context, key string, refusal error) error {
	if err := v.Sync(ctx); err != nil {
		return err
	}
	v.mu.RLock()
	defer v.mu.RUnlock()
	if _, known := v.machine.Calls[key]; known {
		return nil
	}
	return refusal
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
	// Its baseline tells this call's repeat, so others that came during the wait need not overtake it.
	r.Call.Earliest, r.Call.Latest = r.Call.Earliest.Add(idempotency.RepeatAfter), max(r.Call.Latest, date.Latest)
	return err
}

// keylessWait returns how long a dated call must wait, so that no first try without a key can undo it: see idempotency.Keyless.
func (v *View) keylessWait(ctx context.Context, r *record) (time.Duration, error) {
	// No call brings a removed member back.
	if r.Call.Earliest == 0 || r.Op == opSetMember && r.Member.Status == Removed {
		return 0, nil
	}
	if err := v.Sync(ctx); err != nil {
		return 0, err
	}
	v.mu.RLock()
	defer v.mu.RUnlock()
	c, history, changes := r.Call.try(), v.machine.Calls[r.target()].history(), r.sets()
	if !v.machine.wouldChange(r) {
		changes = 0
	} else if _, exists := v.machine.Tenants[r.Tenant]; !exists {
		changes = idempotency.AllAspects
	}
	c.Heed(history, changes)
	r.Call.Baseline = c.Baseline
	if changes == 0 {
		return c.WaitToConfirm(history), nil
	}
	return c.WaitToChange(history, changes), nil
}

// postpone makes a call wait for its Waited.
func (a *Admin) postpone(ctx context.Context, r *record) (err error) {
	if err := clock.Postpone(ctx, &r.Call.Date, r.Call.Waited); err != nil {
		return err
	}
	r.After, err = a.view.log.Committed(ctx, logtypes.Control) // as in outwait
	if err != nil {
		return unreachable(err)
	}
	_, err = a.view.Clock.Date(ctx, clock.MaxLife) // lastCall takes the call to be alive after After was read
	return err
}

// lastCall returns what is remembered of a target or of identical calls, unless the record proves that to be misdated.
func (m *Machine) lastCall(r *record, name string) callMemory {
	last := m.Calls[name]
	if last.Position <= r.After && r.Call.EndsBefore(last.Arrived) { // a call is dated, and so alive, after After was read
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
	case opSetZones:
		return !maps.Equal(m.Zones.With(r.Zones), m.Zones)
	case opPutGroup, opDropGroup:
		return m.changesGroup(r)
	}
	return !r.Call.Unchanged
}

func (c callMemory) isKey() bool { return c.Content != "" }

func (m *Machine) forgetCalls(at logtypes.Time) {
	m.CallsForgotten = at
	now := idempotency.Now{Stamp: at, Service: &m.Service}
	maps.DeleteFunc(m.Calls, func(_ string, c callMemory) bool { return now.Ends(c.Until, c.isKey()) })
}

// judgeCall makes and audits a change, unless its call is a repeat or comes too late.
func (m *Machine) judgeCall(pos logtypes.Position, at logtypes.Time, r record) (v verdict) {
	c, last := r.Call.try(), m.lastCall(&r, r.target())
	history := last.history()
	history.IdenticalAt, history.IdenticalArrived = m.Calls[r.Call.Identical].Position, m.lastCall(&r, r.Call.Identical).Arrived
	first, known := m.Calls[r.Call.Key]
	changes := m.wouldChange(&r)
	late := refuse(clock.ErrLate.Code, "%s", clock.ErrLate.Message)
	switch {
	case known && !strings.HasPrefix(r.Call.Content, first.Content):
		return refuse(apierr.KeyReused, "this key was used for another change")
	case known:
		return first.Verdict
	case c.IsVoid(history, at):
		return late
	case changes && c.Yields(history):
		if c.IsAbsorbed(history) {
			return verdict{}
		}
		return late
	case r.Call.Unchanged && c.Sets != 0 && last.Change.Position > 0 && r.MembersSeen != m.MembersVersion && m.Members[r.Member.Name] != r.Member:
		return membersChanged
	case !r.Call.Unchanged:
		v = m.change(pos, at, r)
		if v.Code == "" && (changes || !r.isV3()) {
			m.audit(pos, max(at, c.Latest), r)
		}
	}
	if v.Code == apierr.Unavailable || c.Earliest == 0 && r.Call.Key == "" {
		return v
	}
	if changes && c.Sets != 0 && v.Code == "" || !changes && c.MustConfirm(history) {
		last.Change = c.NextChange(history, pos, c.Sets)
		if v.Code != "" {
			last.Change.Sets = 0 // it has found nothing, so it can absorb no call
		}
	}
	if at > m.CallsForgotten.Add(forgetCallsEvery) {
		m.forgetCalls(at)
	}
	if m.Calls == nil {
		m.Calls = map[string]callMemory{}
	}
	if c.Earliest != 0 {
		if c.Arrived() > last.Arrived {
			last.Arrived, last.Position = c.Arrived(), pos
		}
		last.Until = max(last.Until, c.Latest.Add(c.Life))
		last.Keyless, _ = c.NextKeyless(history)
		m.Calls[r.target()] = last
	}
	if r.Call.Identical != "" {
		arrived, until := c.NextIdentical(history)
		m.Calls[r.Call.Identical] = callMemory{Until: until, Arrived: arrived, Position: pos}
	}
	if r.Call.Key != "" {
		m.Calls[r.Call.Key] = callMemory{Until: max(c.WindowStart(at), c.Latest).Add(idempotency.CallKeyWindow), Content: r.Call.Content, Verdict: v}
	}
	return v
}
