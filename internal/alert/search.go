package alert

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/internal/alert/template"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/query"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/inspect"
)

// maxSoughtBytes is the longest label that is looked for. A longer one counts as not found.
const maxSoughtBytes = 4 << 10

// labelSearch looks for labels' values in a tenant's events. It remembers what it has learned,
// since a tenant's rules tend to have the same labels.
type labelSearch struct {
	evaluator *Evaluator
	tenant    control.Tenant
	// has says whether a field has a value, if that is known.
	has map[soughtValue]bool
	// derived is by dataset, for those whose homes are among homesRead.
	derived   map[string]derivations
	homesRead []logtypes.Shard
	// failed has the columns whose search was passed over for an error.
	failed map[column]bool
}

// sighting is an alert's labels, and the now() of an answer that had them.
type sighting struct {
	labels map[string]string
	at     logtypes.Time
	// hidden are those of its series that its values have.
	hidden []template.Pair
}

// column is a field of a dataset or an expression over some, as SQL.
type column struct {
	dataset, sql                 string
	isComputed, isSet, isDerived bool
}

type soughtValue struct {
	column
	text string
}

// removeFound takes out of missing the values that some event still has, in a field that a
// rule's query mentions or that has the name of one of its labels, or in what it selects or once did.
func (l *labelSearch) removeFound(ctx context.Context, s *schedule, labelNames, missing map[string]bool) error {
	if l.has == nil {
		l.has, l.failed = map[soughtValue]bool{}, map[column]bool{}
	}
	if len(missing) == 0 {
		return nil
	}
	columns, err := l.columns(ctx, s, labelNames)
	if err != nil {
		return err
	}
	// Most values are still in use, and the last hour has them. Only the others take a search of all times.
	for _, recent := range []bool{true, false} {
		for _, c := range columns {
			err := l.search(ctx, c, recent, missing)
			// An expression may be fit only for the rows that the rule keeps, and all events' elements may be too many.
			if err != nil && !c.isSet && !(c.isComputed && isLasting(err)) {
				return err
			}
			l.failed[c] = l.failed[c] || err != nil
		}
	}
	return nil
}

// removeComputed takes out of missing the values that the rule's query still gives, as of the times when they were seen.
func (l *labelSearch) removeComputed(ctx context.Context, s *schedule, sightings map[uint64]sighting, missing map[string]bool) error {
	if len(missing) == 0 {
		return nil
	}
	past := &schedule{sql: s.sql, promql: s.promql, unknownFields: s.unknownFields, unweighted: s.unweighted}
	if text, err := inspect.UntilNow(s.sql); err == nil {
		past.sql = text
	}
	asked := map[logtypes.Time]bool{}
	for _, seen := range sightings {
		if asked[seen.at] || !slices.ContainsFunc(slices.Collect(maps.Values(seen.labels)), func(text string) bool { return missing[text] }) {
			continue
		}
		asked[seen.at] = true
		answer, err := l.evaluator.query(ctx, l.tenant, past, round{now: seen.at}, maxQueryTime)
		if isLasting(err) {
			continue
		}
		if err != nil {
			return err
		}
		for labels := range s.labelsIn(answer) {
			for _, text := range decodeLabels(labels) {
				delete(missing, text)
			}
		}
		answer.Release()
	}
	return nil
}

