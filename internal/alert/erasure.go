package alert

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/alert/template"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/rules"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// A label is a copy of some event's value, so deletes reach a rule's history too, unless it opts out. But which
// events made a label is not recorded, and a delete's condition may be on another field. So the
// question is turned round. Halfway through the dataset's erase_within, each label that was
// observed before the delete is looked for in the events that remain, and erased if none has it.
// A computed label is in no field, so it is looked for in what the rule selects. One that was computed from several
// events is not there either, so the rule's query is also run again as of the time when it gave the label.

// erasedLabel stands for a label's value that was erased.
const erasedLabel = "[erased]"

var errUnsearched = errors.New("the remaining events cannot be searched")

// erasureTiming is when labels are erased.
type erasureTiming struct {
	// pollEvery is the time between two readings of a tenant's deletes.
	pollEvery time.Duration
	// spread is how long a delete may take from its home shard to all of its dataset's shards.
	spread time.Duration
	// wait, if set, takes the place of half of erase_within.
	wait time.Duration
}

var (
	defaultErasure = erasureTiming{pollEvery: 30 * time.Second, spread: time.Minute}
	hurriedErasure = erasureTiming{pollEvery: 2 * time.Second, spread: 5 * time.Second, wait: 15 * time.Second}
)

// erasure is how far a rule's history has been cleared of deleted events. It is not stored: a
// node that takes the rule over looks at the history again, and finds nothing more to erase.
type erasure struct {
	// deletes is the time of the latest delete that is being dealt with, or has been.
	deletes logtypes.Time
	// ownDeletes is the same for the datasets that the rule reads now. The others' deletes reach only what predates its definition.
	ownDeletes logtypes.Time
	// within is the shortest erase_within among those deletes' datasets, and giveUp the time
	// from which labels are erased even if they cannot be looked for.
	within time.Duration
	giveUp logtypes.Time
	// checked is the last change that has been examined since then.
	checked    uint64
	unfinished bool
	// checkedAhead is the same for the changes that wait behind an undelivered one, and are for no target.
	checkedAhead uint64
	// alertsChecked says that a paused rule's alerts have been.
	alertsChecked bool
	// onlyEnds says that all that is unfinished is a rewrite of the log's files, for ends that were still owed at the last.
	onlyEnds bool
	// inDoubt says that some alerts were left because only an answer can tell whether their events remain. They and their changes
	// wait for one until giveUp.
	inDoubt bool
}

// eraseLabels works until a term ends. Each tenant's work runs apart, since a search may be long.
func (d *directory) eraseLabels(t *term) {
	e := d.evaluator
	var working sync.Map
	for beat.Sleep(t.ctx, e.erasureTiming.pollEvery) {
		for tenant, runners := range d.runnersWithHistory(t) {
			_, busy := working.LoadOrStore(tenant, true)
			if busy {
				continue
			}
			go func() {
				defer working.Delete(tenant)
				err := d.eraseTenantLabels(t.ctx, tenant, runners)
				if err != nil && t.ctx.Err() == nil {
					e.logger.Warn("cannot erase deleted events from rules' histories yet", "tenant", tenant, "error", err)
				}
			}()
		}
	}
}

// runnersWithHistory returns, by tenant, the rules that allow erasure and have ever recorded an answer.
func (d *directory) runnersWithHistory(t *term) map[shard.TenantID][]*runner {
	d.mu.Lock()
	all := slices.Collect(maps.Values(t.runners))
	d.mu.Unlock()
	byTenant := map[shard.TenantID][]*runner{}
	for _, r := range all {
		if r.erasesLabels() && r.recorded().Now != 0 {
			byTenant[r.id.Tenant] = append(byTenant[r.id.Tenant], r)
		}
	}
	return byTenant
}

func (r *runner) erasesLabels() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.schedule != nil && r.schedule.eraseLabels
}

