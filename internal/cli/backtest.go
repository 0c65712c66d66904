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

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/alert"
	"github.com/lanternwatch/shardlog/internal/base/duration"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/rules"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/inspect"
)

// backtestQueries is how many of a backtest's queries run at once.
const backtestQueries = 8

type alertTest struct {
	Connection
	Rule        string `arg:"" name:"file|rule" help:"A YAML file of rules, or the name of a rule that was applied."`
	Over        string `default:"1d" help:"How far back to start."`
	Evaluations int    `default:"1440" help:"The most evaluations for one rule. If its period asks for more, they are spread out."`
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
	for _, rule := range rules {
		if err := c.backtest(ctx, api, rule, over); err != nil {
			return fmt.Errorf("%s: %w", rule.Name, err)
		}
	}
	return nil
}

// pastAnswer is the alerts that a rule would have seen at one time, or why it would have been unknown.
type pastAnswer struct {
	now      time.Time
	alerts   []rules.Alert
	unknown  error
	warnings []string
}

func (c *alertTest) backtest(ctx context.Context, api *client.Client, rule client.Rule, over time.Duration) error {
	every, everyErr := duration.Parse(cmp.Or(rule.Every, "1m"))
	hold, holdErr := duration.Parse(cmp.Or(rule.For, "0s"))
	text, sqlErr := inspect.UntilNow(rule.SQL)
	keys := inspect.FindGroupingKeys(rule.SQL)
	if err := cmp.Or(everyErr, holdErr, sqlErr, keys.Err()); err != nil {
		return err
	}
	step := max(every, time.Second, (over / time.Duration(c.Evaluations)).Round(time.Second))
	answers, end := make([]pastAnswer, over/step+1), time.Now()
	queries, ctx := errgroup.WithContext(ctx)
	queries.SetLimit(backtestQueries)
	for i := range answers {
		past := &answers[i]
		past.now = end.Add(-time.Duration(len(answers)-1-i) * step)
		queries.Go(func() error {
			answer, err := api.Query(ctx, client.Query{SQL: text, Now: past.now, RefuseUnknownFields: rule.UnknownFields != "null", AllowMisspeltFields: true,
				Unweighted: rule.Weighted != nil && !*rule.Weighted})
			if err == nil {
				past.warnings = answer.Warnings
				past.alerts, past.unknown = observe(answer, keys, rule.Labels)
			}
			return err
		})
	}
	if err := queries.Wait(); err != nil {
		return err
	}
	changes := replayAnswers(answers, hold)
	fmt.Printf("%s: %d changes in %d evaluations, %s apart, over the last %s\n", rule.Name, len(changes), len(answers), duration.Format(step), c.Over)
	if step > every {
		fmt.Printf("The rule runs every %s, so it would also have caught briefer alerts. Raise --evaluations to see them.\n", duration.Format(every))
	}
	if len(changes) > 0 {
		writeChanges(changes)
	}
	warnings := inspect.UntilNowWarnings(rule.SQL)
	for _, past := range answers {
		if past.unknown == nil {
			warnings = append(warnings, past.warnings...)
		}
	}
	slices.Sort(warnings)
	for _, warning := range slices.Compact(warnings) {
		fmt.Println("warning:", warning)
	}
	fmt.Println()
	return nil
}

func observe(answer *client.Answer, keys *inspect.GroupingKeys, labels map[string]string) ([]rules.Alert, error) {
	if err := sql.RuleRefusal(answer.Warnings); err != nil {
		return nil, err
	}
	columns := make([]alert.Column, len(answer.Columns))
	for i, c := range answer.Columns {
		columns[i] = alert.Column{Name: c.Name, Key: keys.Has(i, len(columns), c.Name)}
	}
	rows := make([][]value.Value, len(answer.Rows))
	for i, row := range answer.Rows {
		for j, cell := range row {
			rows[i] = append(rows[i], valueOf(cell, answer.Columns[j].Type))
		}
	}
	return alert.Observe(columns, rows, labels, int(quota.Limits{}.Get(quota.AlertsPerRule)))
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

// replayAnswers returns the changes that a rule would have recorded.
func replayAnswers(answers []pastAnswer, hold time.Duration) (changes []client.Change) {
	var alerts []rules.Alert
	var unknown bool
	for _, past := range answers {
		if past.unknown != nil {
			if !unknown {
				changes = append(changes, client.Change{Now: past.now, State: "unknown", Error: past.unknown.Error()})
			}
			unknown = true
			continue
		}
		if unknown {
			changes = append(changes, client.Change{Now: past.now, State: "known"})
		}
		var evaluation rules.Evaluation
		evaluation.Set, evaluation.Gone = alert.Transition(alerts, past.alerts, logtypes.TimeOf(past.now), hold, unknown)
		after, made, _ := evaluation.ApplyTo(alerts)
		for _, m := range made {
			change := client.Change{Now: past.now, State: m.State.String()}
			_ = json.Unmarshal([]byte(m.Labels), &change.Labels)
			_ = json.Unmarshal([]byte(m.Values), &change.Values) // a resolved alert has none
			changes = append(changes, change)
		}
		alerts, unknown = after, false
	}
	return changes
}
