package alert

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/version"
	agreed "github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/rules"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
	"github.com/lanternwatch/shardlog/internal/writer"
)

const (
	readTimeout  = 4 * time.Second
	writeTimeout = 10 * time.Second
)

// Store reads and writes rules, silences and dashboards for the API. Every error from its methods
// is fit for the client.
type Store struct {
	Log    log.Log
	Layout shard.Layout
	Policy *notify.Policy
	Peers  *Peers
	// Redactor keeps targets' secrets out of all that the store returns.
	Redactor notify.Redactor
	// PublicURL is as in notify.Client.
	PublicURL string
	// Clock, if set, dates changes, so that one which was held up can't undo a later one.
	Clock *agreed.Clock
	// ClusterVersion is needed only to change rules.
	ClusterVersion func() version.Cluster
	// CheckPromQL refuses an expression that no rule can have. It is needed only to put rules.
	CheckPromQL func(text string) error
	// Charge counts a call against the tenant's rate, or refuses it. Only writes need it.
	Charge func(control.Tenant) error

	// shedder is kept because it counts the refusals that it has noted.
	shedder atomic.Pointer[writer.Client]
}

func (s *Store) ask(ctx context.Context, tenant shard.TenantID, q rules.Question) (logtypes.Position, error) {
	return shard.AskRules(ctx, boundedLog{s.Log}, s.Layout.Directory(tenant), q)
}

func (s *Store) now(ctx context.Context) (logtypes.Time, error) {
	if s.Clock == nil {
		return logtypes.TimeOf(time.Now()), nil
	}
	return s.Clock.Now(ctx)
}

// boundedLog gives each read a timeout, and an error that is fit for the client.
type boundedLog struct{ log.Log }

func (l boundedLog) Inspect(ctx context.Context, at logtypes.Shard, question []byte) ([]byte, logtypes.Position, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	answer, position, err := l.Log.Inspect(ctx, at, question)
	return answer, position, unreadable(err)
}

func (l boundedLog) Committed(ctx context.Context, at logtypes.Shard) (logtypes.Position, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	position, err := l.Log.Committed(ctx, at)
	return position, unreadable(err)
}

func unreadable(err error) error {
	if err == nil {
		return nil
	}
	return apierr.New(apierr.Unavailable, "cannot read the tenant's rules and dashboards: %v", err)
}

// checkCapacity refuses a definition that grows by more than the log node has room for, beside other tenants'.
func (s *Store) checkCapacity(ctx context.Context, tenant shard.TenantID, of shard.Stock, adding int) error {
	if adding <= 0 {
		return nil
	}
	return shard.Capacity(ctx, s.Log, s.Layout.Directory(tenant), tenant, of).CheckNode(int64(adding))
}

// calls returns what takes a call through its steps. The key window gives it the longest life.
func (s *Store) calls() *writer.Client {
	return writer.New(writer.Config{Log: boundedLog{s.Log}, Layout: s.Layout, Clock: s.Clock, KeyWindow: idempotency.CallKeyWindow})
}

// callOn describes ctx's request, which gives a rule or a dashboard some content, or deletes it.
func (s *Store) callOn(ctx context.Context, tenant control.Tenant, kind, name, content string) (shard.Call, error) {
	return s.calls().BeginCall(ctx, s.Layout.Directory(tenant.ID), tenant.ID, kind, name, content, idempotency.AllAspects)
}

func (s *Store) unlessMade(ctx context.Context, tenant shard.TenantID, call shard.Call, refusal error) error {
	return s.calls().UnlessSucceeded(ctx, s.Layout.Directory(tenant), call, refusal)
}

func isLimit(err error) bool {
	return apierr.Is(err, apierr.QuotaExceeded) || apierr.Is(err, apierr.OverLimit)
}

