package control

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/quota"
)

const (
	appendTimeout = 10 * time.Second
	// keptRecords is how far a view may lag and still follow, not reload.
	keptRecords = 2048
)

// Admin changes the control state. When a method returns nil, the change is
// durable, and Sync on any node will show it.
type Admin struct {
	view     *View
	replicas int
	// trimmed is how far this process has trimmed the log.
	trimmed atomic.Uint64
	notes   noteCounts
}

// NewAdmin returns an Admin for a cluster that keeps so many copies.
func NewAdmin(view *View, replicas int) *Admin { return &Admin{view: view, replicas: replicas} }

// PutTenant creates a tenant if need be, and changes its limits.
func (a *Admin) PutTenant(ctx context.Context, name string, limits quota.Change) (Tenant, error) {
	if err := checkTenantName(name); err != nil {
		return Tenant{}, err
	}
	if err := limits.Validate(); err != nil {
		return Tenant{}, err
	}
	if err := a.submit(ctx, record{Op: opPutTenant, Tenant: name, Limits: limits}); err != nil {
		return Tenant{}, err
	}
	if err := a.view.Sync(ctx); err != nil {
		return Tenant{}, err
	}
	tenant, ok := a.view.Tenant(name)
	if !ok && clock.ArrivalOf(ctx).Key != "" {
		// The call came before the drop. Asking for a repeat would be in vain, since under its key that changes nothing.
		return Tenant{Name: name, Limits: limits.ApplyTo(tenant.Limits)}, nil
	}
	if !ok {
		return Tenant{}, apierr.New(apierr.Unavailable, "tenant %q was dropped meanwhile", name)
	}
	return tenant, nil
}

// DropTenant revokes a tenant's tokens and gives up its data, which retention workers then erase.
func (a *Admin) DropTenant(ctx context.Context, name string) error {
	if err := checkTenantName(name); err != nil {
		return err
	}
	return a.submit(ctx, record{Op: opDropTenant, Tenant: name})
}

// AddMember admits a node, or ends its draining.
func (a *Admin) AddMember(ctx context.Context, m cluster.Member) error {
	if err := m.Validate(); err != nil {
		return apierr.New(apierr.BadRequest, "%w", err)
	}
	listed, isListed := a.view.rereadFile()[m.Name]
	return a.setMember(ctx, m.Name, nil, func(old Member, others []Member) (Member, error) {
		isFounder := slices.ContainsFunc(a.view.founders, func(f cluster.Member) bool { return f.Name == m.Name })
		m, err := inZone(m, old, others)
		listed.Zone = m.Zone
		switch {
		case err != nil:
			return old, err
		case old.Status == Removed:
			return old, apierr.New(apierr.Conflict, "%s was removed: a new node needs a new name", m.Name)
		case old.Name != "" && (old.Role != m.Role || old.Host != m.Host):
			return old, apierr.New(apierr.Conflict, "%s cannot change its role or host", m.Name)
		case slices.ContainsFunc(others, func(o Member) bool { return o.Status != Removed && o.Shadows(m) }):
			return old, apierr.New(apierr.Conflict, "%s is the address of a node on another host: remove that one first, or give its host", m.RPC)
		case isFounder && old.Member != m:
			return old, apierr.New(apierr.Conflict, "%s is a founder: its addresses are those in the cluster file", m.Name)
		case old.Name != "" && isListed && listed != m:
			return old, apierr.New(apierr.Conflict, "%s has other addresses in the cluster file: change them there first, on every host", m.Name)
		}
		return Member{Member: m, Status: Active}, nil
	})
}

// Retire sets a member to Draining or Removed, unless that would leave too few for its role.
// Its successors, which wait for it to go before they join, count among those that are left.
func (a *Admin) Retire(ctx context.Context, name string, status Status, successors ...cluster.Member) error {
	return a.setMember(ctx, name, nil, a.retiring(name, status, successors))
}

// RemoveAsOf removes a member on the strength of what was found under one version of
// the list. It is void under any other: the node's drain may have been cancelled since.
func (a *Admin) RemoveAsOf(ctx context.Context, name string, version logtypes.Position, successors ...cluster.Member) error {
	return a.setMember(ctx, name, &version, a.retiring(name, Removed, successors))
}

// VoidDeletes has the blob nodes forget the deletions so far, which records that are now given up may have ordered.
func (a *Admin) VoidDeletes(ctx context.Context) error {
	if err := a.submit(ctx, record{Op: opVoidDeletes}); err != nil {
		return err
	}
	return a.view.Sync(ctx)
}

// Renumber gives the members, as they are, a version above one that the control log has given out and then forgotten.
func (a *Admin) Renumber(ctx context.Context, above logtypes.Position) error {
	return a.submit(ctx, record{Op: opRenumber, Above: above})
}

