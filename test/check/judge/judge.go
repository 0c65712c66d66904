// Package judge checks a whole record against docs/promise-list.md. It knows the
// public contract and nothing of how the cluster works.
package judge

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/test/check/history"
	"github.com/lanternwatch/shardlog/test/check/model"
)

const never = history.Time(math.MaxInt64)

// A Violation is a broken promise, with the few operations that show it.
type Violation struct {
	Promise history.Promise
	Text    string
	Ops     []*history.Op
}

// A Verdict is the result of a run.
type Verdict struct {
	Violations []Violation

	ops       []*history.Op
	datasets  []*dataset
	changes   map[int]*change // by ID
	keyWindow time.Duration
	also      []string // the further clients
	// doom is when the failure model was first exceeded.
	doom       history.Time
	firstFault history.Time
	// These came nearest to their limits beside a fault of one host. closestAlert names that alert's fault.
	slowestCall  *history.Op
	closestAlert string
	alertSpare   time.Duration

	mu                  sync.Mutex
	compared, undecided atomic.Int64
	// alertChanges and alertReports count those that were judged.
	alertChanges, alertReports int
	// paths counts how often each thing happened that a feature's check needs.
	paths map[string]int
}

// A change is a batch, a delete or a drop, over all of its tries.
type change struct {
	first *history.Op // the try that was sent first
	ack   *history.Op // the success that returned first, if any
	tries []*history.Op
	// possible says that some try may have taken effect.
	possible bool
	events   []model.Event // of a batch in a tally dataset
}

func (c *change) acked() history.Time {
	if c.ack == nil {
		return never
	}
	return c.ack.Returned
}

// witness returns the try that says most about the change.
func (c *change) witness() *history.Op { return cmp.Or(c.ack, c.first) }

type dataset struct {
	*model.Dataset
	batches, deletes []*change
	reads, settings  []*history.Op
	traces           map[int]*trace // by batch, in a tally dataset
}

// Judge checks a record, as history.Load returns it.
func Judge(ops []*history.Op) *Verdict {
	v := &Verdict{ops: slices.Clone(ops), doom: never, firstFault: never, keyWindow: ops[0].KeyWindow, also: ops[0].Also, paths: map[string]int{}}
	for _, d := range model.Datasets(ops[0].ID, v.also) {
		v.datasets = append(v.datasets, &dataset{Dataset: d})
	}
	slices.SortStableFunc(v.ops, func(a, b *history.Op) int { return cmp.Compare(a.Sent, b.Sent) })
	v.index()
	for _, op := range v.ops {
		v.checkReply(op)
	}
	v.checkOrder()
	v.checkStays()
	v.checkAttacks()
	v.checkAlerts()
	v.checkMinorities()
	for _, d := range v.datasets {
		v.checkRepeats(d)
		v.checkDeletePositions(d)
		v.checkSettings(d)
		if d.Standard != nil {
			v.checkStandard(d)
			v.checkAudits(d)
		} else if !d.Has(history.Replacements) {
			v.checkTally(d)
		}
		v.checkFeatures(d)
	}
	if n := v.counters()["log_disagreements_total"]; n > 0 {
		v.violate(history.Keys, fmt.Sprintf("log replicas found %v times that their keys or verdicts differ from their peers'", n))
	}
	if slices.Contains(v.also, history.Crowds) {
		v.requireCrowds()
	}
	if slices.Contains(v.also, history.Windows) {
		v.checkWindows()
	}
	v.checkValid()
	slices.SortStableFunc(v.Violations, func(a, b Violation) int { return cmp.Compare(a.at(), b.at()) })
	return v
}