// columns lists the fields that a rule's labels may have come from, those named like a label first.
func (l *labelSearch) columns(ctx context.Context, s *schedule, labelNames map[string]bool) ([]column, error) {
	var named, mentioned, computed []column
	sources := s.sources()
	for _, dataset := range s.everRead() {
		if dataset == unknownTables {
			continue
		}
		description, err := l.evaluator.cfg.Queries.Describe(ctx, queryTenant(l.tenant), dataset)
		if apierr.Is(err, apierr.NotFound) {
			continue // it was dropped, or the name is that of a WITH query
		}
		if err != nil {
			return nil, err
		}
		if err := l.readDerivations(ctx, dataset); err != nil {
			return nil, err
		}
		for _, f := range l.derived[dataset].former {
			if labelNames[f.name] || s.mentions(f.name) {
				computed = append(computed, f.column(dataset))
			}
		}
		derived := derivedFields(description.Definitions)
		for _, f := range description.Fields {
			c := column{dataset: dataset, sql: quoteName(f.Name), isDerived: derived[f.Name] != ""}
			switch {
			case f.Name == sql.TimeField:
			case labelNames[f.Name]:
				named = append(named, c)
			case s.mentions(f.Name):
				mentioned = append(mentioned, c)
			}
		}
		lacks := func(name string) bool {
			return !slices.ContainsFunc(description.Fields, func(f query.Field) bool {
				return strings.HasPrefix(strings.ToLower(f.Name)+".", strings.ToLower(name)+".") // it may be a flattened object
			})
		}
		for _, e := range sources {
			if !s.isField(e) && !slices.ContainsFunc(e.Fields, lacks) {
				computed = append(computed, computedColumn(dataset, e))
			}
		}
	}
	return slices.Concat(named, mentioned, computed), nil
}

func (s *schedule) isField(e inspect.EventExpression) bool {
	return strings.Trim(e.Text, `"`) == e.Fields[0] && s.mentions(e.Fields[0])
}

func computedColumn(dataset string, e inspect.EventExpression) column {
	return column{dataset: dataset, sql: "(" + e.Text + ")", isComputed: true, isSet: e.IsSet()}
}

// soughtEverywhere returns a test for a label that removeFound has not found: whether it looked wherever that may be.
func (l *labelSearch) soughtEverywhere(ctx context.Context, s *schedule) func(name, text string, seen logtypes.Time, predatesEdit bool) bool {
	datasets := s.everRead()
	allDropped := !slices.ContainsFunc(datasets, func(dataset string) bool {
		_, err := l.evaluator.cfg.Queries.Describe(ctx, queryTenant(l.tenant), dataset)
		return dataset == unknownTables || !apierr.Is(err, apierr.NotFound)
	})
	sources, traced := map[string][]inspect.EventExpression{}, map[string]bool{}
	return func(name, text string, seen logtypes.Time, predatesEdit bool) bool {
		if _, known := traced[name]; !known {
			sources[name], traced[name] = labelSources(s.sql, name)
		}
		passedOver := func(e inspect.EventExpression) bool {
			return !s.isField(e) && !slices.ContainsFunc(datasets, func(dataset string) bool { return l.wasSought(computedColumn(dataset, e), text) }) ||
				slices.ContainsFunc(datasets, func(dataset string) bool {
					c := computedColumn(dataset, e)
					return l.failed[c] && !l.wasSought(c, text) || l.missedAMeaning(s, dataset, e, text, seen)
				})
		}
		wasUntraced := s.labels.templates[name] != nil || predatesEdit && slices.Contains(s.formerLabels, labelHash(untracedLabel, name))
		return allDropped || traced[name] && !wasUntraced && len(text) <= maxSoughtBytes && !slices.ContainsFunc(sources[name], passedOver)
	}
}

func (l *labelSearch) search(ctx context.Context, c column, recent bool, missing map[string]bool) error {
	unknown := func() []string {
		maps.DeleteFunc(missing, func(text string, _ bool) bool { return l.has[soughtValue{c, text}] })
		return slices.DeleteFunc(slices.Sorted(maps.Keys(missing)), func(text string) bool { return l.wasSought(c, text) || len(text) > maxSoughtBytes })
	}
	if err := l.find(ctx, c, recent, asText, unknown()); err != nil {
		return err
	}
	var forms []string
	for _, text := range unknown() {
		forms = append(forms, c.jsonForms(text)...)
	}
	err := l.find(ctx, c, recent, asJSON, forms)
	for _, text := range unknown() {
		if !recent && (err == nil || c.jsonForms(text) == nil) {
			l.has[soughtValue{c, text}] = false
		}
	}
	return err
}