func (d *directory) eraseTenantLabels(ctx context.Context, id shard.TenantID, runners []*runner) error {
	e := d.evaluator
	tenant, known := runners[0].tenant(runners[0].recorded())
	if !known {
		return nil // it was dropped, and its rules are purged
	}
	deletes, err := e.deleteTimes(ctx, id)
	if err != nil || len(deletes) == 0 {
		return err
	}
	search := &labelSearch{evaluator: e, tenant: tenant}
	var finished []*runner
	within := shard.DefaultEraseWithin
	var failure error
	for _, r := range runners {
		done, err := r.eraseHistory(ctx, deletes, search)
		if err != nil {
			failure = err
		}
		if done {
			finished = append(finished, r)
			within = min(within, r.erasure.within)
		}
	}
	if len(finished) == 0 {
		return failure
	}
	// The log's files also have the labels of alerts that were only pending, and of changes that have left the history.
	_, err = e.append(ctx, d.shard, &rules.EraseLabels{Rule: rules.ID{Tenant: id}, Within: within})
	if err != nil {
		return err
	}
	for _, r := range finished {
		r.erasure.unfinished = false
	}
	return failure
}

// deleteTimes returns those of a tenant's datasets that have had deletes, dropped ones too.
func (e *Evaluator) deleteTimes(ctx context.Context, tenant shard.TenantID) ([]shard.AskDeleteTimes, error) {
	ask := func(s logtypes.Shard, q shard.Question) error {
		ctx, cancel := context.WithTimeout(ctx, pollTimeout)
		defer cancel()
		_, err := shard.Ask(ctx, e.cfg.Log, s, q)
		return err
	}
	listed := shard.AskListed{Tenant: tenant}
	err := ask(e.cfg.Layout.Directory(tenant), &listed)
	if err != nil {
		return nil, err
	}
	var deletes []shard.AskDeleteTimes
	for _, name := range listed.Names {
		q := shard.AskDeleteTimes{Dataset: shard.DatasetID{Tenant: tenant, Name: name}}
		err := ask(e.cfg.Layout.Home(q.Dataset), &q)
		if err != nil {
			return nil, err
		}
		if len(q.Times) > 0 {
			deletes = append(deletes, q)
		}
	}
	return deletes, nil
}

// next returns the erasure that follows this one, if a delete in these datasets is due.
// It takes in all the deletes that have had time to reach their shards.
func (last erasure) next(deletes []shard.AskDeleteTimes, now logtypes.Time, timing erasureTiming) (next erasure, due bool) {
	next = erasure{deletes: last.deletes, within: shard.DefaultEraseWithin, giveUp: now.Add(shard.DefaultEraseWithin), unfinished: true}
	for _, d := range deletes {
		first, _ := slices.BinarySearch(d.Times, last.deletes+1)
		end, _ := slices.BinarySearch(d.Times, now.Add(-timing.spread))
		if first >= end {
			continue
		}
		earliest := d.Times[first]
		if first == 0 && d.Truncated {
			earliest = last.deletes
		}
		wait := d.EraseWithin / 2
		if timing.wait != 0 {
			wait = timing.wait
		}
		due = due || now >= earliest.Add(wait)
		next.deletes = max(next.deletes, d.Times[end-1])
		next.within = min(next.within, d.EraseWithin)
		// A node that takes over long after a delete must have its time to search too.
		next.giveUp = min(next.giveUp, max(earliest.Add(d.EraseWithin/2), now).Add(d.EraseWithin/5))
	}
	return next, due
}

