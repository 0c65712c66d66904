package alert

import (
	"context"
	"errors"
	"slices"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/rules"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql/inspect"
)

// A gap's answer may be one that no moment had. It lacks the rows that were removed since its now(), and those that
// were there already but are dated later. So it changes an alert only if something else bears that out.

var errGapInDoubt = errors.New("the rule was not evaluated in time, and events that are later or were removed since leave the gap's answer in doubt")

// gapChanges checks the record of a gap's answer.
type gapChanges struct {
	runner   *runner
	rule     *rules.Rule
	schedule *schedule
	tenant   control.Tenant
	// gap is the round of the answer, and read the present.
	gap  round
	read logtypes.Time
}

// check takes from the record the end of any alert that the present has too.
// It returns errGapInDoubt if an alert would fire that the present lacks, and that the gap may have lacked.
func (g gapChanges) check(answer *wholeAnswer, record *rules.Evaluation) error {
	passing := slices.DeleteFunc(slices.Clone(record.Set), func(a rules.Alert) bool { return !a.Firing })
	if len(passing)+len(record.Gone) == 0 {
		return nil
	}
	isPresent, err := g.ask(g.read)
	if err != nil {
		return err
	}
	record.Gone = slices.DeleteFunc(record.Gone, isPresent)
	for _, a := range g.rule.Alerts {
		if i, isListed := rules.FindAlert(answer.alerts, a.Labels); !isListed && isPresent(a.Labels) {
			answer.alerts = slices.Insert(answer.alerts, i, rules.Alert{Labels: a.Labels, Values: a.Values})
		}
	}
	passing = slices.DeleteFunc(passing, func(a rules.Alert) bool { return isPresent(a.Labels) })
	if len(passing) == 0 {
		return nil
	}
	if !g.schedule.isPromQL() {
		// With all later events, a window has those that were dated ahead.
		holds, err := g.ask(g.gap.now)
		switch {
		case err != nil:
			return err
		case slices.ContainsFunc(passing, func(a rules.Alert) bool { return !holds(a.Labels) }):
			return errGapInDoubt
		case inspect.IsMonotonic(g.schedule.sql):
			return nil // No removed row can have kept it quiet.
		}
	}
	return g.checkNoRemovals(answer.reach.onTime)
}

// ask runs the rule's query as it is written. It returns a test for the labels of that answer's alerts.
func (g gapChanges) ask(now logtypes.Time) (has func(labels string) bool, err error) {
	at := g.gap
	at.now, at.isPast = now, false
	answer, err := g.runner.directory.evaluator.query(g.runner.ctx, g.tenant, g.schedule, at, g.schedule.queryTimeout())
	if err != nil {
		return nil, err
	}
	defer answer.Release()
	found := g.schedule.labelsIn(answer)
	return func(labels string) bool { return found[notify.PlainLabels(labels)] }, nil
}

// checkNoRemovals returns errGapInDoubt if one of the rule's datasets has had a delete, a drop or a replacement after some positions.
func (g gapChanges) checkNoRemovals(after []rules.ShardPosition) error {
	cfg := &g.runner.directory.evaluator.cfg
	ctx, cancel := context.WithTimeout(g.runner.ctx, pollTimeout)
	defer cancel()
	for _, name := range g.schedule.datasets() {
		q := shard.AskRemovals{Dataset: shard.DatasetID{Tenant: g.tenant.ID, Name: name}}
		home := cfg.Layout.Home(q.Dataset)
		if i := slices.IndexFunc(after, func(p rules.ShardPosition) bool { return p.Shard == home }); i >= 0 {
			q.After = after[i].Position
		}
		if _, err := shard.Ask(ctx, cfg.Log, home, &q); err != nil {
			return err
		}
		if q.MatchesAll || q.Erased || len(q.Deletes) > 0 {
			return errGapInDoubt
		}
	}
	return nil
}
