package alert

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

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
}

// sighting is an alert's labels, and the now() of an answer that had them.
type sighting struct {
	labels map[string]string
	at     logtypes.Time
}

// column is a field of a dataset or an expression over some, as SQL.
type column struct {
	dataset, sql      string
	isComputed, isSet bool
}

type soughtValue struct {
	column
	text string
}

// removeFound takes out of missing the values that some event still has, in a field that a
// rule's query mentions or that has the name of one of its labels, or in what it selects or once did.
func (l *labelSearch) removeFound(ctx context.Context, s *schedule, labelNames, missing map[string]bool) error {
	if l.has == nil {
		l.has = map[soughtValue]bool{}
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
		}
	}
	return nil
}

// removeComputed takes out of missing the values that the rule's query still gives, as of the times when they were seen.
func (l *labelSearch) removeComputed(ctx context.Context, s *schedule, sightings map[uint64]sighting, missing map[string]bool) error {
	if len(missing) == 0 {
		return nil
	}
	past := &schedule{sql: s.sql, unknownFields: s.unknownFields, unweighted: s.unweighted}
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
		for _, f := range description.Fields {
			switch {
			case f.Name == sql.TimeField:
			case labelNames[f.Name]:
				named = append(named, column{dataset: dataset, sql: quoteName(f.Name)})
			case s.mentions(f.Name):
				mentioned = append(mentioned, column{dataset: dataset, sql: quoteName(f.Name)})
			}
		}
		lacks := func(name string) bool {
			return !slices.ContainsFunc(description.Fields, func(f query.Field) bool { return strings.EqualFold(f.Name, name) })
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
	return column{dataset, "(" + e.Text + ")", true, e.IsSet()}
}

// soughtEverywhere returns a test for a label that removeFound has not found: whether it looked wherever that may be.
func (l *labelSearch) soughtEverywhere(ctx context.Context, s *schedule) func(name, text string, predatesEdit bool) bool {
	datasets := s.everRead()
	allDropped := !slices.ContainsFunc(datasets, func(dataset string) bool {
		_, err := l.evaluator.cfg.Queries.Describe(ctx, queryTenant(l.tenant), dataset)
		return dataset == unknownTables || !apierr.Is(err, apierr.NotFound)
	})
	sources, traced := map[string][]inspect.EventExpression{}, map[string]bool{}
	return func(name, text string, predatesEdit bool) bool {
		if _, known := traced[name]; !known {
			sources[name], traced[name] = labelSources(s.sql, name)
		}
		passedOver := func(e inspect.EventExpression) bool {
			return !s.isField(e) && !slices.ContainsFunc(datasets, func(dataset string) bool {
				_, known := l.has[soughtValue{computedColumn(dataset, e), text}]
				return known
			})
		}
		wasUntraced := predatesEdit && slices.Contains(s.formerLabels, labelHash(untracedLabel, name))
		return allDropped || traced[name] && !wasUntraced && len(text) <= maxSoughtBytes && !slices.ContainsFunc(sources[name], passedOver)
	}
}

func (l *labelSearch) search(ctx context.Context, c column, recent bool, missing map[string]bool) error {
	maps.DeleteFunc(missing, func(text string, _ bool) bool { return l.has[soughtValue{c, text}] })
	// The values are parameters, so that the list of slow queries does not show them.
	var params []value.Value
	var placeholders []string
	for _, text := range slices.Sorted(maps.Keys(missing)) {
		if _, known := l.has[soughtValue{c, text}]; !known && len(text) <= maxSoughtBytes {
			params = append(params, value.String(text))
			placeholders = append(placeholders, fmt.Sprint("$", len(params)))
		}
	}
	if len(params) == 0 {
		return nil
	}
	selected, from := c.sql, quoteName(c.dataset)
	if c.isSet {
		selected, from = "element", fmt.Sprintf("(SELECT time, %s AS element FROM %s) e", selected, from)
	}
	text := fmt.Sprintf("SELECT %[1]s::text FROM %[2]s WHERE %[1]s::text IN (%[3]s)", selected, from, strings.Join(placeholders, ", "))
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
		delete(missing, row[0].String())
	}
	if !recent {
		for text := range missing {
			l.has[soughtValue{c, text}] = false
		}
	}
	return nil
}

func quoteName(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }

func queryTenant(t control.Tenant) query.Tenant { return query.Tenant{ID: t.ID, Limits: t.Limits} }
