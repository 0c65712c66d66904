package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/base/duration"
	"github.com/lanternwatch/shardlog/internal/sql/inspect"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// A dataset's settings change in two steps. What rules and panels may need comes before those are put. A shorter retention and
// the removal of derived fields come last of all, once nothing needs more.

// datasetChange is a dataset's settings now, and as the files would have them.
type datasetChange struct {
	exists        bool
	before, after client.Settings
}

func derivedOf(s client.Settings) map[string]string {
	return *cmp.Or(s.Derived, new(map[string]string))
}

// retentionOf takes the cluster's own text.
func retentionOf(s client.Settings) time.Duration {
	if kept, err := duration.Parse(s.Retention); err == nil {
		return kept
	}
	return math.MaxInt64
}

func (d *datasetChange) shortens() bool {
	return d.exists && retentionOf(d.after) < retentionOf(d.before)
}

// spelledOut gives the settings that a reply leaves out their values, so that they can be compared.
func spelledOut(s client.Settings) client.Settings {
	s.EqualRequests, s.Weight, s.Warning = cmp.Or(s.EqualRequests, "refuse"), cmp.Or(s.Weight, new("")), ""
	s.Derived = cmp.Or(s.Derived, &map[string]string{})
	return s
}

// differences returns those of the wanted settings that are not in force. To send the others again could have an effect:
// a retention that a restore has held would begin to delete.
func differences(now, wanted client.Settings) client.Settings {
	clearIfEqual(&wanted.Partitions, now.Partitions)
	clearIfEqual(&wanted.Retention, now.Retention)
	clearIfEqual(&wanted.EraseWithin, now.EraseWithin)
	clearIfEqual(&wanted.EqualRequests, now.EqualRequests)
	if wanted.Autoscale != nil && now.Autoscale != nil && *wanted.Autoscale == *now.Autoscale {
		wanted.Autoscale = nil
	}
	if wanted.Weight != nil && *wanted.Weight == *now.Weight {
		wanted.Weight = nil
	}
	if maps.Equal(derivedOf(wanted), derivedOf(now)) {
		wanted.Derived = nil
	}
	return wanted
}

func clearIfEqual[T comparable](wanted *T, now T) {
	if *wanted == now {
		*wanted = *new(T)
	}
}

// fileOfDataset leaves out the defaults that replies leave out.
func fileOfDataset(name string, s client.Settings) datasetFile {
	defaults := spelledOut(client.Settings{})
	return datasetFile{name, differences(defaults, s)}
}

func (p *plan) checkDatasets(ctx context.Context) (err error) {
	p.datasets, p.closing = map[string]*datasetChange{}, make([]*step, len(p.files.datasets))
	closing := map[string]*step{}
	for i, file := range p.files.datasets {
		p.closing[i] = &step{subject: "dataset " + file.Name}
		p.datasets[file.Name], closing[file.Name] = new(datasetChange), p.closing[i]
	}
	p.opening, err = checkEach(ctx, p.files.datasets, func(ctx context.Context, file datasetFile) (*step, error) {
		opening := &step{subject: "dataset " + file.Name}
		return opening, p.checkDataset(ctx, file, opening, closing[file.Name])
	})
	return err
}

func (p *plan) checkDataset(ctx context.Context, file datasetFile, opening, closing *step) error {
	d := p.datasets[file.Name]
	described, err := p.api.Describe(ctx, file.Name)
	if err != nil && !isNotFound(err) {
		return err
	}
	d.exists, d.before = err == nil, spelledOut(described.Settings)
	d.after = d.before
	if d.exists && differences(d.before, file.Settings) == (client.Settings{}) {
		return nil
	}
	checked, err := p.api.CheckSettings(ctx, file.Name, file.Settings)
	if err != nil {
		return err
	}
	if checked.Warning != "" {
		opening.warnings = append(opening.warnings, checked.Warning)
	}
	if d.exists && file.Partitions == 0 { // autoscaling may have moved on
		checked.Partitions = d.before.Partitions
	}
	d.after = spelledOut(checked)

	between := d.after
	between.Derived = new(maps.Clone(derivedOf(d.before)))
	maps.Copy(*between.Derived, derivedOf(d.after))
	if d.shortens() {
		between.Retention = d.before.Retention
	}
	configure := func(change client.Settings) func(context.Context) error {
		return func(ctx context.Context) error {
			_, err := p.api.Configure(ctx, file.Name, change)
			return err
		}
	}
	first := file.Settings
	if d.exists {
		first = differences(d.before, between)
	}
	opening.before = shown(fileOfDataset(file.Name, d.before), d.exists)
	opening.changeTo(fileOfDataset(file.Name, between), configure(first))
	closing.before = opening.after
	closing.changeTo(fileOfDataset(file.Name, d.after), configure(differences(between, d.after)))
	if !d.exists || d.after.Retention == d.before.Retention || d.after.Retention == duration.Forever {
		return nil
	}
	warning, err := p.checkExpiry(ctx, file.Name, d)
	if warning != "" {
		closing.warnings = append(closing.warnings, warning)
	}
	return err
}