// write appends the record that next makes from a fresh reading, until one counts or
// next finds nothing to do. If that is so from the start, a call that deletes returns missing.
func (s *Store) write(ctx context.Context, by control.Grant, call shard.Call, missing error, next func(context.Context) (shard.Record, error)) error {
	tenant := by.Tenant
	ctx, cancel := context.WithTimeout(ctx, writeTimeout+idempotency.RepeatAfter)
	defer cancel()
	unknownOutcome := func(err error) error {
		return apierr.New(apierr.Unavailable, "the change may not have been saved, so send it again: %v", err)
	}
	record, err := next(ctx)
	if err == nil {
		err = s.Charge(tenant) // also if there is nothing to change, since the call is remembered
	}
	existed, confirms := record != nil, logtypes.Position(0)
	if err == nil {
		changes := idempotency.AllAspects
		if record == nil {
			changes = 0
		}
		confirms, err = s.calls().AwaitKeyless(ctx, s.Layout.Directory(tenant.ID), &call, changes, true)
	}
	// Concurrent calls are forgotten with the next change, which may be the first try itself.
	if err == nil && (confirms != 0 || record == nil && call.Earliest != 0) {
		record, err = next(ctx)
	}
	if apierr.Is(err, apierr.QuotaExceeded) || apierr.Is(err, apierr.Conflict) || errors.Is(err, shard.ErrNoCapacity) {
		if err := s.unlessMade(ctx, tenant.ID, call, err); !isLimit(err) {
			return err
		}
	}
	if isLimit(err) && call.Earliest != 0 { // an earlier try may have passed that limit, and then waited
		call.Waited = idempotency.RepeatAfter
		directory := []logtypes.Shard{s.Layout.Directory(tenant.ID)}
		s.shedder.CompareAndSwap(nil, s.calls())
		return s.unlessMade(ctx, tenant.ID, call, s.shedder.Load().ShedIn(ctx, tenant.ID, directory, call, err))
	}
	if err != nil {
		return err
	}
	for absent := missing != nil && !existed && record == nil; ; {
		switch {
		case record != nil:
			shard.CallOf(record).Date, shard.CallOf(record).Waited, shard.CallOf(record).Baseline = call.Date, call.Waited, call.Baseline
			record.(*shard.RuleRecord).Caller = by.Caller()
		case call != shard.Call{}:
			record = &shard.NoteCall{Call: call, Missing: absent, Confirms: confirms}
		case absent:
			return missing
		default:
			return nil
		}
		result, err := s.calls().AppendCall(ctx, s.Layout.Directory(tenant.ID), record)
		if err != nil {
			return unknownOutcome(err)
		}
		if refusal := writer.RefusalOfCall(result.Outcome, missing); refusal != nil || result.Outcome == shard.Applied {
			return refusal
		}
		if confirms != 0 {
			confirms = result.Position
		}
		// A refusal would promise that nothing changed, and an earlier copy may have counted.
		record, err = next(ctx)
		if err != nil {
			return unknownOutcome(err)
		}
	}
}

// PutRule creates or replaces a rule, and returns it with its defaults filled in and its secrets redacted, and any warnings.
// A dry run makes the same checks, and saves nothing.
func (s *Store) PutRule(ctx context.Context, by control.Grant, name string, d Definition, dryRun bool) (Definition, error) {
	tenant, id := by.Tenant, rules.ID{Tenant: by.Tenant.ID, Name: name}
	d, err := s.checked(ctx, id, d)
	if err != nil {
		return Definition{}, err
	}
	stored, reply := string(encode(d)), s.redacted(id, d)
	tooLarge := tenant.Limits.Check(quota.AlertRuleBytes, int64(len(stored)))
	if dryRun && tooLarge != nil {
		return Definition{}, tooLarge
	}
	if dryRun {
		reply.Warnings, err = s.try(ctx, by, id, d)
		if err == nil {
			_, err = s.replacement(ctx, by, id, d, shard.Call{})
		}
		return reply, err
	}
	call, err := s.callOn(ctx, tenant, "rule", name, stored)
	if err != nil {
		return Definition{}, err
	}
	if tooLarge != nil { // which must not refuse a repeat, and must void an earlier try
		return reply, s.write(ctx, by, call, nil, func(context.Context) (shard.Record, error) { return nil, tooLarge })
	}
	reply.Warnings, err = s.try(ctx, by, id, d)
	if err != nil {
		return reply, s.unlessMade(ctx, tenant.ID, call, err) // an earlier try may have been saved while the query still ran
	}
	err = s.write(ctx, by, call, nil, func(ctx context.Context) (shard.Record, error) { return s.replacement(ctx, by, id, d, call) })
	s.Peers.announce(ctx, s.Layout.Directory(tenant.ID))
	return reply, err
}

