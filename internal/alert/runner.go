package alert

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/rules"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const (
	maxQueryTime = 2 * time.Minute
	// slowAfter is the time for an evaluation above which a rule moves to the slow queue.
	slowAfter = time.Second
	// An evaluation that fails for a passing reason is tried again before its next period.
	minRetry = 250 * time.Millisecond
	maxRetry = 8 * time.Second
	// heldRetry is for an evaluation that the cluster's intake of writes holds up.
	heldRetry = time.Second
	// groupsPerPeriod is a compromise. One group costs 5% less, but delays the tenant's other queries for eight times as long.
	groupsPerPeriod = 8
	// maxErrorBytes bounds the reason that an unknown rule records.
	maxErrorBytes = 1000
)

// errSuperseded means that the rule changed during an evaluation, which must be done again.
var errSuperseded = errors.New("the rule changed while it was evaluated")

// errGapFound means that an answer has given the runner only its reach, as a first one does whose window leaves a gap.
var errGapFound = errors.New("the rule must first be evaluated for an earlier time")

// runner evaluates one rule. Between evaluations it costs two timers and no goroutine.
//
// It never takes d.mu while it holds its own.
type runner struct {
	ctx       context.Context
	directory *directory
	id        rules.ID

	mu      sync.Mutex
	stopped bool
	// rule is the latest reading of the recorded state. It is replaced, never changed.
	rule *rules.Rule
	// schedule is nil if the rule is deleted, or this build cannot read its definition.
	schedule *schedule
	// due starts the next evaluation, and overdue records that the rule is unknown.
	due, overdue *time.Timer
	// busy is set while an evaluation is queued or running.
	busy bool
	slow bool
	// lateAt is set while a rule that was quick awaits an answer. hungAt is when any other rule's query will have outlived its timeout.
	lateAt, hungAt time.Time
	// roundsWhenDue is how many rounds had begun when that evaluation was queued, or the rule last changed.
	roundsWhenDue uint64
	// failures counts the evaluations since the last whole answer, and problem is why the last failed.
	failures int
	problem  string
	// answered is when the rule last had a whole answer, as far as this runner knows.
	answered time.Time
	// unwatched says that nobody is known to have evaluated the rule before this runner.
	unwatched bool
	// reach is that of this runner's last whole answer, or of one that came too late. It is nil until then.
	reach *reach
	// unrecorded is set while the rule is unknown and the log has not taken that.
	unrecorded bool
	// notice is set, until unrecorded is cleared, once the log has failed to take that.
	notice *notice
	// latest is the last whole answer to this schedule's query, if the recorded alerts agree with it.
	latest  *wholeAnswer
	senders map[rules.Address]*sender
	// calledAt is when this runner first saw the rule's latest roll call.
	calledAt time.Time
	// keepsSeenAfter ends keep_firing_for for the alerts that were last seen by then, since a delete may have taken their labels.
	keepsSeenAfter logtypes.Time
	// silences are the tenant's, as the directory last read them.
	silences rules.Silences

	// These belong to evaluate, and not to mu. ownNow is the now() of the last answer that it tried to record. For othersNow, see earliestAsked.
	ownNow, othersNow logtypes.Time

	// These belong to eraseHistory, and not to mu.
	erasure erasure
	// endsGoAt has, for each finished erasure, when the log will have forgotten the ends that it then owed.
	endsGoAt []logtypes.Time
}

// wholeAnswer is an evaluation that succeeded, whether or not it changed anything.
type wholeAnswer struct {
	now       logtypes.Time
	positions []rules.ShardPosition
	alerts    []rules.Alert
	warnings  []string
	// kept has those of the alerts that only keep_firing_for keeps, as rules.Evaluation has them.
	kept  []rules.Alert
	reach reach
	// isBehind says that it is for a gap, and so an earlier time than the present.
	isBehind bool
	// checked is when it was found to follow no gap. The next gap counts from there, and not from
	// the end of the evaluation, which would hide any pause of the node in between.
	checked time.Time
}

func newRunner(ctx context.Context, d *directory, id rules.ID) *runner {
	return &runner{ctx: ctx, directory: d, id: id}
}

