package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/alert"
)

// checksAtOnce stays well within a tenant's concurrent queries.
const checksAtOnce = 8

// A plan is what it takes to give a tenant what some files hold.
type plan struct {
	api              *client.Client
	files            *ruleFiles
	prune, mayExpire bool

	// These are what the tenant has, by name.
	rules   map[string]client.Rule
	targets map[string]client.Target
	// datasets has those that the files name. It is complete before any rule or panel is checked.
	datasets map[string]*datasetChange

	// What others need comes first, and what takes anything away comes last. So a run that stops halfway leaves every rule working.
	opening, puts, deletes, closing []*step
	notes                           []string
}

func (p *plan) steps() []*step { return slices.Concat(p.opening, p.puts, p.deletes, p.closing) }

// checkEach makes a step of each item, some at a time, and returns all of their errors.
func checkEach[T any](ctx context.Context, items []T, check func(context.Context, T) (*step, error)) ([]*step, error) {
	steps, failures := make([]*step, len(items)), make([]error, len(items))
	var checks errgroup.Group
	checks.SetLimit(checksAtOnce)
	for i, item := range items {
		checks.Go(func() error {
			steps[i], failures[i] = check(ctx, item)
			failures[i] = about(steps[i].subject, failures[i])
			return nil
		})
	}
	_ = checks.Wait() // none returns an error
	return steps, errors.Join(failures...)
}

// check fills in the steps, and returns all that is wrong.
func (p *plan) check(ctx context.Context) error {
	if err := p.read(ctx); err != nil {
		return err
	}
	datasetsErr := p.checkDatasets(ctx)
	targets, targetsErr := checkEach(ctx, p.files.targets, p.checkTarget)
	rules, rulesErr := checkEach(ctx, p.files.rules, p.checkRule)
	dashboards, dashboardsErr := checkEach(ctx, p.files.dashboards, p.checkDashboard)
	p.puts = slices.Concat(targets, rules, dashboards)
	return errors.Join(datasetsErr, targetsErr, rulesErr, dashboardsErr, p.checkUnlisted(ctx))
}

func (p *plan) read(ctx context.Context) error {
	rules, err := p.api.Rules(ctx)
	if err != nil {
		return err
	}
	targets, err := p.api.Targets(ctx)
	p.rules, p.targets = map[string]client.Rule{}, map[string]client.Target{}
	for _, status := range rules {
		p.rules[status.Name] = status.Rule
	}
	for _, named := range targets {
		p.targets[named.Name] = named.Target
	}
	return err
}

// shown writes something for a diff, or nothing if it does not exist.
func shown(value any, exists bool) string {
	if !exists {
		return ""
	}
	text, err := toYAML(value)
	if err != nil {
		panic(err) // it came from JSON
	}
	return text
}

// changeTo has the step do something, unless that would change nothing.
func (s *step) changeTo(after any, do func(context.Context) error) {
	s.after = shown(after, true)
	if s.after != s.before {
		s.do = do
	}
}

// excuse makes a warning of the refusal of something that does not change, which must not hold up all the other changes.
func (s *step) excuse(err error) error {
	if err != nil && s.after == s.before && s.before != "" {
		s.warnings = append(s.warnings, "it is unchanged, but: "+err.Error())
		return nil
	}
	return err
}

func (p *plan) checkTarget(ctx context.Context, target client.Target) (*step, error) {
	old, exists := p.targets[target.Name]
	s := &step{subject: "target " + target.Name, before: shown(old, exists)}
	if shown(target, true) == s.before {
		return s, nil
	}
	saved, err := p.api.CheckTarget(ctx, target)
	s.changeTo(saved, func(ctx context.Context) error {
		_, err := p.api.PutTarget(ctx, target)
		return err
	})
	return s, err
}

// prunes reports whether the things of a kind that the files lack are deleted.
func (p *plan) prunes(kind string) bool { return p.prune && p.files.paths[kind] != nil }

// checkTargetsOf refuses a rule that would be left with the name of a missing target.
func (p *plan) checkTargetsOf(rule client.Rule) error {
	for _, target := range rule.Notify {
		switch _, exists := p.targets[target.Name]; {
		case target.Name == "" || p.files.has("target", target.Name):
		case !exists:
			return fmt.Errorf("it notifies the target %q, which is neither in the files nor in the cluster", target.Name)
		case p.prunes("target"):
			return fmt.Errorf("it notifies the target %q, which --prune would delete: add that to the files", target.Name)
		}
	}
	return nil
}

// dryRun has the cluster check a rule without the named targets that it lacks so far. They are back in the reply.
func (p *plan) dryRun(ctx context.Context, rule client.Rule) (client.Rule, error) {
	isNew := func(t client.Target) bool {
		_, exists := p.targets[t.Name]
		return t == client.Target{Name: t.Name} && t.Name != "" && !exists
	}
	all := rule.Notify
	rule.Notify = slices.DeleteFunc(slices.Clone(all), isNew)
	saved, err := p.api.CheckRule(ctx, rule)
	for i, target := range all {
		if isNew(target) && !slices.Contains(saved.Notify, target) {
			saved.Notify = slices.Insert(saved.Notify, min(i, len(saved.Notify)), target)
		}
	}
	if err == nil && len(saved.Notify) > alert.MaxTargets {
		err = fmt.Errorf("a rule may notify %d targets at most", alert.MaxTargets)
	}
	return saved, err
}

