package alert

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/alert/template"
	"github.com/lanternwatch/shardlog/internal/rules"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/inspect"
)

// An alert's labels do not say which of them are the rule's own, and they outlive the definition that gave them.

// These bound Definition.FormerLabels and FormerSources. The oldest go first.
const maxFormerLabels, maxFormerSources, maxSourceBytes = 256, 32, 512

// anyLabel is the name under which a literal is hashed. No label of a definition has it.
const anyLabel = ""

// untracedLabel is the name under which that of a label is hashed, if an earlier query gave it from where no search looks.
const untracedLabel = "\x00"

func labelHash(name, text string) uint64 { return xxh3.HashStringSeed(text, xxh3.HashString(name)) }

// formerLabels returns the FormerLabels of a definition that follows d, whose rule has some alerts.
func (d *Definition) formerLabels(next Definition, alerts []rules.Alert) []uint64 {
	former := slices.Clone(d.FormerLabels)
	for _, name := range slices.Sorted(maps.Keys(d.Labels)) {
		text, stays := next.Labels[name]
		hash := labelHash(name, d.Labels[name])
		if (!stays || text != d.Labels[name]) && !slices.Contains(former, hash) {
			former = append(former, hash)
		}
	}
	for _, literal := range d.sourcesLostTo(next).Literals {
		if hash := labelHash(anyLabel, literal); !slices.Contains(former, hash) {
			former = append(former, hash)
		}
	}
	for _, name := range d.untracedLabels(next, alerts) {
		if hash := labelHash(untracedLabel, name); !slices.Contains(former, hash) {
			former = append(former, hash)
		}
	}
	return former[max(0, len(former)-maxFormerLabels):]
}

// untracedLabels names those of the alerts' labels that the FormerSources of the next definition will not lead to.
func (d *Definition) untracedLabels(next Definition, alerts []rules.Alert) []string {
	isSame := d.SQL == next.SQL && d.PromQL == next.PromQL
	if isSame && maps.Equal(d.Labels, next.Labels) {
		return nil
	}
	labels := map[string]string{}
	for _, a := range alerts {
		maps.Copy(labels, decodeLabels(a.Labels))
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(labels)), func(name string) bool {
		if isSame {
			return !template.HasActions(d.Labels[name])
		}
		sources, traced := labelSources(d.SQL, name)
		isTooLong := func(e inspect.EventExpression) bool { return len(e.Text) > maxSourceBytes }
		return traced && !template.HasActions(d.Labels[name]) && !slices.ContainsFunc(sources, isTooLong)
	})
}

// labelSources is inspect.ColumnSources for a label. No search looks in the time.
func labelSources(query, name string) (sources []inspect.EventExpression, traced bool) {
	unnumbered := strings.TrimSuffix(strings.TrimRight(name, "0123456789"), "_") // see distinctNames
	sources, traced = inspect.ColumnSources(query, name, unnumbered)
	readsTime := func(e inspect.EventExpression) bool { return slices.Contains(e.Fields, sql.TimeField) }
	return sources, traced && name != sql.TimeField && !slices.ContainsFunc(sources, readsTime)
}

// formerSources returns the FormerSources of a definition that follows d.
func (d *Definition) formerSources(next Definition) []string {
	former := slices.Clone(d.FormerSources)
	for _, e := range d.sourcesLostTo(next).Expressions {
		if len(e.Text) <= maxSourceBytes {
			former = append(slices.DeleteFunc(former, func(text string) bool { return text == e.Text }), e.Text)
		}
	}
	return former[max(0, len(former)-maxFormerSources):]
}

func (d *Definition) sourcesLostTo(next Definition) (lost inspect.LabelSources) {
	if d.SQL != "" && d.SQL != next.SQL {
		lost = inspect.FindLabelSources(d.SQL)
	}
	return lost
}

// sources returns what the rule's query selects from single events, or once did.
func (s *schedule) sources() []inspect.EventExpression {
	return append(inspect.FindLabelSources(s.sql).Expressions, inspect.FindLabelSources("SELECT "+strings.Join(s.formerSources, ", ")).Expressions...)
}

// isOwnLabel reports whether a label is, or once was, in the rule's definition.
func (s *schedule) isOwnLabel(name, text string) bool {
	return s.labels.fixed[name] == text || slices.Contains(s.formerLabels, labelHash(name, text)) ||
		strings.Contains(s.sql, "'"+strings.ReplaceAll(text, "'", "''")+"'") || slices.Contains(s.formerLabels, labelHash(anyLabel, text)) || s.selectsTime(text) ||
		strings.Contains(s.promql.text, strconv.Quote(text))
}

// selectsTime reports whether a label is a time that the query has as a literal, in whatever form.
func (s *schedule) selectsTime(label string) bool {
	want, isTime := sql.ParseRFC3339(label)
	return isTime && slices.ContainsFunc(inspect.FindLabelSources(s.sql).Literals, func(literal string) bool {
		t, ok := sql.ParseTime(literal)
		return ok && t.Equal(want)
	})
}