// start evaluates the rule after a delay.
func (r *runner) start(rule *rules.Rule, peers peerStatus, delay time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.due, r.overdue = time.AfterFunc(time.Hour, r.enqueue), time.AfterFunc(time.Hour, r.checkOverdue)
	r.adopt(rule)
	r.resumeResolves(rule)
	if !r.schedule.runs() {
		return
	}
	recorded := r.directory.evaluator.clock.monotonic(max(rule.Now, rule.DefinedAt))
	covered := peers.coveredFor(r.id, r.schedule.every, r.directory.evaluator.clock)
	r.answered = later(recorded, covered)
	if covered.IsZero() {
		// Evaluations that change nothing leave no trace, so there is no telling whether there
		// was a gap. The rule is not called unknown on a guess, but neither does "for" count it.
		r.answered, r.unwatched = time.Now(), time.Since(recorded) > r.schedule.unknownAfter()
	}
	r.due.Reset(min(delay, r.schedule.every))
	if !rule.IsUnknownWithheld() { // or else it is due as soon as it can be told
		r.overdue.Reset(time.Until(r.answered.Add(r.schedule.unknownAfter())))
	}
}

func (r *runner) stop() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.stopped = true
	r.due.Stop()
	r.overdue.Stop()
	r.setUnrecorded(false)
	for _, s := range r.senders {
		s.stop()
	}
}

// install takes in a reading of the rule, unless it has a later one.
func (r *runner) install(rule *rules.Rule) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.stopped && rule.Touched > r.rule.Touched {
		r.adopt(rule)
	}
}

// adopt needs r.mu.
func (r *runner) adopt(rule *rules.Rule) {
	old := r.rule
	r.rule = rule
	if old == nil || old.Version != rule.Version || old.Defined != rule.Defined {
		r.roundsWhenDue = r.directory.evaluator.rounds.begun.Load()
	}
	if old != nil && old.Now != rule.Now {
		// Some evaluator has had a whole answer. If it is this one, run is about to say which.
		r.latest, r.answered = nil, later(r.answered, r.directory.evaluator.clock.monotonic(rule.Now))
		r.overdue.Reset(0)
	}
	if old == nil || old.Defined != rule.Defined {
		r.redefine()
	}
	if rule.Error != "" || !r.schedule.runs() {
		r.setUnrecorded(false)
	}
	if rule.IsUnknownWithheld() {
		r.overdue.Reset(0)
	}
	r.followRollCall(old)
	r.updateSenders()
}

// redefine needs r.mu.
func (r *runner) redefine() {
	// A gap under the old definition is still to be recorded. Otherwise the time without an answer counts from now.
	if !r.schedule.runs() || time.Since(r.answered) <= r.schedule.unknownAfter() {
		r.answered = time.Now()
	}
	old, latest := r.schedule, r.latest
	r.schedule, r.latest, r.failures, r.problem, r.slow = nil, nil, 0, "", false
	r.lateAt, r.hungAt, r.reach = time.Time{}, time.Time{}, nil
	if r.rule.Deleted() {
		return
	}
	s, err := parseSchedule(r.rule.Definition)
	if err != nil {
		r.problem = "this node cannot read the rule's definition: " + err.Error()
		return
	}
	r.schedule = s
	// A rule that has recorded nothing may have been deleted and made again, and then the answer is a namesake's.
	if s.paused && latest != nil && (r.rule.Now != 0 || old.sql == s.sql && old.promql == s.promql) {
		r.latest = latest // no other answer will replace it
		go r.recordLatest(r.rule, s, latest)
	}
	r.due.Reset(0)
	r.overdue.Reset(time.Until(r.answered.Add(s.unknownAfter())))
}

// recordLatest keeps a paused rule's last answer for its later evaluators, if the tenant has room.
func (r *runner) recordLatest(rule *rules.Rule, s *schedule, latest *wholeAnswer) {
	e := r.directory.evaluator
	tenant, _ := r.tenant(rule)
	record := r.newRecord(rule, s, latest.now, 0)
	record.OnlyValues, record.Positions, record.MaxBytes = true, latest.positions, uint64(tenant.Limits.Get(quota.AlertStateBytes))
	for _, a := range latest.alerts {
		record.Set = append(record.Set, rules.Alert{Labels: a.Labels, Latest: a.Values})
	}
	for again := latest.now > rule.Now && rule.Error == ""; again; {
		record.Deadline = e.clock.now().Add(appendTimeout)
		_, err := r.record(record)
		again = err != nil && beat.Sleep(r.ctx, maxRetry)
	}
}

