package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/alert"
	"github.com/lanternwatch/shardlog/internal/base/duration"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/query"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/sql/inspect"
)

type alertTest struct {
	Connection
	Rule        string `arg:"" name:"file|rule" help:"A YAML file of rules, or the name of a rule that was applied."`
	Over        string `default:"1d" help:"How far back to start."`
	Evaluations int    `default:"1440" help:"The most evaluations for one rule, besides those while an alert is pending. If its period asks for more, they are spread out."`
	Dataset     string `help:"The dataset that the rules in Prometheus's format read, if not metrics."`
}

func (c *alertTest) Run(ctx context.Context) error {
	over, err := duration.Parse(c.Over)
	if err != nil || over <= 0 || c.Evaluations < 1 {
		return fmt.Errorf("--over must be a positive duration such as 1d, and --evaluations at least 1")
	}
	api, err := c.asTenant(interactiveRetry)
	if err != nil {
		return err
	}
	var rules []client.Rule
	if _, statErr := os.Stat(c.Rule); statErr == nil || c.Rule == "-" {
		rules, err = c.readFile()
	} else {
		var status client.RuleStatus
		status, err = api.Rule(ctx, c.Rule)
		rules = append(rules, status.Rule)
	}
	if err != nil {
		return err
	}
	me, err := api.Me(ctx)
	if err != nil {
		return err
	}
	var limits quota.Limits // an earlier release tells none
	for limit := range quota.All() {
		limits[limit] = me.Limits[limit.String()]
	}
	var failures []error
	for _, rule := range rules {
		if err := c.backtest(ctx, api, rule, over, limits); err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", rule.Name, err))
		}
	}
	return errors.Join(failures...)
}

func (c *alertTest) readFile() ([]client.Rule, error) {
	files, err := readRules(c.Rule)
	if err != nil {
		return nil, err
	}
	files.giveNames(nil)
	for _, refusal := range files.refusals() {
		fmt.Println("warning:", refusal)
	}
	for i := range files.fromGroups() {
		files.fromGroups()[i].Dataset = c.Dataset
	}
	return files.rules, nil
}

// asker returns the answer that a rule's query would have had at a time.
type asker = func(ctx context.Context, now time.Time) (*query.Answer, error)

// asRulesOwn marks an error that comes of a query or its data.
func asRulesOwn(err error) error {
	if refusal, ok := errors.AsType[*client.Error](err); ok && (refusal.Status == http.StatusBadRequest || refusal.Status == http.StatusUnprocessableEntity) {
		return fmt.Errorf("%w: %w", alert.ErrNoAnswer, err)
	}
	return err
}

func askInPromQL(api *client.Client, rule client.Rule) asker {
	offset, _ := alert.QueryOffset(rule.QueryOffset) // the replay checks the rule before it asks
	return func(ctx context.Context, now time.Time) (*query.Answer, error) {
		answer, err := api.PromQL(ctx, client.PromQuery{Query: rule.PromQL, Dataset: rule.Dataset, Time: now.Add(-offset)})
		if err != nil {
			return nil, asRulesOwn(err)
		}
		decoded := &query.Answer{Warnings: answer.Warnings}
		for _, sample := range answer.Samples {
			decoded.Rows = append(decoded.Rows, alert.SeriesRow(labels.FromMap(sample.Labels), sample.Value))
		}
		return decoded, nil
	}
}

func askerFor(api *client.Client, rule client.Rule) (asker, error) {
	if rule.PromQL != "" {
		return askInPromQL(api, rule), nil
	}
	text, err := inspect.UntilNow(rule.SQL)
	return func(ctx context.Context, now time.Time) (*query.Answer, error) {
		answer, err := api.Query(ctx, client.Query{SQL: text, Now: now, RefuseUnknownFields: rule.UnknownFields != "null", AllowMisspeltFields: true,
			Unweighted: rule.Weighted != nil && !*rule.Weighted})
		if err != nil {
			return nil, asRulesOwn(err)
		}
		return decodedAnswer(answer), nil
	}, cmp.Or(err, inspect.FindGroupingKeys(rule.SQL).Err())
}

func (c *alertTest) backtest(ctx context.Context, api *client.Client, rule client.Rule, over time.Duration, limits quota.Limits) error {
	ask, err := askerFor(api, rule)
	if err != nil {
		return err
	}
	replay := alert.Replay{Limits: limits, Ask: ask}
	definition := alert.Definition{
		Name: rule.Name, SQL: rule.SQL, PromQL: rule.PromQL, QueryOffset: rule.QueryOffset, Limit: rule.Limit,
		Every: rule.Every, For: rule.For, KeepFiringFor: rule.KeepFiringFor, Labels: rule.Labels, Annotations: rule.Annotations,
	}
	if err := replay.Run(ctx, definition, over, c.Evaluations); err != nil {
		return err
	}
	changes := make([]client.Change, len(replay.Changes))
	for i, m := range replay.Changes {
		if err := json.Unmarshal(m.JSON(""), &changes[i]); err != nil {
			return err
		}
	}
	fmt.Printf("%s: %d changes in %d evaluations, at most %s apart, over the last %s\n", rule.Name, len(changes), replay.Evaluations, duration.Format(replay.Step), c.Over)
	if replay.Step > replay.Every {
		fmt.Printf("The rule runs every %s, so it would also have caught briefer alerts. Raise --evaluations to see them.\n", duration.Format(replay.Every))
	}
	if len(changes) > 0 {
		writeChanges(changes)
	}
	warnings := append(inspect.UntilNowWarnings(rule.SQL), replay.Warnings...)
	slices.Sort(warnings)
	for _, warning := range slices.Compact(warnings) {
		fmt.Println("warning:", warning)
	}
	fmt.Println()
	return nil
}

// decodedAnswer returns an answer as an evaluator gets it.
func decodedAnswer(answer *client.Answer) *query.Answer {
	decoded := &query.Answer{Warnings: answer.Warnings, Rows: make([][]value.Value, len(answer.Rows))}
	for _, c := range answer.Columns {
		decoded.Columns = append(decoded.Columns, query.Column{Name: c.Name, Type: c.Type, Interval: c.Interval})
	}
	for i, row := range answer.Rows {
		for j, cell := range row {
			decoded.Rows[i] = append(decoded.Rows[i], valueOf(cell, answer.Columns[j].Type))
		}
	}
	return decoded
}

// valueOf undoes the JSON of an answer's cell.
func valueOf(cell any, columnType string) value.Value {
	switch v := cell.(type) {
	case bool:
		return value.Bool(v)
	case json.Number:
		if n, whole := new(big.Int).SetString(v.String(), 10); whole {
			return value.Big(n)
		}
		f, _ := v.Float64()
		return value.Float(f)
	case string:
		if t, err := time.Parse(time.RFC3339Nano, v); err == nil && columnType == "time" {
			return value.Time(t.UnixNano())
		}
		return value.String(v)
	}
	return value.Null
}
