package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/alert"
	"github.com/lanternwatch/shardlog/internal/alert/notify"
)

// Alert is `shardlog alert`.
type Alert struct {
	Apply   alertApply   `cmd:"" help:"Create or update the rules in YAML files."`
	List    alertList    `cmd:"" help:"Show each rule's state, and its alerts."`
	History alertHistory `cmd:"" help:"Show a rule's latest changes."`
	Test    alertTest    `cmd:"" help:"Show what rules would have done over the last day. It changes nothing."`
	Delete  alertDelete  `cmd:"" help:"Delete a rule, which resolves its alerts."`
}

// Help is the longer text of --help.
func (*Alert) Help() string {
	return `Each row of a rule's answer is an alert. docs/reference/alerts.md has more. With this in rules.yaml:

    rules:
      - name: errors
        sql: |
          SELECT service, count(*) AS n FROM requests
          WHERE status >= 500 AND time > now() - interval '5 minutes'
          GROUP BY service HAVING count(*) > 100
        every: 30s
        for: 2m
        notify: [{type: alertmanager, url: "http://localhost:9093"}]

    shardlog alert test rules.yaml
    shardlog alert apply rules.yaml
    shardlog alert list

Prometheus's rule files work as they are. They name no targets, so give those:

    shardlog alert apply node.rules.yml --notify alertmanager=http://localhost:9093`
}

// expandVariables replaces each ${NAME} in the rules' targets from the environment, so that files need hold no secrets.
func expandVariables(rules []client.Rule) (err error) {
	for _, rule := range rules {
		expand := func(variable string) string {
			text := os.Getenv(strings.Trim(variable, "${}"))
			if text == "" && err == nil {
				err = fmt.Errorf("%s: a target has %s, which is not set in the environment", rule.Name, variable)
			}
			return text
		}
		for i, target := range rule.Notify {
			rule.Notify[i].URL = alert.VariablePattern.ReplaceAllStringFunc(target.URL, expand)
			rule.Notify[i].RoutingKey = alert.VariablePattern.ReplaceAllStringFunc(target.RoutingKey, expand)
		}
	}
	return err
}

func readFileOrStdin(path string) ([]byte, error) {
	if path == "-" {
		return io.ReadAll(os.Stdin)
	}
	return os.ReadFile(path)
}

type alertApply struct {
	Connection
	Files   []string `arg:"" name:"file" help:"YAML files, or - for standard input."`
	Prune   bool     `help:"Also delete the tenant's rules that are not in the files."`
	DryRun  bool     `help:"Check the rules, and print what would be done. It changes nothing."`
	Notify  []string `sep:"none" placeholder:"TYPE=URL" help:"A target for the rules in Prometheus's format. For pagerduty, give its routing key. May be repeated."`
	Dataset string   `help:"The dataset that the rules in Prometheus's format read, if not metrics."`
}

// complete gives the rules in Prometheus's format what that has no keys for.
func (c *alertApply) complete(rules []client.Rule) error {
	var targets []client.Target
	for _, text := range c.Notify {
		switch kind, address, _ := strings.Cut(text, "="); {
		case !slices.Contains(notify.Types, kind) || address == "":
			return fmt.Errorf("--notify takes TYPE=URL, where TYPE is one of %s", strings.Join(notify.Types, ", "))
		case kind == notify.PagerDuty:
			targets = append(targets, client.Target{Type: kind, RoutingKey: address})
		default:
			targets = append(targets, client.Target{Type: kind, URL: address})
		}
	}
	if len(rules) == 0 && (len(targets) > 0 || c.Dataset != "") {
		return errors.New(`--notify and --dataset are for Prometheus's alerting rules, and the files have none: write "notify" and "dataset" in each rule`)
	}
	if len(rules) > 0 && len(targets) == 0 {
		fmt.Fprintln(os.Stderr, "warning: without --notify, nobody is told when the rules in Prometheus's format fire")
	}
	for i := range rules {
		rules[i].Notify, rules[i].Dataset = slices.Clone(targets), c.Dataset
	}
	return nil
}

