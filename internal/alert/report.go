package alert

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/rules"
)

const (
	// firstAnswerWait is how long a report waits for a rule that is new to its evaluator.
	firstAnswerWait = 2 * time.Second
	// reportWait is how long a call looks for the evaluator. It covers a takeover.
	reportWait    = 6 * time.Second
	reportStagger = 200 * time.Millisecond
)

// The states of a rule. An alert is pending or firing.
const (
	stateOK      = "ok"
	statePending = "pending"
	stateFiring  = "firing"
	stateUnknown = "unknown"
	statePaused  = "paused"
)

// Report is a rule and how it stands.
type Report struct {
	Definition
	// Revision is set by [Store.Rule]. It is never later than the definition.
	Revision Revision `json:"-"`

	State string `json:"state"`
	Error string `json:"error,omitempty"`
	// EvaluatedAt and Positions are those of the last whole answer that is known.
	EvaluatedAt *time.Time                           `json:"evaluated_at"`
	Positions   map[logtypes.Shard]logtypes.Position `json:"positions"`
	Alerts      []AlertReport                        `json:"alerts"`
	Warnings    []string                             `json:"warnings,omitempty"`
	// AlertsOmitted counts the alerts that a list of rules had no room for. Alerts is then empty.
	AlertsOmitted int `json:"alerts_omitted,omitempty"`
	// Undelivered lists the targets that are behind.
	Undelivered []Backlog `json:"undelivered,omitempty"`
}

// listCapacity is the bytes of alerts that a list of rules may still take. A tenant's alerts
// can be larger than a node's memory allows for one reply.
type listCapacity int

const maxListBytes listCapacity = 8 << 20

// fit returns the report, without its alerts if there is no room for them.
func (capacity *listCapacity) fit(report Report) Report {
	const bytesPerAlert = 96 // besides its labels and values
	size := 0
	for _, a := range report.Alerts {
		size += bytesPerAlert + len(a.Labels) + len(a.Values)
	}
	if size > int(*capacity) {
		report.Alerts, report.AlertsOmitted = []AlertReport{}, len(report.Alerts)
		return report
	}
	*capacity -= listCapacity(size)
	return report
}

// capacityFor returns the room for the reports on one rule, which are always whole, or on all.
func capacityFor(wanted rules.ID) listCapacity {
	if wanted.Name != "" {
		return math.MaxInt
	}
	return maxListBytes
}

// AlertReport is an alert that is pending or firing.
type AlertReport struct {
	Labels json.RawMessage `json:"labels"`
	Values json.RawMessage `json:"values"`
	State  string          `json:"state"`
	Since  time.Time       `json:"since"`
	// Silenced says that it fires, and that no target has been told.
	Silenced bool `json:"silenced,omitempty"`
}

// Backlog is what a target has yet to take.
type Backlog struct {
	Target
	Changes uint64 `json:"changes"`
	Error   string `json:"error,omitempty"`
}

// Rule reports on one rule.
func (s *Store) Rule(ctx context.Context, by control.Grant, name string) (Report, error) {
	id := rules.ID{Tenant: by.Tenant.ID, Name: name}
	q := rules.AskRule{ID: id}
	if err := s.readRule(ctx, by, &q); err != nil {
		return Report{}, err
	}
	reports, err := s.reports(ctx, by, id)
	if err != nil {
		return Report{}, err
	}
	i := slices.IndexFunc(reports, func(r Report) bool { return r.Name == name })
	if i < 0 {
		return Report{}, noRule(name)
	}
	reports[i].Revision = ruleRevision(q.Rule)
	return reports[i], nil
}

// Rules reports on all of a tenant's rules, by name.
func (s *Store) Rules(ctx context.Context, by control.Grant) ([]Report, error) {
	tenant := by.Tenant
	q := rules.AskRules{Tenant: tenant.ID, CountOnly: true}
	if _, err := s.ask(ctx, tenant.ID, &q); err != nil || q.Count == 0 {
		return []Report{}, err
	}
	reports, err := s.reports(ctx, by, rules.ID{Tenant: tenant.ID})
	slices.SortFunc(reports, func(a, b Report) int { return cmp.Compare(a.Name, b.Name) })
	return reports, err
}

func (s *Store) reports(ctx context.Context, by control.Grant, wanted rules.ID) ([]Report, error) {
	reports, err := s.reportsWithSecrets(ctx, wanted)
	reports = slices.DeleteFunc(reports, func(r Report) bool { return !r.existsFor(by.Datasets) })
	for i, report := range reports {
		id := rules.ID{Tenant: wanted.Tenant, Name: report.Name}
		reports[i].Definition = s.redacted(id, report.Definition)
		reports[i].Undelivered = nil
		for _, backlog := range report.Undelivered {
			if by.Datasets == nil || slices.Contains(report.Notify, backlog.Target) { // a removed one may be a hidden namesake's
				backlog.Target = s.redactedTarget(id, backlog.Target)
				reports[i].Undelivered = append(reports[i].Undelivered, backlog)
			}
		}
	}
	return reports, err
}