// eraseHistory does what is due for a rule, and reports whether that finished its erasure.
// Only one call for a tenant runs at a time, and r.erasure belongs to it.
func (r *runner) eraseHistory(ctx context.Context, deletes []shard.AskDeleteTimes, search *labelSearch) (finished bool, err error) {
	e := r.directory.evaluator
	r.mu.Lock()
	rule, s, answered := r.rule, r.schedule, r.rule.Now
	if r.latest != nil {
		answered = r.latest.confirmed()
	}
	hasLatest := r.latest != nil
	r.mu.Unlock()
	if s == nil {
		return false, nil
	}
	in := func(datasets []string) []shard.AskDeleteTimes {
		return slices.DeleteFunc(slices.Clone(deletes), func(d shard.AskDeleteTimes) bool {
			return !slices.Contains(datasets, d.Dataset.Name) && !slices.Contains(datasets, unknownTables)
		})
	}
	now := e.clock.now()
	if next, due := r.erasure.next(in(s.everRead()), now, e.erasureTiming); due {
		own, _ := erasure{}.next(in(s.datasets()), now, e.erasureTiming)
		r.erasure, r.erasure.ownDeletes = next, own.deletes
	}
	if len(r.endsGoAt) > 0 && e.clock.now() > r.endsGoAt[0] {
		r.endsGoAt, r.erasure.unfinished, r.erasure.onlyEnds = r.endsGoAt[1:], true, !r.erasure.unfinished
	}
	if !r.erasure.unfinished || r.erasure.onlyEnds {
		return r.erasure.unfinished, nil
	}

	observedBy := r.erasure.deletes.Add(e.erasureTiming.spread)
	if answered <= observedBy && rule.Error == "" {
		r.evaluateNow(observedBy) // its alerts may rest on deleted events, and its period may be long
	}
	if s.paused || s.keepFiringFor > 0 && !hasLatest {
		// Its last record may be that of an earlier erasure, or have kept alerts firing, and then vouches for none of those that it left.
		for _, a := range rule.Alerts {
			answered = min(answered, a.Since)
		}
	}
	var failure error
	isOverdue := r.isErasureOverdue(ctx)
	hasNoAnswers := s.paused || rule.Error != "" || isOverdue
	if r.erasure.inDoubt && (isOverdue || answered > observedBy) {
		r.erasure.inDoubt, r.erasure.checked, r.erasure.checkedAhead = false, 0, 0
		r.erasure.alertsChecked = answered > observedBy
	}
	if hasNoAnswers && answered <= observedBy && !r.erasure.alertsChecked {
		failure = r.endErasedAlerts(ctx, rule, s, search)
		rule, r.erasure.alertsChecked = r.recorded(), failure == nil
	}
	taken := rule.TakenByAll()
	if r.erasure.checked < taken {
		err := r.eraseChanges(ctx, rule, s, taken, search)
		if err != nil {
			return false, err
		}
		r.erasure.checked = taken
	}
	alertsAreClear := answered > observedBy || r.erasure.alertsChecked && !r.erasure.inDoubt
	if max(taken, r.erasure.checkedAhead) < rule.Seq {
		if err := r.eraseAhead(ctx, rule, s, alertsAreClear, search); err != nil {
			return false, err
		}
	}
	finished = alertsAreClear && taken == rule.Seq
	var owedUntil logtypes.Time
	for _, target := range rule.Targets {
		owedUntil = max(owedUntil, target.RepeatUntil)
	}
	if finished && owedUntil != 0 {
		r.endsGoAt = slices.Compact(append(r.endsGoAt, owedUntil.Add(time.Minute)))
	}
	return finished, failure
}

// eraseAhead erases all that no target is owed, so that an undelivered change holds up only its own erasure.
func (r *runner) eraseAhead(ctx context.Context, rule *rules.Rule, s *schedule, alertsAreClear bool, search *labelSearch) error {
	if err := r.eraseChanges(ctx, rule, s, rule.Seq, search); err != nil {
		return err
	}
	if !alertsAreClear {
		r.erasure.checkedAhead = rule.Seq
		return nil
	}
	_, err := r.directory.evaluator.append(ctx, r.directory.shard, &rules.EraseLabels{Rule: rules.ID{Tenant: r.id.Tenant}, Within: r.erasure.within})
	if err == nil {
		r.erasure.checkedAhead = math.MaxUint64 // no later change rests on the deleted events
	}
	return err
}

// evaluateNow also has the answer end the alerts that it lacks, if they were last seen by some time.
func (r *runner) evaluateNow(seenBy logtypes.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.keepsSeenAfter = max(r.keepsSeenAfter, seenBy)
	if !r.stopped && !r.busy {
		r.due.Reset(0)
	}
}

// mayHaveDeleted reports whether the deletes may have taken the events behind one of a rule's answers.
func (r *runner) mayHaveDeleted(rule *rules.Rule, answered logtypes.Time) bool {
	latest := r.erasure.ownDeletes
	spread := r.directory.evaluator.erasureTiming.spread
	if answered <= rule.DefinedAt.Add(spread) { // that stamp may trail
		latest = r.erasure.deletes
	}
	return answered <= latest.Add(spread)
}

