package views

import (
	"context"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/query/views/policy"
)

// This file carries out the policy for a set's first alerts, which policy/coldstart.go explains. All but queueToScan need the set's lock.

// A fill is how far a set has got with reading its first alerts' rows into its flow.
type fill int

const (
	notFilling fill = iota
	// fillOrdered lasts until the advance that gives the flow their fields.
	fillOrdered
	filling
)

// holdBack reports whether an admitted view is to stay inactive for now. Otherwise it may have begun those that were held back before.
func (set *viewSet) holdBack(v *view, q *query, now time.Time) bool {
	if v.Active || v.standby || !v.IsAlert() || set.hasAlerts() {
		return false
	}
	scan := q.scanWork(q.job.Plan.Range)
	if !policy.IsInvestment(scan) || !set.setPlan(v, q.job.Plan) {
		return false
	}
	if len(set.heldBack) == 0 {
		set.rent = policy.Rent{}
	}
	again := slices.Contains(set.heldBack, v)
	if !again {
		set.heldBack = append(set.heldBack, v)
	}
	v.Scan = scan
	if !set.manager.limits.Invests(&set.rent, again, now) {
		return true
	}
	for _, held := range set.heldBack {
		if held.plan != nil && !held.standby {
			set.activate(held, now)
		}
	}
	set.heldBack = nil
	set.orderFill()
	return false
}

func (set *viewSet) hasAlerts() bool {
	return set.maintainer != nil && slices.ContainsFunc(set.maintainer.active, (*view).IsAlert)
}

// orderFill follows the activation of a set's first alerts.
func (set *viewSet) orderFill() {
	if mt := set.maintainer; mt != nil {
		mt.fill, mt.widening = fillOrdered, policy.Widening{}
		mt.hasten()
	}
}

// followFill is told of the maintainer's next step. A fill ends as soon as no backfill is due, so also after one has failed.
func (mt *maintainer) followFill(advances bool, now time.Time) {
	switch {
	case mt.fill == fillOrdered && advances:
		mt.fill = filling
		mt.pace.BackfillNext()
	case mt.fill == filling && mt.backfilling == nil && mt.backfilled == nil && !mt.pace.IsBackfillDue(now):
		mt.fill = notFilling
		mt.wakeBuilders()
	}
}

// queueToScan waits for a place among the set's cold scans, for a while.
func (set *viewSet) queueToScan(ctx context.Context) (leave func()) {
	if deadline, limited := ctx.Deadline(); limited {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, policy.ColdScanWait(time.Until(deadline)))
		defer cancel()
	}
	select {
	case set.coldScans <- struct{}{}:
		return func() { <-set.coldScans }
	case <-ctx.Done():
		return func() {}
	}
}