// reportsWithSecrets asks the evaluator, since only that knows of evaluations that changed nothing.
// If none answers, the log still has the rules and their alerts, and their state is unknown.
func (s *Store) reportsWithSecrets(ctx context.Context, wanted rules.ID) ([]Report, error) {
	searching, cancel := context.WithTimeout(ctx, reportWait)
	defer cancel()
	for pause := 10 * time.Millisecond; searching.Err() == nil; pause = min(2*pause, reportStagger) {
		// A node that is paused would otherwise use up the time in which another takes over.
		trying, cancel := context.WithTimeout(searching, firstAnswerWait+time.Second)
		reports, err := firstReply[[]Report](trying, s.Peers, s.Layout.Directory(wanted.Tenant), reportStagger, methodReport, wanted)
		cancel()
		if err == nil {
			return reports, nil
		}
		beat.Sleep(searching, pause)
	}

	recorded, capacity := map[string]Report{}, capacityFor(wanted)
	err := s.eachRule(ctx, wanted.Tenant, func(rule *rules.Rule) {
		name := rule.ID.Name
		delete(recorded, name)
		if !rule.Deleted() && (wanted.Name == "" || name == wanted.Name) {
			recorded[name] = capacity.fit(newReport(rule, nil, cmp.Or(rule.Error, "no node is evaluating the rule")))
		}
	})
	return slices.AppendSeq([]Report{}, maps.Values(recorded)), err
}

func (e *Evaluator) handleReport(ctx context.Context, wanted rules.ID) ([]Report, error) {
	d := e.follow(e.cfg.Layout.Directory(wanted.Tenant))
	if d == nil {
		return nil, errNotEvaluating
	}
	runners, err := d.currentRunners(ctx, wanted)
	if err != nil {
		return nil, err
	}
	waiting, cancel := context.WithTimeout(ctx, firstAnswerWait)
	defer cancel()
	reports, capacity := []Report{}, capacityFor(wanted)
	for _, r := range runners {
		for r.awaitsFirstAnswer() && beat.Sleep(waiting, 5*time.Millisecond) {
		}
		if report, exists := r.report(); exists {
			reports = append(reports, capacity.fit(report))
		}
	}
	return reports, nil
}

// awaitsFirstAnswer also brings the rule's first evaluation forward.
func (r *runner) awaitsFirstAnswer() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	awaits := !r.stopped && r.schedule.runs() && r.latest == nil && r.problem == ""
	if awaits && !r.busy {
		r.due.Reset(0)
	}
	return awaits
}

func (r *runner) report() (report Report, exists bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	rule, evaluated := r.rule, r.rule.Now
	if rule.Deleted() {
		return Report{}, false
	}
	if r.latest != nil {
		evaluated = r.latest.now
	}
	var unknown string
	switch {
	case rule.Error != "":
		unknown = cmp.Or(r.problem, rule.Error)
	case r.schedule == nil || r.unrecorded || r.directory.evaluator.clock.now() > evaluated.Add(r.schedule.unknownAfter()):
		unknown = cmp.Or(r.problem, "the rule has had no recent answer")
	}
	report = newReport(rule, r.latest, unknown)
	for i, backlog := range report.Undelivered {
		if s := r.senders[rules.Address(backlog.Target)]; s != nil {
			report.Undelivered[i].Error = s.problem
		}
	}
	return report, true
}

// newReport takes the last whole answer if one is known, and why the rule is unknown if it is.
func newReport(rule *rules.Rule, latest *wholeAnswer, unknown string) Report {
	report := Report{Definition: definitionOf(rule), State: stateOK, Alerts: []AlertReport{}}
	report.Name = rule.ID.Name
	for _, a := range withLatestValues(rule.Alerts, latest) {
		if latest == nil && a.Latest != "" {
			a.Values = a.Latest
		} else if latest == nil && a.Since != rule.Now && a.Values != "{}" {
			// The log has the values of the alert's own last change, which are not those at the rule's positions.
			a.Values, unknown = "{}", cmp.Or(unknown, "the rule's evaluator has yet to have an answer")
		}
		state := statePending
		if a.Firing {
			state = stateFiring
		}
		if report.State != stateFiring {
			report.State = state
		}
		labels, values := json.RawMessage(notify.PlainLabels(a.Labels)), json.RawMessage(notify.PlainValues(a.Values))
		report.Alerts = append(report.Alerts, AlertReport{labels, values, state, a.Since.Std(), a.Silenced})
	}
	if unknown != "" {
		report.State, report.Error = stateUnknown, unknown
	}
	if report.Paused {
		report.State, report.Error = statePaused, ""
	}
	if latest == nil {
		latest = &wholeAnswer{now: rule.Now, positions: rule.Positions}
	}
	if latest.now != 0 {
		report.EvaluatedAt = new(latest.now.Std())
	}
	report.Positions, report.Warnings = notify.PositionsByShard(latest.positions), latest.warnings
	for _, target := range rule.Targets {
		if changes := rule.Undelivered(target) + uint64(len(target.Resolves)); changes > 0 {
			report.Undelivered = append(report.Undelivered, Backlog{Target: Target(target.Address), Changes: changes})
		}
	}
	return report
}

// withLatestValues updates recorded alerts, whose values are those of their last change.
func withLatestValues(recorded []rules.Alert, latest *wholeAnswer) []rules.Alert {
	if latest == nil {
		return recorded
	}
	alerts := slices.Clone(recorded)
	for i, a := range alerts {
		if j, found := rules.FindAlert(latest.alerts, a.Labels); found {
			alerts[i].Values = latest.alerts[j].Values
		}
	}
	return alerts
}