// endErasedAlerts ends those alerts of a paused or unknown rule that have a label which no event has. No evaluation
// would, and their targets must have the end before the label can go.
func (r *runner) endErasedAlerts(ctx context.Context, rule *rules.Rule, s *schedule, search *labelSearch) error {
	e := r.directory.evaluator
	suspects := map[uint64]sighting{}
	for i, a := range rule.Alerts {
		if seen := min(a.Since, rule.Now); seen <= r.erasure.deletes.Add(e.erasureTiming.spread) { // resuming moves Since
			suspects[uint64(i)] = sighting{decodeLabels(a.Labels), seen, notify.HiddenLabels(a.Values)}
		}
	}
	erased, searchErr := search.withoutDeletedValues(ctx, s, suspects)
	if r.waitsOut(ctx, searchErr) {
		return searchErr
	}
	if len(erased) == 0 {
		return nil
	}
	now, err := e.clock.Now(ctx)
	if err != nil {
		return err
	}
	result, err := e.query(ctx, search.tenant, s, round{now: now}, maxQueryTime)
	record, present := r.newRecord(rule, s, now, maxQueryTime), map[string]bool{}
	record.Erasure = err != nil || rule.Error != ""
	switch {
	case err == nil:
		defer result.Release()
		present = s.labelsIn(result)
	case errors.Is(searchErr, errUnsearched) && r.isErasureOverdue(ctx):
		return r.endUnverified(rule, s, erased, err)
	case errors.Is(searchErr, errUnsearched), !isLasting(err) && r.waitsOut(ctx, err):
		return err // an outage ends no alert before it must
	default:
		wasSought, unfound := search.soughtEverywhere(ctx, s), erased
		erased = slices.DeleteFunc(slices.Clone(erased), func(change rules.ErasedChange) bool {
			left, a := decodeLabels(change.Labels), rule.Alerts[change.Seq]
			seen := min(a.Since, rule.Now)
			predatesEdit := seen <= rule.DefinedAt.Add(e.erasureTiming.spread) // that stamp may trail
			for name, text := range decodeLabels(a.Labels) {
				if left[name] != text && wasSought(name, text, seen, predatesEdit) {
					return false
				}
			}
			return true
		})
		if len(erased) < len(unfound) && r.isErasureOverdue(ctx) || !s.paused && rule.Error == "" {
			return r.endUnverified(rule, s, unfound, err)
		}
		r.erasure.inDoubt = r.erasure.inDoubt || len(erased) < len(unfound)
		if len(erased) == 0 {
			return nil
		}
	}
	if !record.Erasure {
		record.Positions = sortedPositions(result.Positions)
	}
	for _, change := range erased {
		if labels := rule.Alerts[change.Seq].Labels; !present[notify.PlainLabels(labels)] {
			record.Gone = append(record.Gone, labels)
		}
	}
	return r.recordErasure(record)
}

// isErasureOverdue reports whether alerts can wait no longer for an answer.
func (r *runner) isErasureOverdue(ctx context.Context) bool {
	e := r.directory.evaluator
	return ctx.Err() == nil && e.clock.now() >= r.erasure.giveUp
}

// endUnverified ends alerts whose labels must go, though their events may remain. Targets match an end by its labels, so the
// labels can't go first. The rule is recorded as unknown beforehand, so that nobody takes the ends for an all-clear.
// What still holds fires again at the next answer.
func (r *runner) endUnverified(rule *rules.Rule, s *schedule, unconfirmed []rules.ErasedChange, cause error) error {
	var gone []string
	for _, change := range unconfirmed {
		gone = append(gone, rule.Alerts[change.Seq].Labels)
	}
	if rule.Error == "" {
		reason := fmt.Errorf("no answer in time to erase deleted events from its alerts: %s", describe(cause))
		if err := r.recordUnknown(rule, s, reason); err != nil {
			return err
		}
		answered := rule.Now
		rule = r.recorded()
		if rule.Error == "" || rule.Now != answered {
			return errSuperseded
		}
	}
	record := r.newRecord(rule, s, r.directory.evaluator.clock.now(), 0)
	record.Erasure, record.Unverified, record.Gone = true, true, gone
	return r.recordErasure(record)
}

func (r *runner) recordErasure(record *rules.Evaluation) error {
	outcome, err := r.record(record)
	if err == nil && outcome != shard.Applied {
		return errSuperseded
	}
	return err
}

// waitsOut reports whether there is an error, and still time to try again.
func (r *runner) waitsOut(ctx context.Context, err error) bool {
	return err != nil && (ctx.Err() != nil || r.directory.evaluator.clock.now() < r.erasure.giveUp)
}

