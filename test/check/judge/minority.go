package judge

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/test/check/history"
)

// checkMinorities checks that a fault of one host soon costs no call and delays no alert.
func (v *Verdict) checkMinorities() {
	var faults []*history.Op
	for _, op := range v.ops {
		if op.Kind == history.Fault && op.Fault.Minority != nil {
			faults = append(faults, op)
		}
	}
	for _, fault := range faults {
		v.checkServedBeside(fault)
	}
	for _, op := range v.ops {
		if op.Kind == history.Signal {
			v.checkSignal(op, faults)
		}
	}
}

func (v *Verdict) checkServedBeside(fault *history.Op) {
	minority, from := fault.Fault.Minority, fault.Sent
	if !minority.Harmless {
		from = from.Add(history.ServedAfter)
	}
	var failed []*history.Op
	calls, signals := 0, 0
	for _, op := range v.ops {
		if op.Kind == history.Signal && op.Returned > fault.Sent && op.Sent < fault.Returned {
			signals++
		}
		route := history.Route{Node: op.Node, Postgres: op.Protocol == "postgres"}
		if op.Node == "" || op.Sent < from || op.Sent > fault.Returned || slices.Contains(minority.Shunned, route) {
			continue
		}
		calls++
		if v.slowestCall == nil || op.Returned-op.Sent > v.slowestCall.Returned-v.slowestCall.Sent {
			v.slowestCall = op
		}
		if troubled(op) {
			failed = append(failed, op)
		}
	}
	if len(failed) > 0 {
		last := failed[len(failed)-1]
		v.violate(history.Available, fmt.Sprintf("%d of %d calls failed beside %s on %s, the last %.1fs after it began",
			len(failed), calls, fault.Fault.Kind, fault.Message, time.Duration(last.Sent-fault.Sent).Seconds()), failed[0], last)
	}
	if calls < LeastPerDataset || signals == 0 {
		v.violate(history.Valid, fmt.Sprintf("only %d calls and %d alerts were judged beside %s", calls, signals, fault.Fault.Kind))
	}
}

// checkSignal lets the limit for an alert begin no earlier than AlertsAfter into a fault that it has met.
func (v *Verdict) checkSignal(op *history.Op, faults []*history.Op) {
	due, beside := op.Sent.Add(history.SentWithin), "no fault"
	for _, fault := range faults {
		if fault.Sent >= due || fault.Fault.Repaired < op.Sent {
			continue
		}
		beside = fault.Fault.Kind + " on " + fault.Message
		if !fault.Fault.Minority.Harmless {
			due = max(due, fault.Sent.Add(history.AlertsAfter+history.SentWithin))
		}
	}
	if spare := time.Duration(due - op.Returned); v.closestAlert == "" || spare < v.alertSpare {
		v.closestAlert, v.alertSpare = beside, spare
	}
	if op.Returned > due {
		v.violate(history.Timely, fmt.Sprintf("an alert came %.1fs past its limit, beside %s", time.Duration(op.Returned-due).Seconds(), beside), op)
	}
}

// printMargins says how near to its limits a run on hosts came.
func (v *Verdict) printMargins(w io.Writer) {
	if op := v.slowestCall; op != nil {
		fmt.Fprintf(w, "the slowest call that had to succeed took %.1fs: %.200s\n", time.Duration(op.Returned-op.Sent).Seconds(), v.show(op))
	}
	if v.closestAlert != "" {
		fmt.Fprintf(w, "the latest alert had %.1fs to spare, beside %s\n", v.alertSpare.Seconds(), v.closestAlert)
	}
}

// cutOffGrace is how much longer docs/reference/alerts.md has a node wait with a notice if it may itself be cut off.
const cutOffGrace = time.Minute

// noticeMayBeLost reports whether a notice's end follows the healing of a cut that lasted long enough for a notice to be due.
// Its sender could not tell that the notice never arrived.
func (v *Verdict) noticeMayBeLost(end *history.Op) bool {
	return slices.ContainsFunc(v.ops, func(op *history.Op) bool {
		return op.Kind == history.Fault && op.Fault.Minority != nil && op.Fault.Minority.CutsOff &&
			op.Sent.Add(cutOffGrace) < op.Returned && op.Returned < end.Sent && end.Sent < op.Returned.Add(recoversWithin)
	})
}