// checked returns a definition as it is stored.
func (s *Store) checked(ctx context.Context, id rules.ID, d Definition) (Definition, error) {
	if err := checkName("rule", id.Name); err != nil {
		return Definition{}, err
	}
	d, err := s.withSecrets(ctx, id, d)
	if err == nil {
		d, err = d.normalized(id.Name)
	}
	for _, address := range d.addresses() {
		if err == nil {
			err = s.Policy.Check(ctx, notify.URLOf(address))
		}
	}
	return d, err
}

// try runs a definition's query, and returns what its owner should know. That of a paused one is only read.
func (s *Store) try(ctx context.Context, by control.Grant, id rules.ID, d Definition) (warnings []string, err error) {
	if !d.Paused {
		warnings, err = s.Peers.try(ctx, s.Layout.Directory(id.Tenant), tryRequest{by.Tenant, by.Datasets, string(encode(d))})
	} else if d.PromQL != "" {
		err = s.CheckPromQL(d.PromQL)
	} else if _, unreadable := parse.Query(d.SQL); unreadable != nil {
		err = apierr.New(apierr.BadQuery, "%v", unreadable)
	}
	if err == nil && !d.existsFor(by.Datasets) { // a run need not reach all of them
		return nil, apierr.New(apierr.Forbidden, "the rule reads %q, and the token is limited to %q", d.reads(), by.Datasets)
	}
	if err != nil {
		return nil, err
	}
	silenced, err := s.silenceWarnings(ctx, by, id.Name, d)
	return append(warnings, silenced...), err
}

// definitionOf returns nothing if there is no rule, or this build can't read it.
func definitionOf(rule *rules.Rule) (d Definition) {
	if rule != nil {
		_ = json.Unmarshal([]byte(rule.Definition), &d) // a runner reports that as unknown
	}
	return d
}

// replacement reads a rule, and returns the record that gives it a definition, or nil if it has that.
func (s *Store) replacement(ctx context.Context, by control.Grant, id rules.ID, d Definition, call shard.Call) (shard.Record, error) {
	q := rules.AskRule{ID: id}
	seen, err := s.ask(ctx, id.Tenant, &q)
	if err != nil {
		return nil, err
	}
	if existsFor(q.Rule, nil) && !existsFor(q.Rule, by.Datasets) {
		return nil, nameTaken("rule")
	}
	old := definitionOf(q.Rule)
	d.FormerlyRead = old.formerlyRead(d)
	d.FormerLabels, d.FormerSources = old.formerLabels(d, cmp.Or(q.Rule, new(rules.Rule)).Alerts), old.formerSources(d)
	stored := string(encode(d))
	if q.Rule != nil && q.Rule.Definition == stored {
		return nil, nil
	}
	if err := checkRevision(ctx, "rule", ruleRevision(q.Rule)); err != nil {
		return nil, err
	}
	record := &rules.PutRule{Rule: id, TenantName: by.Tenant.Name, Seen: seen, Definition: stored, Addresses: d.addresses(), Load: d.load()}
	record.KeepsEnds, record.TellsTargets, record.MarksEnds = true, true, s.ClusterVersion() >= version.V5
	err = checkUsage(by.Tenant.Limits, &q, record)
	if err == nil && old.Paused && !d.Paused {
		record.Resumed, err = s.now(ctx)
	}
	if err != nil {
		return nil, err
	}
	adding := len(stored)
	if q.Rule != nil {
		adding -= len(q.Rule.Definition)
	}
	return &shard.RuleRecord{Change: record, Call: call}, s.checkCapacity(ctx, id.Tenant, shard.StockRules, adding)
}