// eraseChanges examines the changes up to a number, for labels that were observed before the deletes.
func (r *runner) eraseChanges(ctx context.Context, rule *rules.Rule, s *schedule, through uint64, search *labelSearch) error {
	e := r.directory.evaluator
	// firedLater has the alerts whose labels an answer has shown since the deletes.
	firedLater := map[string]bool{}
	for after := uint64(0); after < through; {
		q := rules.AskRule{ID: r.id, After: after, Limit: min(through-after, rules.HistoryLength)}
		err := r.read(ctx, &q)
		if err != nil || len(q.Changes) == 0 {
			return err
		}
		suspects := map[uint64]sighting{}
		for _, set := range q.Changes {
			for i, change := range set.Changes {
				after = set.First + uint64(i)
				if change.State == rules.Firing && !r.mayHaveDeleted(rule, set.Now) {
					firedLater[notify.PlainLabels(change.Labels)] = true
				}
				if _, isOpen := rules.FindAlert(rule.Alerts, change.Labels); isOpen && r.erasure.inDoubt {
					continue
				}
				ofAnAlert := change.State == rules.Firing || change.State == rules.Resolved
				if ofAnAlert && !firedLater[notify.PlainLabels(change.Labels)] && after > r.erasure.checked && after <= through && !rule.Owes(after, change) {
					suspects[after] = sighting{decodeLabels(change.Labels), cmp.Or(change.Start, set.Now), notify.HiddenLabels(change.Values)}
				}
			}
		}
		erased, searchErr := search.withoutDeletedValues(ctx, s, suspects)
		if r.waitsOut(ctx, searchErr) {
			return searchErr
		}
		if len(erased) > 0 {
			_, err = e.append(ctx, r.directory.shard, &rules.EraseLabels{Rule: r.id, Changes: erased, Within: r.erasure.within})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func decodeLabels(text string) (labels map[string]string) {
	_ = json.Unmarshal([]byte(notify.PlainLabels(text)), &labels) // an evaluator encoded them
	return labels
}

// withoutDeletedValues returns those of the changes, given by number, that have a label which no event has.
// With an error, it returns those whose labels it has not found so far.
func (l *labelSearch) withoutDeletedValues(ctx context.Context, s *schedule, changes map[uint64]sighting) ([]rules.ErasedChange, error) {
	missing, names := map[string]bool{}, map[string]bool{}
	for _, seen := range changes {
		for name, text := range seen.labels {
			if !s.isOwnLabel(name, text) && text != erasedLabel && text != "true" && text != "false" {
				missing[text], names[name] = true, true
			}
		}
		for _, label := range seen.hidden {
			missing[label.Text], names[label.Name] = true, true
		}
	}
	err := l.removeFound(ctx, s, names, missing)
	if err != nil {
		err = fmt.Errorf("%w: %w", errUnsearched, err)
	} else {
		err = l.removeComputed(ctx, s, changes, missing)
	}
	var erased []rules.ErasedChange
	for _, seq := range slices.Sorted(maps.Keys(changes)) {
		labels, changed := changes[seq].labels, slices.ContainsFunc(changes[seq].hidden, func(p template.Pair) bool { return missing[p.Text] })
		for name, text := range labels {
			if missing[text] {
				labels[name], changed = erasedLabel, true
			}
		}
		if changed {
			erased = append(erased, rules.ErasedChange{Seq: seq, Labels: encodeObject(labels)})
		}
	}
	return erased, err
}

// datasets returns names that include those of all the datasets which the rule reads.
func (s *schedule) datasets() []string {
	if s.isPromQL() {
		return []string{s.promql.dataset}
	}
	s.findDatasets.Do(func() {
		statement, err := parse.Query(s.sql)
		if err == nil {
			s.tableNames = statement.TableNames
		}
	})
	return s.tableNames
}

// everRead adds those that only its earlier definitions read.
func (s *schedule) everRead() []string { return slices.Concat(s.datasets(), s.formerlyRead) }

// mentions reports whether a field's name stands in the rule's query as a word.
func (s *schedule) mentions(field string) bool { return hasWord(cmp.Or(s.sql, s.promql.text), field) }

func hasWord(text, word string) bool {
	if !strings.Contains(strings.ToLower(text), strings.ToLower(word)) {
		return false
	}
	found, _ := regexp.MatchString(`(?i)(^|\W)`+regexp.QuoteMeta(word)+`($|\W)`, text)
	return found
}
