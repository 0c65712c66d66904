package notify

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/lanternwatch/shardlog/internal/alert/template"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// Annotations are recorded as they were written, and expanded as a change is read. So they hold no
// copy of a label that erasure would have to find.

// MarkTemplates returns what to record for annotations that are to be expanded in full, which takes cluster version 4.
// Without the mark only their placeholders are, so that an earlier change reads as it was sent.
func MarkTemplates(annotationsJSON string) string { return marked(annotationsJSON) }

// MarkNullFirst returns what to record for values whose first column is NULL, so that no other passes for {{ $value }}.
// It takes cluster version 4.
func MarkNullFirst(valuesJSON string) string {
	if valuesJSON == "{}" {
		return valuesJSON
	}
	return marked(valuesJSON)
}

// MetricName is the label that a series has, and that its alert has only in templates.
const MetricName = "__name__"

// SeriesValues returns what to record for a series's value. Its strings are only for templates: a value that JSON has no
// number for, and the metric's name. It takes cluster version 4.
func SeriesValues(number, metric string) string {
	if !json.Valid([]byte(number)) {
		number = strconv.Quote(number)
	}
	return seriesStart + number + metricStart + string(encode(metric)) + "}"
}

// The values of SQL are all numbers, so they never have a string after either of these.
const seriesStart, metricStart = `{"value":`, `,"` + MetricName + `":`

// WithHidden adds to a series's values one of its labels that the rule's own label of that name hides. It takes cluster version 5.
func WithHidden(values, name, text string) string {
	return values[:len(values)-1] + "," + string(encode(name)) + ":" + string(encode(text)) + "}"
}

// HiddenLabels returns what WithHidden has added.
func HiddenLabels(values string) []template.Pair {
	_, labels := cutSeries(values)
	return labels[min(1, len(labels)):]
}

// cutSeries takes apart what SeriesValues made. The labels begin with the metric's name.
func cutSeries(recorded string) (values string, labels []template.Pair) {
	at := strings.Index(recorded, metricStart+`"`)
	if at < 0 {
		return recorded, nil
	}
	return recorded[:at] + "}", pairsOf("{" + recorded[at+1:])
}

// PlainValues returns recorded values as clients see them.
func PlainValues(recorded string) string {
	if strings.HasPrefix(recorded, seriesStart+`"`) {
		return "{}"
	}
	values, _, isSeries := strings.Cut(recorded, metricStart+`"`)
	if isSeries {
		return values + "}"
	}
	return unmarked(values)
}

// QuotesValues reports whether annotations may quote a value.
func QuotesValues(annotationsJSON string) bool {
	return strings.Contains(annotationsJSON, "$value") || strings.Contains(annotationsJSON, ".Value")
}

// pairsOf lists the members of a JSON object of strings and numbers in their order. A mark gives an empty pair.
func pairsOf(objectJSON string) (pairs []template.Pair) {
	decoder := json.NewDecoder(strings.NewReader(objectJSON))
	decoder.UseNumber()
	for _, err := decoder.Token(); err == nil && decoder.More(); {
		var name, text json.Token
		name, err = decoder.Token()
		if err == nil {
			text, err = decoder.Token()
			pairs = append(pairs, template.Pair{Name: fmt.Sprint(name), Text: fmt.Sprint(cmp.Or(text, json.Token("")))})
		}
	}
	return pairs
}

// TemplateData returns what templates may quote of an alert's recorded labels and values.
func TemplateData(labels, values string, now logtypes.Time) template.Data {
	values, ofSeries := cutSeries(values)
	data := template.Data{Labels: pairsOf(PlainLabels(labels)), Values: pairsOf(values), Now: now.Std()}
	for _, label := range ofSeries {
		if label.Text != "" {
			data.Labels = append(slices.DeleteFunc(data.Labels, func(p template.Pair) bool { return p.Name == label.Name }), label)
		}
	}
	return data
}

func (m Message) labels() []template.Pair { return pairsOf(PlainLabels(m.change.Labels)) }

// annotations returns the rule's, expanded. A label or a value that the change lacks is empty.
func (m Message) annotations() (annotations map[string]string) {
	written := unmarked(m.set.Annotations)
	_ = json.Unmarshal([]byte(written), &annotations) // they are strings, or empty
	if !template.HasActions(written) {
		return annotations
	}
	data, budget := TemplateData(m.change.Labels, m.change.Values, m.set.Now), new(template.Budget)
	for _, name := range slices.Sorted(maps.Keys(annotations)) {
		if written == m.set.Annotations {
			annotations[name] = template.Fill(annotations[name], data, budget)
		} else {
			annotations[name] = expand(annotations[name], data, budget)
		}
	}
	return annotations
}

// expand falls back on a template's placeholders if it fails, since the alert must be sent anyway.
func expand(text string, data template.Data, budget *template.Budget) string {
	const maxErrorBytes = 200
	t, err := template.Parse(text)
	if err != nil { // only an earlier release can have taken it
		return template.Fill(text, data, budget)
	}
	expanded, err := t.Expand(data, budget)
	if err != nil {
		return template.Fill(text, data, budget) + " (template error: " + template.Clip(err.Error(), maxErrorBytes) + ")"
	}
	return expanded
}