// setUnrecorded needs r.mu.
func (r *runner) setUnrecorded(unrecorded bool) {
	gauge := r.directory.evaluator.metrics.unrecorded
	switch {
	case unrecorded && !r.unrecorded:
		gauge.Inc()
	case !unrecorded && r.unrecorded:
		gauge.Dec()
	}
	r.unrecorded = unrecorded
	if !unrecorded && r.notice != nil {
		r.notice.stop()
		r.notice = nil
	}
}

// tenant returns the rule's tenant, unless it was dropped or the view has yet to hear of it.
func (r *runner) tenant(rule *rules.Rule) (control.Tenant, bool) {
	tenant, ok := r.directory.evaluator.cfg.View.Tenant(rule.TenantName)
	return tenant, ok && tenant.ID == r.id.Tenant
}

func (r *runner) enqueue() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.stopped || r.busy || !r.schedule.runs() {
		return
	}
	r.busy, r.roundsWhenDue = true, r.directory.evaluator.rounds.begun.Load()
	r.expectAnswer()
	tenant, _ := r.tenant(r.rule)
	e, queued := r.directory.evaluator, time.Now()
	e.queue.add(queueKey{r.id.Tenant, r.slow}, workersFor(tenant), func() {
		e.metrics.queueWait.Observe(time.Since(queued).Seconds())
		r.run()
	})
}

// workersFor keeps a tenant's two queues within half of its concurrent queries.
func workersFor(tenant control.Tenant) int {
	return int(min(tenantWorkers, max(1, tenant.Limits.Get(quota.ConcurrentQueries)/4)))
}