func (p *plan) checkRule(ctx context.Context, rule client.Rule) (*step, error) {
	old, exists := p.rules[rule.Name]
	s := &step{subject: "rule " + rule.Name, before: shown(old, exists)}
	saved, refusal := p.dryRun(ctx, rule)
	if refusal != nil { // A paused rule is not run, so this tells the faults of its definition from those of its query.
		var err error
		paused := rule
		paused.Paused = true
		saved, err = p.dryRun(ctx, paused)
		if err != nil {
			s.after = shown(rule, true)
			return s, s.excuse(refusal)
		}
		saved.Paused = rule.Paused
	}
	s.changeTo(saved, func(ctx context.Context) error {
		_, err := p.api.PutRule(ctx, rule)
		return err
	})
	conclude := func(ctx context.Context, saved client.Rule, refusal error) error {
		s.warnings = p.files.warningsOf(rule, saved)
		if refusal != nil {
			return s.excuse(refusal)
		}
		return p.checkOutlastsClosing(ctx, rule)
	}
	if !p.awaitsSettings(rule.SQL, refusal) {
		return s, cmp.Or(p.checkTargetsOf(rule), conclude(ctx, saved, refusal))
	}
	s.recheck = func(ctx context.Context) error {
		saved, refusal := p.dryRun(ctx, rule)
		return conclude(ctx, saved, refusal)
	}
	isStrict := saved.UnknownFields != "null" && !rule.Paused
	others := p.checkOtherFields(ctx, client.Query{SQL: rule.SQL, RefuseUnknownFields: isStrict, AllowMisspeltFields: !isStrict})
	return s, cmp.Or(p.checkTargetsOf(rule), p.checkKeepsFields(rule.SQL), s.excuse(others))
}

func (p *plan) checkDashboard(ctx context.Context, file dashboardFile) (*step, error) {
	s := &step{subject: "dashboard " + file.Name}
	document, err := file.document()
	if err != nil {
		return s, err
	}
	old, err := p.api.Dashboard(ctx, file.Name)
	if err != nil && !isNotFound(err) {
		return s, err
	}
	s.before = shown(sortedJSON(old), err == nil)
	s.changeTo(sortedJSON(document), func(ctx context.Context) error { return p.api.PutDashboard(ctx, file.Name, document) })
	err = alert.CheckPanels(document)
	if err == nil && s.do != nil {
		err = p.api.CheckDashboard(ctx, file.Name, document)
	}
	if err == nil {
		err = p.runPanels(ctx, s, document)
	}
	return s, s.excuse(err)
}

// runPanels runs each of a dashboard's panels once. Those that need a dataset's new settings are left for the step's recheck.
func (p *plan) runPanels(ctx context.Context, s *step, document json.RawMessage) error {
	probes, err := probesOf(document)
	conclude := func(probe probe, warnings []string, err error) error {
		for _, warning := range warnings {
			s.warnings = append(s.warnings, probe.subject+": "+warning)
		}
		return about(probe.subject, cmp.Or(err, p.checkKeepsFields(probe.query.SQL)))
	}
	failures, waiting := []error{err}, []probe{}
	for _, probe := range probes {
		warnings, err := probe.run(ctx, p.api)
		if p.awaitsSettings(probe.query.SQL, err) {
			waiting, warnings, err = append(waiting, probe), nil, p.checkOtherFields(ctx, probe.query)
		}
		failures = append(failures, conclude(probe, warnings, err))
	}
	if len(waiting) > 0 {
		s.recheck = func(ctx context.Context) error {
			var failures []error
			for _, probe := range waiting {
				warnings, err := probe.run(ctx, p.api)
				failures = append(failures, conclude(probe, warnings, err))
			}
			return s.excuse(errors.Join(failures...))
		}
	}
	return errors.Join(failures...)
}

// checkUnlisted sees to what the tenant has, and the files lack: it is deleted, or must go on working.
func (p *plan) checkUnlisted(ctx context.Context) error {
	var failures []error
	kept := map[string]int{}
	unlisted := func(kind, name string, content any, remove func(context.Context, string) error) (stays bool) {
		switch {
		case p.files.has(kind, name):
		case p.prunes(kind):
			do := func(ctx context.Context) error {
				if err := remove(ctx, name); !isNotFound(err) {
					return err
				}
				return nil
			}
			p.deletes = append(p.deletes, &step{subject: kind + " " + name, before: shown(content, true), do: do})
		default:
			kept[kind]++
			return true
		}
		return false
	}
	if p.prune {
		dashboards, err := p.api.Dashboards(ctx)
		failures = append(failures, err)
		for _, listed := range dashboards {
			var document json.RawMessage
			if p.prunes("dashboard") && !p.files.has("dashboard", listed.Name) {
				document, err = p.api.Dashboard(ctx, listed.Name)
				failures = append(failures, err)
			}
			unlisted("dashboard", listed.Name, document, p.api.DeleteDashboard)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(p.rules)) {
		if rule := p.rules[name]; unlisted("rule", name, rule, p.api.DeleteRule) {
			failures = append(failures, about("rule "+name+", which is not in the files", cmp.Or(p.checkTargetsOf(rule), p.checkOutlastsClosing(ctx, rule))))
		}
	}
	others := len(p.deletes)
	for _, name := range slices.Sorted(maps.Keys(p.targets)) {
		unlisted("target", name, p.targets[name], p.api.DeleteTarget)
	}
	if len(p.deletes) > others {
		token, err := p.api.Me(ctx)
		if token.Datasets != nil {
			err = errors.New(`a token that is limited to datasets can't delete named targets: take "targets" out of the files`)
		}
		failures = append(failures, err)
	}
	for _, kind := range slices.Sorted(maps.Keys(kept)) {
		if p.prune {
			p.notes = append(p.notes, fmt.Sprintf(`no file has the key "%ss", so those (%d) are not pruned: write "%[1]ss: []" to delete them all`, kind, kept[kind]))
		}
	}
	return errors.Join(failures...)
}