// Run applies every rule that it can, and fails if any was refused. It prunes only if no alerting rule was.
func (c *alertApply) Run(ctx context.Context) error {
	files, err := readRules(c.Files...)
	if err != nil {
		return err
	}
	if err := c.complete(files.fromGroups()); err != nil {
		return err
	}
	rules := files.rules
	if err := expandVariables(rules); err != nil {
		return err
	}
	api, err := c.asTenant(time.Minute)
	if err != nil {
		return err
	}
	// A token that can only manage still applies rules. It just cannot tell which have changed.
	existing, listErr := api.Rules(ctx)
	if refusal, ok := errors.AsType[*client.Error](listErr); listErr != nil && (c.Prune || !ok || refusal.Code != "forbidden") {
		return listErr
	}
	unlisted := map[string]client.Rule{}
	for _, status := range existing {
		unlisted[status.Name] = status.Rule
	}
	applied := slices.SortedFunc(maps.Values(unlisted), func(a, b client.Rule) int { return strings.Compare(a.Name, b.Name) })
	if hasNumbers := files.giveNames(applied); hasNumbers && listErr != nil {
		fmt.Fprintln(os.Stderr, "warning: this token can't list rules, so rules that share a name are numbered in the files' order, and one that has moved loses its alerts")
	}
	put, remove, report := api.PutRule, api.DeleteRule, "%s %s\n"
	if c.DryRun {
		put, remove, report = api.CheckRule, func(context.Context, string) error { return nil }, "%s would be %s\n"
	}
	var failures []error
	for _, rule := range rules {
		saved, err := put(ctx, rule)
		warnings := saved.PutWarnings
		for _, name := range files.recordedIn(rule) {
			warnings = append(warnings, "it reads "+name+", which has samples only while something else records it")
		}
		saved.PutWarnings = nil
		before, existed := unlisted[rule.Name]
		delete(unlisted, rule.Name)
		switch {
		case err != nil:
			failures = append(failures, fmt.Errorf("%s: %w", rule.Name, err))
		case listErr != nil:
			fmt.Printf(report, rule.Name, "applied")
		case !existed:
			fmt.Printf(report, rule.Name, "created")
		case reflect.DeepEqual(before, saved):
			fmt.Printf(report, rule.Name, "unchanged")
		default:
			fmt.Printf(report, rule.Name, "updated")
		}
		for _, warning := range warnings {
			fmt.Fprintf(os.Stderr, "warning: %s: %s\n", rule.Name, warning)
		}
	}
	if !c.Prune || failures != nil || len(rules) == 0 {
		return errors.Join(append(failures, files.refusals()...)...)
	}
	for _, name := range slices.Sorted(maps.Keys(unlisted)) {
		if err := remove(ctx, name); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		fmt.Printf(report, name, "deleted")
	}
	return errors.Join(files.refusals()...)
}

type alertList struct {
	Connection
	Format string `short:"f" enum:"table,json" default:"table" help:"One of table and json."`
}

func (c *alertList) Run(ctx context.Context) error {
	api, err := c.asTenant(interactiveRetry)
	if err != nil {
		return err
	}
	rules, err := api.Rules(ctx)
	if err != nil {
		return err
	}
	if c.Format == "json" {
		return json.NewEncoder(os.Stdout).Encode(rules)
	}
	table := [][]string{{"rule", "state", "every", "evaluated", "detail"}}
	for _, rule := range rules {
		evaluated := "never"
		if !rule.EvaluatedAt.IsZero() {
			evaluated = formatSecond(rule.EvaluatedAt)
		}
		table = append(table, []string{rule.Name, rule.State, rule.Every, evaluated, rule.Error})
		for _, a := range rule.Alerts {
			table = append(table, []string{"", "  " + a.State + silencedMark[a.Silenced], "", "", pairs(a.Labels) + " " + pairs(a.Values) + " since " + formatSecond(a.Since)})
		}
		if rule.AlertsOmitted > 0 {
			table = append(table, []string{"", "  not listed", "", "", fmt.Sprintf("%d alerts, too many for this list", rule.AlertsOmitted)})
		}
		for _, warning := range rule.Warnings {
			table = append(table, []string{"", "  warning", "", "", warning})
		}
		for _, b := range rule.Undelivered {
			table = append(table, []string{"", "  undelivered", "", "", fmt.Sprintf("%d to %s %s", b.Changes, b.Type, b.Error)})
		}
	}
	writeTable(os.Stdout, table, nil)
	return nil
}

var silencedMark = map[bool]string{true: ", silenced"}

func formatSecond(t time.Time) string { return t.UTC().Format(time.RFC3339) }

// pairs writes {a="x", n=1}.
func pairs[V string | json.Number](m map[string]V) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(m)) {
		text := string(m[name])
		if _, isLabel := any(m[name]).(string); isLabel {
			text = strconv.Quote(text)
		}
		parts = append(parts, name+"="+text)
	}
	return "{" + strings.Join(parts, ", ") + "}"
}

type alertHistory struct {
	Connection
	Rule string `arg:"" help:"The rule's name."`
}

func (c *alertHistory) Run(ctx context.Context) error {
	api, err := c.asTenant(interactiveRetry)
	if err != nil {
		return err
	}
	changes, err := api.RuleHistory(ctx, c.Rule)
	if err == nil {
		writeChanges(changes)
	}
	return err
}

func writeChanges(changes []client.Change) {
	table := [][]string{{"time", "change", "labels", "detail"}}
	for _, c := range changes {
		detail := c.Error
		if len(c.Values) > 0 {
			detail = pairs(c.Values)
		}
		if c.Reason != "" {
			detail = strings.TrimSpace(detail + " (" + c.Reason + ")")
		}
		table = append(table, []string{formatSecond(c.Now), c.State + silencedMark[c.Silenced], pairs(c.Labels), detail})
	}
	writeTable(os.Stdout, table, nil)
}

type alertDelete struct {
	Connection
	Rule string `arg:"" help:"The rule's name."`
}

func (c *alertDelete) Run(ctx context.Context) error {
	api, err := c.asTenant(interactiveRetry)
	if err != nil {
		return err
	}
	return api.DeleteRule(ctx, c.Rule)
}