// checkUsage refuses a definition that would raise the tenant's usage past a limit.
func checkUsage(limits quota.Limits, before *rules.AskRule, record *rules.PutRule) error {
	if !before.Rule.HasRoomFor(record.Addresses) {
		return apierr.New(apierr.QuotaExceeded, "the rule has %d targets, with the removed ones that are still owed changes or repeats, and no room for the new ones: "+
			"wait for those, or give it another name", len(before.Rule.Targets))
	}
	if before.Rule == nil || before.Rule.Deleted() {
		// A deleted rule stays until its changes are delivered, so the number of rules alone does not bound them.
		err := limits.Check(quota.AlertStateBytes, int64(before.StateBytes)+int64(len(record.Definition)))
		if err != nil {
			return err
		}
	}
	var oldLoad uint64
	if before.Rule != nil && !before.Rule.Deleted() {
		oldLoad = before.Rule.Load
	} else if err := limits.Check(quota.AlertRules, int64(before.Usage.Rules+1)); err != nil {
		return err
	}
	if record.Load <= oldLoad {
		return nil
	}
	perHour := before.Usage.Load - oldLoad + record.Load
	return limits.Check(quota.AlertEvaluationsPerMinute, int64(perHour+59)/60)
}

// DeleteRule deletes a rule. Its alerts resolve, and what is undelivered is still sent.
func (s *Store) DeleteRule(ctx context.Context, by control.Grant, name string) error {
	tenant := by.Tenant
	if err := checkName("rule", name); err != nil {
		return err
	}
	call, err := s.callOn(ctx, tenant, "rule", name, "")
	if err != nil {
		return err
	}
	id := rules.ID{Tenant: tenant.ID, Name: name}
	err = s.write(ctx, by, call, noRule(name), func(ctx context.Context) (shard.Record, error) {
		q := rules.AskRule{ID: id}
		seen, err := s.ask(ctx, tenant.ID, &q)
		if err != nil || !existsFor(q.Rule, by.Datasets) {
			return nil, err
		}
		if err := checkRevision(ctx, "rule", ruleRevision(q.Rule)); err != nil {
			return nil, err
		}
		return &shard.RuleRecord{Change: &rules.PutRule{Rule: id, TenantName: tenant.Name, Seen: seen, WithStarts: true, MarksEnds: s.ClusterVersion() >= version.V5}, Call: call}, nil
	})
	if apierr.Is(err, apierr.NotFound) {
		return err
	}
	s.Peers.announce(ctx, s.Layout.Directory(tenant.ID))
	return err
}

func noRule(name string) error { return apierr.New(apierr.NotFound, "there is no alert rule %q", name) }

// readRule returns a rule that exists for the caller.
func (s *Store) readRule(ctx context.Context, by control.Grant, q *rules.AskRule) error {
	if err := checkName("rule", q.ID.Name); err != nil {
		return err
	}
	if _, err := s.ask(ctx, q.ID.Tenant, q); err != nil {
		return err
	}
	if !existsFor(q.Rule, by.Datasets) {
		return noRule(q.ID.Name)
	}
	return nil
}

// maxHistory bounds the changes in a reply. A rule keeps more than its history while
// they are undelivered.
const maxHistory = 1000

// History returns a rule's latest changes, oldest first, each as webhooks get it.
func (s *Store) History(ctx context.Context, by control.Grant, name string) ([]json.RawMessage, error) {
	id := rules.ID{Tenant: by.Tenant.ID, Name: name}
	first := rules.AskRule{ID: id}
	if err := s.readRule(ctx, by, &first); err != nil {
		return nil, err
	}
	history := []json.RawMessage{}
	after := max(first.Rule.HistoryAfter, first.Rule.Seq-min(first.Rule.Seq, maxHistory))
	for after < first.Rule.Seq {
		q := rules.AskRule{ID: id, After: after, Limit: maxHistory}
		if err := s.readRule(ctx, by, &q); err != nil {
			return nil, err
		}
		if q.Rule.HistoryAfter != first.Rule.HistoryAfter || len(q.Changes) == 0 {
			return nil, apierr.New(apierr.Unavailable, "the rule was deleted and made again while it was read: try again")
		}
		if q.Changes[0].First > after+1 {
			history = history[:0] // what was read so far has been dropped since, and would leave a gap
		}
		for _, message := range notify.Messages(q.Rule, q.Changes) {
			history = append(history, message.JSON(s.PublicURL))
			after = message.Seq
		}
	}
	return history, nil
}