func (a *Admin) retiring(name string, status Status, successors []cluster.Member) func(Member, []Member) (Member, error) {
	return func(old Member, others []Member) (Member, error) {
		if old.Name == "" || old.Status == Removed && status != Removed {
			return old, apierr.New(apierr.NotFound, "there is no node %q", name)
		}
		hosts := map[string]bool{}
		for _, m := range successors {
			hosts[m.Host] = true
		}
		for _, m := range others {
			if m.Role == old.Role && m.Status == Active {
				hosts[m.Host] = true
			}
		}
		needed := 1
		if old.Role.Stores() {
			needed = a.replicas
		}
		if len(hosts) < needed {
			return old, apierr.New(apierr.Conflict, "%s nodes must stay on %d hosts: add one first", old.Role, needed)
		}
		old.Status = status
		return old, nil
	}
}

// setMember appends what decide makes of a member, which is zero if unknown.
// The record is void if any member has changed since decide looked, or since asOf if that is set.
func (a *Admin) setMember(ctx context.Context, name string, asOf *logtypes.Position, decide func(old Member, others []Member) (Member, error)) error {
	prepare := func(ctx context.Context, r *record) error {
		if err := a.view.Sync(ctx); err != nil {
			return err
		}
		list := a.view.MemberList()
		others := list.Members
		var old Member
		if i := slices.IndexFunc(others, func(m Member) bool { return m.Name == name }); i >= 0 {
			old = others[i]
			others = slices.Delete(others, i, i+1)
		}
		member, err := decide(old, others)
		r.Member, r.MembersSeen, r.Call.Unchanged = member, *cmp.Or(asOf, &list.Version), member == old
		return err
	}
	r := record{Op: opSetMember}
	if err := prepare(ctx, &r); err != nil || r.Call.Unchanged && a.view.Clock == nil {
		return err
	}
	return a.submitFresh(ctx, r, prepare)
}

func (a *Admin) submit(ctx context.Context, r record) error {
	return a.submitFresh(ctx, r, func(context.Context, *record) error { return nil })
}

// submitFresh is for a record that rests on a reading of the state. If it has had to wait, refresh reads that again.
func (a *Admin) submitFresh(parent context.Context, r record, refresh func(context.Context, *record) error) error {
	timeout, waits := appendTimeout, r.Op == opDropTenant && clock.ArrivalOf(parent).Key == "" && a.view.Clock != nil
	if waits {
		timeout += idempotency.RepeatAfter
	}
	ctx, cancel := context.WithTimeout(parent, timeout)
	defer cancel()
	after, err := a.view.log.Committed(ctx, logtypes.Control)
	if err != nil {
		return unreachable(err)
	}
	r.Version, r.Request, r.After = formatVersion, rand.Text(), after
	if r.Op != opRaiseVersion {
		r.ClusterVersion = a.view.ClusterVersion()
	}
	if err := a.date(ctx, &r); err != nil {
		return err
	}
	if r.isV4() && (r.Op == opWitness || r.TokenLifetime > 0) {
		r.Tick = a.view.nextTick()
	}
	if waits {
		err = a.outwait(ctx, &r)
	} else {
		r.Call.Waited, err = a.view.keylessWait(ctx, &r)
	}
	if err != nil {
		return err
	}
	if r.Call.Waited > 0 {
		ctx, cancel = context.WithTimeout(parent, appendTimeout+r.Call.Waited)
		defer cancel()
		if err := a.postpone(ctx, &r); err != nil {
			return err
		}
		if err := refresh(ctx, &r); err != nil {
			return err
		}
	}
	// Calls that have waited wake together, and one that found its job done may have been undone since. Those look again.
	const mostTries = 5
	tries := 1
	if r.Call.Waited > 0 || r.Call.Unchanged {
		tries = mostTries
	}
	v, err := a.appendRecord(ctx, r)
	for ; err == nil && v == membersChanged && tries > 1; tries-- {
		if err := refresh(ctx, &r); err != nil {
			return err
		}
		r.Request = rand.Text()
		v, err = a.appendRecord(ctx, r)
	}
	if err == nil && v.Code != "" {
		return apierr.New(v.Code, "%s", v.Message)
	}
	return err
}

func (a *Admin) appendRecord(ctx context.Context, r record) (v verdict, err error) {
	r.Audit = noteOf(r)
	appended, err := a.view.log.Append(ctx, logtypes.Control, encode(r))
	if err != nil {
		return v, apierr.New(apierr.Unavailable, "cannot write the control log: %v", err)
	}
	a.trim(ctx, appended.Position)
	if err := decodeStrictly(appended.Verdict, &v); err != nil {
		return v, apierr.New(apierr.Internal, "control verdict: %w", err)
	}
	return v, nil
}

func unreachable(err error) error {
	return apierr.New(apierr.Unavailable, "cannot reach the control log: %v", err)
}

// trim is the job of whoever makes the log grow. It needs no pins, since a view
// that meets the gap just asks for the replicas' state again.
func (a *Admin) trim(ctx context.Context, end logtypes.Position) {
	last := a.trimmed.Load()
	if uint64(end) < last+2*keptRecords || !a.trimmed.CompareAndSwap(last, uint64(end-keptRecords)) {
		return
	}
	if err := a.view.log.Trim(ctx, logtypes.Control, end-keptRecords); err != nil {
		a.view.logger.Warn("the control log stays long for now", "error", err)
	}
}