func (v *Verdict) index() {
	v.changes = map[int]*change{}
	for _, op := range v.ops {
		switch d := v.datasets[op.Dataset]; op.Kind {
		case history.Write, history.Delete, history.Drop:
			c := v.changes[op.ID]
			if c == nil {
				c = &change{first: op}
				v.changes[op.ID] = c
				if op.Kind == history.Write {
					d.batches = append(d.batches, c)
				} else {
					d.deletes = append(d.deletes, c)
				}
			}
			c.tries, c.possible = append(c.tries, op), c.possible || !op.Refused() && op.Expect == ""
			if op.OK() && op.Returned < c.acked() {
				c.ack = op
			}
		case history.Read:
			if op.OK() {
				d.reads = append(d.reads, op)
			}
		case history.Configure, history.Describe, history.Define:
			d.settings = append(d.settings, op)
		case history.Lapse:
			v.violate(op.Promise, "as the run went on", op)
		case history.Fault:
			v.firstFault = min(v.firstFault, op.Sent)
			if op.Fault.Fatal {
				v.doom = min(v.doom, op.Sent)
			}
		}
	}
}

// violate takes first the operation in which the violation showed.
func (v *Verdict) violate(p history.Promise, text string, ops ...*history.Op) {
	if len(ops) > 0 && ops[0].Protocol == history.Backups {
		p, text = history.Restorable, string(p)+": "+text
	}
	if len(ops) > 0 && ops[0].Returned > v.doom && p != history.Errors {
		p, text = history.NoGuess, string(p)+": "+text
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.Violations = append(v.Violations, Violation{p, text, slices.DeleteFunc(ops, func(op *history.Op) bool { return op == nil })})
}

func (x Violation) at() history.Time {
	if len(x.Ops) == 0 {
		return never
	}
	return x.Ops[0].Sent
}

// show writes an operation on one line.
func (v *Verdict) show(op *history.Op) string {
	if op.Kind == history.Lapse {
		return fmt.Sprint(op.Sent, " ", op.Message)
	}
	if op.Kind == history.Signal {
		return fmt.Sprint(op.Sent, "-", op.Returned, " ", op.Message)
	}
	if op.Kind == history.Alert {
		seen, _ := json.Marshal(op.Alerting)
		return fmt.Sprintf("%v-%v %.600s %v", op.Sent, op.Returned, seen, op.Receipt)
	}
	var b strings.Builder
	d := v.datasets[op.Dataset]
	fmt.Fprintf(&b, "%v-%v %s %s %s %v", op.Sent, op.Returned, op.Node, op.Protocol, op.Kind, d)
	switch {
	case op.Stay != nil:
		b.Reset()
		fmt.Fprintf(&b, "%v-%v %s %s %d in stay %d %v", op.Sent, op.Returned, op.Node, op.Stay.Step, op.ID, op.Stay.Number, op.Stay.Rows)
	case op.Batch != nil:
		fmt.Fprintf(&b, " batch %d of %d events, key %q", op.ID, op.Batch.Rows, op.Batch.Key)
		if op.Batch.Replaces {
			b.WriteString(" in place of all others")
		}
		if o := op.Batch.Offsets; o != nil {
			fmt.Fprintf(&b, " at %v", *o)
		}
	case op.Where != nil:
		fmt.Fprintf(&b, " %d where %s", op.ID, model.WhereSQL(op.Where))
	case op.Query != nil:
		fmt.Fprintf(&b, " %q", d.SQL(op.Query))
	case op.Kind == history.Define:
		fmt.Fprintf(&b, " edition %d, %v", op.ID, d.Definitions(op.ID))
	case op.Page != nil:
		fmt.Fprintf(&b, " %d: %d events, %d missed", op.ID, len(op.Page.Events), op.Page.Missed)
	case op.Settings != nil:
		fmt.Fprintf(&b, " %+v", *op.Settings)
	}
	fmt.Fprintf(&b, " -> %d %s %s", op.Status, op.Code, op.Message)
	switch a := op.Answer; {
	case op.Receipt != nil:
		fmt.Fprintf(&b, "%+v", *op.Receipt)
	case op.Source != nil:
		fmt.Fprintf(&b, "%+v", *op.Source)
	case op.Positions != nil:
		fmt.Fprint(&b, op.Positions)
	case a != nil:
		fmt.Fprintf(&b, "at %v, missing %v, expired %.300s", a.Positions, a.Missing, fmt.Sprint(a.Expired))
	}
	return b.String()
}