// run does one evaluation, and schedules the next.
func (r *runner) run() {
	r.mu.Lock()
	rule, s, stopped, begun := r.rule, r.schedule, r.stopped, r.roundsWhenDue
	r.mu.Unlock()
	began := time.Now()
	var answer *wholeAnswer
	err := errSuperseded
	if s.runs() && !stopped && r.directory.peerStatus().current {
		answer, err = r.evaluate(rule, s, begun)
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	r.busy = false
	if r.stopped || !r.schedule.runs() {
		return
	}
	e := r.directory.evaluator
	if isFinished(err) || errors.Is(err, errSuperseded) {
		r.lateAt = time.Time{}
	}
	if isFinished(err) {
		e.progress.note()
	}
	switch {
	case r.schedule != s:
		r.due.Reset(0)
	case errors.Is(err, errGapFound):
		r.due.Reset(0)
	case errors.Is(err, errNoWrites):
		e.metrics.evaluations.WithLabelValues("held").Inc()
		r.problem = describe(err)
		r.due.Reset(min(r.untilNext(), heldRetry))
	case errors.Is(err, errSuperseded) || err == nil && r.rule.Version != rule.Version && r.rule.Now != answer.now:
		e.metrics.evaluations.WithLabelValues("superseded").Inc()
		r.due.Reset(minRetry)
	case err != nil:
		e.metrics.evaluations.WithLabelValues("failed").Inc()
		e.metrics.failures.WithLabelValues(string(apierr.From(err).Code)).Inc()
		r.slow, r.problem = true, describe(err)
		r.due.Reset(min(r.untilNext(), retryAfter(err, r.failures)))
		r.failures++
	default:
		e.metrics.evaluations.WithLabelValues("whole").Inc()
		r.slow, r.problem, r.failures = time.Since(began) > slowAfter, "", 0
		r.latest, r.reach, r.answered, r.unwatched = answer, &answer.reach, later(r.answered, answer.checked), false
		r.setUnrecorded(false)
		r.overdue.Reset(time.Until(r.answered.Add(s.unknownAfter())))
		r.due.Reset(r.untilNext())
		if answer.isBehind {
			r.due.Reset(0)
		}
	}
}

func describe(err error) string {
	message := err.Error()
	if f, ok := errors.AsType[*apierr.Error](err); ok {
		message = f.Message
	}
	return fmt.Sprintf("%.*s", maxErrorBytes, message)
}

// isLasting reports whether a query has failed by its own fault or its data's, and not the cluster's.
func isLasting(err error) bool {
	return apierr.Is(err, apierr.BadQuery) || apierr.Is(err, apierr.QueryTooLarge) || apierr.Is(err, apierr.NumericOverflow) || apierr.Is(err, apierr.NotFound)
}

// retryAfter is long for errors that trying again at once would only repeat, at a cost.
func retryAfter(err error, failures int) time.Duration {
	if isLasting(err) && !apierr.Is(err, apierr.NotFound) {
		return max(maxRetry, minRetry<<min(failures, 16))
	}
	return min(minRetry<<min(failures, 16), maxRetry)
}

// untilNext returns the wait for the rule's next period, for a pending alert to have
// lasted long enough, or for a silence to end. It needs r.mu.
func (r *runner) untilNext() time.Duration {
	now := r.directory.evaluator.clock.now()
	wait, half := r.schedule.every-sinceDue(r.id, r.schedule.every, now), r.schedule.every/2
	if r.reach.needsHalves(r.schedule.every) && wait > half {
		wait -= half
	}
	if r.problem != "" {
		return wait
	}
	for _, a := range r.rule.Alerts {
		if !a.Firing {
			wait = min(wait, max(time.Duration(a.Since.Add(r.schedule.hold)-now), minRetry))
		} else if a.IsWithheld() {
			wait = min(wait, max(time.Duration(r.silencesInForce().Until(r.id.Name, a.Labels)-now), minRetry))
		}
	}
	return wait
}

// phaseOf returns how far into each of its periods a rule is due. Each tenant has an offset of its own,
// so that the cluster's rules do not all fall due at the top of the minute. But a tenant's rules
// run in a few groups. Those of a group share their reads of the log's position, their messages
// between nodes, and the wakeups of every thread on the way, which queries that come one by one cannot.
func phaseOf(id rules.ID, every uint64) uint64 {
	offset := xxh3.HashStringSeed("", id.Tenant.Seed()) % every
	group := xxh3.HashString(id.Name) % groupsPerPeriod
	return (offset + group*(every/groupsPerPeriod)) % every
}

// evaluate runs the query, and records what it changes in the rule's state.
//
// The state was read before the query's round began, and the record counts only if the state is
// still the same. So each recorded answer was asked for after the one before it had
// returned, and its positions cannot be lower.
func (r *runner) evaluate(rule *rules.Rule, s *schedule, roundsWhenDue uint64) (*wholeAnswer, error) {
	e := r.directory.evaluator
	if e.isWatchdog() {
		return nil, errNoQueryNode
	}
	tenant, ok := r.tenant(rule)
	if !ok && e.cfg.View.Sync(r.ctx) == nil {
		tenant, ok = r.tenant(rule) // A new tenant's first rules can come before this node has heard of it.
	}
	if !ok {
		return nil, errors.New("this node does not know the rule's tenant")
	}
	round, err := e.rounds.after(r.ctx, e.clock, roundsWhenDue)
	if err != nil {
		return nil, err
	}
	outage := r.lastOutage(s)
	if err := s.heldBy(outage, round.now); err != nil {
		return nil, err
	}
	read, peers := round.now, r.directory.peerStatus()
	r.mu.Lock()
	last, covered := r.reach, r.coveredUntil(s, peers, read)
	r.mu.Unlock()
	if rule.Error != "" {
		covered = read
	}
	round.now, round.isPast = last.nextNow(read, covered)
	if round.isPast {
		// Much of the gap's window would be empty for want of writes.
		isHollow := outage.Until > round.now.Add(-last.stride) && outage.length() > last.stride
		round.now, ok = last.clearOf(s, outage, round.now, covered)
		if isHollow || !ok {
			return nil, cmp.Or(r.recordUnknown(rule, s, errNoWrites), errSuperseded)
		}
	}
	round.notBefore = r.earliestAsked(rule, read)
	now, timeout := round.now, s.queryTimeout()
	result, err := e.query(r.ctx, tenant, s, round, timeout)
	if err != nil {
		return nil, err
	}
	if err := justExpired(result); err != nil {
		result.Release()
		return nil, err
	}
	answer := &wholeAnswer{now: now, positions: sortedPositions(result.Positions), warnings: result.Warnings}
	answer.reach, answer.isBehind = s.reachOf(result, now, read), round.isPast
	if first := (&reach{stride: answer.reach.stride}); last == nil && first.leavesGap(read, covered) {
		result.Release()
		return nil, r.noteGap(s, first)
	}
	maxAlerts := int(tenant.Limits.Get(quota.AlertsPerRule))
	s.keepsHidden.Store(e.isAtV5())
	answer.alerts, err = s.observe(result, rule.Alerts, maxAlerts)
	result.Release()
	if err != nil {
		return nil, r.becomeUnknown(rule, s, err)
	}

	answer.checked = time.Now()
	answer.reach.onTime = answer.positions
	if answer.isBehind {
		answer.checked, answer.reach.onTime = e.clock.monotonic(now), last.onTime
	}
	peers = r.directory.peerStatus()
	r.mu.Lock()
	gap, restart, silences := r.gap(s, peers), r.unwatched || rule.Error != "", r.silencesInForce()
	watched := watch{answered: rule.Now, hasGap: restart, seenAfter: r.keepsSeenAfter}
	if r.latest != nil {
		watched.answered = max(rule.Now, r.latest.now)
	}
	r.mu.Unlock()
	switch {
	case !peers.current:
		return nil, errSuperseded
	case gap != nil && rule.Error == "":
		// The rule was unknown until this answer, though the log could not be told at the time.
		return nil, cmp.Or(r.recordUnknown(rule, s, gap), errSuperseded)
	}

	s.keepFiring(answer, rule.Alerts, watched, maxAlerts)
	record := r.newRecord(rule, s, now, time.Duration(read-now)+timeout)
	record.Positions, record.MaxBytes = answer.positions, uint64(tenant.Limits.Get(quota.AlertStateBytes))
	record.Set, record.Gone = Transition(rule.Alerts, answer.alerts, now, s.hold, restart)
	if answer.isBehind {
		switch err := (gapChanges{r, rule, s, tenant, round, read}).check(answer, record); {
		case errors.Is(err, errGapInDoubt):
			return nil, cmp.Or(r.recordUnknown(rule, s, err), errSuperseded)
		case err != nil:
			return nil, err
		}
	}
	record.Set, record.Kept = withReleased(record.Set, rule, answer, silences), answer.kept
	lacksStart := func(a rules.Alert) bool { return a.Firing && a.Start == 0 } // it fired at version 3
	if len(record.Set)+len(record.Gone) == 0 && rule.Error == "" && !slices.ContainsFunc(rule.Alerts, lacksStart) && !slices.ContainsFunc(rule.Alerts, answer.changesLapse) {
		return answer, nil
	}
	if err := checkCapacityForAlerts(r.ctx, e.cfg.Log, r.directory.shard, record); err != nil {
		return nil, r.becomeUnknown(rule, s, err)
	}
	r.ownNow = now
	switch outcome, err := r.record(record); {
	case err != nil:
		return nil, err
	case outcome == shard.OverQuota:
		return nil, r.becomeUnknown(rule, s, noCapacity(rule, record.MaxBytes))
	case outcome != shard.Applied:
		return nil, errSuperseded
	}
	return answer, nil
}

// checkCapacityForAlerts refuses new alerts for which the log node has no room, beside other tenants'. Alerts may always resolve.
func checkCapacityForAlerts(ctx context.Context, log shard.Inspector, directory logtypes.Shard, record *rules.Evaluation) error {
	if len(record.Set) == 0 {
		return nil
	}
	var adding int
	for _, a := range record.Set {
		adding += 2 * (len(a.Labels) + len(a.Values)) // the alert, and its change
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	return shard.Capacity(ctx, log, directory, record.Rule.Tenant, shard.StockRules).CheckNode(int64(adding))
}

func noCapacity(rule *rules.Rule, limit uint64) error {
	undelivered := rule.Seq - rule.BeforeBacklog()
	if undelivered > rules.HistoryLength {
		return fmt.Errorf("a target has yet to take %d changes, and the tenant's limit %s of %d has no room for more", undelivered, quota.AlertStateBytes, limit)
	}
	return fmt.Errorf("the tenant's rules and their changes are at its limit %s of %d", quota.AlertStateBytes, limit)
}

func (r *runner) newRecord(rule *rules.Rule, s *schedule, now logtypes.Time, queryTime time.Duration) *rules.Evaluation {
	return &rules.Evaluation{
		Rule: r.id, Version: rule.Version, Now: now, Deadline: now.Add(queryTime + appendTimeout),
		Labels: s.labelsJSON, Annotations: s.annotationsJSON, KeepUndelivered: true, WithStarts: true,
		WithValues: notify.QuotesValues(s.annotationsJSON) || s.isPromQL(), // they have the metric's name
		Muted:      r.directory.evaluator.cfg.Muted, CapsBacklogs: true, NextOutage: rule.UpcomingOutage(), MarksEnds: r.directory.evaluator.isAtV5(),
	}
}

// record appends an evaluation, and then reads the rule again whatever the verdict was.
func (r *runner) record(record *rules.Evaluation) (shard.Outcome, error) {
	e := r.directory.evaluator
	outcome, err := e.append(r.ctx, r.directory.shard, record)
	if err == nil {
		e.metrics.records.WithLabelValues(outcome.String()).Inc()
		err = r.read(r.ctx, &rules.AskRule{ID: r.id})
	}
	if err != nil {
		return 0, fmt.Errorf("the answer could not be recorded: %w", err)
	}
	return outcome, nil
}

// read asks the log about the rule, and takes in its state.
func (r *runner) read(ctx context.Context, q *rules.AskRule) error {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	e := r.directory.evaluator
	position, err := shard.AskRules(ctx, e.cfg.Log, r.directory.shard, q)
	if err != nil {
		return err
	}
	if q.Rule == nil {
		signal(r.directory.wake)
	} else {
		q.Rule.NoteRollback(position)
		r.install(q.Rule)
	}
	return nil
}

// lastAnswered is when any evaluator is last taken to have had a whole answer. It needs r.mu.
func (r *runner) lastAnswered(peers peerStatus) time.Time {
	if r.schedule == nil {
		return r.answered
	}
	return later(r.answered, peers.coveredFor(r.id, r.schedule.every, r.directory.evaluator.clock))
}

// gap says why the rule is unknown, if it has had no whole answer for too long. It needs r.mu.
func (r *runner) gap(s *schedule, peers peerStatus) error {
	covered := time.Since(peers.coveredFor(r.id, s.every, r.directory.evaluator.clock)) <= s.unknownAfter()
	if r.notice != nil && r.notice.sent && !covered {
		return r.notice.reason
	}
	if time.Since(r.lastAnswered(peers)) <= s.unknownAfter() {
		return nil
	}
	return fmt.Errorf("no whole answer for %v: %s", s.unknownAfter(), cmp.Or(r.problem, "no evaluation finished"))
}

// checkOverdue runs beside evaluations, since one of those may be what is stuck.
func (r *runner) checkOverdue() {
	peers := r.directory.peerStatus()
	r.mu.Lock()
	rule, s := r.rule, r.schedule
	if r.stopped || !s.runs() || rule.Error != "" && !rule.IsUnknownWithheld() {
		r.mu.Unlock()
		return
	}
	gap := r.gap(s, peers)
	if rule.IsUnknownWithheld() {
		gap = r.unknownOnceReleased(s)
	}
	r.mu.Unlock()

	if gap != nil && peers.current && r.confirmsGap(rule) {
		_ = r.recordUnknown(rule, s, gap) // the metric shows a failure, and the timer tries again
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.stopped {
		wait := time.Until(r.lastAnswered(peers).Add(s.unknownAfter()))
		if r.rule.IsUnknownWithheld() {
			wait = 0
		}
		r.overdue.Reset(max(time.Second, wait))
	}
}

// becomeUnknown is for an answer that cannot be used. It returns the reason.
func (r *runner) becomeUnknown(rule *rules.Rule, s *schedule, reason error) error {
	if rule.Error == "" {
		_ = r.recordUnknown(rule, s, reason) // the metric shows a failure, and the next evaluation tries again
	}
	return apierr.New(apierr.BadQuery, "%w", reason)
}

func (r *runner) recordUnknown(rule *rules.Rule, s *schedule, reason error) error {
	r.mu.Lock()
	r.latest = nil
	r.setUnrecorded(!r.stopped && r.rule.Error == "" && r.schedule.runs())
	noticed := r.notice != nil && r.notice.sent
	r.mu.Unlock()
	record := r.newRecord(rule, s, r.directory.evaluator.clock.now(), 0)
	record.Error, record.Noticed, record.Outage = describe(reason), noticed, rule.UpcomingOutage()
	record.NextOutage++
	err := errSuperseded
	if !r.directory.peerStatus().isolated { // the log may come back into reach before the peers do
		// A call that is stuck may not return at its deadline.
		stuck := time.AfterFunc(appendTimeout+heartbeatEvery, func() { r.giveNotice(rule, record, reason) })
		_, err = r.record(record)
		stuck.Stop()
	}
	if err != nil {
		r.giveNotice(rule, record, reason)
	}
	return err
}