// jsonForms returns what asJSON may make of the value behind a label, if a cast to text may write that otherwise than an answer does.
func (c column) jsonForms(label string) []string {
	if !c.isComputed && !c.isDerived {
		return nil
	}
	if t, err := time.Parse(time.RFC3339Nano, label); err == nil {
		return []string{t.Format(`"2006-01-02"`), t.Format(`"2006-01-02T15:04:05.999999999"`), t.Format(`"2006-01-02T15:04:05.999999999-07:00"`)}
	}
	if number, err := strconv.ParseFloat(label, 64); err == nil {
		asReal := strconv.FormatFloat(number, 'f', -1, 32)
		return slices.Compact([]string{strings.TrimRight(label, "0."), strings.TrimRight(asReal, "0.")})
	}
	if strings.HasPrefix(label, "[") {
		return []string{label}
	}
	return nil
}

// comparison has the formats of what a search selects, and of what it compares.
type comparison struct{ selected, compared string }

var (
	asText = comparison{"%s::text", "%s::text"}
	// asJSON passes over a numeric's final zeros. So it lets 10 in for 1, but only the selected value counts.
	asJSON = comparison{"%s", "rtrim(to_jsonb(%s)::text, '0.')"}
)

// find notes in l.has those of a column's values that are equal to one of the texts.
func (l *labelSearch) find(ctx context.Context, c column, recent bool, by comparison, texts []string) error {
	if len(texts) == 0 {
		return nil
	}
	// The values are parameters, so that the list of slow queries does not show them.
	var params []value.Value
	var placeholders []string
	for i, text := range texts {
		params, placeholders = append(params, value.String(text)), append(placeholders, fmt.Sprint("$", i+1))
	}
	item, from := c.sql, quoteName(c.dataset)
	if c.isSet {
		item, from = "element", fmt.Sprintf("(SELECT time, %s AS element FROM %s) e", item, from)
	}
	text := fmt.Sprintf("SELECT "+by.selected+" FROM %s WHERE "+by.compared+" IN (%s)", item, from, item, strings.Join(placeholders, ", "))
	if recent {
		text += " AND time > now() - interval '1 hour'"
	}
	answer, err := l.evaluator.cfg.Queries.Query(ctx, queryTenant(l.tenant), query.Request{
		SQL: text + " GROUP BY 1", Params: params, NoResultCache: true, Now: l.evaluator.clock.now().Std(), Timeout: query.MaxTimeout,
	})
	if err != nil {
		return err
	}
	defer answer.Release()
	for _, row := range answer.Rows {
		l.has[soughtValue{c, strings.Clone(row[0].String())}] = true
	}
	return nil
}

func (l *labelSearch) wasSought(c column, text string) bool {
	_, known := l.has[soughtValue{c, text}]
	return known
}

// missedAMeaning reports whether a source has meant something since a label was seen, in which that was not sought.
func (l *labelSearch) missedAMeaning(s *schedule, dataset string, e inspect.EventExpression, text string, seen logtypes.Time) bool {
	d, isWhole := l.derived[dataset].since(seen.Add(-l.evaluator.erasureTiming.spread))
	if !isWhole {
		return true
	}
	if !s.isField(e) {
		return d.haveChanged(e.Text)
	}
	return d.haveChanged(d.present[e.Fields[0]]) || slices.ContainsFunc(d.former, func(f formerField) bool {
		return strings.EqualFold(f.name, e.Fields[0]) && (!l.wasSought(f.column(dataset), text) || d.haveChanged(f.expression))
	})
}

func quoteName(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }

func queryTenant(t control.Tenant) query.Tenant { return query.Tenant{ID: t.ID, Limits: t.Limits} }
