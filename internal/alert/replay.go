package alert

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/query"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/rules"
)

// replayQueries is how many of a replay's queries run at once.
const replayQueries = 8

// ErrNoAnswer marks an error that a rule's query would have had at that time too, as opposed to one in asking for it now.
var ErrNoAnswer = errors.New("no answer")

// Replay takes a rule through the past, by an evaluator's steps and on a state machine of its own.
type Replay struct {
	// Ask returns the answer that the rule's query would have had at a time, or an ErrNoAnswer. It is called concurrently.
	Ask func(context.Context, time.Time) (*query.Answer, error)
	// Limits are the tenant's.
	Limits quota.Limits

	// Run sets the rest. Step is the time between evaluations while no alert is pending, and Every the rule's own.
	Step, Every time.Duration
	Evaluations int
	Changes     []notify.Message
	Warnings    []string

	schedule *schedule
	machine  rules.Machine
	rule     *rules.Rule
	// now is that of the last evaluation, and answered of the last that had an answer.
	now, answered logtypes.Time
}

// pastAnswer is what a rule would have seen at one time, or why it would have been unknown.
type pastAnswer struct {
	wholeAnswer
	unknown error
}

// Run evaluates a rule about so many times, or as its period asks if that is less, and more often while an alert is pending.
func (r *Replay) Run(ctx context.Context, d Definition, over time.Duration, samples int) error {
	d, err := d.normalized(d.Name)
	if err == nil {
		r.schedule, err = parseSchedule(string(encode(d)))
	}
	if err != nil {
		return err
	}
	r.schedule.keepsHidden.Store(true)
	r.record(&rules.PutRule{Definition: d.text(), Addresses: []rules.Address{{}}})
	r.Every, r.Step = r.schedule.every, max(r.schedule.every, (over/time.Duration(samples)).Round(time.Second))
	var times []logtypes.Time
	for end, back := logtypes.TimeOf(time.Now()), over.Truncate(r.Step); back >= 0; back -= r.Step {
		times = append(times, end.Add(-back))
	}
	answers, err := r.askAll(ctx, times)
	if err == nil && !slices.ContainsFunc(answers, func(a pastAnswer) bool { return !errors.Is(a.unknown, ErrNoAnswer) }) {
		return answers[len(answers)-1].unknown
	}
	for i := 0; err == nil && i < len(answers); i++ {
		err = r.advanceTo(ctx, answers[i])
	}
	return err
}

// advanceTo evaluates the rule as often as it would have been, while that decides whether an alert fires, and then takes in a sample.
func (r *Replay) advanceTo(ctx context.Context, sample pastAnswer) error {
	for times := r.dueBefore(sample); len(times) > 0; times = r.dueBefore(sample) {
		answers, err := r.askAll(ctx, times)
		if err != nil {
			return err
		}
		for _, answer := range answers {
			r.takeIn(answer)
		}
	}
	r.takeIn(sample)
	return nil
}

// dueBefore returns the times of the next few evaluations, if a pending alert may fire before a sample or last until then.
func (r *Replay) dueBefore(sample pastAnswer) (times []logtypes.Time) {
	until, matters := sample.now, false
	for _, a := range r.rule.Alerts {
		if !a.Firing && r.rule.Error == "" {
			_, lasts := rules.FindAlert(sample.alerts, a.Labels)
			until = min(until, a.Since.Add(r.schedule.hold))
			matters = matters || lasts || until < sample.now
		}
	}
	for at := r.now; matters && at < until && len(times) < replayQueries; {
		at = min(at.Add(r.Every), until)
		times = append(times, at)
	}
	return slices.DeleteFunc(times, func(at logtypes.Time) bool { return at == sample.now })
}

func (r *Replay) askAll(ctx context.Context, times []logtypes.Time) ([]pastAnswer, error) {
	answers := make([]pastAnswer, len(times))
	queries, ctx := errgroup.WithContext(ctx)
	queries.SetLimit(replayQueries)
	for i, now := range times {
		queries.Go(func() error {
			answer, err := r.Ask(ctx, now.Std())
			if errors.Is(err, ErrNoAnswer) {
				answers[i].now, answers[i].unknown = now, err
				return nil
			}
			if err == nil {
				past := &answers[i]
				past.now, past.warnings, answer.Now = now, answer.Warnings, now.Std()
				past.alerts, past.unknown = r.schedule.observe(answer, nil, int(r.Limits.Get(quota.AlertsPerRule)))
			}
			return err
		})
	}
	return answers, queries.Wait()
}

func (r *Replay) takeIn(past pastAnswer) {
	r.now = past.now
	r.Evaluations++
	if !errors.Is(past.unknown, ErrNoAnswer) {
		r.answered = past.now
	} else if past.now < r.answered.Add(r.schedule.unknownAfter()) {
		return
	}
	record := &rules.Evaluation{Version: r.rule.Version, Now: past.now, KeepUndelivered: true, MaxBytes: uint64(r.Limits.Get(quota.AlertStateBytes))}
	if past.unknown != nil {
		record.Error = describe(past.unknown)
	} else {
		r.schedule.keepFiring(&past.wholeAnswer, r.rule.Alerts, watch{answered: r.rule.Now, hasGap: r.rule.Error != ""}, int(r.Limits.Get(quota.AlertsPerRule)))
		record.Kept = past.kept
		record.Set, record.Gone = Transition(r.rule.Alerts, past.alerts, past.now, r.schedule.hold, r.rule.Error != "")
		r.Warnings = append(r.Warnings, past.warnings...)
	}
	if r.record(record) == rules.OverQuota {
		r.record(&rules.Evaluation{Version: r.rule.Version, Now: past.now, Error: describe(noCapacity(r.rule, record.MaxBytes))})
	}
}

// record applies a record, and collects its changes as the rule's only target, for which the machine keeps them all.
func (r *Replay) record(record rules.Record) rules.Outcome {
	at := rules.Entry{Position: logtypes.Position(r.Evaluations)}
	outcome := r.machine.Apply(record, at)
	for more := true; more; {
		q := rules.AskRule{After: uint64(len(r.Changes)), Limit: changesPerRead}
		r.machine.Answer(&q)
		r.rule, r.Changes, more = q.Rule, append(r.Changes, notify.Messages(q.Rule, q.Changes)...), len(q.Changes) > 0
	}
	r.machine.Apply(&rules.Delivered{Seq: r.rule.Seq}, at)
	return outcome
}