// checkExpiry refuses a new retention that would delete events at once, unless that was allowed. A slip in a file can't be undone.
// A longer one may do so too, since it ends the hold that a restore puts on expiry.
func (p *plan) checkExpiry(ctx context.Context, dataset string, d *datasetChange) (warning string, err error) {
	after := d.after
	sql := fmt.Sprintf("SELECT count(*) FROM %s WHERE time < now() - interval '%f seconds'", parse.QuoteName(dataset), retentionOf(after).Seconds())
	answer, err := p.api.Query(ctx, client.Query{SQL: sql, Unweighted: true})
	var count int64
	if err == nil {
		count, err = strconv.ParseInt(fmt.Sprint(answer.Rows[0][0]), 10, 64)
	}
	warning = fmt.Sprintf("a retention of %s deletes %s of its events at once, for good", after.Retention, humanize.Comma(count))
	if err != nil {
		warning = fmt.Sprintf("a retention of %s deletes older events for good, and those could not be counted (%v)", after.Retention, err)
	} else if count == 0 && !d.shortens() {
		return "", nil
	} else if count == 0 {
		return fmt.Sprintf("its retention is shortened to %s, which none of its events has reached yet", after.Retention), nil
	}
	if !p.mayExpire {
		return "", errors.New(warning + ": give --expire-events if that is meant")
	}
	return warning, nil
}

// changesReadBy returns those of the files' datasets that a statement reads.
func (p *plan) changesReadBy(sql string) (names []string) {
	tables, _ := inspect.TablesRead(sql) // running it reports that
	return slices.DeleteFunc(tables, func(name string) bool { return p.datasets[name] == nil })
}

// awaitsSettings reports whether a statement's outcome says nothing yet, because a dataset does not have its new settings.
func (p *plan) awaitsSettings(sql string, outcome error) bool {
	refusal, refused := errors.AsType[*client.Error](outcome)
	for name, d := range p.datasets {
		quotes := func(before string) bool {
			return refused && strings.Contains(refusal.Message, before+strconv.Quote(name))
		}
		if !d.exists && isNotFound(outcome) && quotes("") || retentionOf(d.after) > retentionOf(d.before) && quotes("the retention of ") {
			return true
		}
	}
	return (outcome == nil || refused && refusal.Code == "bad_query") && slices.ContainsFunc(p.changesReadBy(sql), func(name string) bool {
		before, after := derivedOf(p.datasets[name].before), derivedOf(p.datasets[name].after)
		return slices.ContainsFunc(inspect.FieldsNamed(sql), func(field string) bool { return after[field] != "" && after[field] != before[field] })
	})
}

// checkOtherFields checks what it can of a statement that awaits its dataset's settings: the fields that will not be derived.
func (p *plan) checkOtherFields(ctx context.Context, q client.Query) error {
	tables, _ := inspect.TablesRead(q.SQL) // running it reports that
	if len(tables) != 1 || p.datasets[tables[0]] == nil {
		return nil
	}
	d := p.datasets[tables[0]]
	fields := slices.DeleteFunc(inspect.FieldsNamed(q.SQL), func(field string) bool { return field == "time" || derivedOf(d.after)[field] != "" })
	switch {
	case d.exists:
		q.SQL = panelSearch{Dataset: tables[0], Columns: fields}.sql()
		_, err := p.api.Query(ctx, q)
		return err
	case q.RefuseUnknownFields && len(fields) > 0:
		return fmt.Errorf(`the dataset %q has no events yet, and so no field %q: send some first, or give the rule unknown_fields: "null"`, tables[0], fields[0])
	}
	return nil
}

// checkKeepsFields refuses a statement that names a derived field which the files take away.
func (p *plan) checkKeepsFields(sql string) error {
	for _, name := range p.changesReadBy(sql) {
		for _, field := range inspect.FieldsNamed(sql) {
			if d := p.datasets[name]; derivedOf(d.before)[field] != "" && derivedOf(d.after)[field] == "" {
				return fmt.Errorf("it reads the derived field %q, which the files take away from %q", field, name)
			}
		}
	}
	return nil
}

// checkOutlastsClosing refuses a rule that works now, and would be unknown once the datasets have their last settings.
func (p *plan) checkOutlastsClosing(ctx context.Context, rule client.Rule) error {
	read := p.changesReadBy(rule.SQL)
	if rule.PromQL != "" {
		read = []string{cmp.Or(rule.Dataset, "metrics")}
	}
	read = slices.DeleteFunc(read, func(name string) bool { return p.datasets[name] == nil || !p.datasets[name].shortens() })
	if err := p.checkKeepsFields(rule.SQL); err != nil || len(read) == 0 {
		return err
	}
	rule.Notify = nil
	windows, err := p.api.RuleWindows(ctx, rule)
	if refusal, refused := errors.AsType[*client.Error](err); refused && refusal.Code == "bad_query" || isNotFound(err) {
		return nil // it does not work now either
	}
	for _, name := range read {
		if after := p.datasets[name].after; windows[name] > retentionOf(after) {
			return fmt.Errorf("its window of %s is longer than the retention that the files give %q, which is %s", duration.Format(windows[name]), name, after.Retention)
		}
	}
	return err
}
