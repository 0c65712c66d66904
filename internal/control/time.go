package control

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
)

// The control log hands the witnessed time (see clock.Witness) from node to node, and over restarts. Every view
// carries on the highest that it has read, and the log nodes record theirs. Only the cluster's first
// time and an operator's confirmation come from wall clocks.

// WitnessEvery is about how often the witnessed time is recorded. A node that has just
// started, and a cluster whose machines all have, trails by up to twice as much.
const WitnessEvery = 10 * time.Second

// keepTime applies the records that only show time to have passed, and reports whether r is one.
// A late or repeated copy does no harm, so they take no place among the recent requests.
func (m *Machine) keepTime(at logtypes.Time, r record) bool {
	if r.Op != opFirstTime && r.Op != opWitness && r.Op != opHeartbeat {
		return false
	}
	m.Service.Start(m.CallsForgotten)
	if r.Op != opFirstTime || m.Witnessed == 0 {
		m.Witnessed = max(m.Witnessed, r.Time)
	}
	if r.Op == opHeartbeat {
		m.Service.Note(at, r.Time, idempotency.CallKeyWindow)
		m.forgetCalls(at)
	}
	return true
}

// RecordTime has a log node record its witnessed time until ctx ends: once as it starts, since it may have carried
// that over a stop of the cluster, and then whenever no other has for a period or two. agreed asks the log for the time.
func (a *Admin) RecordTime(ctx context.Context, period time.Duration, agreed func(context.Context) (logtypes.Time, error)) {
	const firstRest = 100 * time.Millisecond
	for rest, lead := firstRest, time.Duration(0); beat.Sleep(ctx, rest); {
		if a.view.Ready() == nil && a.recordTime(ctx, lead, agreed) == nil {
			rest, lead = period/2+rand.N(period/2), period
		}
	}
}

func (a *Admin) recordTime(ctx context.Context, lead time.Duration, agreed func(context.Context) (logtypes.Time, error)) (err error) {
	ctx, cancel := context.WithTimeout(ctx, appendTimeout)
	defer cancel()
	a.view.mu.RLock()
	recorded := a.view.machine.Witnessed
	a.view.mu.RUnlock()
	r := record{Op: opWitness, Time: a.view.Witness.Now()}
	if r.Time == 0 {
		r.Op = opFirstTime
		r.Time, err = agreed(ctx)
	}
	if err != nil || r.Time < recorded.Add(lead) {
		return err
	}
	return a.submit(ctx, r)
}

// ConfirmTime records the operator's word that the agreed time is right.
func (a *Admin) ConfirmTime(ctx context.Context) error {
	asking, cancel := context.WithTimeout(ctx, appendTimeout)
	defer cancel()
	now, err := a.view.Clock.Ask(asking)
	if err != nil {
		return err
	}
	if err := a.submit(ctx, record{Op: opConfirmTime, Time: now}); err != nil {
		return err
	}
	return a.view.Sync(ctx)
}

// SendHeartbeats is for a node that takes admins' calls. Until ctx ends, it lets their keys age: see idempotency.Service.
func (a *Admin) SendHeartbeats(ctx context.Context) {
	tick := idempotency.TickFor(idempotency.CallKeyWindow)
	for beat.Sleep(ctx, tick+rand.N(tick/4)) {
		if now := a.view.Witness.Now(); a.view.Clock.Ready() == nil && a.view.awaitsHeartbeat(now.Add(-tick)) {
			_ = a.submit(ctx, record{Op: opHeartbeat, Time: now}) // a failure is no service
		}
	}
}

// awaitsHeartbeat reports whether any key is remembered, and the last tick was before a witnessed time.
func (v *View) awaitsHeartbeat(since logtypes.Time) bool {
	v.mu.RLock()
	defer v.mu.RUnlock()
	for _, c := range v.machine.Calls {
		if c.isKey() {
			return v.machine.Service.Witnessed < since
		}
	}
	return false
}
