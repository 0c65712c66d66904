package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/big"
	"os"
	"slices"
	"time"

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
		rules, err = readRules(c.Rule)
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
	for _, rule := range rules {
		if err := c.backtest(ctx, api, rule, over, limits); err != nil {
			return fmt.Errorf("%s: %w", rule.Name, err)
		}
	}
	return nil
}

func (c *alertTest) backtest(ctx context.Context, api *client.Client, rule client.Rule, over time.Duration, limits quota.Limits) error {
	text, err := inspect.UntilNow(rule.SQL)
	if err := cmp.Or(err, inspect.FindGroupingKeys(rule.SQL).Err()); err != nil {
		return err
	}
	replay := alert.Replay{Limits: limits, Ask: func(ctx context.Context, now time.Time) (*query.Answer, error) {
		answer, err := api.Query(ctx, client.Query{SQL: text, Now: now, RefuseUnknownFields: rule.UnknownFields != "null", AllowMisspeltFields: true,
			Unweighted: rule.Weighted != nil && !*rule.Weighted})
		if err != nil {
			return nil, err
		}
		return decodedAnswer(answer), nil
	}}
	if err := replay.Run(ctx, alert.Definition{SQL: rule.SQL, Every: rule.Every, For: rule.For, Labels: rule.Labels, Annotations: rule.Annotations}, over, c.Evaluations); err != nil {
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
